package io.waveline.server.local;

import io.waveline.server.PidFile;
import io.waveline.server.http.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Starts and stops the node processes of a {@link ClusterDirectory}. */
public final class LocalCluster {
  private static final long POLL_PERIOD_MS = 50;
  private static final int PROBE_TIMEOUT_MS = 2_000;
  private static final int LOG_TAIL_LINE_COUNT = 5;
  private static final Duration BASE_START_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(3);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private LocalCluster() {}

  /**
   * Starts every node that is not running, founds the cluster if it is new, and returns once all
   * are ready. If that fails, the nodes started by this call are killed.
   *
   * @param mainClass the class whose {@code node} command runs a node
   */
  public static void start(ClusterDirectory directory, Class<?> mainClass)
      throws IOException, InterruptedException {
    List<URI> endpoints = directory.readEndpoints();
    List<String> javaCommand = NodeJvm.createCommand(endpoints.size(), mainClass);
    Map<Integer, Process> started = new LinkedHashMap<>();
    try {
      for (int nodeIndex = 0; nodeIndex < endpoints.size(); nodeIndex++) {
        if (PidFile.findOwner(directory.getPidFile(nodeIndex)).isEmpty()) {
          started.put(nodeIndex, launchNode(directory, nodeIndex, javaCommand));
        }
      }
      waitUntilReady(directory, endpoints, started);
    } catch (IOException | InterruptedException | RuntimeException failure) {
      started.values().forEach(Process::destroyForcibly);
      throw failure;
    }
  }

  /** Stops the running nodes and returns their number. A paused node is killed after a timeout. */
  public static int stop(ClusterDirectory directory) throws IOException, InterruptedException {
    int runningCount = findRunningNodes(directory).size();
    if (!signalAndWait(directory, ProcessHandle::destroy, TERMINATION_TIMEOUT)
        && !signalAndWait(directory, ProcessHandle::destroyForcibly, KILL_TIMEOUT)) {
      throw new IOException("processes " + findRunningNodes(directory) + " did not end");
    }
    return runningCount;
  }

  private static Process launchNode(
      ClusterDirectory directory, int nodeIndex, List<String> javaCommand) throws IOException {
    List<String> command = new ArrayList<>(javaCommand);
    command.addAll(
        List.of(
            "node", "--config", directory.getConfigFile(nodeIndex).toAbsolutePath().toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.getLogFile(nodeIndex).toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  private static void waitUntilReady(
      ClusterDirectory directory, List<URI> endpoints, Map<Integer, Process> started)
      throws IOException, InterruptedException {
    String clusterId = directory.readClusterId();
    Duration timeout =
        BASE_START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(endpoints.size()));
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    for (int nodeIndex = 0; nodeIndex < endpoints.size(); nodeIndex++) {
      while (!pollNode(endpoints.get(nodeIndex), clusterId)) {
        for (Map.Entry<Integer, Process> node : started.entrySet()) {
          if (!node.getValue().isAlive()) {
            throw createStartFailure(
                directory, node.getKey(), "exited with status " + node.getValue().exitValue());
          }
        }
        if (System.nanoTime() - deadlineNs > 0) {
          throw createStartFailure(
              directory, nodeIndex, "was not ready within " + timeout.toSeconds() + " s");
        }
        Thread.sleep(POLL_PERIOD_MS);
      }
    }
  }

  /**
   * Returns whether the node is ready. Otherwise it is asked to found the cluster if that is new.
   */
  private static boolean pollNode(URI endpoint, String clusterId) {
    int status = sendRequest("GET", endpoint.resolve("/readyz"), clusterId);
    if (status == HttpURLConnection.HTTP_UNAVAILABLE) {
      var _ = sendRequest("POST", endpoint.resolve(HttpServer.CLUSTER_INIT_PATH), clusterId);
    }
    return status == HttpURLConnection.HTTP_OK;
  }

  /** Returns the status, or 0 if the port is closed or belongs to another cluster's node. */
  private static int sendRequest(String method, URI url, String clusterId) {
    try {
      HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestMethod(method);
      connection.setConnectTimeout(PROBE_TIMEOUT_MS);
      connection.setReadTimeout(PROBE_TIMEOUT_MS);
      try {
        int status = connection.getResponseCode();
        return clusterId.equals(connection.getHeaderField(HttpServer.CLUSTER_HEADER)) ? status : 0;
      } finally {
        connection.disconnect();
      }
    } catch (IOException notListening) {
      return 0;
    }
  }

  private static IOException createStartFailure(
      ClusterDirectory directory, int nodeIndex, String cause) throws IOException {
    Path logFile = directory.getLogFile(nodeIndex);
    List<String> lines =
        new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).lines().toList();
    return new IOException(
        "node %d %s; %s ends with:%n%s"
            .formatted(
                nodeIndex,
                cause,
                logFile,
                String.join(
                    System.lineSeparator(),
                    lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))));
  }

  private static boolean signalAndWait(
      ClusterDirectory directory, Consumer<ProcessHandle> signal, Duration timeout)
      throws IOException, InterruptedException {
    findRunningNodes(directory).forEach(signal);
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!findRunningNodes(directory).isEmpty()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(POLL_PERIOD_MS);
    }
    return true;
  }

  private static List<ProcessHandle> findRunningNodes(ClusterDirectory directory)
      throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (Path pidFile : directory.listPidFiles()) {
      PidFile.findOwner(pidFile).ifPresent(processes::add);
    }
    return processes;
  }
}
