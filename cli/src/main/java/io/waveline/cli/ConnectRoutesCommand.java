package io.waveline.cli;

import io.waveline.common.Yaml;
import io.waveline.connectors.routes.RouteConnector;
import io.waveline.connectors.routes.RoutesConfig;
import io.waveline.server.http.MetricsServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "routes",
    description =
        "Streams the switches' forwarding tables to a cluster, from FRR's FPM or from gNMI.")
final class ConnectRoutesCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "YAML file with the keys cluster, and fpm or gnmi; see docs/connect-routes.md.")
  private Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RoutesConfig config = Yaml.readFile(configFile, RoutesConfig.class);
    try (RouteConnector connector = new RouteConnector(config, configFile);
        var _ =
            new MetricsServer(
                config.httpListen(), connector::collectMetrics, connector::findProblem)) {
      connector.streamRoutes();
    }
    return ExitCode.OK;
  }
}
