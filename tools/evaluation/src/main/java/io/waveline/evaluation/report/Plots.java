package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.evaluation.RunResult.FaultClass;
import io.waveline.evaluation.report.BaselineComparison.OperatingPoint;
import io.waveline.evaluation.report.Chart.Axis;
import io.waveline.evaluation.report.Chart.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The plots of a report. */
final class Plots {
  private static final String BLUE = "#0072b2";
  private static final String RED = "#d55e00";
  private static final String GREEN = "#009e73";
  private static final String GRAY = "#999999";
  private static final String BLACK = "#000000";
  private static final int MIN_FRONTIER_FAULTS = 40;

  private Plots() {}

  /**
   * Each fault by its link's flows and the flows that it hurt, and where each method's recall
   * turns.
   */
  static String drawFrontier(List<Fault> allFaults) {
    List<Fault> faults =
        allFaults.stream()
            .filter(fault -> fault.isPromised() || fault.faultClass() == FaultClass.MINOR)
            .toList();
    Chart chart =
        new Chart(
            "Detection frontier: faults named within 120 s",
            new Axis("records on the link in 60 s", true, 100, 1000, 10_000, 100_000, 1_000_000),
            new Axis("flows hurt in the first 60 s", true, 0, 10, 50, 150, 1000, 10_000, 100_000));
    Predicate<Fault> isNamedByOracle =
        fault -> Report.getSeconds(fault.oracleS()) <= RunResult.DEADLINE_S;
    chart.addPoints("named by Waveline", "#8ec4e6", 2, toPoints(faults, Fault::isNamed));
    chart.addPoints(
        "named by neither", GRAY, 2, toPoints(faults, isNamedByOracle.or(Fault::isNamed).negate()));
    chart.addPoints(
        "named by the oracle only",
        RED,
        2.5,
        toPoints(faults, isNamedByOracle.and(fault -> !fault.isNamed())));
    chart.addLine("Waveline's frontier", BLUE, false, findFrontier(faults, Fault::isNamed));
    chart.addLine("the oracle's frontier", BLACK, true, findFrontier(faults, isNamedByOracle));
    return chart.finishSvg();
  }

  static String drawTimeToName(List<Fault> faults) {
    Chart chart =
        new Chart(
            "Time to name",
            new Axis(
                "seconds from the onset to the end of the naming window",
                false,
                0,
                20,
                40,
                60,
                80,
                100,
                120),
            new Axis("faults named, %", false, 0, 20, 40, 60, 80, 100));
    List<Fault> clear = Report.selectClass(faults, FaultClass.CLEAR);
    List<Fault> marginal = Report.selectClass(faults, FaultClass.MARGINAL);
    chart.addLine("clear, Waveline", BLUE, false, accumulateTimes(clear, Fault::getNamingS));
    chart.addLine("clear, oracle", BLUE, true, accumulateTimes(clear, Fault::oracleS));
    chart.addLine("marginal, Waveline", RED, false, accumulateTimes(marginal, Fault::getNamingS));
    chart.addLine("marginal, oracle", RED, true, accumulateTimes(marginal, Fault::oracleS));
    return chart.finishSvg();
  }

  static String drawBaselines(BaselineComparison comparison) {
    Chart chart =
        new Chart(
            "Recall against false alarms, over each baseline's thresholds",
            new Axis("false alarms", true, 0, 1, 10, 100, 1000, 10_000, 100_000),
            new Axis(
                "faults inside the promise named within 120 s, %", false, 0, 20, 40, 60, 80, 100));
    double faultCount = Math.max(1, comparison.getCountedFaults().size());
    Function<OperatingPoint, Point> toPoint =
        point -> new Point((double) point.falseAlarms(), 100 * (1 - point.misses() / faultCount));
    Iterator<String> colors = List.of(RED, GREEN, "#cc79a7", "#e69f00", GRAY).iterator();
    comparison.curves.forEach(
        (method, curve) ->
            chart.addLine(method, colors.next(), false, curve.stream().map(toPoint).toList()));
    chart.addPoints("oracle", BLACK, 4, List.of(toPoint.apply(comparison.getOraclePoint())));
    chart.addPoints("Waveline", BLUE, 6, List.of(toPoint.apply(comparison.getDetectorPoint())));
    return chart.finishSvg();
  }

  /**
   * In each half decade of link size, the count of hurt flows that best separates named from
   * missed.
   */
  private static List<Point> findFrontier(List<Fault> faults, Predicate<Fault> isNamed) {
    List<Point> frontier = new ArrayList<>();
    for (int halfDecade = 4; halfDecade < 12; halfDecade++) {
      double low = Math.pow(10, halfDecade / 2.0);
      List<Fault> column =
          faults.stream()
              .filter(fault -> fault.flowCount() >= low && fault.flowCount() < low * Math.sqrt(10))
              .sorted(Comparator.comparingInt(Fault::hurtFlows))
              .toList();
      if (column.size() >= MIN_FRONTIER_FAULTS) {
        int missedCount = (int) column.stream().filter(isNamed.negate()).count();
        // At this rank, as many faults are missed above the line as are named below it.
        frontier.add(
            new Point(
                low * Math.pow(10, 0.25),
                column.get(Math.min(missedCount, column.size() - 1)).hurtFlows()));
      }
    }
    return frontier;
  }

  private static List<Point> toPoints(List<Fault> faults, Predicate<Fault> filter) {
    return faults.stream()
        .filter(filter)
        .map(fault -> new Point((double) fault.flowCount(), fault.hurtFlows()))
        .toList();
  }

  private static List<Point> accumulateTimes(
      List<Fault> faults, Function<Fault, @Nullable Double> time) {
    return IntStream.rangeClosed(0, faults.isEmpty() ? -1 : RunResult.DEADLINE_S)
        .mapToObj(
            second ->
                new Point(
                    second,
                    100.0
                        * faults.stream()
                            .filter(fault -> Report.getSeconds(time.apply(fault)) <= second)
                            .count()
                        / faults.size()))
        .toList();
  }
}
