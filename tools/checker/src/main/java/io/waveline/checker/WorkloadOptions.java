package io.waveline.checker;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the traffic. All processes of one run need the same values. */
final class WorkloadOptions {
  @Option(names = "--seconds", description = "Duration of the traffic.")
  int seconds = 600;

  @Option(names = "--rate", description = "Flow records per second, at least 5000.")
  int recordsPerSecond = 50_000;

  @Option(names = "--seed", description = "Selects the traffic and the faults.")
  long seed = 1;

  @Option(names = "--first-fault-seconds", description = "Time before the first link fault.")
  int firstFaultSeconds = 62;

  @Option(names = "--racks", description = "Racks in the fabric, each with 8 hosts and 4 uplinks.")
  int rackCount = 32;

  @Option(names = "--regions", description = "Regions in the fabric, named region0, region1, ...")
  int regionCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "The start of the traffic, rounded up to a window. By default, now.")
  @Nullable Long startSeconds;

  Fabric createFabric() {
    return new Fabric(rackCount, regionCount);
  }

  Workload createWorkload() {
    if (recordsPerSecond < Math.max(5000, 2 * rackCount) || seconds < 10) {
      throw new IllegalArgumentException(
          "--rate must be at least 5000 and twice --racks, and --seconds at least 10");
    }
    long earliestMs = startSeconds == null ? System.currentTimeMillis() : startSeconds * 1000;
    long startMs = Math.ceilDiv(earliestMs, Workload.WINDOW_MS) * Workload.WINDOW_MS;
    long endMs = startMs + seconds * 1000L / Workload.WINDOW_MS * Workload.WINDOW_MS;
    return new Workload(
        createFabric(), seed, startMs, endMs, recordsPerSecond, firstFaultSeconds * 1000L);
  }

  /** Returns a workload that other processes can generate too. */
  Workload createSharedWorkload() {
    if (startSeconds == null) {
      throw new IllegalArgumentException("--start-at is required in a run of several processes");
    }
    return createWorkload();
  }
}
