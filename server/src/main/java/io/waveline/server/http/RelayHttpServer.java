package io.waveline.server.http;

import io.javalin.Javalin;
import io.waveline.relay.RelayStatus;
import io.waveline.runtime.Endpoint;
import io.waveline.server.metrics.NodeMetrics;
import io.waveline.server.metrics.RelayMetrics;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Serves a standalone relay's counters over plain HTTP. They name no exporter, host or flow. */
public final class RelayHttpServer implements Closeable {
  private final Javalin javalin;

  public RelayHttpServer(Endpoint address, Supplier<RelayStatus> status, Path dataDirectory)
      throws IOException {
    javalin =
        HttpServer.startJavalin(
            address,
            null,
            routes -> {
              routes.get("/healthz", context -> context.result("ok\n"));
              routes.get(
                  "/metrics",
                  context ->
                      RelayMetrics.writeTo(
                          context.contentType(NodeMetrics.CONTENT_TYPE).outputStream(),
                          status.get(),
                          dataDirectory));
            });
  }

  @Override
  public void close() {
    javalin.stop();
  }
}
