package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.TestLink.Flow;
import io.waveline.detector.attribution.causes.IncastCollapse;
import org.junit.jupiter.api.Test;

/** Heavy loss toward a host, and the incasts that resemble it. */
class IncastTest {
  private final TestLink link = new TestLink();

  @Test
  void waitsForTheLoadOfFlowsThatTimeOutRepeatedly() {
    link.onsetMs = TestLink.NOW_MS - 20_000;
    link.impairFlows(flow -> !flow.isUpward, IncastTest::addTimeouts);

    assertThat(link.attributeCause().alternatives())
        .filteredOn(alternative -> !alternative.isRuledOut())
        .extracting(Alternative::cause)
        .singleElement()
        .isInstanceOf(IncastCollapse.class);
  }

  @Test
  void findsHeavyLossIfTheLoadHasNotRisenAfter45Seconds() {
    link.onsetMs = TestLink.NOW_MS - 45_000;
    link.impairFlows(flow -> !flow.isUpward, IncastTest::addTimeouts);

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsHeavyLossAtOnceIfSamplingWouldShowTheFlowsOfAnIncast() {
    link.samplingInterval = 10;
    link.onsetMs = TestLink.NOW_MS - 20_000;
    link.impairFlows(flow -> !flow.isUpward, IncastTest::addTimeouts);

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void waitsForNoIncastIfOnlyFlowsFromTheHostTimeOut() {
    link.onsetMs = TestLink.NOW_MS - 20_000;
    link.impairFlows(flow -> flow.isUpward, IncastTest::addTimeouts);

    assertThat(link.attributeCause().alternatives())
        .noneMatch(alternative -> alternative.cause() instanceof IncastCollapse);
  }

  @Test
  void waitsForNoIncastIfSlicesWouldComeTooLate() {
    link.sliceLatencyMs = 60_000;
    link.onsetMs = TestLink.NOW_MS - 20_000;
    link.impairFlows(flow -> !flow.isUpward, IncastTest::addTimeouts);

    assertThat(link.attributeCause().alternatives())
        .noneMatch(alternative -> alternative.cause() instanceof IncastCollapse);
  }

  private static void addTimeouts(Flow flow) {
    flow.isExported = flow.packets < 200;
    flow.losePackets(0.08);
    flow.durationMs += flow.isNew && flow.drawFraction() < 0.08 ? 1000 : 0;
    for (int packet = 0; packet < flow.packets; packet++) {
      flow.durationMs += flow.drawFraction() < 0.02 ? 200 : 0;
    }
  }
}
