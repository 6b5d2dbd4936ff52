package io.waveline.cli;

import io.waveline.common.FileChecks;
import io.waveline.server.local.ClusterDirectory;
import io.waveline.server.local.LocalCluster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A temporary directory with a local cluster on free ports; both are removed, also on Ctrl-C. */
public final class TemporaryCluster implements AutoCloseable {
  private static final int PORTS_PER_NODE = 3;

  private final Path root = Files.createTempDirectory("waveline-");
  private @Nullable ClusterDirectory directory;

  public TemporaryCluster() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeAtExit));
  }

  /** Returns a path inside the temporary directory. */
  public Path resolve(String name) {
    return root.resolve(name);
  }

  /** Starts the nodes and returns the cluster's directory once they are ready. */
  public Path start(int nodeCount, Path dataset) throws IOException, InterruptedException {
    return start(nodeCount, dataset, "");
  }

  /**
   * Like {@link #start(int, Path)}, with {@code extraYaml} appended to each node's configuration.
   */
  public synchronized Path start(int nodeCount, Path dataset, String extraYaml)
      throws IOException, InterruptedException {
    directory =
        ClusterDirectory.openOrCreate(
            resolve("cluster"), nodeCount, dataset, findFreePorts(PORTS_PER_NODE * nodeCount));
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      Files.writeString(directory.getConfigFile(nodeIndex), extraYaml, StandardOpenOption.APPEND);
    }
    LocalCluster.start(directory, Waveline.class);
    return resolve("cluster");
  }

  @Override
  public synchronized void close() throws IOException {
    if (!FileChecks.exists(root)) {
      return;
    }
    try {
      if (directory != null) {
        LocalCluster.stop(directory);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while stopping the cluster in " + root);
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private void closeAtExit() {
    try {
      close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static int findFreePorts(int portCount) throws IOException {
    return PortBlocks.reservePorts(portCount);
  }
}
