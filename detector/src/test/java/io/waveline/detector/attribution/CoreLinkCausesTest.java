package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.TestLink.Flow;
import io.waveline.detector.attribution.causes.AttributionInput.SiblingGroup;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CollidingFlows;
import io.waveline.detector.attribution.causes.Congestion;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.causes.UnknownCause;
import io.waveline.detector.attribution.causes.WideService;
import io.waveline.fabric.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreLinkCausesTest {
  private final TestLink link = createCoreLink();

  @Test
  void blamesNoLoadThatPortCountersRuleOut() {
    link.isHostLink = false;
    link.samplingInterval = 1;
    link.downwardUtilization = 0.4;
    link.impairFlows(flow -> !flow.isUpward, flow -> flow.addLatency(4));
    assertThat(link.attributeCause().hasObjection(Cause.Category.CONGESTION)).isTrue();
    link.maxUtilization = 0.6;
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0.6, 1, HOST_CEILING", "0.6, 0.4, CONGESTION", "Infinity, 1, CONGESTION"})
  void reportsCongestionBesideSpareCapacityOnlyIfSomeFlowsAreSpared(
      double maxUtilization, double delayedShare, Cause.Category expectedCategory) {
    link.samplingInterval = 1;
    link.downwardUtilization = delayedShare == 1 ? 0.58 : 0.34;
    link.maxUtilization = maxUtilization;
    link.impairFlows(
        flow -> !flow.isUpward && flow.drawFraction() < delayedShare, flow -> flow.addLatency(4));

    assertThat(link.attributeCause().alternatives())
        .filteredOn(other -> other.cause() instanceof Congestion)
        .extracting(other -> other.comparison().category())
        .containsExactly(expectedCategory);
  }

  @Test
  void findsNoFaultInASampleWhoseFlowsOtherCausesExplain() {
    link.isHostLink = false;
    link.samplingInterval = 1;
    link.impairFlows(flow -> flow.isExported = false);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @Test
  void findsLatencyOnOnePortOfOneLink() {
    link.impairFlows(flow -> flow.port == TestLink.PORTS[0], flow -> flow.addLatency(4));
    assertThat(link.attributeCause().isLinkFault()).as("is a link fault").isTrue();
  }

  @Test
  void attributesAKnownDelayInOneDirectionToCollidingFlows() {
    learnQueueDelay().impairFlows(flow -> !flow.isUpward, flow -> addQueue(flow, 1000));
    assertLeadingCause(CollidingFlows.class);
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category().isAmbiguous())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, 4096", "false, 1"})
  void findsAFaultWithAKnownDelayThatUnsampledFlowsCannotCause(
      boolean isBidirectional, int samplingInterval) {
    link.samplingInterval = samplingInterval;
    learnQueueDelay()
        .impairFlows(flow -> isBidirectional || !flow.isUpward, flow -> addQueue(flow, 1000));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsAFaultInTheDirectionThatIsNotFull() {
    fillDownwardQueue().impairFlows(flow -> flow.addLatency(1));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void attributesAMinorityOfTheOtherDirectionToTheQueue() {
    fillDownwardQueue()
        .impairFlows(
            flow -> flow.isUpward && flow.drawFraction() < 0.25, flow -> flow.addLatency(4));
    assertLeadingCause(Congestion.class);
  }

  @Test
  void attributesOnePortOnOneOrSeveralParallelLinksToItsService() {
    link.hasHealthyParallelLinks = false;
    link.impairFlows(flow -> flow.port == TestLink.PORTS[0], flow -> flow.addLatency(4));
    assertLeadingCause(WideService.class);
    link.siblings = List.of(new SiblingGroup(Topology.NONE, "parallel links", 63, 10, 100));
    assertLeadingCause(WideService.class);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void findsADelayDuringASurgeOnlyIfOtherPortsHaveIt(boolean delaysAllPorts) {
    int surgePort = TestLink.PORTS[0];
    link.hasArrivalSurge = true;
    link.impairFlows(flow -> flow.isExported = flow.port == surgePort || flow.drawFraction() < 0.2)
        .impairFlows(flow -> delaysAllPorts || flow.port == surgePort, flow -> flow.addLatency(4));
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(delaysAllPorts);
  }

  @Test
  void attributesAImpairmentThatHardlyBeatsAHealthyLinkToAnUnknownCause() {
    link.impairFlows(flow -> flow.drawFraction() < 0.2, flow -> flow.durationMs *= 1.5);
    assertThat(link.attributeCause().fault().fit().computeLogPosterior()).isBetween(0.0, 5.9);
    assertLeadingCause(UnknownCause.class);
  }

  @Test
  void findsADelayOnAHashOfTheFlows() {
    link.impairFlows(flow -> flow.drawFraction() < 0.25, flow -> flow.addLatency(4));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void findsLossDuringASurgeOnParallelLinksOnlyIfOtherPortsHaveIt(boolean affectsAllPorts) {
    int surgePort = TestLink.PORTS[0];
    link.hasArrivalSurge = true;
    link.siblings = List.of(new SiblingGroup(Topology.NONE, "parallel links", 7, 2, 100));
    link.impairFlows(
            flow ->
                flow.isExported =
                    affectsAllPorts
                        || flow.port == surgePort
                        || (flow.packets == 1 && flow.drawFraction() < 0.04))
        .impairFlows(
            flow -> affectsAllPorts || flow.port == surgePort, flow -> flow.losePackets(0.02));
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(affectsAllPorts);
  }

  @ParameterizedTest
  @CsvSource({"0.65, 1.5, false", "0.65, 1, true", "0.1, 1.5, true"})
  void findsNoFaultIfReroutedFlowsFillALinkWhoseExportedLoadIsUnchanged(
      double utilization, double arrivalRatio, boolean isFault) {
    link.usualUtilization = utilization;
    link.downwardUtilization = utilization;
    link.downwardArrivalRatio = arrivalRatio;
    link.impairFlows(flow -> !flow.isUpward, flow -> addQueue(flow, 100));

    assertThat(link.attributeCause().isLinkFault()).isEqualTo(isFault);
  }

  @Test
  void knowsARepeatedDelayBesideManyPartlyFilledQueues() {
    LinkFault full = fitQueue(4);
    LinkFault partial = fitQueue(0.5);
    for (int index = 0; index < 43; index++) {
      link.queueDepths.addLink(index, index < 3 ? full : partial, link.speedGbps, true);
    }
    link.impairFlows(flow -> !flow.isUpward, flow -> addQueue(flow, 1000));

    assertLeadingCause(CollidingFlows.class);
  }

  @Test
  void findsADelayNextToAKnownOneOnlyFromEnoughFlows() {
    learnQueueDelay().impairFlows(flow -> !flow.isUpward, flow -> flow.addLatency(3));
    assertThat(link.attributeCause().isLinkFault()).isTrue();

    link.impairFlows(flow -> flow.isExported = flow.startMs > TestLink.NOW_MS - 15_000);
    assertLeadingCause(CollidingFlows.class);
  }

  private static LinkFault fitQueue(double delayMs) {
    return createCoreLink()
        .impairFlows(flow -> flow.limitRate(100))
        .impairFlows(flow -> flow.addLatency(delayMs))
        .attributeCause()
        .fault();
  }

  private void assertLeadingCause(Class<?> expected) {
    Attribution attribution = link.attributeCause();
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().cause()).isInstanceOf(expected);
  }

  private TestLink fillDownwardQueue() {
    link.downwardUtilization = 0.95;
    return link.impairFlows(flow -> !flow.isUpward, flow -> addQueue(flow, 100));
  }

  private TestLink learnQueueDelay() {
    LinkFault congestion =
        createCoreLink().impairFlows(flow -> addQueue(flow, 100)).attributeCause().fault();
    link.queueDepths.addLink(0, congestion, link.speedGbps, true);
    return link;
  }

  private static void addQueue(Flow flow, double ceilingMbps) {
    flow.limitRate(ceilingMbps);
    flow.addLatency(4);
  }

  private static TestLink createCoreLink() {
    TestLink link = new TestLink();
    link.isHostLink = false;
    return link;
  }
}
