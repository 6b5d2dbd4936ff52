package io.waveline.simulator;

import static io.waveline.simulator.PairedCaptures.HAS_SYN;
import static io.waveline.simulator.PairedCaptures.HEALTHY;
import static io.waveline.simulator.PairedCaptures.HOST;
import static io.waveline.simulator.PairedCaptures.IS_DATA;
import static io.waveline.simulator.PairedCaptures.IS_INBOUND;
import static io.waveline.simulator.PairedCaptures.IS_OUTBOUND;
import static io.waveline.simulator.PairedCaptures.IS_RESPONSE;
import static io.waveline.simulator.PairedCaptures.IS_TO_SERVER;
import static io.waveline.simulator.PairedCaptures.assertUnchanged;
import static io.waveline.simulator.PairedCaptures.captureEvent;
import static io.waveline.simulator.PairedCaptures.findChanges;
import static io.waveline.simulator.PairedCaptures.getRack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.simulator.Capture.Entry;
import io.waveline.simulator.PairedCaptures.Change;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Signatures of events in a host, against the same run without them. The target is host 5. */
class HostOperationsTest {
  private static final int SYN_ACK = 0x12;

  @Test
  void fullConntrackTableDelaysHandshakesByTheSynBackoff() {
    Capture capture = captureEvent("conntrack_exhaustion, drop_rate: 0.3");

    assertThat(findChanges(capture, IS_TO_SERVER.and(HAS_SYN)))
        .filteredOn(change -> change.after().tcpFlags() != Capture.SYN)
        .allSatisfy(
            change ->
                assertThat(change.getDelayS())
                    .isCloseTo(Math.pow(2, (double) change.getAddedPackets()) - 1, within(1e-3)))
        .extracting(Change::getAddedPackets)
        .contains(0L, 1L, 2L);
    assertUnchanged(capture, HAS_SYN.negate());
  }

  @Test
  void securityGroupBlocksNewConnectionsByTheirRack() {
    Capture capture = captureEvent("security_group_change, hosts: 1, rack_fraction: 0.5");

    Map<Boolean, List<Integer>> racksByBlocked =
        capture.selectEntries(10, 25, IS_TO_SERVER.and(HAS_SYN)).stream()
            .collect(
                Collectors.partitioningBy(
                    entry -> entry.tcpFlags() == Capture.SYN,
                    Collectors.mapping(entry -> getRack(entry.sender()), Collectors.toList())));
    assertThat(racksByBlocked.get(true))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(racksByBlocked.get(false));
    assertUnchanged(capture, HAS_SYN.negate());
  }

  @Test
  void lostFirewallStateBlocksOnlyReusedConnections() {
    Capture capture = captureEvent("firewall_state_loss, stale_share: 1");

    List<Long> blockedFlowIds =
        findChanges(capture, IS_TO_SERVER).stream()
            .filter(change -> change.getDelayS() > 1)
            .map(change -> change.after().flowId())
            .toList();
    assertThat(blockedFlowIds).hasSizeGreaterThan(10);
    assertThat(capture.selectEntries(0, 40, IS_OUTBOUND))
        .extracting(Entry::flowId)
        .doesNotContainAnyElementsOf(blockedFlowIds);
    assertUnchanged(capture, HAS_SYN);
  }

  @Test
  void smallReceiveWindowSlowsInboundDataWithoutRetransmissions() {
    Capture capture = captureEvent("socket_memory_pressure, window_bytes: 4000");

    assertThat(findChanges(capture, IS_INBOUND.and(IS_DATA).and(entry -> entry.packets() < 100)))
        .allMatch(change -> change.getAddedPackets() == 0)
        .anyMatch(change -> change.getDelayS() > 2 * change.before().durationS());
    assertUnchanged(capture, IS_OUTBOUND.and(IS_DATA));
  }

  @Test
  void virtualSwitchBacklogDelaysOnlyInboundHandshakes() {
    Capture capture = captureEvent("virtual_switch_backlog, hosts: 1, delay_ms: 50, sigma: 0.3");

    assertThat(findChanges(capture, IS_TO_SERVER.and(HAS_SYN)))
        .allMatch(change -> change.getDelayS() > 0.01 && change.getDelayS() < 0.25)
        .allMatch(change -> change.getAddedPackets() == 0);
    assertUnchanged(capture, HAS_SYN.negate().or(IS_INBOUND.and(IS_RESPONSE)));
  }

