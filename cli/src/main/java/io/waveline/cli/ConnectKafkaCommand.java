package io.waveline.cli;

import io.waveline.common.Yaml;
import io.waveline.connectors.kafka.KafkaConfig;
import io.waveline.connectors.kafka.KafkaConnector;
import io.waveline.server.http.MetricsServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "kafka",
    description =
        "Forwards the raw datagrams of a Kafka topic, in Akvorado's format, to a cluster.")
final class ConnectKafkaCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description =
          "YAML file with the keys cluster, bootstrap_servers and topic; see docs/connect-kafka.md.")
  private Path configFile;

  @Override
  public Integer call() throws IOException {
    KafkaConfig config = Yaml.readFile(configFile, KafkaConfig.class);
    KafkaConnector connector = new KafkaConnector(config, configFile);
    try (var _ =
        new MetricsServer(config.httpListen(), connector::collectMetrics, connector::findProblem)) {
      RelayCommand.closeOnShutdown(connector);
      connector.run();
    }
    return ExitCode.OK;
  }
}
