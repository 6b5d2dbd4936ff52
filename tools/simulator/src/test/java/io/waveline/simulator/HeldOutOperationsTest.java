package io.waveline.simulator;

import static io.waveline.simulator.PairedCaptures.HAS_SYN;
import static io.waveline.simulator.PairedCaptures.HEALTHY;
import static io.waveline.simulator.PairedCaptures.HOST;
import static io.waveline.simulator.PairedCaptures.IS_DATA;
import static io.waveline.simulator.PairedCaptures.IS_INBOUND;
import static io.waveline.simulator.PairedCaptures.IS_OUTBOUND;
import static io.waveline.simulator.PairedCaptures.assertUnchanged;
import static io.waveline.simulator.PairedCaptures.captureEvent;
import static io.waveline.simulator.PairedCaptures.findChanges;
import static io.waveline.simulator.PairedCaptures.getRack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.simulator.Capture.Entry;
import io.waveline.simulator.PairedCaptures.Change;
import io.waveline.simulator.scenario.OperationCatalog;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The signature that each kind of held-out-operations.yaml leaves in the records. */
@Tag("integration")
class HeldOutOperationsTest {
  private static final Predicate<Entry> IS_FROM_RACK =
      entry -> getRack(entry.sender()) == getRack(HOST);
  private static final Predicate<Entry> IS_TO_RACK =
      entry -> getRack(entry.receiver()) == getRack(HOST);
  private static final Predicate<Entry> IS_ELSEWHERE = IS_FROM_RACK.or(IS_TO_RACK).negate();
  private static final Predicate<Entry> IS_ON_OTHER_HOSTS = IS_INBOUND.or(IS_OUTBOUND).negate();

  @Test
  void heldOutKindsAreDrawnOnlyWhereTheyAreNamed() {
    String events = "events: [{type: operations, mix: uniform, repeat: 200, kinds: %s}]";

    assertThat(Simulations.create(1, events.formatted("[]")).getOtherEvents())
        .extracting(placed -> placed.event().type())
        .doesNotContainAnyElementsOf(OperationCatalog.HELD_OUT.kinds().keySet());
    assertThat(
            Simulations.create(1, events.formatted(OperationCatalog.HELD_OUT.kinds().keySet()))
                .getOtherEvents())
        .extracting(placed -> placed.event().type())
        .hasSameElementsAs(OperationCatalog.HELD_OUT.kinds().keySet());
  }

  @Test
  void pauseFramesDelayTheHostAndLessSoItsRack() {
    Capture capture =
        captureEvent(
            "pause_frames, whole_port: true, flow_mbps: 3000, delay_ms: 10, spread_share: 0.1");

    assertThat(findChanges(capture, IS_INBOUND.and(IS_DATA).and(HAS_SYN)))
        .allMatch(change -> change.getDelayS() > 0.02 && change.getAddedPackets() == 0);
    assertThat(
            findChanges(
                capture, IS_TO_RACK.and(IS_FROM_RACK.negate()).and(IS_ON_OTHER_HOSTS).and(HAS_SYN)))
        .allMatch(change -> change.getDelayS() > 0.001 && change.getDelayS() < 0.02);
    assertUnchanged(capture, IS_ELSEWHERE);
  }

  @Test
  void pauseFramesOfAnotherClassChangeNothing() {
    assertUnchanged(
        captureEvent("pause_frames, whole_port: false, class_of_service: 40"), IS_TO_RACK);
  }

  @Test
  void wrongMtuStallsOnlyLargeTransfersOnNewConnections() {
    Capture capture =
        captureEvent("mtu_misconfiguration, hosts: 1, max_payload_bytes: 1.0e+5, stall_s: 3");

    List<Change> changes = findChanges(capture, IS_OUTBOUND.and(IS_DATA).and(HAS_SYN));
    assertThat(changes)
        .filteredOn(Change::isUnchanged)
        .isNotEmpty()
        .allMatch(change -> change.before().packets() < 80);
    assertThat(changes)
        .filteredOn(change -> !change.isUnchanged())
        .isNotEmpty()
        .allSatisfy(change -> assertThat(change.getDelayS()).isCloseTo(3, within(1e-3)));
    assertUnchanged(capture, HAS_SYN.negate().or(IS_INBOUND.and(IS_DATA)));
  }

  @Test
  void upgradedSwitchForwardsNothingAndThenRecovers() {
    Capture capture = captureEvent("in_service_upgrade");

    assertThat(capture.selectEntries(10, 22, IS_FROM_RACK)).isEmpty();
    assertThat(capture.selectEntries(10, 22, IS_TO_RACK.and(HAS_SYN)))
        .hasSizeGreaterThan(50)
        .allMatch(entry -> entry.tcpFlags() == Capture.SYN);
    assertThat(capture.selectEntries(31, 35, IS_FROM_RACK)).hasSizeGreaterThan(50);
    assertUnchanged(capture, IS_ELSEWHERE);
  }

