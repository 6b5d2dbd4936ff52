package io.waveline.cluster.simulation;

import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Faults of the disks, within the number of lost disks that docs/guarantees.md allows. */
final class DiskFaults {
  /** Time for the log to record that every node has gone beyond its backup. */
  private static final long WITNESS_DELAY_MS = 4_000;

  private final SimulatedCluster cluster;
  private final ActiveFaults active;
  private final RandomGenerator random;
  private final Map<AnalyzerHost, Map<String, byte[]>> backups = new HashMap<>();

  DiskFaults(SimulatedCluster cluster, ActiveFaults active) {
    this.cluster = cluster;
    this.active = active;
    this.random = cluster.simulation.getRandom();
  }

  /** Copies all disks, and lets the healthy cluster run on. */
  void takeBackups() {
    cluster.analyzers.forEach(host -> backups.put(host, host.machine.getDisk().copyFiles()));
    cluster.simulation.runFor(WITNESS_DELAY_MS);
  }

  /** A disk from an earlier membership may know none of the present witnesses. */
  void discardBackups() {
    backups.clear();
  }

  /** Returns how many more disks may lose their content now. */
  int countSpareDisks() {
    long lostCount = cluster.analyzers.stream().filter(AnalyzerHost::isDiskLost).count();
    return cluster.membershipChanging ? 0 : (cluster.analyzers.size() - 1) / 2 - (int) lostCount;
  }

  boolean damageDisks(FaultKind kind, List<AnalyzerHost> candidates, long durationMs) {
    List<AnalyzerHost> hosts =
        candidates.stream()
            .filter(host -> kind != FaultKind.OLD_DISK || backups.containsKey(host))
            .limit(Math.max(0, countSpareDisks()))
            .toList();
    cluster.storageDamaged |= !hosts.isEmpty();
    active.addExclusive(
        kind.name(),
        hosts,
        durationMs / 4,
        host -> {
          host.machine.cutPower();
          host.markDiskLost(kind == FaultKind.CORRUPT_FILES);
          SimulatedDisk disk = host.machine.getDisk();
          switch (kind) {
            case EMPTY_DISK -> {
              disk.wipe();
              host.listsOnlyItself = host.member.id() == 0;
            }
            case OLD_DISK -> disk.restore(backups.get(host));
            default -> corruptFiles(disk);
          }
        },
        SimulatedHost::startProcess);
    return !hosts.isEmpty();
  }

  boolean fillDisks(List<AnalyzerHost> hosts, long durationMs) {
    cluster.storageDamaged |= !hosts.isEmpty();
    active.addExclusive(
        FaultKind.FULL_DISK.name(),
        hosts,
        durationMs,
        host -> {
          SimulatedDisk disk = host.machine.getDisk();
          long usedBytes = disk.copyFiles().values().stream().mapToLong(file -> file.length).sum();
          disk.setCapacityBytes(random.nextBoolean() ? 0 : usedBytes + random.nextInt(5_000));
        },
        host -> host.machine.getDisk().setCapacityBytes(SimulatedDisk.UNLIMITED_BYTES));
    return !hosts.isEmpty();
  }

  boolean slowDisks(List<AnalyzerHost> hosts, long durationMs) {
    double latencyMs = 20 * Math.pow(400, random.nextDouble());
    active.addExclusive(
        FaultKind.SLOW_DISK + " " + (long) latencyMs + " ms",
        hosts,
        durationMs,
        host -> host.machine.setDiskLatencyMs(latencyMs / 4, latencyMs),
        host -> host.machine.setDiskLatencyMs(0.1, 5));
    return !hosts.isEmpty();
  }

  private void corruptFiles(SimulatedDisk disk) {
    double probability = random.nextDouble();
    try {
      for (String path : disk.copyFiles().keySet()) {
        if (random.nextDouble() < probability) {
          disk.corrupt(path);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
