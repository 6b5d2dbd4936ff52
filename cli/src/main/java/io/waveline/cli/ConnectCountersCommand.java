package io.waveline.cli;

import io.waveline.common.Yaml;
import io.waveline.connectors.counters.CounterConnector;
import io.waveline.connectors.counters.CountersConfig;
import io.waveline.server.http.MetricsServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "counters",
    description = "Sends the port counters of switches and hosts from Prometheus to a cluster.")
final class ConnectCountersCommand implements Callable<Integer> {
  private static final Duration POLL_DELAY = Duration.ofSeconds(3);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "YAML file with the keys cluster and prometheus; see docs/connect-counters.md.")
  private Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CountersConfig config = Yaml.readFile(configFile, CountersConfig.class);
    try (CounterConnector connector =
            new CounterConnector(config, configFile, InstantSource.system());
        var _ =
            new MetricsServer(
                config.httpListen(), connector::collectMetrics, connector::findProblem)) {
      while (true) {
        connector.pollSources();
        Thread.sleep(POLL_DELAY);
      }
    }
  }
}
