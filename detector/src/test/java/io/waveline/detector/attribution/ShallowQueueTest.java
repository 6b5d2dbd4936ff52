package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.CollidingFlows;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.window.verdict.Symptom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bulk copies and mild faults on a 100 Gbit/s core link. */
class ShallowQueueTest {
  private static final double MILD_LOSS_RATE = 0.002;

  private final TestLink link = new TestLink();

  ShallowQueueTest() {
    link.isHostLink = false;
    link.speedGbps = 100;
  }

  @ParameterizedTest
  @CsvSource({"0", "0.5"})
  void attributesACeilingInOneDirectionToCollidingFlows(double hostQueueDelayMs) {
    learnHostQueue(hostQueueDelayMs)
        .impairFlows(flow -> flow.isUpward, flow -> flow.limitRate(800));
    assertCollidingFlows(Category.HOST_CEILING);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 4096, 800, false",
    "0.5, 1, 800, false",
    "0.5, 4096, 50, false",
    "0.5, 4096, 800, true"
  })
  void findsACeilingThatNoShallowQueueCauses(
      double hostQueueDelayMs, int samplingInterval, double ceilingMbps, boolean isBidirectional) {
    link.samplingInterval = samplingInterval;
    learnHostQueue(hostQueueDelayMs)
        .impairFlows(flow -> isBidirectional || flow.isUpward, flow -> flow.limitRate(ceilingMbps));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsMildLossOnlyFromEnoughFlows() {
    learnHostQueue(0.5)
        .impairFlows(flow -> flow.isUpward, flow -> flow.losePackets(MILD_LOSS_RATE));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
    link.impairFlows(flow -> flow.isExported = flow.startMs > TestLink.NOW_MS - 20_000);
    assertCollidingFlows(Category.UNSPECIFIC);
  }

  @Test
  void findsHeavyLossWhoseAddedRoundsFitAKnownDelay() {
    learnHostQueue(8)
        .impairFlows(flow -> flow.isUpward, flow -> flow.losePackets(0.05))
        .impairFlows(
            flow -> flow.isUpward,
            flow -> flow.addLatency(0.07 * Math.pow(100, flow.drawFraction())));
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0.0001, false", "0.002, true"})
  void findsLossInRemoteFlowsOnlyAboveThatOfAQueue(double lossRate, boolean isFault) {
    learnHostQueue(0.5)
        .impairFlows(flow -> flow.isUpward, flow -> flow.limitRate(800))
        .impairFlows(
            flow -> flow.peer < 10, flow -> flow.crossRegions(flow.isUpward ? lossRate : 0));

    Attribution attribution = link.attributeCause();
    assertThat(attribution.fault().getSymptom()).isEqualTo(Symptom.LOSS);
    assertThat(attribution.isLinkFault()).isEqualTo(isFault);
  }

  @Test
  void findsHeavyLossBesideAKnownDelay() {
    learnHostQueue(3)
        .impairFlows(flow -> flow.isUpward, flow -> flow.losePackets(0.03))
        .impairFlows(flow -> flow.isUpward, flow -> flow.addLatency(0.3));

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  private void assertCollidingFlows(Category expectedCategory) {
    Attribution attribution = link.attributeCause();
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().cause()).isInstanceOf(CollidingFlows.class);
    assertThat(attribution.findLeadingAlternative().comparison().category())
        .isEqualTo(expectedCategory);
  }

  private TestLink learnHostQueue(double delayMs) {
    TestLink hostLink = new TestLink();
    LinkFault congestion =
        hostLink
            .impairFlows(flow -> flow.limitRate(100))
            .impairFlows(flow -> flow.addLatency(delayMs))
            .attributeCause()
            .fault();
    link.queueDepths.addLink(0, congestion, hostLink.speedGbps, true);
    return link;
  }
}
