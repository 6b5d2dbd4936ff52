package io.waveline.detector.attribution;

import static io.waveline.detector.attribution.TestLink.NOW_MS;
import static io.waveline.detector.attribution.TestLink.ONSET_MS;
import static io.waveline.detector.attribution.TestLink.PORTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.TestLink.Flow;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.AttributionInput.SiblingGroup;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.Congestion;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.causes.SilentHost;
import io.waveline.detector.attribution.causes.UnexportedLoad;
import io.waveline.detector.attribution.causes.UnknownCause;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.sample.Interruption;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each mechanism of a link wins, and each other cause has a case that only it keeps from winning.
 */
class CausesTest {
  private final TestLink link = new TestLink();

  @Test
  void findsLoss() {
    assertFault(link.impairFlows(flow -> flow.losePackets(0.02)), Symptom.LOSS);
  }

  @Test
  void tellsTimeoutsOnNearlyEveryFlowFromADelay() {
    link.impairFlows(flow -> flow.isExported = flow.octets > 10_000 && flow.octets < 1e6);
    link.impairFlows(
        flow -> flow.isExported,
        flow -> {
          flow.durationMs += flow.isNew && flow.drawFraction() < 0.2 ? 1000 : 0;
          for (int packet = 0; packet < flow.packets; packet++) {
            flow.durationMs += flow.drawFraction() < (packet < 3 ? 0.2 : 0.07) ? 35 : 0;
          }
        });
    LinkFault fault = link.attributeCause().fault();
    assertThat(fault.getSymptom()).isEqualTo(Symptom.LOSS);
    assertThat(fault.fit().impairment().getValue(Parameter.TIMEOUT_MS))
        .isCloseTo(35, withinPercentage(20));
  }

  @ParameterizedTest
  @CsvSource({"2", "40"})
  void findsLatencyAndItsSize(double delayMs) {
    assertFault(link.impairFlows(flow -> flow.addLatency(delayMs)), Symptom.LATENCY);
    assertThat(link.attributeCause().fault().fit().impairment().getValue(Parameter.DELAY_MS))
        .isCloseTo(delayMs, withinPercentage(40));
  }

  @Test
  void findsAPartialBlackhole() {
    assertFault(
        link.impairFlows(flow -> flow.drawFraction() < 0.1, Flow::blockPackets), Symptom.BLACKHOLE);
  }

  @Test
  void findsABlackholeTowardAHostThatKeepsSending() {
    assertFault(link.impairFlows(Flow::blockPackets), Symptom.BLACKHOLE);
  }

  @Test
  void findsFlappingButNotASingleInterruption() {
    link.impairFlows(flow -> (flow.startMs - ONSET_MS) / 3000 == 1, CausesTest::silenceHost);
    assertThat(link.attributeCause().isLinkFault()).isFalse();

    link.impairFlows(flow -> (flow.startMs - ONSET_MS) / 2000 % 5 == 4, CausesTest::silenceHost);
    assertFault(link, Symptom.FLAPPING);
  }

  @Test
  void takesTheFirstOutageOfABusyLinkForNoCongestion() {
    link.downwardUtilization = 0.3;
    link.impairFlows(flow -> (flow.startMs - ONSET_MS) / 5000 == 1, CausesTest::silenceHost);

    assertThat(link.attributeCause().findLeadingAlternative().comparison().category())
        .isNotEqualTo(Category.CONGESTION);
  }

  @Test
  void findsLossBesideAScan() {
    link.impairFlows(flow -> flow.losePackets(0.02))
        .impairFlows(flow -> flow.isUnanswered = !flow.isServed && flow.isNew)
        .impairFlows(flow -> flow.isExported = flow.isUnanswered || flow.octets < 3e5);
    assertFault(link, Symptom.LOSS);
  }

