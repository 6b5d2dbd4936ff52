package io.waveline.detector.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.step.CoverageRecording.Result;
import io.waveline.detector.step.WireExporter.Format;
import io.waveline.flow.decoding.MalformedDatagramException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Counts the wrong statuses in scenarios of {@link TrueCoverageTest} and {@link BurstCoverageTest}
 * with random parameters, and prints a table. {@code -Dwaveline.sweepSeed} is the first seed.
 */
@EnabledIfSystemProperty(named = "waveline.sweepSeed", matches = "[0-9]+")
class CoverageSweepTest {
  private static final int SCENARIO_COUNT = 700;
  private static final int[] TIMERS_MS = {2_000, 3_000, 4_000, 5_000, 7_000, 10_000};

  private enum Family {
    RANDOM_LOSS,
    BURSTY_PORTS,
    MISSED_FLUSHES,
    PARTIAL_FLUSHES,
    LOST_SIZES,
    VARYING_TRAFFIC,
    LIGHT_LOSS
  }

  private record Run(Family family, long seed, List<Result> results) {}

  @Test
  void printsTheWrongStatuses() {
    long firstSeed = Long.getLong("waveline.sweepSeed");
    List<Run> runs =
        LongStream.range(firstSeed, firstSeed + SCENARIO_COUNT)
            .parallel()
            .mapToObj(CoverageSweepTest::runScenario)
            .toList();
    Map<String, List<Run>> groups =
        runs.stream()
            .collect(
                Collectors.groupingBy(run -> run.family.name(), TreeMap::new, Collectors.toList()));
    groups.put("all", runs);
    groups.forEach(
        (name, group) ->
            System.out.printf(
                "%-16s wrongly complete %s, wrongly incomplete %s, incomplete without loss %s, mostly wrongly incomplete scenarios %d%n",
                name,
                formatShare(
                    group, result -> result.trueCoverage() < 0.93, Result::isWronglyComplete),
                formatShare(
                    group, result -> result.trueCoverage() > 0.97, Result::isWronglyIncomplete),
                formatShare(
                    group, result -> result.trueCoverage() == 1, Result::isWronglyIncomplete),
                group.stream()
                    .filter(
                        run ->
                            2 * countResults(List.of(run), Result::isWronglyIncomplete)
                                >= run.results.size())
                    .count()));
    for (Run run : runs) {
      List<Result> wrong =
          run.results.stream()
              .filter(result -> result.isWronglyComplete() || result.isWronglyIncomplete())
              .toList();
      if (!wrong.isEmpty()) {
        System.out.printf("seed %d, %s: %s%n", run.seed, run.family, wrong);
      }
    }
    assertThat(runs).allMatch(run -> !run.results.isEmpty());
  }

  private static String formatShare(
      List<Run> runs, Predicate<Result> isCounted, Predicate<Result> isWrong) {
    return countResults(runs, isCounted.and(isWrong)) + " of " + countResults(runs, isCounted);
  }

  private static long countResults(List<Run> runs, Predicate<Result> isCounted) {
    return runs.stream().flatMap(run -> run.results.stream()).filter(isCounted).count();
  }

  private static Run runScenario(long seed) {
    Family family = Family.values()[(int) (seed % Family.values().length)];
    TrueCoverageTest steady = new TrueCoverageTest();
    BurstCoverageTest bursts = new BurstCoverageTest();
    try {
      exportScenario(family, seed, steady, bursts);
    } catch (AssertionError _) {
      // The recording has the wrong statuses.
    } catch (MalformedDatagramException failure) {
      throw new IllegalStateException(failure);
    }
    List<Result> results = steady.recording.getResults();
    return new Run(family, seed, results.isEmpty() ? bursts.recording.getResults() : results);
  }

  private static void exportScenario(
      Family family, long seed, TrueCoverageTest steady, BurstCoverageTest bursts)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong() + 1);
    int timerMs = pickValue(random, TIMERS_MS);
    Format datagramFormat = random.nextBoolean() ? Format.SFLOW : Format.NETFLOW9;
    Format flowFormat = random.nextBoolean() ? Format.IPFIX : Format.NETFLOW9;
    Format anyFormat = random.nextBoolean() ? Format.SFLOW : flowFormat;
    int impairedCount = pickValue(random, 2, 3, 5, 16);
    switch (family) {
      case RANDOM_LOSS -> steady.statusIsRightInARandomScenario(seed);
      case BURSTY_PORTS -> steady.statusIsRightInARandomScenarioWithBurstyPorts(seed);
      case MISSED_FLUSHES ->
          bursts.statusIsRightWhenRacksMissFlushesOfAnyTimer(
              timerMs,
              pickValue(random, 0, 0, 300, timerMs / 5),
              pickValue(random, 0, 0, 800, 1_500),
              pickValue(random, 200, 400),
              random.nextInt(20_000, 80_000),
              seed);
      case PARTIAL_FLUSHES ->
          bursts.countsThePartThatEachFlushLoses(
              flowFormat,
              timerMs,
              10,
              random.nextInt(1, 9),
              random.nextBoolean(),
              impairedCount,
              pickValue(random, 0, 20_000, 50_000),
              seed);
      case LOST_SIZES ->
          bursts.statusIsRightWhenPathsDropFullDatagrams(
              datagramFormat,
              impairedCount,
              pickValue(random, 0, 20_000, 20_000),
              pickValue(random, 30, 80, 100) / 100.0,
              0,
              seed);
      case VARYING_TRAFFIC ->
          bursts.statusIsRightWhenTheTrafficOfAllSwitchesVaries(
              anyFormat,
              pickValue(random, 50, 120, 300),
              pickValue(random, 100, 250, 1_000),
              pickValue(random, 0, 30) / 100.0,
              0,
              pickValue(random, 0, 8, 12, 16),
              seed);
      case LIGHT_LOSS ->
          bursts.statusIsRightUnderLightLoss(
              anyFormat,
              random.nextBoolean() ? timerMs : pickValue(random, 100, 1_000),
              pickValue(random, 5, 50, 200),
              pickValue(random, 5, 10, 20) / 1_000.0,
              seed);
    }
  }

  private static int pickValue(Random random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
