package io.waveline.simulator;

import static io.waveline.simulator.PairedCaptures.HAS_SYN;
import static io.waveline.simulator.PairedCaptures.HEALTHY;
import static io.waveline.simulator.PairedCaptures.HOST;
import static io.waveline.simulator.PairedCaptures.IS_DATA;
import static io.waveline.simulator.PairedCaptures.IS_INBOUND;
import static io.waveline.simulator.PairedCaptures.IS_OUTBOUND;
import static io.waveline.simulator.PairedCaptures.IS_TO_SERVER;
import static io.waveline.simulator.PairedCaptures.assertUnchanged;
import static io.waveline.simulator.PairedCaptures.captureEvent;
import static io.waveline.simulator.PairedCaptures.captureEvents;
import static io.waveline.simulator.PairedCaptures.findChanges;
import static io.waveline.simulator.PairedCaptures.getRack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.simulator.Capture.Entry;
import io.waveline.simulator.PairedCaptures.Change;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.OperationCatalog;
import io.waveline.simulator.traffic.PortEffect;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The signature that each kind of held-out-operations-2.yaml leaves in records and counters. */
@Tag("integration")
class SecondHeldOutOperationsTest {
  private static final ClosNetwork NETWORK = HEALTHY.simulation().getNetwork();
  private static final Predicate<Entry> IS_FROM_RACK =
      entry -> getRack(entry.sender()) == getRack(HOST);
  private static final Predicate<Entry> IS_TO_RACK =
      entry -> getRack(entry.receiver()) == getRack(HOST);
  private static final Predicate<Entry> IS_ELSEWHERE = IS_FROM_RACK.or(IS_TO_RACK).negate();
  private static final Predicate<Entry> IS_ON_OTHER_HOSTS = IS_INBOUND.or(IS_OUTBOUND).negate();
  private static final Predicate<Entry> IS_LARGE = IS_DATA.and(entry -> entry.packets() > 20);

  @Test
  void kindsAreNewAndDrawnOnlyWhereTheyAreNamed() {
    Set<String> kinds = OperationCatalog.HELD_OUT_2.kinds().keySet();
    String events = "events: [{type: operations, mix: uniform, repeat: 200, kinds: %s}]";

    assertThat(kinds)
        .doesNotContainAnyElementsOf(OperationCatalog.BUILT_IN.kinds().keySet())
        .doesNotContainAnyElementsOf(OperationCatalog.HELD_OUT.kinds().keySet());
    assertThat(Simulations.create(1, events.formatted("[]")).getOtherEvents())
        .extracting(placed -> placed.event().type())
        .doesNotContainAnyElementsOf(kinds);
    Simulation simulation = Simulations.create(1, events.formatted(kinds));
    assertThat(simulation.getOtherEvents())
        .extracting(placed -> placed.event().type())
        .hasSameElementsAs(kinds);
    assertThat(simulation.getFaults()).isEmpty();
  }

  @Test
  void unresolvedNeighborLeavesHandshakesUnansweredOnlyDuringOutages() {
    Capture capture =
        captureEvent("neighbor_resolution_failure, hosts: 1, outage_s: 12, reachable_s: 30");

    assertThat(capture.selectEntries(10, 14, IS_TO_SERVER.and(HAS_SYN)))
        .hasSizeGreaterThan(5)
        .allMatch(entry -> entry.tcpFlags() == Capture.SYN);
    assertThat(capture.selectEntries(23, 30, IS_TO_SERVER.and(HAS_SYN)))
        .hasSizeGreaterThan(5)
        .noneMatch(entry -> entry.tcpFlags() == Capture.SYN);
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
    assertThat(listPortEffects(capture, 2 * HOST + 1)).containsExactly(PortEffect.Type.LOAD_FACTOR);
  }

