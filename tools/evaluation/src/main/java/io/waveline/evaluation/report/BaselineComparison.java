package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.SweepRecorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Finds each baseline's best variant and threshold, in hindsight, over the runs that have them. */
final class BaselineComparison {
  final List<RunResult> runs;

  /** By method, the threshold sweep of its best variant. */
  final Map<String, List<OperatingPoint>> curves = new TreeMap<>();

  private final Predicate<RunResult.Fault> isCounted;

  record OperatingPoint(String settings, double threshold, long misses, long falseAlarms) {
    long getErrorCount() {
      return misses + falseAlarms;
    }
  }

  /** Only the faults that satisfy {@code isCounted} can be missed. */
  BaselineComparison(List<RunResult> allRuns, Predicate<RunResult.Fault> isCounted) {
    this.isCounted = isCounted;
    runs = allRuns.stream().filter(run -> !run.baselines().isEmpty()).toList();
    for (String variant :
        runs.isEmpty() ? List.<String>of() : runs.getFirst().baselines().keySet()) {
      String[] parts = variant.split("; ", 2);
      curves.merge(
          parts[0],
          sweepThresholds(variant, parts[1]),
          (first, second) ->
              findBest(first).getErrorCount() <= findBest(second).getErrorCount() ? first : second);
    }
  }

  static OperatingPoint findBest(List<OperatingPoint> curve) {
    return curve.stream()
        .min(Comparator.comparingLong(OperatingPoint::getErrorCount))
        .orElseThrow();
  }

  static boolean isDetectable(RunResult.Fault fault) {
    return fault.faultClass() == RunResult.FaultClass.CLEAR
        || fault.faultClass() == RunResult.FaultClass.MARGINAL;
  }

  OperatingPoint getDetectorPoint() {

    return new OperatingPoint(
        "defaults",
        Double.NaN,
        getCountedFaults().stream().filter(fault -> !fault.hasAlarm()).count(),
        runs.stream().mapToLong(run -> run.falseAlarms().size()).sum());
  }

  OperatingPoint getOraclePoint() {
    return new OperatingPoint(
        "",
        Double.NaN,
        getCountedFaults().stream()
            .filter(fault -> Report.getSeconds(fault.oracleS()) > RunResult.DEADLINE_S)
            .count(),
        runs.stream().mapToLong(run -> run.oracleFalseAlarms().size()).sum());
  }

  List<RunResult.Fault> getCountedFaults() {
    return runs.stream().flatMap(run -> run.faults().stream()).filter(isCounted).toList();
  }

  private List<OperatingPoint> sweepThresholds(String variant, String settings) {
    long[] faultCounts = new long[SweepRecorder.STEP_COUNT];

    long[] falseAlarmCounts = new long[SweepRecorder.STEP_COUNT];
    for (RunResult run : runs) {
      RunResult.Sweep sweep =
          run.baselines()
              .getOrDefault(variant, new RunResult.Sweep(new int[run.faults().size()], Map.of()));
      for (int index = 0; index < run.faults().size(); index++) {
        faultCounts[sweep.faultSteps()[index]] += isCounted.test(run.faults().get(index)) ? 1 : 0;
      }
      sweep.falseAlarmCounts().forEach((step, count) -> falseAlarmCounts[step] += count);
    }
    List<OperatingPoint> curve = new ArrayList<>();
    long misses = 0;

    long falseAlarms = Arrays.stream(falseAlarmCounts).sum();
    for (int step = 1; step < SweepRecorder.STEP_COUNT; step++) {
      misses += faultCounts[step - 1];

      falseAlarms -= falseAlarmCounts[step - 1];
      curve.add(
          new OperatingPoint(settings, SweepRecorder.getThreshold(step), misses, falseAlarms));
    }
    return curve;
  }
}
