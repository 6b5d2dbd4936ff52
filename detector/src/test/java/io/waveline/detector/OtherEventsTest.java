package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static io.waveline.detector.TestFabric.SERVICE_PORTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Congestion and slow services, alone and together with a fault. */
@Tag("integration")
class OtherEventsTest {
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);

  private final TestFabric fabric = new TestFabric().runWindows(12, HEALTHY);

  @ParameterizedTest
  @CsvSource({"20", "600"})
  void raisesOnlyAnAdvisoryForOneWaitOfAllFlows(double waitMs) {
    fabric.runWindows(8, flow -> flow.durationMs += flow.hasHost(HOST) ? waitMs : 0);

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().links().getFirst().status())
        .isEqualTo(LinkExplanation.Status.SUSPECT);
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [" + HOST_LINK + "] raised");
  }

  @Test
  void waitsForSlicesThatFellIntoAnIncompleteWindow() {
    Consumer<Flow> congestion = slowFlows(flow -> flow.destination == HOST && flow.octets < 1e9);
    fabric.runWindows(1, congestion).silentRack = 0;
    fabric.runWindows(2, congestion).silentRack = -1;
    fabric.runWindows(1, congestion);
    fabric.extraFlows.add(createElephant(fabric.new Flow(0, HOST), 10));
    assertThat(fabric.runWindows(2, congestion).listAlarmChanges()).isEmpty();
  }

  @Test
  void ignoresBurstsOfLoadThatHardlyRaiseTheMean() {
    for (int window = 0; window < 12; window++) {
      long burstEndMs = fabric.getWindowStartMs() + 1000 + 2000L * (window % 2);
      for (int sender = 0; sender < 18; sender++) {
        Flow block = fabric.new Flow(sender, HOST);
        block.octets = 2_500_000;
        block.durationMs = 90;
        block.endMs = burstEndMs;
        fabric.extraFlows.add(block);
      }
      fabric.runWindows(
          1,
          flow -> {
            if (flow.destination == HOST && flow.octets < 1e7 && flow.source % 2 == 0) {
              flow.endMs = burstEndMs - 2L * flow.source;
              flow.durationMs *= 10;
            }
          });
    }
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void reportsAnIncastThatMakesNoOutliers() {
    for (int sender = 0; sender < 200; sender++) {
      Flow block = fabric.new Flow(sender % HOST, HOST);
      block.octets = 25_000_000;
      block.durationMs = 200;
      fabric.extraFlows.add(block);
    }
    assertThat(fabric.runWindows(1, HEALTHY).verdicts.getLast().window().findings().congestion())
        .extracting(Findings.Congestion::link)
        .containsExactly(HOST_LINK);
  }

  @Test
  void namesAFaultInTheOtherDirectionOfACongestedLink() {
    runCongestedUplink(4, HEALTHY);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    runCongestedUplink(
        6,
        slowFlows(flow -> flow.destination / HOSTS_PER_RACK == RACK && flow.sendsDataOver(UPLINK)));
    fabric.assertOnlyConfirmed(UPLINK);
  }

  @Test
  void namesAFaultOnTheLinkOfAnIncastSender() {
    for (int window = 0; window < 6; window++) {
      for (int block = 0; block < 300; block++) {
        fabric.extraFlows.add(fabric.new Flow(block % 3 == 0 ? HOST : block % 12, 30));
      }
      fabric.runWindows(
          1, slowFlows(flow -> flow.destination == 30).andThen(TestFabric.slowLink(HOST_LINK)));
    }
    fabric.assertOnlyConfirmed(HOST_LINK);
  }

  @Test
  void raisesAnAdvisoryForOneFactorOnTheFlowsOfAnIncastSender() {
    for (int window = 0; window < 6; window++) {
      for (int block = 0; block < 300; block++) {
        fabric.extraFlows.add(fabric.new Flow(block % 3 == 0 ? HOST : block % 12, 30));
      }
      fabric.runWindows(1, slowFlows(flow -> flow.source == HOST || flow.destination == 30));
    }
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [" + HOST_LINK + "] raised");
  }

  @Test
  void reportsTheLoadedDirectionOfAnIncastThatSlowsOnlyTheOppositeFlows() {
    for (int window = 0; window < 8; window++) {
      for (int sender = 0; sender < 200; sender++) {
        TestFabric.Flow block = fabric.new Flow(sender % HOST, HOST);
        block.octets = 30_000_000;
        block.durationMs = 240;
        fabric.extraFlows.add(block);
      }
      fabric.runWindows(1, TestFabric.delayFlows(flow -> flow.source == HOST));
    }
    assertThat(fabric.verdicts.getLast().details().links())
        .filteredOn(link -> link.link().equals(HOST_LINK))
        .extracting(LinkExplanation::direction)
        .containsExactly("rack3 -> host20");
  }

  @Test
  void ignoresFlowsThatAWrongRouteCouldHaveSentIntoCongestion() {
    String sibling = TestFabric.getUplinkId(RACK, 2);
    runCongestedUplink(
        10, slowFlows(flow -> leavesRackOver(flow, sibling) && flow.key.sourcePort() % 4 == 0));
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void reportsOnlyAFindingForAFaultThatSlowsTwoPorts() {
    fabric.runWindows(8, slowService(0).andThen(slowService(1)));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().window().findings().toString()).contains(HOST_LINK);
  }

  @ParameterizedTest
  @CsvSource({"0", "4"})
  void ignoresTwoSlowServices(int leadWindowCount) {
    fabric
        .runWindows(leadWindowCount, slowService(0))
        .runWindows(8, slowService(0).andThen(slowService(1)));

    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void waitsForLongFlowsThatBeginDuringASlowService() {
    Consumer<Flow> congestion = slowFlows(flow -> flow.destination == HOST && flow.octets < 1e9);
    fabric.runWindows(8, slowService(0)).runWindows(2, slowService(0).andThen(congestion));
    fabric.extraFlows.add(createElephant(fabric.new Flow(0, HOST), 10));
    assertThat(fabric.runWindows(2, congestion).listAlarmChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0", "0, true, 1", "5, false, 0", "5, true, 1"})
  void tellsABusyHostFromAFaultDuringASurge(
      int lagWindowCount, boolean hasLinkFault, int expectedConfirmedCount) {
    int hostCount = TestFabric.RACK_COUNT * HOSTS_PER_RACK;
    Consumer<Flow> busyHost =
        flow -> {
          flow.octets *= flow.destination == HOST ? 4 : 1;
          flow.durationMs *= flow.destination == HOST ? 4 : 1;
        };
    fabric.runWindows(12, busyHost);
    for (int window = 0; window < lagWindowCount + 5; window++) {
      for (int index = 0; index < 3000; index++) {
        fabric.extraFlows.add(
            fabric
            .new Flow(
                index % hostCount, (index + 1 + index / hostCount % (hostCount - 1)) % hostCount));
      }
      fabric.runWindows(
          1,
          window < lagWindowCount
              ? busyHost
              : busyHost.andThen(
                  hasLinkFault
                      ? TestFabric.slowLink(HOST_LINK)
                      : slowFlows(flow -> flow.destination == HOST)));
    }
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listConfirmedLinks())
        .isEqualTo(Collections.nCopies(expectedConfirmedCount, HOST_LINK));
  }

  @Test
  void namesAFaultAlthoughEveryLinkSeemsOverloaded() {
    TestFabric misstated = new TestFabric();
    Consumer<Flow> inflation =
        flow -> {
          flow.octets *= 10_000;
          flow.durationMs *= 100;
        };
    misstated
        .runWindows(12, inflation)
        .runWindows(6, inflation.andThen(slowFlows(flow -> leavesRackOver(flow, UPLINK))));
    assertThat(misstated.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  private void runCongestedUplink(int windowCount, Consumer<Flow> impairment) {
    for (int window = 0; window < windowCount; window++) {
      if (window % 2 == 0) {
        Stream.generate(() -> fabric.new Flow(RACK * HOSTS_PER_RACK, 0))
            .filter(flow -> flow.sendsDataOver(UPLINK))
            .limit(1)
            .forEach(flow -> fabric.extraFlows.add(createElephant(flow, 40)));
      }
      fabric.runWindows(
          1,
          slowFlows(flow -> leavesRackOver(flow, UPLINK) && flow.octets < 1e9).andThen(impairment));
    }
  }

  private static Flow createElephant(Flow flow, int gbps) {
    flow.octets = gbps * 1_100_000_000L;
    flow.durationMs = 10_000;
    return flow;
  }

  private static boolean leavesRackOver(Flow flow, String link) {
    return flow.source / HOSTS_PER_RACK == RACK && flow.sendsDataOver(link);
  }

  private static Consumer<Flow> slowService(int index) {
    return slowFlows(
        flow -> flow.hasHost(HOST) && flow.key.destinationPort() == SERVICE_PORTS[index]);
  }

  private static Consumer<Flow> slowFlows(Predicate<Flow> isSlow) {
    return flow -> flow.durationMs *= isSlow.test(flow) ? 10 : 1;
  }
}
