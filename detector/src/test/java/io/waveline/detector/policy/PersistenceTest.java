package io.waveline.detector.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.policy.Outcome.Status;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timeline has the evidence of the flows by the second of their start. */
class PersistenceTest {
  @ParameterizedTest
  @CsvSource({
    "false, 10, FAILED",
    "false, 11, PASSED",
    "true, 20, FAILED",
    "true, 21, AMBIGUOUS",
    "true, 30, AMBIGUOUS",
    "true, 31, PASSED"
  })
  void needsTenSecondsOfStartsAndThirtyForBlocking(
      boolean isBlocking, int durationS, Status expected) {
    assertThat(
            testWindows(
                isBlocking, 120, 120, second -> second < durationS ? 12 : -1, durationS + 5))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, PASSED", "true, FAILED"})
  void needsTenSecondsBetweenSwitchesIfOtherFlowsPassMeanwhile(
      boolean isHostLink, Status expected) {
    EvidenceBuilder link = new EvidenceBuilder();
    link.setBlackhole();
    link.passesFlowsMeanwhile = true;
    link.isHostLink = isHostLink;
    link.elapsedMs = 15_000;
    link.timeline = EvidenceBuilder.createTimeline(11, _ -> 12);
    PolicyState state = Persistence.extendSpan(PolicyState.INITIAL, link.build());

    assertThat(Persistence.testSpan(state, link.build()).status()).isEqualTo(expected);
  }

  @Test
  void passesAWeakFaultOnceBothHalvesShowIt() {
    assertThat(testWindows(false, 120, 5, _ -> 0.5, 45)).isEqualTo(Status.FAILED);
    assertThat(testWindows(false, 120, 5, _ -> 0.5, 50)).isEqualTo(Status.PASSED);
  }

  @Test
  void passesAFlappingLinkThatIsDownForASecondInTwenty() {
    assertThat(testWindows(true, 120, 5, second -> second % 20 == 0 ? 15 : 0, 45))
        .isEqualTo(Status.PASSED);
  }

  @Test
  void remembersTheFlowsThatHaveLeftTheSample() {
    assertThat(testWindows(true, 15, 5, _ -> 12, 30)).isEqualTo(Status.AMBIGUOUS);
    assertThat(testWindows(true, 15, 5, _ -> 12, 35)).isEqualTo(Status.PASSED);
  }

  @Test
  void failsOneOutageAfterAFewSlowFlows() {
    assertThat(
            testWindows(true, 120, 5, second -> second >= 60 ? 50 : second % 15 == 0 ? 3 : 0, 65))
        .isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"20", "120"})
  void failsTwoBriefOutagesThatAreFarApart(int sampledS) {
    assertThat(testWindows(true, sampledS, 5, second -> second % 60 < 4 ? 50 : 0, 70))
        .isEqualTo(Status.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"20", "200"})
  void passesTheThirdBriefEventEvenIfItIsTheWeakest(int sampledS) {
    assertThat(
            testWindows(false, sampledS, 5, second -> second % 60 < 4 ? 50 - second / 4.0 : 0, 125))
        .isEqualTo(Status.PASSED);
  }

  @Test
  void joinsNoEarlierEventThatALaterFitPrefers() {
    EvidenceBuilder link = new EvidenceBuilder();
    link.elapsedMs = 70_000;
    link.timeline = EvidenceBuilder.createTimeline(70, second -> second % 60 < 4 ? 20 + second : 0);
    PolicyState state = Persistence.extendSpan(PolicyState.INITIAL, link.build());
    link.timeline = EvidenceBuilder.createTimeline(70, second -> second % 60 < 4 ? 90 - second : 0);
    state = Persistence.extendSpan(state, link.build());

    assertThat(Persistence.testSpan(state, link.build()).status()).isEqualTo(Status.FAILED);
  }

  @Test
  void failsAnEventThatEndedAMinuteAgo() {
    assertThat(testWindows(false, 120, 5, second -> second < 40 ? 12 : -1, 100))
        .isEqualTo(Status.FAILED);
  }

  @Test
  void discardsTheWinsOfAReleasedCheckpoint() {
    BinaryReader released =
        new BinaryReader(
            new BinaryWriter()
                .writeVarLong(5000)
                .writeVarLong(50_000)
                .writeVarLong(10)
                .writeVarLong(3)
                .writeVarLong(77)
                .toByteArray());
    assertThat(PolicyState.readFrom(released, 12)).isEqualTo(PolicyState.INITIAL);
    assertThat(released.readVarInt()).isEqualTo(77);
  }

  /**
   * Returns the result at {@code endS}, after a win every {@code stepS} with a sample of {@code
   * sampledS}.
   */
  private static Status testWindows(
      boolean isBlocking, int sampledS, int stepS, IntToDoubleFunction getEvidence, int endS) {
    EvidenceBuilder link = new EvidenceBuilder();
    if (isBlocking) {
      link.setBlackhole();
    }
    PolicyState state = PolicyState.INITIAL;
    for (int timeS = (endS - 1) % stepS + 1; timeS <= endS; timeS += stepS) {
      link.elapsedMs = 1000L * timeS;
      link.timeline =
          EvidenceBuilder.createTimeline(timeS, getEvidence)
              .subList(Math.max(0, timeS - sampledS), timeS);
      state = Persistence.extendSpan(state, link.build());
    }
    return Persistence.testSpan(state, link.build()).status();
  }
}
