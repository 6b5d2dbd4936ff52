package io.waveline.evaluation.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.Json;
import io.waveline.evaluation.RunResult;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventSampleTest {
  @Test
  void fullWeekHasTheExactPoissonInterval() {
    EventSample sample = createSample(1, Map.of("bulk_copy", 14_000));

    assertThat(sample.estimateRate(_ -> Stream.empty()).upperBound())
        .isCloseTo(3.689, within(0.001));
    assertThat(sample.estimateRate(_ -> Stream.of("bulk_copy", "bulk_copy")).formatInterval())
        .isEqualTo("0.2 to 7.2");
  }

  @Test
  void sparselySampledKindWidensTheIntervalWithoutAnOccurrence() {
    EventSample sample = createSample(1, Map.of("bulk_copy", 14_000, "host_reboot", 500));

    WeeklyRate rate = sample.estimateRate(_ -> Stream.of("bulk_copy"));

    assertThat(rate.estimate()).isEqualTo(1);
    assertThat(rate.upperBound()).isGreaterThan(368);
  }

  @Test
  void occurrencesInOneRunGiveAWiderIntervalThanInMany() {
    EventSample sample = createSample(20, Map.of("bulk_copy", 700));

    WeeklyRate independent = sample.estimateRate(_ -> Stream.of("bulk_copy"));
    WeeklyRate clustered =
        sample.estimateRate(
            run -> Collections.nCopies(run.seed() == 0 ? 20 : 0, "bulk_copy").stream());

    assertThat(clustered.estimate()).isEqualTo(independent.estimate());
    assertThat(clustered.upperBound()).isGreaterThan(2 * independent.upperBound());
  }

  @Test
  void stratifiedEstimateIsUnbiasedAndItsIntervalCoversTheTrueRate() {
    Map<String, Double> probabilities = Map.of("repeated_pauses", 0.1, "bulk_copy", 0.005);
    double trueRate = 150 * 0.1 + 14_000 * 0.005;
    EventSample sample = createSample(10, Map.of("repeated_pauses", 30, "bulk_copy", 100));
    SplittableRandom random = new SplittableRandom(1);

    List<WeeklyRate> rates =
        Stream.generate(() -> sample.estimateRate(run -> drawKinds(run, probabilities, random)))
            .limit(400)
            .toList();

    assertThat(rates.stream().mapToDouble(WeeklyRate::estimate).average().orElseThrow())
        .isCloseTo(trueRate, within(5.0));
    assertThat(rates)
        .filteredOn(rate -> rate.lowerBound() <= trueRate && trueRate <= rate.upperBound())
        .hasSizeGreaterThanOrEqualTo(380);
  }

  private static Stream<String> drawKinds(
      RunResult run, Map<String, Double> probabilities, SplittableRandom random) {
    return run.eventCounts().keySet().stream()
        .sorted()
        .flatMap(kind -> Collections.nCopies(run.eventCounts().get(kind), kind).stream())
        .filter(kind -> random.nextDouble() < probabilities.get(kind));
  }

  private static EventSample createSample(int runCount, Map<String, Integer> eventCounts) {
    return new EventSample(
        IntStream.range(0, runCount)
            .mapToObj(
                seed ->
                    Json.MAPPER.convertValue(
                        Map.of(
                            "version",
                            1,
                            "seed",
                            seed,
                            "record_count",
                            0,
                            "elapsed_s",
                            0,
                            "event_counts",
                            eventCounts),
                        RunResult.class))
            .toList());
  }
}