  @Test
  void overloadedMeterUndercountsOnlyTheRecordsOfItsSwitch() {
    Capture capture = captureEvent("metering_overload, miss_rate: 0.4");

    List<Change> changes = findChanges(capture, IS_FROM_RACK.and(entry -> entry.packets() > 30));
    assertThat(
            (double) changes.stream().mapToLong(Change::getAddedPackets).sum()
                / (double) changes.stream().mapToLong(change -> change.before().packets()).sum())
        .isCloseTo(-0.4, within(0.01));
    assertThat(changes).allMatch(change -> change.getDelayS() == 0);
    assertUnchanged(capture, IS_FROM_RACK.negate());
  }

  @Test
  void broadcastStormSlowsTheWholeRackWithoutFlowsOfItsOwn() {
    Capture capture = captureEvent("broadcast_storm, load_share: 1, factor: 1");

    assertThat(
            findChanges(
                    capture,
                    IS_TO_RACK
                        .and(IS_ON_OTHER_HOSTS)
                        .and(IS_DATA)
                        .and(HAS_SYN)
                        .and(entry -> entry.durationS() < 0.01))
                .stream()
                .filter(change -> change.after() != null && change.getDelayS() > 0)
                .map(change -> change.after().receiver())
                .distinct())
        .hasSize(HEALTHY.simulation().getNetwork().hostsPerRack - 1);
    assertThat(capture.selectEntries(10, 25, IS_TO_RACK))
        .hasSizeLessThanOrEqualTo(HEALTHY.selectEntries(10, 25, IS_TO_RACK).size());
    assertUnchanged(capture, IS_ELSEWHERE);
  }

  @Test
  void microburstsAddRetransmissionsTowardsTheHost() {
    Capture capture = captureEvent("microbursts, loss_rate: 0.01, delay_ms: 0");

    List<Change> changes = findChanges(capture, IS_INBOUND.and(IS_DATA));
    assertThat(
            (double) changes.stream().mapToLong(Change::getAddedPackets).sum()
                / (double) changes.stream().mapToLong(change -> change.before().packets()).sum())
        .isBetween(0.005, 0.02);
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
  }

  @Test
  void starvationSlowsOnlyItsClass() {
    String keys =
        "priority_starvation, upward: true, flow_mbps: 100, delay_ms: 20, loss_rate: 0, class_of_service: ";

    assertThat(findChanges(captureEvent(keys + 0), IS_OUTBOUND.and(IS_DATA).and(HAS_SYN)))
        .allMatch(change -> change.getDelayS() > 0.04);
    assertUnchanged(captureEvent(keys + 32), IS_OUTBOUND);
  }

  @Test
  void hungTransmitQueueBlocksItsShareOfTheFlowsUntilTheReset() {
    Capture capture = captureEvent("transmit_queue_hang, queues: 4, reset_s: 3");

    assertThat(
            (double) capture.selectEntries(10, 22, IS_OUTBOUND).size()
                / HEALTHY.selectEntries(10, 22, IS_OUTBOUND).size())
        .isBetween(0.6, 0.9);
    assertThat(capture.selectEntries(30, 33, IS_OUTBOUND)).isEmpty();
    assertThat(capture.selectEntries(33, 36, IS_OUTBOUND)).isNotEmpty();
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
  }

  @Test
  void degradedTransitSlowsOnlyTheGatewaysOutsideClients() {
    Capture capture =
        Capture.create(
            "",
            """
            duration_s: 40
            traffic:
              host_skew: 0
              host_pause_probability: 0
              background_loss_rate: 0
              services:
                - {port: 80, host_fraction: 1, outside_fraction: 0.5, reuse_fraction: 0, median_bytes: 1.0e+4, max_bytes: 1.0e+5, paced_fraction: 0, slow_flow_fraction: 0}
            events:
              - {type: transit_degradation, start_s: 10, duration_s: 20, target: {link: L5}, gateways: 1, client_share: 1, round_trip_ms: 100}
            """);

    Predicate<Entry> isBehindGateway = IS_OUTBOUND.and(Entry::isOutside);
    assertThat(capture.selectEntries(10, 25, isBehindGateway))
        .hasSizeGreaterThan(10)
        .allMatch(entry -> entry.durationS() > 0.2);
    assertThat(capture.selectEntries(10, 25, IS_OUTBOUND.and(isBehindGateway.negate())))
        .hasSizeGreaterThan(10)
        .allMatch(entry -> entry.durationS() < 0.05);
  }

  @Test
  void offloadRegressionLimitsBothDirectionsWithoutLoss() {
    Capture capture = captureEvent("offload_regression, hosts: 1, flow_mbps: 100, delay_ms: 0.1");

    for (Predicate<Entry> direction : List.of(IS_INBOUND, IS_OUTBOUND)) {
      assertThat(findChanges(capture, direction.and(IS_DATA).and(entry -> entry.packets() > 20)))
          .allMatch(change -> change.getDelayS() > 0.005 && change.getAddedPackets() == 0);
    }
    assertUnchanged(capture, IS_ON_OTHER_HOSTS);
  }
}
