package io.waveline.detector.attribution;

import static io.waveline.detector.attribution.TestLink.NOW_MS;
import static io.waveline.detector.attribution.TestLink.PORTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.LinkFault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delay on a host link is a fault only if no queue accounts for it. */
class HostLinkDelayTest {
  private static final double QUEUE_DELAY_MS = 10;

  @Test
  void findsTheCeilingOfOneDirectionBesideASocketWindowInBoth() {
    TestLink link = createQueue().impairFlows(flow -> flow.limitRate(1000));
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category())
        .isEqualTo(Category.HOST_CEILING);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  @Test
  void raisesNoAlarmForOneBulkFlowThatLeavesALargeWindowInItsDirection() {
    TestLink link =
        new TestLink(0.4)
            .impairFlows(flow -> flow.addLatency(2))
            .impairFlows(flow -> flow.isUpward, flow -> flow.durationMs += 1e-6 * flow.octets)
            .impairFlows(
                flow -> flow.isExported = flow.sizeClass >= 23 || flow.drawFraction() < 0.3);
    link.speedGbps = 25;
    link.onsetMs = NOW_MS - 50_000;

    Attribution attribution = link.attributeCause();
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().comparison().category())
        .isEqualTo(Category.HOST_CEILING);
  }

  @ParameterizedTest
  @CsvSource({"3, 10, false", "3, 12, false", "3, 3, true", "3, 30, true", "2, 10, true"})
  void learnsTheDelayOfAQueueFromTheCeilingsOfOtherLinks(
      int linkCount, double delayMs, boolean isLinkFault) {
    TestLink link = createDelay(delayMs);
    addQueues(link, linkCount);
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(isLinkFault);
  }

  /** The queue of a single bulk flow limits only flows that are larger than any in the sample. */
  @Test
  @ExpectedFailure(bug = "W68", message = "link fault for an unknown queue")
  void raisesNoAlarmForAnUnsampledBulkCopyBeforeTheQueueDelayIsKnown() {
    TestLink link =
        createDelay(QUEUE_DELAY_MS)
            .impairFlows(flow -> flow.isUpward, flow -> flow.limitRate(1000))
            .impairFlows(flow -> flow.isExported = flow.octets < 2e6);
    link.onsetMs = NOW_MS - 50_000;
    boolean isFaultBeforeLearning = link.attributeCause().isLinkFault();
    addQueues(link, 3);

    assertThat(link.attributeCause().isLinkFault()).isFalse();
    assertThat(isFaultBeforeLearning).as("link fault for an unknown queue").isFalse();
  }

  @Test
  void forgetsAQueueWhoseCeilingIsRefuted() {
    TestLink link = createDelay(QUEUE_DELAY_MS);
    addQueues(link, 3);
    link.queueDepths.addLink(0, link.attributeCause().fault(), link.speedGbps, false);
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"30000, 1, false", "50000, 1, true", "50000, 0.2, false"})
  void waitsIfOneDirectionHasNoLargeFlow(long elapsedMs, double arrivalRatio, boolean isLinkFault) {
    TestLink link =
        createDelay(QUEUE_DELAY_MS)
            .impairFlows(flow -> flow.isExported = flow.isUpward || flow.octets < 20_000);
    link.onsetMs = NOW_MS - elapsedMs;
    link.downwardArrivalRatio = arrivalRatio;
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(isLinkFault);
  }

  @Test
  void raisesNoAlarmForADelayThatSparesOneService() {
    TestLink link =
        new TestLink()
            .impairFlows(flow -> flow.port != PORTS[0], flow -> flow.addLatency(40))
            .impairFlows(flow -> flow.isExported = flow.drawFraction() < 0.1);
    assertThat(link.attributeCause().isLinkFault()).isFalse();
  }

  private static void addQueues(TestLink link, int linkCount) {
    LinkFault queue = createQueue().attributeCause().fault();
    for (int index = 0; index < linkCount; index++) {
      link.queueDepths.addLink(index, queue, link.speedGbps, false);
    }
  }

  @Test
  void findsDoublingTimeoutsOnFlowsThatAreTooLongToRefuteADelay() {
    TestLink link =
        new TestLink(100)
            .impairFlows(flow -> flow.isExported = flow.octets > 2e5 && flow.octets < 2e6)
            .impairFlows(
                flow -> flow.isExported,
                flow -> {
                  int timeoutCount = 0;
                  for (int packet = 0; packet < flow.packets; packet++) {
                    timeoutCount += flow.drawFraction() < 0.002 ? 1 : 0;
                  }
                  flow.durationMs += 200 * ((1 << Math.min(4, timeoutCount)) - 1);
                });
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  private static TestLink createDelay(double delayMs) {
    return new TestLink().impairFlows(flow -> flow.addLatency(delayMs));
  }

  private static TestLink createQueue() {
    return createDelay(QUEUE_DELAY_MS)
        .impairFlows(flow -> flow.isUpward, flow -> flow.limitRate(80));
  }
}
