package io.waveline.analysis.detection.attribution;

import static io.waveline.analysis.detection.attribution.TestLink.NOW_MS;
import static io.waveline.analysis.detection.attribution.TestLink.PORTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.detection.attribution.causes.Cause.Category;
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

  @ParameterizedTest
  @CsvSource({"10, false", "12, false", "3, true", "30, true"})
  void learnsTheDelayOfAQueueFromAnotherLinksCeiling(double delayMs, boolean isLinkFault) {
    TestLink link = createDelay(delayMs);
    link.queueDepths.addLink(7, createQueue().attributeCause().fault(), link.speedGbps, false);
    assertThat(link.attributeCause().isLinkFault()).isEqualTo(isLinkFault);
  }

  @Test
  void forgetsAQueueWhoseCeilingIsRefuted() {
    TestLink link = createDelay(QUEUE_DELAY_MS);
    link.queueDepths.addLink(7, createQueue().attributeCause().fault(), link.speedGbps, false);
    link.queueDepths.addLink(7, link.attributeCause().fault(), link.speedGbps, false);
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

  private static TestLink createDelay(double delayMs) {
    return new TestLink().impairFlows(flow -> flow.addLatency(delayMs));
  }

  private static TestLink createQueue() {
    return createDelay(QUEUE_DELAY_MS)
        .impairFlows(flow -> flow.isUpward, flow -> flow.limitRate(80));
  }
}
