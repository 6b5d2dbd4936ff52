package io.waveline.cli;

import io.waveline.server.config.MemberConfig;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.ExitCode;

/**
 * Exercises the commands and three nodes in one process, so that the JVM can record the classes of
 * the ahead-of-time cache (journal/decisions/node-start.md). The cache holds no analysis state. The
 * only argument is the directory of a dataset.
 */
final class TrainingRun {
  private static final int NODE_COUNT = 3;
  private static final int TIMEOUT_S = 90;

  private TrainingRun() {}

  public static void main(String[] arguments) throws IOException {
    // The commands retry without a limit, and a build must not hang.
    CompletableFuture.delayedExecutor(TIMEOUT_S, TimeUnit.SECONDS)
        .execute(() -> System.exit(ExitCode.SOFTWARE));
    try (TemporaryCluster workspace = new TemporaryCluster()) {
      Path dataset =
          Files.createSymbolicLink(
              workspace.resolve("dataset"), Path.of(arguments[0]).toAbsolutePath());
      runCommand("analyze", dataset, "--output", workspace.resolve("results"), "--threads", 2);
      runCommand(
          "credentials",
          "--output",
          workspace.resolve("credentials"),
          "--host",
          MemberConfig.DEFAULT_HOST);
      replayIntoNodes(workspace, dataset);
    }
    System.exit(ExitCode.OK);
  }

  private static void replayIntoNodes(TemporaryCluster workspace, Path dataset) throws IOException {
    int basePort = TemporaryCluster.findFreePorts(MemberConfig.PORTS_PER_NODE * NODE_COUNT);
    Path configFile = Files.writeString(workspace.resolve("node.yaml"), createConfig(basePort));
    List<NodeServer> nodes = new ArrayList<>();
    try {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        nodes.add(NodeServer.start(NodeSettings.load(configFile, nodeId)));
      }
      String cluster = "--cluster=https://" + MemberConfig.DEFAULT_HOST + ":" + basePort;
      String credentials = "--credentials=" + workspace.resolve("credentials/write");
      runCommand(
          "replay",
          dataset,
          cluster,
          credentials,
          "--speed",
          0,
          "--ack-log",
          workspace.resolve("acks.jsonl"));
      runCommand("status", cluster, credentials);
      runCommand("alarms", cluster, credentials);
    } finally {
      for (NodeServer node : nodes) {
        node.close();
      }
    }
  }

  private static String createConfig(int basePort) {
    StringBuilder config =
        new StringBuilder(
            """
            cluster_id: training
            data_directory: "data-{node_id}"
            credentials: credentials/node
            topology: {devices: dataset/devices.csv, links: dataset/links.csv}
            members:
            """);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      config.append(
          "- {id: "
              + nodeId
              + ", http_port: "
              + (basePort + MemberConfig.PORTS_PER_NODE * nodeId)
              + "}\n");
    }
    return config.toString();
  }

  private static void runCommand(Object... arguments) throws IOException {
    String[] words = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    int status =
        Waveline.createCommandLine().setOut(new PrintWriter(Writer.nullWriter())).execute(words);
    if (status != ExitCode.OK) {
      throw new IOException("'" + String.join(" ", words) + "' exited with status " + status);
    }
  }
}
