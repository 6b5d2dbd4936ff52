package io.waveline.server.local;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.fabric.Topology;
import io.waveline.server.InventoryFiles;
import io.waveline.server.config.MemberConfig;
import io.waveline.server.config.NodeConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The files of a local cluster.
 *
 * <pre>
 * endpoints                 one HTTP base URL per node; written last
 * devices.csv, links.csv    a copy of the first topology
 * topology.cache            the same, encoded, so that the nodes need not parse it
 * node-i/node.yaml, node-i/pid, node-i/log, node-i/data/
 * </pre>
 */
public final class ClusterDirectory {
  private static final int MAX_CLUSTER_SIZE = 1_000;
  private static final int ZONE_COUNT = 3;
  private static final String ENDPOINTS = "endpoints";
  private static final String DEVICES = "devices.csv";
  private static final String LINKS = "links.csv";
  private static final String NODE_PREFIX = "node-";
  private static final String PID = "pid";
  private static final String DATA = "data";

  private final Path root;

  private ClusterDirectory(Path root) {
    this.root = root;
  }

  public static ClusterDirectory open(Path root) throws IOException {
    if (!FileChecks.isRegularFile(root.resolve(ENDPOINTS))) {
      throw new InvalidInputException(
          root + " is not the directory of a local cluster: it has no file '" + ENDPOINTS + "'");
    }
    return new ClusterDirectory(root);
  }

  /**
   * Opens the cluster in {@code root}, which keeps its ports, or else creates one. Nothing is
   * written unless the arguments and the dataset's topology are valid.
   */
  public static ClusterDirectory openOrCreate(Path root, int nodeCount, Path dataset, int basePort)
      throws IOException {
    if (nodeCount < 1 || nodeCount > MAX_CLUSTER_SIZE) {
      throw new InvalidInputException(
          "--nodes must be between 1 and " + MAX_CLUSTER_SIZE + ", got " + nodeCount);
    }
    int maxBasePort = 65_536 - MemberConfig.PORTS_PER_NODE * nodeCount;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new InvalidInputException(
          "--base-port must be between 1 and %d for %d nodes, got %d"
              .formatted(maxBasePort, nodeCount, basePort));
    }
    ClusterDirectory directory = new ClusterDirectory(root);
    if (FileChecks.exists(root.resolve(ENDPOINTS))) {
      directory.requireSameCluster(nodeCount, dataset);
    } else {
      directory.createFiles(nodeCount, dataset, basePort);
    }
    return directory;
  }

  public List<URI> readEndpoints() throws IOException {
    return Files.readAllLines(root.resolve(ENDPOINTS)).stream()
        .filter(line -> !line.isBlank())
        .map(line -> URI.create(line.strip()))
        .toList();
  }

  String readClusterId() throws IOException {
    return Yaml.readFile(getConfigFile(0), NodeConfig.class).clusterId();
  }

  public Path getConfigFile(int nodeIndex) {
    return getNodeDirectory(nodeIndex).resolve("node.yaml");
  }

  public Path getPidFile(int nodeIndex) {
    return getNodeDirectory(nodeIndex).resolve(PID);
  }

  public Path getLogFile(int nodeIndex) {
    return getNodeDirectory(nodeIndex).resolve("log");
  }

  /** Includes nodes that were added to the directory by hand. */
  List<Path> listPidFiles() throws IOException {
    List<Path> pidFiles = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(root, NODE_PREFIX + "*")) {
      for (Path entry : entries) {
        if (FileChecks.isDirectory(entry)) {
          pidFiles.add(entry.resolve(PID));
        }
      }
    }
    return pidFiles;
  }

  private Path getNodeDirectory(int nodeIndex) {
    return root.resolve(NODE_PREFIX + nodeIndex);
  }

  private void requireSameCluster(int nodeCount, Path dataset) throws IOException {
    int existingCount = readEndpoints().size();
    if (existingCount != nodeCount) {
      throw new InvalidInputException(
          "%s holds a cluster of %d nodes, but --nodes is %d"
              .formatted(root, existingCount, nodeCount));
    }
    if ((isDifferent(dataset, DEVICES) || isDifferent(dataset, LINKS))
        && !Topology.load(dataset).getContentHash().equals(Topology.load(root).getContentHash())) {
      throw new InvalidInputException(
          "%s holds a cluster that was created with another topology than that of %s; use a new directory, or start it with '--dataset %s' and run 'waveline topology load'"
              .formatted(root, dataset, root));
    }
  }

  private boolean isDifferent(Path dataset, String fileName) throws IOException {
    return Files.mismatch(dataset.resolve(fileName), root.resolve(fileName)) >= 0;
  }

  /** A cluster keeps its ports, so one that is created on a busy port could never start. */
  private static void requireFreePort(int port) throws IOException {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    } catch (BindException failure) {
      throw new IOException(
          "cannot listen on port %d: %s; choose another --base-port"
              .formatted(port, failure.getMessage()),
          failure);
    }
  }

  private void createFiles(int nodeCount, Path dataset, int basePort) throws IOException {
    Topology topology = Topology.load(dataset);
    for (String fileName : List.of(DEVICES, LINKS)) {
      if (FileChecks.exists(root.resolve(fileName)) && isDifferent(dataset, fileName)) {
        throw new InvalidInputException(
            root.resolve(fileName) + " exists and would be overwritten");
      }
    }
    if (FileChecks.exists(getNodeDirectory(0).resolve(DATA))) {
      throw new InvalidInputException(
          root + " holds the data of a cluster, but its file '" + ENDPOINTS + "' is missing");
    }
    for (int port = basePort; port < basePort + MemberConfig.PORTS_PER_NODE * nodeCount; port++) {
      requireFreePort(port);
    }
    Files.createDirectories(root);
    for (String fileName : List.of(DEVICES, LINKS)) {
      Files.copy(
          dataset.resolve(fileName), root.resolve(fileName), StandardCopyOption.REPLACE_EXISTING);
    }
    new InventoryFiles(root.resolve(DEVICES), root.resolve(LINKS)).writeCopy(topology);
    List<MemberConfig> members =
        IntStream.range(0, nodeCount)
            .mapToObj(
                id ->
                    new MemberConfig(
                        id,
                        null,
                        "zone-" + id % ZONE_COUNT,
                        basePort + MemberConfig.PORTS_PER_NODE * id,
                        null,
                        null))
            .toList();
    String clusterId = "local-" + UUID.randomUUID();
    for (MemberConfig member : members) {
      Files.createDirectories(getNodeDirectory(member.id()));
      Files.write(
          getConfigFile(member.id()),
          Yaml.MAPPER.writeValueAsBytes(
              new NodeConfig(
                  clusterId,
                  member.id(),
                  DATA,
                  PID,
                  NodeJvm.getThreadCount(nodeCount),
                  null,
                  null,
                  new NodeConfig.TopologyFiles("../" + DEVICES, "../" + LINKS),
                  null,
                  null,
                  null,
                  null,
                  members)));
    }
    Files.write(
        root.resolve(ENDPOINTS),
        members.stream().map(member -> "http://" + member.toMember().httpAddress()).toList());
  }
}
