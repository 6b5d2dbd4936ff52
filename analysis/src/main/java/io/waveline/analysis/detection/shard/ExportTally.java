package io.waveline.analysis.detection.shard;

import io.waveline.analysis.detection.rounds.CounterMap;
import io.waveline.analysis.detection.rounds.Statistic;
import io.waveline.fabric.TraceStatus;

/** Counts how a worker's records were used and how their exporters behave. */
final class ExportTally {
  private static final int MAX_DURATION_SECONDS = 3600;
  private static final int MAX_EXPORT_DELAY_MS = 10_000;

  /** Export times are truncated to seconds, which makes them this much too early on average. */
  private static final int EXPORT_TRUNCATION_MS = 500;

  long recordCount;
  long unscorableCount;
  long redundantCount;
  long unknownHostCount;
  long laterExporterCount;
  long lonePacketCount;

  private final CounterMap statistics = new CounterMap();
  private final long[] longRecordCounts = new long[MAX_DURATION_SECONDS + 1];
  private long untraceableCount;
  private long ambiguousCount;
  private long opaqueCount;
  private long exportDelayMs;

  // By switch index plus one, so that Topology.NONE has an element.
  private final int[] checkedCounts;
  private final int[] contradictedCounts;
  private final int[] longestSeconds;

  ExportTally(int switchCount) {
    checkedCounts = new int[switchCount + 1];
    contradictedCounts = new int[switchCount + 1];
    longestSeconds = new int[switchCount + 1];
  }

  void addStatus(TraceStatus status, int weight) {
    switch (status) {
      case EXACT -> {}
      case UNTRACEABLE -> untraceableCount += weight;
      case OPAQUE -> opaqueCount += weight;
      case AMBIGUOUS, OPAQUE_CHANGED -> ambiguousCount += weight;
    }
  }

  /** {@code checkCount} is 1 if the record names an egress link, and otherwise 0. */
  void addInterfaceCheck(int exporter, int checkCount, boolean isContradicted) {
    checkedCounts[exporter + 1] += checkCount;
    if (isContradicted) {
      contradictedCounts[exporter + 1]++;
    }
  }

  void addLongRecord(int exporter, long durationUs, long delayMs) {
    int seconds = (int) Math.min(MAX_DURATION_SECONDS, (durationUs + 500_000) / 1_000_000);
    longRecordCounts[seconds]++;
    longestSeconds[exporter + 1] = Math.max(longestSeconds[exporter + 1], seconds);
    exportDelayMs += Math.clamp(delayMs + EXPORT_TRUNCATION_MS, 0, MAX_EXPORT_DELAY_MS);
  }

  void addSketchFlow(int flowHash) {
    statistics.add(Statistic.FLOW_SKETCH.getKey(flowHash), 1);
  }

  CounterMap finishStatistics() {
    for (int seconds = 0; seconds < longRecordCounts.length; seconds++) {
      statistics.add(Statistic.LONG_RECORDS.getKey(seconds), longRecordCounts[seconds]);
    }
    for (int device = 0; device < checkedCounts.length - 1; device++) {
      statistics.add(Statistic.CHECKED.getKey(device), checkedCounts[device + 1]);
      statistics.add(Statistic.CONTRADICTED.getKey(device), contradictedCounts[device + 1]);
      statistics.add(Statistic.LONGEST_RECORD.getKey(device), longestSeconds[device + 1]);
    }
    long knownCount = recordCount - unknownHostCount;
    statistics.add(Statistic.SCORED.getKey(), knownCount - redundantCount - unscorableCount);
    statistics.add(Statistic.UNSCORABLE.getKey(), unscorableCount);
    statistics.add(Statistic.REDUNDANT.getKey(), redundantCount);
    statistics.add(Statistic.UNKNOWN_HOST.getKey(), unknownHostCount);
    statistics.add(Statistic.FIRST_EXPORTER.getKey(), knownCount - laterExporterCount);
    statistics.add(Statistic.UNTRACEABLE.getKey(), untraceableCount);
    statistics.add(Statistic.AMBIGUOUS.getKey(), ambiguousCount);
    statistics.add(Statistic.OPAQUE.getKey(), opaqueCount);
    statistics.add(Statistic.EXPORT_DELAY_MS.getKey(), exportDelayMs);
    statistics.add(Statistic.LONE_PACKETS.getKey(), lonePacketCount);
    return statistics;
  }
}
