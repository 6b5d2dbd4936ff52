package io.waveline.evaluation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.evaluation.RunResult;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FalseAlarmTablesTest {
  private static final int MINUTE_COUNT = 360;

  @Test
  void sixQuietHoursBoundTheRateAt84AWeek() {
    assertThat(FalseAlarmTables.createRateTable(createRuns(_ -> -15)).formatMarkdown())
        .contains("| 6.00 ", "| 84 ");
  }

  @Test
  void exponentialPeaksAreExtrapolatedToTheThreshold() {
    // A scale of 2 from -20 on gives 10,080 * exp(-10) = 0.46 crossings a week.
    assertThat(getWeeklyRates(minute -> -20 - 2 * Math.log((minute + 0.5) / MINUTE_COUNT)))
        .hasSize(2)
        .allSatisfy(rate -> assertThat(rate).isBetween(0.35, 0.6));
  }

  @Test
  void peaksThatCrowdBelowOneScoreDoNotGiveARateOfZero() {
    assertThat(getWeeklyRates(minute -> -15 - 0.001 * minute))
        .hasSize(2)
        .allSatisfy(rate -> assertThat(rate).isBetween(1e-4, 1e-3));
  }

  private static List<Double> getWeeklyRates(IntToDoubleFunction peak) {
    return FalseAlarmTables.createTailTable(createRuns(peak)).rows().stream()
        .map(row -> Double.valueOf(row.getLast().toString()))
        .toList();
  }

  private static Map<String, List<RunResult>> createRuns(IntToDoubleFunction peak) {
    RunResult run =
        new RunResult(
            RunResult.FORMAT_VERSION,
            "quiet",
            "quiet",
            1,
            "",
            new RunResult.Setup(
                1, 1, 60 * MINUTE_COUNT, "ipfix", "flow", 10, "milliseconds", "murmur3", 1),
            1,
            1,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            new RunResult.Behavior(0, 0, 0, 0, 0, 0, 0, 0),
            new RunResult.Coverage(1, 0, 0, 0, 0, 0),
            IntStream.range(0, MINUTE_COUNT).mapToDouble(peak).boxed().toList(),
            Map.of());
    return Map.of("quiet", List.of(run));
  }
}