  @Test
  void idleTimeoutAddsAFixedTimeToNewConnections() {
    Capture capture =
        captureEvent("idle_timeout_change, hosts: 1, includes_clients: true, delay_ms: 2000");

    assertThat(findChanges(capture, IS_OUTBOUND.and(HAS_SYN)))
        .allSatisfy(change -> assertThat(change.getDelayS()).isCloseTo(2, within(1e-3)));
    assertUnchanged(capture, HAS_SYN.negate());
  }

  @Test
  void dependencyOutageEndsResponsesAtTheTimeoutOnManyHosts() {
    Capture capture =
        captureEvent(
            "dependency_outage, scope: rack, hosts: 100, error_share: 1, timeout_ms: 3000");

    assertThat(
            findChanges(
                capture,
                IS_RESPONSE.and(HAS_SYN).and(entry -> getRack(entry.sender()) == getRack(HOST))))
        .extracting(Change::after)
        .allMatch(
            entry -> entry.packets() == 3 && entry.durationS() >= 3 && entry.durationS() < 3.2);
  }

  @Test
  void loadSheddingShrinksResponsesToOnePacket() {
    Capture capture = captureEvent("load_shedding, error_share: 1");

    assertThat(findChanges(capture, IS_OUTBOUND.and(IS_RESPONSE).and(HAS_SYN.negate())))
        .allMatch(change -> change.after().packets() == 1)
        .anyMatch(change -> change.before().packets() > 10);
    assertUnchanged(capture, IS_INBOUND.and(IS_DATA));
  }

  @Test
  void powerCapSlowsEveryHostOfTheRack() {
    Capture capture = captureEvent("power_cap, scope: rack, max_factor: 4");

    Predicate<Entry> isInRack =
        entry ->
            getRack(entry.sender()) == getRack(HOST) || getRack(entry.receiver()) == getRack(HOST);
    assertThat(findChanges(capture, isInRack.and(HAS_SYN).and(entry -> entry.durationS() < 0.1)))
        .allMatch(change -> change.getDelayS() > 0 && change.getAddedPackets() == 0);
    assertUnchanged(capture, isInRack.negate());
  }

  @Test
  void synFloodGetsOneSynAckForEachOutsideAddress() {
    Capture capture = captureEvent("syn_flood, flow_factor: 3");

    List<Entry> syns = capture.selectEntries(0, 40, entry -> entry.tcpFlags() == Capture.SYN);
    assertThat(syns).hasSizeGreaterThan(100).allMatch(IS_TO_SERVER.and(Entry::isOutside));
    assertThat(capture.selectEntries(0, 40, entry -> entry.tcpFlags() == SYN_ACK))
        .hasSameSizeAs(syns)
        .allMatch(IS_OUTBOUND.and(entry -> entry.packets() == 1));
  }

  @Test
  void failoverAddsClientsOfAnotherRegionOnTheUsualPort() {
    Capture capture = captureEvent("region_failover, hosts: 1, flow_factor: 2");

    Predicate<Entry> isRemote =
        IS_TO_SERVER.and(
            entry -> entry.sender() >= capture.simulation().getNetwork().hostCount / 2);
    assertThat(capture.selectEntries(10, 25, isRemote.and(HAS_SYN)))
        .hasSizeGreaterThan(50 + 3 * HEALTHY.selectEntries(10, 25, isRemote).size())
        .as("two round trips of 10 ms")
        .allMatch(entry -> entry.durationS() > 0.02);
  }

  @Test
  void overloadedReceiveQueueDelaysItsShareOfTheFlows() {
    Capture capture = captureEvent("receive_queue_overload, queues: 4, delay_ms: 20, loss_rate: 0");

    List<Change> changes = findChanges(capture, IS_INBOUND.and(HAS_SYN));
    assertThat(changes)
        .filteredOn(change -> !change.isUnchanged())
        .hasSizeBetween(changes.size() / 8, changes.size() * 3 / 8)
        .allMatch(change -> change.getDelayS() > 0.03);
  }
}