  @Test
  void takesListenersThatHaveExitedForNoUniformSlowdown() {
    link.impairFlows(flow -> flow.isServed, CausesTest::silenceHost);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category())
        .isIn(Category.HOST, Category.SERVICE);
  }

  @Test
  void findsAReducedRateOnACoreLink() {
    link.isHostLink = false;
    assertFault(link.impairFlows(flow -> flow.limitRate(100)), Symptom.REDUCED_RATE);
  }

  @Test
  void findsAFaultOnALinkWhoseLoadTripledTo15Percent() {
    link.downwardUtilization = 0.15;
    assertFault(link.impairFlows(flow -> flow.losePackets(0.02)), Symptom.LOSS);
  }

  @Test
  void findsAFaultBesideASlowService() {
    link.impairFlows(flow -> flow.port == PORTS[0], flow -> flow.durationMs *= 300);
    assertFault(
        link.impairFlows(flow -> flow.drawFraction() < 0.1, Flow::blockPackets), Symptom.BLACKHOLE);
  }

  @Test
  void attributesAQueueWithAFullLoadToCongestion() {
    link.downwardUtilization = 0.95;
    assertOnlyCause(fillCoreQueue(), new Congestion(), Category.CONGESTION);
  }

  @Test
  void attributesQueuesInBothDirectionsToCongestionIfOneIsFull() {
    link.downwardUtilization = 0.95;
    fillCoreQueue()
        .impairFlows(
            flow -> flow.isUpward,
            flow -> {
              flow.addLatency(4);
              flow.limitRate(200);
            });
    assertLeadingCause(link, Category.CONGESTION);
  }

  @ParameterizedTest
  @CsvSource({"8000, true", "30000, false"})
  void waitsForLoadThatTheRecordsCannotShowYet(long elapsedMs, boolean isLoadComplete) {
    link.onsetMs = NOW_MS - elapsedMs;
    link.isLoadComplete = isLoadComplete;
    assertOnlyCause(fillCoreQueue(), new UnexportedLoad(), Category.UNSPECIFIC);
  }

  @Test
  void waitsForTheSlowestExporterWhoseFlowsCanFillAQueue() {
    link.maxSliceLatencyMs = 62_000;
    assertOnlyCause(fillCoreQueue(), new UnexportedLoad(), Category.UNSPECIFIC);
  }

  @Test
  void findsLossWithoutWaitingForASlowExporter() {
    link.maxSliceLatencyMs = 62_000;
    link.isHostLink = false;
    assertFault(
        link.impairFlows(flow -> !flow.isUpward, flow -> flow.losePackets(0.02)), Symptom.LOSS);
  }

  @Test
  void cannotTellACeilingOnAHostLinkFromAShaper() {
    assertLeadingCause(link.impairFlows(flow -> flow.limitRate(100)), Category.HOST_CEILING);
  }

  @ParameterizedTest
  @CsvSource({"0.5, SILENT_HOST", "0.02, HOST"})
  void tellsACrashFromADrainByTheRemainingDemand(double stalledShare, Category expected) {
    link.counts = new AttributionInput.Counts(100, 100, 100, 100, 12_000, stalledShare, 0);
    assertOnlyCause(link.impairFlows(CausesTest::silenceHost), new SilentHost(), expected);
  }

  @Test
  void advisesOnACeilingOfAHostsOnlyService() {
    link.impairFlows(flow -> flow.isExported = flow.port == PORTS[0]);
    assertLeadingCause(
        link.impairFlows(flow -> flow.limitRate(50 + 100 * flow.drawFraction())),
        Category.HOST_CEILING);
  }

  @Test
  void takesALongDelayWithASmallWindowForACeiling() {
    link.impairFlows(flow -> flow.limitRate(10)).impairFlows(flow -> flow.addLatency(50));
    assertLeadingCause(link, Category.HOST_CEILING);
  }

  @ParameterizedTest
  @CsvSource({
    "8, 0.05, 300, true",
    "4096, 0.05, 300, false",
    "8, 0.02, 300, false",
    "8, 0.07, 300, false",
    "8, 0.05, 10, false"
  })
  void tellsACeilingFromASharedBottleneckByTheSamplingAndTheLoad(
      int samplingInterval, double utilization, double ceilingMbps, boolean isLinkFault) {
    link.speedGbps = 200;
    link.samplingInterval = samplingInterval;
    link.downwardUtilization = utilization;
    link.impairFlows(flow -> !flow.isUpward, flow -> flow.limitRate(ceilingMbps))
        .impairFlows(flow -> flow.addLatency(2));
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(isLinkFault);
  }

  @Test
  void raisesNoAlarmWhenAllListenersOfAHostExit() {
    link.impairFlows(flow -> flow.isServed, Flow::blockPackets);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @Test
  void cannotTellOneFactorOnAllFlowsFromASlowHost() {
    assertLeadingCause(link.impairFlows(flow -> flow.durationMs *= 8), Category.UNIFORM_SLOWDOWN);
  }

  @Test
  void stopsWaitingForMissingLoadOnceASlowdownHasLasted() {
    link.isLoadComplete = false;
    link.impairFlows(flow -> flow.durationMs *= 8);
    assertLeadingCause(link, Category.UNIFORM_SLOWDOWN);

    link.onsetMs = NOW_MS - 25_000;
    assertLeadingCause(link, Category.HOST);
  }

  @Test
  void takesSlowTransfersThatAHostCompletesForNoInterruption() {
    link.impairFlows(flow -> flow.durationMs = flow.drawFraction() < 0.35 ? 1200 : 500);
    link.impairFlows(
        flow -> flow.isUpward && flow.drawFraction() < 0.6, flow -> flow.isExported = false);
    link.impairFlows(flow -> flow.startMs > NOW_MS - 1000, flow -> flow.durationMs = 0.3);

    assertThat(Interruption.findLongest(link.selectFlows().listFlows())).isEmpty();
  }

  @Test
  void attributesUnansweredConnectionsOfOneSourceToTheHost() {
    assertLeadingCause(
        link.impairFlows(flow -> !flow.isServed && flow.isNew, Flow::blockPackets), Category.HOST);
  }

  @Test
  void cannotTellAnIntermittentFactorFromASlowHost() {
    link.impairFlows(flow -> flow.startMs / 2000 % 2 == 0, flow -> flow.durationMs *= 30);
    assertLeadingCause(link, Category.UNIFORM_SLOWDOWN);
  }

  @Test
  void attributesLossOnSomePortsToServices() {
    link.impairFlows(
        flow -> flow.port == PORTS[0] || flow.port == PORTS[1], flow -> flow.losePackets(0.05));
    assertLeadingCause(link, Category.SERVICE);
  }

  @Test
  void attributesSlowdownsWithoutAMechanismToAnUnknownCause() {
    link.impairFlows(flow -> flow.durationMs *= Math.pow(10_000, flow.drawFraction()));
    assertThat(link.attributeCause().alternatives().getFirst().cause())
        .isInstanceOf(UnknownCause.class);
    assertLeadingCause(link, Category.UNIFORM_SLOWDOWN);
    assertThat(link.attributeCause().computeLogOdds()).isNegative();
  }

  @Test
  void takesNoEvidenceFromTwoPeersAlone() {
    link.impairFlows(flow -> flow.peer < 2, Flow::blockPackets);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "CHANCE, 10, 100, 100, 100, 12000",
    "CHRONIC_SLOWNESS, 100, 10, 100, 100, 12000",
    "VARIATION, 100, 100, 3, 100, 12000",
    "HOST_PAIR, 100, 100, 100, 10, 12000",
    "TRANSIENT, 100, 100, 100, 100, 3000"
  })
  void requiresEachKindOfCountedEvidence(
      CountCause expected,
      double chance,
      double change,
      double excess,
      double spread,
      long impairedMs) {
    link.counts = new AttributionInput.Counts(chance, change, excess, spread, impairedMs, 0.5, 0);
    assertOnlyCause(fillCoreQueue(), expected, Category.UNSPECIFIC);
  }

  @ParameterizedTest
  @CsvSource({"3, SWITCH, SWITCH", "-1, SHARED_TRAFFIC, UNSPECIFIC"})
  void attributesSlowSiblingsToAWiderCause(int device, CountCause expected, Category category) {
    link.siblings = List.of(new SiblingGroup(device, "links", 7, 6, -30));
    assertOnlyCause(fillCoreQueue(), expected, category);
  }

  @Test
  void attributesMistracedFlowsToANearbyQueue() {
    link.nearbyQueue = Optional.of(new AttributionInput.NearbyQueue("L2", 1, 50));
    assertOnlyCause(fillCoreQueue(), CountCause.NEARBY_CONGESTION, Category.UNSPECIFIC);
    assertThat(link.attributeCause().findLeadingAlternative().comparison().toString())
        .as("a full link need not be in the state 'congested'")
        .contains("a queue on link L2")
        .doesNotContain("congested");
  }

  private TestLink fillCoreQueue() {
    link.isHostLink = false;
    return link.impairFlows(
        flow -> !flow.isUpward,
        flow -> {
          flow.addLatency(4);
          flow.limitRate(200);
        });
  }

  private static void silenceHost(Flow flow) {
    flow.blockPackets();
    flow.isExported = !flow.isUpward;
  }

  private static void assertFault(TestLink link, Symptom expected) {
    Attribution attribution = link.attributeCause();
    assertThat(attribution.alternatives()).allMatch(Alternative::isRuledOut);
    assertThat(attribution.fault().getSymptom()).isEqualTo(expected);
  }

  private static void assertOnlyCause(TestLink link, Cause expected, Category category) {
    assertThat(link.attributeCause().alternatives())
        .filteredOn(alternative -> !alternative.isRuledOut())
        .extracting(alternative -> alternative.cause().getName())
        .containsExactly(expected.getName());
    assertLeadingCause(link, category);
  }

  private static void assertLeadingCause(TestLink link, Category expected) {
    Attribution attribution = link.attributeCause();
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().comparison().category()).isEqualTo(expected);
  }
}
