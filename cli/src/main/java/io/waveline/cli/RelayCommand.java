package io.waveline.cli;

import io.waveline.relay.Relay;
import io.waveline.relay.RelayFile;
import io.waveline.server.http.MetricsServer;
import io.waveline.server.metrics.RelayMetrics;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "relay", description = "Receives UDP export and forwards it to a cluster.")
final class RelayCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description =
          "YAML file with the keys cluster, and optionally listen, http_listen, data_directory, credentials and max_spool_bytes.")
  private Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NonBlockingOutput.wrapStandardError();
    RelayFile config = RelayFile.read(configFile);
    Relay relay = config.startRelay(configFile);
    closeOnShutdown(relay);
    try (var _ =
        new MetricsServer(
            config.httpListen(),
            metrics ->
                RelayMetrics.collectStandalone(
                    metrics, relay.getStatus(), config.resolveDataDirectory(configFile)),
            Optional::empty)) {
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }

  static void closeOnShutdown(Closeable relay) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeRelay(relay)));
  }

  private static void closeRelay(Closeable relay) {
    try {
      relay.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