  @Test
  void ecmpOverflowUsesOneUplinkWithoutRouteUpdate() {
    Capture capture = captureEvent("ecmp_table_overflow, reported: false");
    Simulation simulation = capture.simulation();
    Set<Integer> uplinksDuring = new HashSet<>();
    Set<Integer> uplinksAfter = new HashSet<>();
    Simulations.observeAll(
        simulation,
        (flow, slice, _, _, _) -> {
          double timeS = (slice.endUs - 1000 * simulation.getStartMs()) / 1e6;
          if (getRack(flow.source) == getRack(HOST)
              && getRack(flow.destination) != getRack(HOST)
              && timeS > 11
              && Math.abs(timeS - 30) > 1) {
            (timeS < 30 ? uplinksDuring : uplinksAfter)
                .add(Simulations.traceData(simulation, flow, slice.endUs).getLink(1));
          }
        });

    assertThat(uplinksDuring).hasSize(1);
    assertThat(uplinksAfter).hasSize(2);
    assertThat(listPortEffects(capture, uplinksDuring.iterator().next()))
        .contains(PortEffect.Type.ADDED_LOAD);
    assertThat(captureEvent("ecmp_table_overflow, reported: true").simulation().createRouteFeed())
        .hasSize(simulation.createRouteFeed().size() + 2);
  }

  @Test
  void prematureAdvertisementBlocksFlowsIntoThePodAfterTheDrain() {
    Capture capture =
        captureEvents(
            "{type: premature_advertisement, start_s: 5, duration_s: 10, programming_s: 12, target: {link: L%d}}"
                .formatted(NETWORK.getFirstLink(Event.Tier.RACK)));

    Predicate<Entry> isStalled = entry -> entry.durationS() > 0.99 && entry.packets() < 10;
    assertThat(capture.selectEntries(6, 13, isStalled)).isEmpty();
    assertThat(capture.selectEntries(15, 27, isStalled))
        .hasSizeGreaterThan(50)
        .allMatch(
            entry ->
                Math.min(getRack(entry.sender()), getRack(entry.receiver()))
                    < NETWORK.spec.racksPerPod());
    assertThat(capture.selectEntries(27.1, 35, isStalled.and(HAS_SYN))).isEmpty();
  }

  @Test
  void exhaustedSharedBufferAddsLossOnTheOtherPorts() {
    Capture capture =
        captureEvent(
            "shared_buffer_exhaustion, senders: 50, block_bytes: 1.0e+6, other_loss_rate: 0.005");

    assertThat(capture.selectEntries(10, 30, IS_INBOUND))
        .hasSizeGreaterThan(HEALTHY.selectEntries(10, 30, IS_INBOUND).size() + 200);
    assertThat(
            computeAddedPacketShare(
                findChanges(capture, IS_TO_RACK.and(IS_ON_OTHER_HOSTS).and(IS_DATA))))
        .isCloseTo(0.005, within(0.002));
    assertUnchanged(capture, IS_ELSEWHERE);
    assertThat(listPortEffects(capture, 2 * (HOST + 1) + 1))
        .containsExactly(PortEffect.Type.DISCARDS);
  }

  @Test
  void lowEcnThresholdLimitsOnlyItsClassWithoutLoss() {
    String keys = "ecn_misconfiguration, flow_mbps: 100, class_of_service: ";
    Capture capture = captureEvent(keys + 0);

    assertThat(findChanges(capture, IS_ELSEWHERE.negate().and(IS_LARGE)))
        .allMatch(change -> change.getDelayS() >= 0 && change.getAddedPackets() == 0);
    assertThat(findChanges(capture, IS_FROM_RACK.and(IS_TO_RACK).and(IS_LARGE)))
        .allMatch(change -> change.getDelayS() > 0.001);
    assertUnchanged(capture, IS_ELSEWHERE);
    assertUnchanged(captureEvent(keys + 40), IS_TO_RACK);
  }

  @Test
  void wanRerouteDelaysExactlyTheFlowsBetweenRegions() {
    Capture capture =
        captureEvents("{type: wan_reroute, start_s: 10, duration_s: 20, delay_ms: 5}");

    Predicate<Entry> isBetweenRegions =
        entry ->
            getRack(entry.sender()) / NETWORK.racksPerRegion
                != getRack(entry.receiver()) / NETWORK.racksPerRegion;
    assertThat(findChanges(capture, isBetweenRegions.and(HAS_SYN)))
        .allMatch(change -> change.getDelayS() > 0.019 && change.getAddedPackets() == 0);
    assertUnchanged(capture, isBetweenRegions.negate());
  }

