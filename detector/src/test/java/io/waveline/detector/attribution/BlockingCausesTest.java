package io.waveline.detector.attribution;

import static io.waveline.detector.attribution.TestLink.ONSET_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.TestLink.Flow;
import io.waveline.detector.attribution.causes.AddressFilter;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.ConnectionFilter;
import io.waveline.detector.attribution.causes.ConnectionOverhead;
import io.waveline.detector.attribution.causes.FailingServers;
import io.waveline.detector.attribution.causes.NetworkStack;
import io.waveline.detector.attribution.causes.PausingProcess;
import io.waveline.detector.attribution.causes.RepeatedPauses;
import io.waveline.detector.attribution.causes.SelectiveImpairment;
import io.waveline.window.verdict.Symptom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalled flows on a host link: the faults, and the causes at the host that resemble them. */
class BlockingCausesTest {
  private final TestLink link = new TestLink();

  @Test
  void findsAPartialBlackholeThatShowsOnlyInAttemptsToTheHost() {
    link.impairFlows(flow -> isAttempt(flow) && flow.drawFraction() < 0.5, Flow::blockPackets);

    assertFault(Symptom.BLACKHOLE);
  }

  /** These are the records of the previous test. */
  @Test
  @ExpectedFailure(bug = "W70", message = "link fault for a hanging queue")
  void raisesNoAlarmForAHangingTransmitQueue() {
    link.impairFlows(flow -> isAttempt(flow) && flow.drawFraction() < 0.5, Flow::blockPackets);

    assertThat(link.attributeCause().isLinkFault()).as("link fault for a hanging queue").isFalse();
  }

  @Test
  void attributesAttemptsThatSucceedWhenRetransmittedToAFilter() {
    link.impairFlows(
        flow -> isAttempt(flow) && flow.drawFraction() < 0.3, flow -> flow.durationMs += 1000);

    assertCause(ConnectionFilter.class);
  }

  @ParameterizedTest
  @CsvSource({"1400, 1200", "1400, 3100", "1400, 6600", "8900, 1200", "8900, 3100", "8900, 6600"})
  void attributesAStallOfFullSegmentsToTheHostsMtu(double segmentOctets, double stallMs) {
    link.impairFlows(
        flow -> flow.isNew && flow.isUpward && flow.octets > segmentOctets,
        flow -> flow.durationMs += stallMs);

    assertThat(link.attributeCause().isLinkFault()).as("link fault for a wrong MTU").isFalse();
  }

  @Test
  void attributesBlockedSubnetsToAFilter() {
    link.impairFlows(flow -> isAttempt(flow) && flow.peer < 16, Flow::blockPackets);

    link.assertOnlyCause(AddressFilter.class);
  }

  @Test
  void attributesBlockedPeersInAllRacksToAFilter() {
    link.impairFlows(flow -> flow.peer % 3 == 0, Flow::blockPackets);

    link.assertOnlyCause(AddressFilter.class);
  }

  @ParameterizedTest
  @ValueSource(doubles = {200, 600})
  void attributesAnIdleTimeoutToTheHost(double timeoutMs) {
    link.impairFlows(flow -> flow.isNew, flow -> flow.durationMs += timeoutMs);

    assertCause(ConnectionOverhead.class);
  }

  @ParameterizedTest
  @ValueSource(doubles = {105, 170, 280, 430, 700, 1120})
  void attributesAnyIdleTimeoutInAnOverlayToTheHost(double timeoutMs) {
    link.impairFlows(flow -> flow.hasTcpFlags = false);
    link.impairFlows(flow -> flow.isExported = flow.packets >= 3);
    link.impairFlows(flow -> flow.isNew, flow -> flow.durationMs += timeoutMs);

    assertCause(ConnectionOverhead.class);
  }

  @Test
  void attributesAnIdleTimeoutToTheHostAlthoughFewOfItsFlowsAreOutliers() {
    link.impairFlows(flow -> flow.canBeOutlier = flow.sizeClass < 15);

    attributesAnyIdleTimeoutInAnOverlayToTheHost(560);
  }

  @Test
  void findsLossInAnOverlay() {
    link.impairFlows(flow -> flow.hasTcpFlags = false).impairFlows(flow -> flow.losePackets(0.05));

    assertFault(Symptom.LOSS);
  }

