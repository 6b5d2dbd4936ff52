package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.TestLink.Flow;
import io.waveline.detector.attribution.causes.NewTraffic;
import io.waveline.detector.attribution.causes.PartialLoad;
import io.waveline.detector.attribution.causes.TenantLimit;
import org.junit.jupiter.api.Test;

/** New workloads, their load and tenants' limits, each beside the fault that it resembles. */
class HostWorkloadTest {
  private static final int NEW_PORT = 0;

  private final TestLink link = new TestLink(1);

  @Test
  void attributesThePaceOfANewWorkloadToIt() {
    startWorkload().impairFlows(flow -> flow.port == NEW_PORT, HostWorkloadTest::addShortTimeouts);

    link.assertOnlyCause(NewTraffic.class);
    assertThat(link.attributeCause().findLeadingAlternative().comparison().category().isAmbiguous())
        .isFalse();
  }

  @Test
  void findsShortTimeoutsThatHitTheUsualFlowsToo() {
    startWorkload().impairFlows(flow -> flow.port != NEW_PORT, flow -> flow.isExported = true);
    link.impairFlows(HostWorkloadTest::addShortTimeouts);

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsShortTimeoutsDuringASurgeOnTheOnlyPort() {
    startWorkload().impairFlows(flow -> flow.port = NEW_PORT);
    link.impairFlows(HostWorkloadTest::addShortTimeouts);

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsShortTimeoutsDuringASurgeOfAKnownService() {
    startWorkload().impairFlows(flow -> flow.port == NEW_PORT, flow -> flow.port = 9000);
    link.impairFlows(flow -> flow.port == 9000, HostWorkloadTest::addShortTimeouts);

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void findsLongTimeoutsOnTheFlowsOfANewWorkloadAlone() {
    startWorkload().impairFlows(flow -> flow.losePackets(0.01));

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void attributesAShortDelayOfABusyLinkToItsLoad() {
    loadLink().impairFlows(flow -> flow.addLatency(0.4));

    link.assertOnlyCause(PartialLoad.class);
  }

  @Test
  void findsALongDelayOfABusyLink() {
    assertThat(loadLink().impairFlows(flow -> flow.addLatency(3)).attributeCause().isLinkFault())
        .isTrue();
  }

  @Test
  void findsLossOnABusyLink() {
    assertThat(
            loadLink().impairFlows(flow -> flow.losePackets(0.02)).attributeCause().isLinkFault())
        .isTrue();
  }

  @Test
  void waitsForTheOtherPortsIfOnlyTwoShowLoss() {
    link.onsetMs = TestLink.NOW_MS - 20_000;
    splitTenants().impairFlows(HostWorkloadTest::isLimited, flow -> flow.losePackets(0.02));

    link.assertOnlyCause(TenantLimit.class);

    link.onsetMs = TestLink.NOW_MS - 45_000;
    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }

  @Test
  void attributesARateFarBelowThatOfItsLossToAPolicer() {
    link.onsetMs = TestLink.NOW_MS - 100_000;
    splitTenants()
        .impairFlows(
            HostWorkloadTest::isLimited,
            flow -> {
              for (int packet = 0; packet < flow.packets; packet++) {
                flow.durationMs += flow.drawFraction() < 0.004 ? 200 : 0;
              }
            });

    link.assertOnlyCause(TenantLimit.class);
  }

  private TestLink startWorkload() {
    link.hasArrivalSurge = true;
    link.downwardArrivalRatio = 20;
    return link.impairFlows(
        flow -> {
          flow.port = flow.drawFraction() < 0.8 ? NEW_PORT : flow.port;
          flow.isExported = flow.packets < (flow.port == NEW_PORT ? 200 : 3);
        });
  }

  private static void addShortTimeouts(Flow flow) {
    for (int packet = 0; packet < flow.packets; packet++) {
      flow.durationMs += flow.drawFraction() < 0.02 ? 26 : 0;
    }
  }

  /** The usual load has learned the rise. */
  private TestLink loadLink() {
    link.samplingInterval = 1;
    link.usualUtilization = 0.7;
    link.downwardUtilization = 0.72;
    return link;
  }

  /** The other tenant's ports only receive, so that no loss of sent data shows in their flows. */
  private TestLink splitTenants() {
    return link.impairFlows(
        flow ->
            flow.isExported =
                isLimited(flow)
                    || (!flow.isUpward && flow.port > 443 && flow.drawFraction() < 0.35));
  }

  private static boolean isLimited(Flow flow) {
    return flow.isUpward && flow.port <= 443;
  }
}
