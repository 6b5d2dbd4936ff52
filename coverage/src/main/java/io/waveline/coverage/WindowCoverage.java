package io.waveline.coverage;

import io.waveline.window.WindowContext;
import io.waveline.window.verdict.ExporterReport;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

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

  /** Sums the results of all partitions, in any order. */
  public static WindowCoverage join(WindowContext context, List<CoveragePart> parts) {
    CoverageBuilder builder = new CoverageBuilder(context.topology(), context.getMaintainedLinks());
    parts.forEach(builder::addUnlistedExporters);
    parts.stream()
        .flatMap(part -> part.listedExporters.stream())
        .sorted(Comparator.comparing(exporter -> exporter.address))
        .forEachOrdered(builder::addExporter);
    return builder.build();
  }

  public boolean isComplete() {
    return coverage >= MIN_COMPLETE_COVERAGE;
  }
}