  @Test
  void findsFlappingByTheFlowsThatTheHostDidNotSend() {
    link.impairFlows(flow -> !flow.isServed, BlockingCausesTest::retransmitUntilLinkReturns);
    silenceHostRepeatedly();

    assertFault(Symptom.FLAPPING);
    assertThat(link.attributeCause().fault().outage().recurrence().silenceEvidence())
        .isGreaterThan(Math.log(Cause.MIN_ODDS));
  }

  /** Its clients retry as behind a flapping link, but a paused host has nothing to retransmit. */
  @Test
  void raisesNoAlarmForRepeatedPausesOfTheHost() {
    silenceHostRepeatedly();

    assertThat(link.attributeCause().isLinkFault())
        .as("link fault for repeated pauses of a host")
        .isFalse();
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category().isAmbiguous())
        .as("advisory, since a flapping link can have the same records")
        .isTrue();
  }

  @Test
  void cannotTellFlappingFromPausesIfTheHostOpensNoConnections() {
    silenceHostRepeatedly();
    link.impairFlows(flow -> !flow.isServed, flow -> flow.isExported = false);

    link.assertOnlyCause(RepeatedPauses.class);
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category().isAmbiguous())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsFlappingWhoseOutagesHaveRecordsOfTheHost(boolean isAlsoClient) {
    link.impairFlows(flow -> flow.isExported = flow.isServed || isAlsoClient);
    link.impairFlows(
        flow -> getRemainingPauseMs(flow) > 0,
        flow -> flow.durationMs += getRemainingPauseMs(flow) > 1000 ? 3000 : 1000);

    assertFault(Symptom.FLAPPING);
  }

  @Test
  void attributesUnansweredAttemptsInATunnelToAFilterOnItsHiddenPorts() {
    tunnelFlows();
    link.impairFlows(flow -> isAttempt(flow) && flow.drawFraction() < 0.5, Flow::blockPackets);

    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @Test
  void findsAPartialBlackholeInATunnelByItsOpenConnections() {
    tunnelFlows();
    link.impairFlows(
        flow -> flow.isServed && flow.drawFraction() < 0.3,
        flow -> {
          flow.isUnanswered = flow.isNew;
          flow.durationMs += 2000 + 8000 * flow.drawFraction();
        });

    assertFault(Symptom.BLACKHOLE);
  }

  @Test
  void attributesAttemptsThatTheHostAnswersLateToAFilterWithoutTcpFlags() {
    link.impairFlows(flow -> flow.hasTcpFlags = false);
    link.impairFlows(
        flow -> isAttempt(flow) && flow.drawFraction() < 0.7,
        flow -> {
          flow.durationMs += flow.drawFraction() < 0.3 ? 1000 : 3000;
          flow.isUnanswered = flow.durationMs > 3000 && flow.drawFraction() < 0.7;
          flow.isAnsweredLate = !flow.isUnanswered;
        });

    assertCause(ConnectionFilter.class);
  }

  @Test
  void takesTheGapsBetweenFewOwnFlowsOfAFilteredServerForNoFlapping() {
    link.impairFlows(flow -> flow.port = 443);
    link.impairFlows(flow -> flow.isExported = flow.isServed || flow.drawFraction() < 0.5);
    link.impairFlows(
        flow -> flow.isServed && flow.startMs > ONSET_MS + 8000,
        flow -> {
          flow.isExported = flow.isNew;
          flow.blockPackets();
        });

    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  /** These are the records of {@link #findsLossInAnOverlay}. */
  @Test
  @ExpectedFailure(bug = "W68", message = "link fault for a policer")
  void raisesNoAlarmForAPolicerOnAllFlowsOfTheHost() {
    link.impairFlows(flow -> flow.hasTcpFlags = false).impairFlows(flow -> flow.losePackets(0.05));

    assertThat(link.attributeCause().isLinkFault()).as("link fault for a policer").isFalse();
  }

  private void tunnelFlows() {
    link.impairFlows(
        flow -> {
          flow.port = 4789;
          flow.hasTcpFlags = false;
        });
  }

  /** No switch sees a flow of the host before its first retransmission after the outage. */
  private static void retransmitUntilLinkReturns(Flow flow) {
    for (long timeoutMs = flow.isNew ? 1000 : 200; getRemainingPauseMs(flow) > 0; timeoutMs *= 2) {
      flow.startMs += timeoutMs;
    }
  }

  private void silenceHostRepeatedly() {
    link.impairFlows(
        flow -> getRemainingPauseMs(flow) > 0,
        flow -> {
          flow.isExported = flow.isServed && !flow.isUpward;
          flow.durationMs += getRemainingPauseMs(flow) > 1000 ? 3000 : 1000;
        });
  }

  @Test
  void attributesRequestsThatWaitInBurstsToTheProcess() {
    link.impairFlows(flow -> flow.isServed, flow -> flow.durationMs += getRemainingPauseMs(flow));

    assertCause(PausingProcess.class);
    assertThat(link.attributeCause().fault().outage().recurrence().silenceEvidence()).isZero();
  }

  @Test
  void takesNoEvidenceFromOnePauseThatTheRecordsOfTheHostSpan() {
    link.impairFlows(
        flow -> (flow.startMs - ONSET_MS) / 7000 == 1, flow -> flow.durationMs += 7000);

    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @Test
  void attributesAScanThatOutnumbersAllOtherFlowsToTheHost() {
    link.impairFlows(
        flow -> {
          flow.blockPackets();
          flow.isExported = flow.isNew && !flow.isServed;
        });

    assertCause(ConnectionFilter.class);
  }

  @Test
  void attributesRequestsThatTimeOutToTheProcess() {
    link.impairFlows(
        flow -> flow.isServed && flow.drawFraction() < 0.15, flow -> flow.durationMs += 550);

    assertCause(PausingProcess.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void attributesLossThatSparesNewOrOpenConnectionsToTheHost(boolean hitsNewConnections) {
    link.impairFlows(flow -> flow.isNew == hitsNewConnections, flow -> flow.losePackets(0.05));

    assertCause(SelectiveImpairment.class);
  }

  @Test
  void cannotTellADelayOfAHashOfTheFlowsFromAReceiveQueue() {
    link.impairFlows(flow -> flow.drawFraction() < 0.25, flow -> flow.addLatency(8));

    assertCause(NetworkStack.class);
  }

  @Test
  void attributesTheStallsOfTwoServersOnACoreLinkToThem() {
    link.isHostLink = false;
    link.impairFlows(flow -> flow.peer < 8, Flow::blockPackets);

    link.assertOnlyCause(FailingServers.class);
  }

  @Test
  void waitsForMoreThanTenStalledFlowsOnACoreLink() {
    link.isHostLink = false;
    link.impairFlows(flow -> (flow.startMs - ONSET_MS) % 3000 == 0, Flow::blockPackets);
    link.assertOnlyCause(FailingServers.class);

    link.impairFlows(flow -> (flow.startMs - ONSET_MS) % 1000 == 0, Flow::blockPackets);
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void takesSinglePacketsTowardADeadHostForNoRecovery() {
    link.impairFlows(
        flow -> {
          flow.isExported = !flow.isUpward && (flow.isNew || flow.packets == 1);
          flow.isUnanswered = flow.isNew;
          flow.durationMs = 0;
        });

    assertThat(link.attributeCause().fault().outage().recurrence().stallEvidence()).isZero();
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  private static boolean isAttempt(Flow flow) {
    return flow.isServed && flow.isNew;
  }

  private static double getRemainingPauseMs(Flow flow) {
    return Math.max(0, 1500 - (flow.startMs - ONSET_MS + 2500) % 5000);
  }

  private void assertFault(Symptom expected) {
    Attribution attribution = link.attributeCause();
    assertThat(attribution.alternatives()).allMatch(Alternative::isRuledOut);
    assertThat(attribution.fault().getSymptom()).isEqualTo(expected);
  }

  private void assertCause(Class<? extends Cause> expected) {
    Alternative best = link.attributeCause().alternatives().getFirst();
    assertThat(best.cause()).isInstanceOf(expected);
    assertThat(best.computeLogOdds()).isNegative();
  }
}