  @Test
  void reorderingAddsRetransmissionsWithoutTimeouts() {
    Capture capture = captureEvent("packet_reordering, retransmission_rate: 0.1");

    List<Change> changes = findChanges(capture, IS_OUTBOUND.and(IS_LARGE));
    assertThat(computeAddedPacketShare(changes)).isCloseTo(0.1, within(0.025));
    assertThat(changes).anyMatch(change -> change.getDelayS() > 0);
    assertThat(findChanges(capture, IS_OUTBOUND.and(IS_DATA).and(IS_TO_RACK)))
        .allMatch(change -> change.getDelayS() < 0.1);
    assertUnchanged(capture, IS_ON_OTHER_HOSTS.or(IS_INBOUND.and(IS_DATA)));
  }

  @Test
  void batchingRoundsOnlyTheTimestampsOfItsSwitch() {
    Capture capture = captureEvent("timestamp_batching, period_ms: 100");
    List<Long> rackDurationsUs = new ArrayList<>();
    Simulations.observeAll(
        capture.simulation(),
        (flow, slice, record, exportTimeUs, _) -> {
          long elapsedUs = slice.startUs - 1000 * capture.simulation().getStartMs();
          if (getRack(flow.isAckOnly ? flow.destination : flow.source) != getRack(HOST)
              || elapsedUs >= 30e6) {
            assertThat(record.endUs - record.startUs).isEqualTo(slice.endUs - slice.startUs);
          } else if (elapsedUs > 10e6 && elapsedUs < 25e6 && record.endUs < exportTimeUs) {
            rackDurationsUs.add(record.endUs - record.startUs);
          }
        });

    assertThat(rackDurationsUs)
        .contains(0L, 100_000L)
        .allMatch(durationUs -> durationUs % 100_000 == 0);
    assertThat(capture.entries()).isEqualTo(HEALTHY.entries());
  }

  @Test
  void memoryContentionDropsInboundPacketsAndSlowsBothDirections() {
    Capture capture =
        captureEvent("memory_bandwidth_contention, loss_rate: 0.01, factor: 2, duty_cycle: 1");

    assertThat(computeAddedPacketShare(findChanges(capture, IS_INBOUND.and(IS_DATA))))
        .isBetween(0.005, 0.02);
    assertThat(findChanges(capture, IS_OUTBOUND.and(IS_LARGE)))
        .allMatch(change -> change.getDelayS() > 0);
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
    assertThat(listPortEffects(capture, 2 * HOST + 1))
        .containsExactly(PortEffect.Type.HOST_DISCARDS);
  }

  @Test
  void retryStormAddsConnectionsAndResetsThemAtTheTimeout() {
    Capture capture =
        captureEvent("retry_storm, hosts: 1, wait_ms: 500, timeout_ms: 300, flow_factor: 2");

    Predicate<Entry> isAccepted = IS_OUTBOUND.and(HAS_SYN).and(entry -> entry.sourcePort() == 80);
    assertThat(capture.selectEntries(10, 30, isAccepted))
        .hasSizeGreaterThan(3 * HEALTHY.selectEntries(10, 30, isAccepted).size())
        .allMatch(entry -> entry.durationS() <= 0.3)
        .filteredOn(entry -> (entry.tcpFlags() & Capture.RST_ACK) == Capture.RST_ACK)
        .hasSizeGreaterThan(50)
        .allMatch(entry -> entry.durationS() == 0.3);
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
  }

  private static double computeAddedPacketShare(List<Change> changes) {
    return (double) changes.stream().mapToLong(Change::getAddedPackets).sum()
        / (double) changes.stream().mapToLong(change -> change.before().packets()).sum();
  }

  private static List<PortEffect.Type> listPortEffects(Capture capture, int directedLink) {
    return capture.simulation().timeline.disturbances.getPortEffects(directedLink).stream()
        .map(PortEffect::type)
        .toList();
  }
}
