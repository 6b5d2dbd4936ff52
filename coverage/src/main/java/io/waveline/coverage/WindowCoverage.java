package io.waveline.coverage;

import io.waveline.window.verdict.ExporterReport;
import java.util.BitSet;

/**
 * The records counted and estimated to be missing in one window.
 *
 * @param coverage records counted over records emitted, without the exporters in maintenance,
 *     rounded down to four decimals
 * @param recordCountByDevice records counted from each exporter, by switch index
 * @param missingRecordsByDevice records estimated to be missing from each exporter, by switch index
 * @param constantSequenceSwitches the switches that can lose a datagram without a sign
 */
public record WindowCoverage(
    long recordCount,
    double coverage,
    float[] recordCountByDevice,
    float[] missingRecordsByDevice,
    BitSet constantSequenceSwitches,
    ExporterReport report) {
  /** A window below this coverage is incomplete. */
  public static final double MIN_COMPLETE_COVERAGE = 0.95;

  public boolean isComplete() {
    return coverage >= MIN_COMPLETE_COVERAGE;
  }
}
