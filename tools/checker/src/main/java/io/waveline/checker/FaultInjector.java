package io.waveline.checker;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Injects process and disk faults into a local cluster. Each fault starts when all nodes are ready
 * and damages a minority of the disks at most, as the guarantees assume.
 */
final class FaultInjector {
  private static final long RECOVERY_TIMEOUT_MS = 90_000;

  /** Longer than windows may pause, so the cluster must stop waiting for the feed. */
  private static final long ROUTE_FEED_STALL_MS = 70_000;

  enum Fault {
    KILL,
    PAUSE,
    KILL_MINORITY,
    PAUSE_MINORITY,
    KILL_MAJORITY,
    PAUSE_MAJORITY,
    RESTART_ALL,
    KILL_REPEATEDLY,
    WIPE_DISK,
    WIPE_MINORITY,
    WIPE_LAST_WITNESS,
    WIPE_DISK_AND_RESTART_ALL,
    OLD_DISK,
    CORRUPT_FILE,
    TRUNCATE_FILE,
    STALL_ROUTE_FEED,
    MAINTENANCE
  }

  private final LocalCluster cluster;
  private final History history;
  private final Random random;
  private final int maxOutageMs;

  FaultInjector(LocalCluster cluster, History history, long seed, int maxOutageSeconds) {
    this.cluster = cluster;
    this.history = history;
    this.random = new Random(seed);
    this.maxOutageMs = maxOutageSeconds * 1000;
  }

  /** Injects every fault of the list in random order, again and again until the traffic ends. */
  void injectFaults(List<Fault> faults) throws IOException, InterruptedException {
    Thread.sleep(Math.max(0, history.workload.startMs + 6000 - System.currentTimeMillis()));
    List<Fault> pending = new ArrayList<>();
    while (System.currentTimeMillis() < history.workload.endMs) {
      if (pending.isEmpty()) {
        pending.addAll(faults);
        Collections.shuffle(pending, random);
      }
      injectFault(pending.removeLast());
      waitUntilAllReady();
      Thread.sleep(random.nextInt(maxOutageMs / 2));
    }
  }

