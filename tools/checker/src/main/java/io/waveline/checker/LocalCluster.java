package io.waveline.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Analyzer processes on loopback that this process has started. Thread-safe. */
final class LocalCluster implements AutoCloseable {
  final List<String> urls;
  private final WavelineCommand waveline;
  private final Path directory;
  private final List<ProcessHandle> processes = new ArrayList<>();
  private boolean isClosed;

  LocalCluster(WavelineCommand waveline, Fabric fabric, Path directory, int nodeCount, int basePort)
      throws IOException, InterruptedException {
    this.waveline = waveline;
    this.directory = directory;
    if (Files.exists(directory)) {
      throw new IllegalArgumentException(directory + " exists; choose another --output");
    }
    Path dataset = directory.resolveSibling("topology");
    fabric.writeTopology(dataset);
    waveline.run(
        "cluster",
        "start",
        "--nodes=" + nodeCount,
        "--dataset=" + dataset,
        "--directory=" + directory,
        "--base-port=" + basePort);
    urls = Files.readAllLines(directory.resolve("endpoints"));
    for (int node = 0; node < nodeCount; node++) {
      long pid = Long.parseLong(Files.readString(getPath(node, "pid")).strip());
      processes.add(ProcessHandle.of(pid).orElseThrow());
    }
  }

  Path getPath(int node, String name) {
    return directory.resolve("node-" + node).resolve(name);
  }

  synchronized boolean isRunning(int node) {
    return processes.get(node).isAlive();
  }

  synchronized void killNodes(List<Integer> nodes) {
    nodes.forEach(node -> processes.get(node).destroyForcibly());
    nodes.forEach(node -> processes.get(node).onExit().join());
  }

  synchronized void startNodes(List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      if (!isClosed && !isRunning(node)) {
        Process process =
            waveline
                .createProcessBuilder("node", "--config=" + getPath(node, "node.yaml"))
                .redirectOutput(
                    ProcessBuilder.Redirect.appendTo(getPath(node, "restarts.log").toFile()))
                .start();
        processes.set(node, process.toHandle());
        Files.writeString(getPath(node, "pid"), process.pid() + "\n");
      }
    }
  }

  synchronized void signalNodes(String signal, List<Integer> nodes)
      throws IOException, InterruptedException {
    for (int node : nodes) {
      if (isRunning(node)) {
        signalProcess(signal, processes.get(node));
      }
    }
  }

  static void signalProcess(String signal, ProcessHandle process)
      throws IOException, InterruptedException {
    new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }
}
