package io.waveline.drain.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.drain.state.Drain.Result;
import io.waveline.drain.state.Drain.State;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Draws binomial counts for a link and three siblings, and requires a result in 95% of trials. */
final class DrainVerifierTest {
  private static final double HEALTHY_RATE = 0.01;
  private static final int TRIAL_COUNT = 100;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    // The link's records in a window, its rate, its siblings' rate before and after, and its alarm.
    "200, 0.20, 0.01, 0.01, true, RECOVERED",
    "50, 0.30, 0.01, 0.01, true, RECOVERED",
    "200, 0.20, 0.01, 0.0575, true, NOT_HELPED",
    "200, 0.20, 0.20, 0.20, true, NOT_HELPED",
    "800, 0.40, 0.01, 0.046, true, IMPROVED",
    "200, 0.01, 0.01, 0.01, false, NOT_HELPED",
    "30, 0.06, 0.06, 0.06, false, NOT_HELPED",
    "200, 0.01, 0.01, 0.01, true, INCONCLUSIVE",
    "2, 0.01, 0.01, 0.01, false, INCONCLUSIVE"
  })
  void assessesTheDrain(
      int recordCount,
      double rate,
      double earlierRate,
      double laterRate,
      boolean isNamed,
      Result expected) {
    List<Result> results =
        IntStream.range(0, TRIAL_COUNT)
            .mapToObj(
                _ -> new DrainVerifier(drawEarlierTraffic(recordCount, rate, earlierRate), isNamed))
            .map(
                verifier ->
                    runTrial(
                            0,
                            0,
                            4 * recordCount,
                            laterRate,
                            drained -> verifier.assessDrain(drained, false, false))
                        .result())
            .toList();

    assertThat(Collections.frequency(results, expected))
        .as("%s", results)
        .isGreaterThanOrEqualTo(95);
    assertThat(results.contains(Result.RECOVERED)).isEqualTo(expected == Result.RECOVERED);
  }

  @ParameterizedTest
  @CsvSource({
    // The link's rate before the drain, and its records and rate since, and whether it is named.
    "0.20, 200, 0.01, false, VERIFIED",
    "0.20, 200, 0.20, false, STILL_FAULTY",
    "0.20, 200, 0.10, false, STILL_FAULTY",
    "0.20, 200, 0.01, true, UNVERIFIED",
    "0.20, 0, 0.01, false, UNVERIFIED",
    "0.01, 200, 0.01, false, UNVERIFIED"
  })
  void assessesTheReturnOfALinkThatHadAnAlarm(
      double earlierRate, int recordCount, double rate, boolean isStillNamed, State expected) {
    List<State> states =
        IntStream.range(0, TRIAL_COUNT)
            .mapToObj(
                _ -> new DrainVerifier(drawEarlierTraffic(200, earlierRate, HEALTHY_RATE), true))
            .map(
                verifier ->
                    runTrial(
                            recordCount,
                            rate,
                            600,
                            HEALTHY_RATE,
                            traffic -> verifier.assessReturn(traffic, isStillNamed))
                        .state())
            .toList();

    assertThat(Collections.frequency(states, expected)).as("%s", states).isGreaterThanOrEqualTo(95);
    assertThat(states.contains(State.VERIFIED)).isEqualTo(expected == State.VERIFIED);
  }

  /** The link had 80% slow flows, or as few as healthy ones. */
  @ParameterizedTest
  @CsvSource({
    "0.80, 0.01, 0, false, VERIFIED",
    "0.80, 0.01, 0, true, VERIFIED",
    "0.80, 0.10, 0, false, STILL_FAULTY",
    "0.80, 0.01, 43, false, UNVERIFIED",
    "0.01, 0.01, 0, false, VERIFIED",
    "0.01, 0.01, 0, true, UNVERIFIED"
  })
  void verifiesOnlyWhatTheCountedWindowsShow(
      double earlierRate, double rate, int uncountedCount, boolean isSampled, State expected) {
    DrainTraffic returned =
        new DrainTraffic(
            drawCounts(4_000, rate),
            drawCounts(12_000, HEALTHY_RATE),
            60,
            new DrainTraffic.Validity(uncountedCount, isSampled, false));

    assertThat(
            new DrainVerifier(drawEarlierTraffic(200, earlierRate, HEALTHY_RATE), false)
                .assessReturn(returned, false))
        .map(DrainVerifier.Conclusion::state)
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, NOT_HELPED", "true, INCONCLUSIVE"})
  void takesNoLackOfSlowPacketSamplesForHealth(boolean isSampled, Result expected) {
    DrainTraffic healthy =
        new DrainTraffic(
            drawCounts(4_000, HEALTHY_RATE),
            drawCounts(12_000, HEALTHY_RATE),
            6,
            new DrainTraffic.Validity(0, isSampled, false));

    assertThat(new DrainVerifier(healthy, false).assessDrain(healthy, false, true))
        .map(Drain.Outcome::result)
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"0.01, true, INCONCLUSIVE", "0.01, false, NOT_HELPED", "0.30, true, NOT_HELPED"})
  void advisesNoUndoIfTheSparedCablesOfAHostBecomeSlow(
      double siblingRate, boolean isOfHost, Result expected) {
    DrainTraffic.Validity validity = new DrainTraffic.Validity(0, false, isOfHost);
    DrainTraffic before =
        new DrainTraffic(drawCounts(1_000, 0.3), drawCounts(1_000, siblingRate), 4, validity);
    DrainTraffic after = new DrainTraffic(FlowCounts.ZERO, drawCounts(3_000, 0.3), 6, validity);

    assertThat(new DrainVerifier(before, true).assessDrain(after, false, false))
        .map(Drain.Outcome::result)
        .contains(expected);
  }

  private <T> T runTrial(
      int recordCount,
      double rate,
      int siblingCount,
      double siblingRate,
      Function<DrainTraffic, Optional<T>> assessment) {
    DrainTraffic traffic = DrainTraffic.ZERO;
    while (assessment.apply(traffic).isEmpty()) {
      assertThat(traffic.windowCount()).isLessThan(60);
      traffic =
          traffic.addTraffic(
              new DrainTraffic(
                  drawCounts(recordCount, rate), drawCounts(siblingCount, siblingRate), 1));
    }
    return assessment.apply(traffic).orElseThrow();
  }

  private DrainTraffic drawEarlierTraffic(int recordCount, double rate, double siblingRate) {
    return new DrainTraffic(
        drawCounts(4 * recordCount, rate), drawCounts(12 * recordCount, siblingRate), 4);
  }

  private FlowCounts drawCounts(int recordCount, double rate) {
    double slowCount = (double) random.doubles(recordCount).filter(draw -> draw < rate).count();
    return new FlowCounts(
        recordCount,
        Collections.nCopies(
            2, new FlowCounts.Tail(slowCount, HEALTHY_RATE * recordCount, slowCount)));
  }
}
