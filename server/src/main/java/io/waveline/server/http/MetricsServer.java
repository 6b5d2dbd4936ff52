package io.waveline.server.http;

import io.javalin.Javalin;
import io.javalin.http.HttpStatus;
import io.waveline.runtime.Endpoint;
import io.waveline.server.metrics.MetricSet;
import io.waveline.server.metrics.NodeMetrics;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the health and metrics of a standalone relay or a connector over plain HTTP. */
public final class MetricsServer implements Closeable {
  private final @Nullable Javalin javalin;

  /**
   * Serves nothing if {@code address} is null.
   *
   * @param collector adds to the metrics of the process, on any thread
   * @param findProblem returns why {@code /readyz} answers 503, on any thread
   */
  public MetricsServer(
      @Nullable Endpoint address,
      Consumer<? super MetricSet> collector,
      Supplier<Optional<String>> findProblem)
      throws IOException {
    javalin = address == null ? null : startServer(address, collector, findProblem);
  }

  @Override
  public void close() {
    if (javalin != null) {
      javalin.stop();
    }
  }

  private static Javalin startServer(
      Endpoint address,
      Consumer<? super MetricSet> collector,
      Supplier<Optional<String>> findProblem)
      throws IOException {
    return HttpServer.startJavalin(
        address,
        null,
        routes -> {
          routes.get("/healthz", context -> context.result("ok\n"));
          routes.get(
              "/readyz",
              context -> {
                Optional<String> problem = findProblem.get();
                context
                    .status(problem.isEmpty() ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE)
                    .result(problem.orElse("ok") + "\n");
              });
          routes.get(
              "/metrics",
              context ->
                  MetricSet.writeProcessMetrics(
                      context.contentType(NodeMetrics.CONTENT_TYPE).outputStream(), collector));
        });
  }
}
