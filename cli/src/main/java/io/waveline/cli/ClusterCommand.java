package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.ClusterStatus;
import io.waveline.server.http.HttpServer;
import io.waveline.server.local.ClusterDirectory;
import io.waveline.server.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = "Founds a new cluster, or starts or stops one of local processes.")
final class ClusterCommand {
  private static final long INIT_RETRY_DELAY_MS = 250;

  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      description =
          "Founds a new cluster of running analyzers with empty data directories. Run it once; it does not change a cluster that they already form.")
  void foundCluster(
      @Option(
              names = "--timeout-s",
              defaultValue = "60",
              paramLabel = "SECONDS",
              description = "How long to wait for the analyzers (default: ${DEFAULT-VALUE}).")
          int timeoutS,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    if (timeoutS < 1) {
      throw new InvalidInputException("--timeout-s must be at least 1, got " + timeoutS);
    }
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutS);
    try (ClusterClient client = cluster.openClientWithoutRetries(Permission.WRITE)) {
      ClusterStatus status = requestFounding(client, deadlineNs);
      spec.commandLine()
          .getOut()
          .printf("Cluster %s is ready. Members: %d%n", status.clusterId(), status.nodes().size());
    }
  }

  private static ClusterStatus requestFounding(ClusterClient client, long deadlineNs)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return Json.MAPPER.readValue(
            client.send("POST", HttpServer.CLUSTER_INIT_PATH, "application/json", new byte[0]),
            ClusterStatus.class);
      } catch (ClusterClient.UnavailableException failure) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw failure;
        }
        Thread.sleep(INIT_RETRY_DELAY_MS);
      }
    }
  }

  @Command(
      name = "start",
      description =
          "Starts analyzers on loopback and returns when they are ready. In an existing directory, starts those that are not running.")
  void startCluster(
      @Option(
              names = "--nodes",
              defaultValue = "3",
              paramLabel = "N",
              description = "Number of analyzers (default: ${DEFAULT-VALUE}).")
          int nodeCount,
      @Option(
              names = "--dataset",
              required = true,
              paramLabel = "DATASET",
              description = "Directory with devices.csv and links.csv.")
          Path dataset,
      @Option(
              names = "--directory",
              required = true,
              paramLabel = "DIR",
              description = "Directory for the nodes' configuration, data and logs.")
          Path root,
      @Option(
              names = "--base-port",
              defaultValue = "7400",
              paramLabel = "P",
              description = "Node i uses ports P+3i to P+3i+2 (default: ${DEFAULT-VALUE}).")
          int basePort)
      throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.openOrCreate(root, nodeCount, dataset, basePort);
    List<URI> endpoints = directory.readEndpoints();
    if (endpoints.getFirst().getPort() != basePort) {
      spec.commandLine()
          .getErr()
          .printf(
              "The cluster in %s keeps its base port %d.%n", root, endpoints.getFirst().getPort());
    }
    LocalCluster.start(directory, Waveline.class);
    spec.commandLine()
        .getOut()
        .printf(
            "Ready: %d of %d nodes. Node 0 is at %s%n", nodeCount, nodeCount, endpoints.getFirst());
  }

  @Command(name = "stop", description = "Stops the analyzers of a directory and keeps their data.")
  void stopCluster(
      @Option(
              names = "--directory",
              required = true,
              paramLabel = "DIR",
              description = "The directory given to 'cluster start'.")
          Path root)
      throws IOException, InterruptedException {
    spec.commandLine()
        .getOut()
        .printf("Stopped nodes: %d%n", LocalCluster.stop(ClusterDirectory.open(root)));
  }
}
