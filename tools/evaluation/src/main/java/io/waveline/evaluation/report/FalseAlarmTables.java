package io.waveline.evaluation.report;

import static io.waveline.evaluation.report.Table.formatNumber;

import io.waveline.evaluation.RunResult;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.statistics.distribution.GammaDistribution;

/** False alarm rates: as counted, as bounded by the count, and as extrapolated from scores. */
final class FalseAlarmTables {

  private static final double HOURS_PER_WEEK = 168;
  private static final int MIN_PEAK_COUNT = 30;
  private static final double[] TAIL_FRACTIONS = {0.2, 0.05};

  /**
   * The tail scale of a log-likelihood ratio whose null model is exact. Peaks crowd below the score
   * at which the detector examines a link more closely, and would give a steeper tail.
   */
  private static final double MIN_TAIL_SCALE = 1;

  private FalseAlarmTables() {}

  /** A fabric-week is a week of a fabric of the suite's size, which the table states. */
  static Table createRateTable(Map<String, List<RunResult>> runsBySuite) {
    Table table =
        new Table(
            "False alarms",
            "suite",
            "runs",
            "records",
            "mean links",
            "fabric-hours",
            "non-fault events",
            "false alarms",
            "oracle's",
            "informed oracle's",
            "per fabric-week, 95% bound",
            "per event, 95% bound");
    runsBySuite.forEach(
        (suite, runs) -> {
          double hours = runs.stream().mapToDouble(run -> run.setup().durationS() / 3600.0).sum();
          long eventCount =
              runs.stream()
                  .flatMap(run -> run.eventCounts().values().stream())
                  .mapToLong(count -> count)
                  .sum();
          long falseAlarmCount = runs.stream().mapToLong(run -> run.falseAlarms().size()).sum();
          double upperCount =
              GammaDistribution.of(falseAlarmCount + 1.0, 1).inverseCumulativeProbability(0.95);
          table.addRow(
              suite,
              runs.size(),
              formatNumber("%.2e", (double) runs.stream().mapToLong(RunResult::recordCount).sum()),
              formatNumber(
                  "%,.0f",
                  runs.stream().mapToInt(run -> run.setup().linkCount()).average().orElseThrow()),
              formatNumber("%.2f", hours),
              eventCount,
              falseAlarmCount,
              runs.stream().mapToLong(run -> run.oracleFalseAlarms().size()).sum(),
              runs.stream().mapToLong(run -> run.informedOracleFalseAlarms().size()).sum(),
              formatNumber("%,.0f", upperCount / hours * HOURS_PER_WEEK),
              formatNumber("%.2g", eventCount == 0 ? Double.NaN : upperCount / eventCount));
        });
    return table;
  }

  /**
   * Fits an exponential tail to the highest minute peaks of the fault-free scores (peaks over a
   * threshold) and reads it at the alarm threshold. The fit is shown for two tail lengths, since
   * their disagreement is the best sign that the tail is not exponential.
   */
  static Table createTailTable(Map<String, List<RunResult>> runsBySuite) {
    Table table =
        new Table(
            "Extrapolation of fault-free scores (relative to the alarm threshold)",
            "suite",
            "minutes",
            "median peak",
            "highest peak",
            "peaks fitted",
            "tail scale",
            "scores over the threshold per fabric-week");
    runsBySuite.forEach(
        (suite, runs) -> {
          double[] peaks =
              runs.stream()
                  .flatMap(run -> run.peakScores().stream())
                  .mapToDouble(peak -> peak)
                  .sorted()
                  .toArray();
          double hours = peaks.length / 60.0;
          for (double tailFraction :
              peaks.length < MIN_PEAK_COUNT ? new double[0] : TAIL_FRACTIONS) {
            int tailCount = (int) Math.ceil(tailFraction * peaks.length);
            double tailStart = peaks[peaks.length - tailCount - 1];
            double scale =
                Math.max(
                    MIN_TAIL_SCALE,
                    Arrays.stream(peaks, peaks.length - tailCount, peaks.length)
                            .average()
                            .orElseThrow()
                        - tailStart);
            table.addRow(
                suite,
                peaks.length,
                formatNumber("%.1f", peaks[peaks.length / 2]),
                formatNumber("%.1f", peaks[peaks.length - 1]),
                tailCount,
                formatNumber("%.2f", scale),
                formatNumber(
                    "%.2g",
                    tailCount
                        / hours
                        * HOURS_PER_WEEK
                        * (tailStart >= 0 ? 1 : Math.exp(tailStart / scale))));
          }
        });
    return table;
  }
}