  private void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodes = selectNodes(fault);
    int outageMs = random.nextInt(maxOutageMs / 8, maxOutageMs);
    history.eventLog.printEvent("injecting %s on %s for %d ms".formatted(fault, nodes, outageMs));
    if (fault == Fault.PAUSE || fault == Fault.PAUSE_MINORITY || fault == Fault.PAUSE_MAJORITY) {
      cluster.signalNodes("STOP", nodes);
      Thread.sleep(outageMs);
      cluster.signalNodes("CONT", nodes);
      return;
    }
    if (fault == Fault.STALL_ROUTE_FEED) {
      long nowMs = System.currentTimeMillis();
      history.routeFeedStalls.put(nowMs, nowMs + ROUTE_FEED_STALL_MS);
      Thread.sleep(ROUTE_FEED_STALL_MS);
      return;
    }
    if (fault == Fault.MAINTENANCE) {
      try (ApiClient api = new ApiClient(null)) {
        String node = history.nodes.get(nodes.getFirst());
        MaintenanceOperator.sendRequest(
            history, api, node, MaintenanceOperator.formatRequest(history));
      }
    }
    if (fault == Fault.KILL_REPEATEDLY) {
      killRepeatedly(System.currentTimeMillis() + outageMs);
      return;
    }
    if (fault == Fault.WIPE_LAST_WITNESS) {
      wipeLastWitness(nodes, outageMs);
      return;
    }
    cluster.killNodes(nodes);
    Path data = cluster.getPath(nodes.getFirst(), "data");
    switch (fault) {
      case WIPE_DISK, WIPE_DISK_AND_RESTART_ALL -> FileTrees.deleteTree(data);
      case WIPE_MINORITY -> {
        for (int node : nodes) {
          FileTrees.deleteTree(cluster.getPath(node, "data"));
        }
      }
      case OLD_DISK -> rollBackDisk(nodes, data);
      case CORRUPT_FILE, TRUNCATE_FILE -> damageFiles(data, fault);
      default -> {}
    }
    Thread.sleep(outageMs);
    cluster.startNodes(nodes);
  }

  /** Restarts random nodes without waiting, so that faults also hit elections and recovery. */
  private void killRepeatedly(long untilMs) throws IOException, InterruptedException {
    while (System.currentTimeMillis() < untilMs) {
      List<Integer> nodes = selectNodes(Fault.KILL);
      history.eventLog.recordEvent("restarting " + nodes);
      cluster.killNodes(nodes);
      cluster.startNodes(nodes);
      Thread.sleep(random.nextInt(300, 3000));
    }
  }

  /**
   * Runs a majority made of nodes that missed the latest commits and one wiped node that took part
   * in them. If the wiped node voted, that majority would publish those windows again.
   */
  private void wipeLastWitness(List<Integer> nodes, int outageMs)
      throws IOException, InterruptedException {
    int staleCount = nodes.size() - history.getMajority();
    cluster.killNodes(nodes.subList(0, staleCount));
    Thread.sleep(3 * Workload.WINDOW_MS);
    cluster.killNodes(nodes);
    FileTrees.deleteTree(cluster.getPath(nodes.get(staleCount), "data"));
    cluster.startNodes(nodes.subList(0, staleCount + 1));
    Thread.sleep(2 * Workload.WINDOW_MS + outageMs);
    cluster.startNodes(nodes);
  }

  private List<Integer> selectNodes(Fault fault) {
    int nodeCount = history.nodes.size();
    int count =
        switch (fault) {
          case KILL_MINORITY, PAUSE_MINORITY, WIPE_MINORITY ->
              Math.max(1, nodeCount - history.getMajority());
          case KILL_MAJORITY, PAUSE_MAJORITY -> history.getMajority();
          case RESTART_ALL, KILL_REPEATEDLY, WIPE_LAST_WITNESS, WIPE_DISK_AND_RESTART_ALL ->
              nodeCount;
          default -> 1;
        };
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(nodes, random);
    return nodes.subList(0, count);
  }

  /** Copies a stopped node's disk, lets the node take part in further windows, and restores it. */
  private void rollBackDisk(List<Integer> nodes, Path data)
      throws IOException, InterruptedException {
    Path copy = data.resolveSibling("data.old");
    FileTrees.copyTree(data, copy);
    cluster.startNodes(nodes);
    waitUntilAllReady();
    Thread.sleep(2 * Workload.WINDOW_MS);
    cluster.killNodes(nodes);
    FileTrees.deleteTree(data);
    Files.move(copy, data);
  }

  /** Damages one file in each subdirectory, after its first bytes, which hold the version. */
  private void damageFiles(Path data, Fault fault) throws IOException {
    for (String name : List.of("control", "blobs", "segments", "indexes")) {
      List<Path> files =
          FileTrees.listTree(data).stream()
              .filter(path -> path.startsWith(data.resolve(name)))
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 16)
              .toList();
      if (files.isEmpty()) {
        continue;
      }
      Path path = files.get(random.nextInt(files.size()));
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = random.nextLong(16, file.length());
        history.eventLog.recordEvent(
            "%s: %s at %d of %d".formatted(fault, path, offset, file.length()));
        if (fault == Fault.TRUNCATE_FILE) {
          file.setLength(offset);
        } else {
          file.seek(offset);
          int original = file.read();
          file.seek(offset);
          file.write(~original);
        }
      }
    }
  }

  private void waitUntilAllReady() throws IOException, InterruptedException {
    long beganMs = System.currentTimeMillis();
    Thread.sleep(1000);
    do {
      Thread.sleep(500);
      for (int node = 0; node < history.nodes.size(); node++) {
        if (!cluster.isRunning(node)) {
          throw new IOException("node " + node + " exited; see " + cluster.getPath(node, ""));
        }
      }
      if (System.currentTimeMillis() - beganMs > RECOVERY_TIMEOUT_MS) {
        throw new IOException("a node is not ready " + RECOVERY_TIMEOUT_MS + " ms after a fault");
      }
    } while (history.availability.lastEntry().getValue().readyCount() < history.nodes.size());
  }
}
