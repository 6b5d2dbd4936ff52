package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.SliceSample;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.TraceStatus;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/** Counts how a worker's records were used and how their exporters behave. */
final class ExportTally {
  private static final long MIN_OVERLONG_US =
      ExporterCounts.MAX_CONFORMING_SECONDS * 1_000_000L + 500_000;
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
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private long untraceableCount;
  private long ambiguousCount;
  private long opaqueCount;

  // By switch index plus one, so that Topology.NONE has an element.
  private final int[] checkedCounts;
  private final int[] contradictedCounts;

  /** The columns of {@link ExporterCounts}, or null for a switch without records. */
  private final long[] @Nullable [] exporterRows;

  ExportTally(int switchCount, Int2ObjectMap<ExporterCorrection> corrections) {
    this.corrections = corrections;
    checkedCounts = new int[switchCount + 1];
    contradictedCounts = new int[switchCount + 1];
    exporterRows = new long[switchCount + 1][];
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
    long[] row = getExporterRow(exporter);
    row[ExporterCounts.LONG_RECORDS]++;
    row[ExporterCounts.OVERLONG_RECORDS] += durationUs >= MIN_OVERLONG_US ? 1 : 0;
    row[ExporterCounts.EXPORT_DELAY_MS] +=
        Math.clamp(delayMs + EXPORT_TRUNCATION_MS, 0, MAX_EXPORT_DELAY_MS);
  }

  void addImpossibleRecord(int exporter) {
    getExporterRow(exporter)[ExporterCounts.IMPOSSIBLE_RECORDS]++;
  }

  void addIncompleteRecord(int exporter) {
    getExporterRow(exporter)[ExporterCounts.INCOMPLETE_RECORDS]++;
  }

  void addMisdatedRecord(int exporter) {
    getExporterRow(exporter)[ExporterCounts.MISDATED_RECORDS]++;
  }

  void addOverspeedRecord(int exporter) {
    getExporterRow(exporter)[ExporterCounts.OVERSPEED_RECORDS]++;
  }

  void addSliceSample(int exporter, SliceSample sample, long octets) {
    long[] row = getExporterRow(exporter);
    int order = Long.compare(sample.encodeByDuration(), row[ExporterCounts.LONGEST_SLICE]);
    if (order > 0 || (order == 0 && octets > row[ExporterCounts.LONGEST_SLICE_OCTETS])) {
      row[ExporterCounts.LONGEST_SLICE] = sample.encodeByDuration();
      row[ExporterCounts.LONGEST_SLICE_OCTETS] = octets;
    }
    int maxIdentity = SliceSample.decodeByIdentity(row[ExporterCounts.RANDOM_SLICE]).identity();
    if (sample.identity() >= maxIdentity) {
      row[ExporterCounts.RANDOM_SLICE_DURATIONS] =
          (sample.identity() == maxIdentity ? row[ExporterCounts.RANDOM_SLICE_DURATIONS] : 0)
              | 1L << (sample.durationSeconds() % Long.SIZE);
    }
    row[ExporterCounts.RANDOM_SLICE] =
        Math.max(row[ExporterCounts.RANDOM_SLICE], sample.encodeByIdentity());
  }

  /**
   * Returns the mutable columns of {@link ExporterCounts} of a switch or of {@code Topology.NONE}.
   */
  long[] getExporterRow(int device) {
    long[] row = exporterRows[device + 1];
    if (row == null) {
      row = new long[ExporterCounts.COLUMN_COUNT];
      exporterRows[device + 1] = row;
    }
    return row;
  }

  /** {@code maxBytes} may be infinite. */
  void addUnknownLoad(int device, UnknownLoad cause, double maxBytes) {
    if (device != Topology.NONE) {
      statistics.add(
          Statistic.UNKNOWN_LOAD_BYTES.getKey(cause.getCounterIndex(device)),
          (long) Math.min(maxBytes, RecordTraits.MAX_SUMMED_BYTES));
    }
  }

  void addMeteredSample(int sender) {
    statistics.add(Statistic.METERED_SAMPLES.getKey(sender), 1);
  }

  void addSketchFlow(int flowHash) {
    statistics.add(Statistic.FLOW_SKETCH.getKey(flowHash), 1);
  }

  CounterMap finishStatistics() {

    for (int device = 0; device < checkedCounts.length - 1; device++) {
      statistics.add(Statistic.CHECKED.getKey(device), checkedCounts[device + 1]);
      statistics.add(Statistic.CONTRADICTED.getKey(device), contradictedCounts[device + 1]);
      addExporterRow(device);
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

    statistics.add(Statistic.LONE_PACKETS.getKey(), lonePacketCount);
    return statistics;
  }

  private void addExporterRow(int device) {
    long[] row = exporterRows[device + 1];
    if (row == null) {
      return;
    }
    float factor = corrections.get(device).intervalFactor();
    if (factor < 1 && row[ExporterCounts.OUTBOUND_RECORDS] > 0) {
      row[ExporterCounts.INTERVAL_FACTOR_BITS] = Float.floatToRawIntBits(factor);
      if (corrections.get(device).rescalesCounters()) {
        // The columns are defined for a factor on the interval.
        row[ExporterCounts.OUTBOUND_OCTETS] =
            (long) (row[ExporterCounts.OUTBOUND_OCTETS] / (double) factor);
        row[ExporterCounts.OUTBOUND_INTERVALS] =
            Math.max(1, Math.round(row[ExporterCounts.OUTBOUND_INTERVALS] * (double) factor));
      }
    }
    for (int column = 0; column < row.length; column++) {
      statistics.add(Statistic.EXPORTER.getKey(device * row.length + column), row[column]);
    }
  }
}
