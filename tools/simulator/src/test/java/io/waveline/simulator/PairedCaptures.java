package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.simulator.Capture.Entry;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares a run with one event at host 5, from 10 to 30 s, with the same run without it. */
final class PairedCaptures {
  static final int HOST = 5;
  static final Capture HEALTHY = captureEvents("");
  static final Predicate<Entry> IS_INBOUND = entry -> entry.receiver() == HOST;
  static final Predicate<Entry> IS_OUTBOUND = entry -> entry.sender() == HOST;
  static final Predicate<Entry> IS_DATA = entry -> !entry.isAckOnly();
  static final Predicate<Entry> IS_TO_SERVER =
      IS_INBOUND.and(entry -> entry.destinationPort() == 80);
  static final Predicate<Entry> IS_RESPONSE = IS_DATA.and(entry -> entry.sourcePort() == 80);
  static final Predicate<Entry> HAS_SYN = entry -> (entry.tcpFlags() & Capture.SYN) != 0;

  /** One direction of a connection, without and with the event. */
  record Change(Entry before, Entry after) {
    double getDelayS() {
      return after.durationS() - before.durationS();
    }

    long getAddedPackets() {
      return after.packets() - before.packets();
    }

    boolean isUnchanged() {
      return Math.abs(getDelayS()) < 1e-5 && getAddedPackets() == 0;
    }
  }

  private PairedCaptures() {}

  static void assertUnchanged(Capture capture, Predicate<Entry> predicate) {
    assertThat(findChanges(capture, predicate)).allMatch(Change::isUnchanged);
  }

  /**
   * Pairs the healthy run's short records that match {@code predicate} with those of {@code
   * capture}.
   */
  static List<Change> findChanges(Capture capture, Predicate<Entry> predicate) {
    Map<Long, Entry> firstEntries =
        capture.entries().stream()
            .collect(Collectors.toMap(PairedCaptures::getKey, entry -> entry, (first, _) -> first));
    List<Change> changes =
        HEALTHY.selectEntries(10.5, 25, predicate.and(entry -> entry.durationS() < 0.5)).stream()
            .map(entry -> new Change(entry, firstEntries.get(getKey(entry))))
            .toList();
    assertThat(changes).hasSizeGreaterThan(10);
    return changes;
  }

  private static long getKey(Entry entry) {
    return entry.isAckOnly() ? ~entry.flowId() : entry.flowId();
  }

  static int getRack(int host) {
    return HEALTHY.simulation().getNetwork().getRack(host);
  }

  static Capture captureEvent(String typeAndKeys) {
    return captureEvents(
        "{start_s: 10, duration_s: 20, target: {link: L5}, type: %s}".formatted(typeAndKeys));
  }

  static Capture captureEvents(String events) {
    return Capture.create(
        "",
        """
        duration_s: 40
        fabric: {regions: 2, pods_per_region: 2, region_latency_ms: 5}
        traffic:
          host_skew: 0
          connect_timeout_s: 7
          host_pause_probability: 0
          background_loss_rate: 0
          services:
            - {port: 80, host_fraction: 1, reuse_fraction: 0.5, response_fraction: 0.5, median_bytes: 1.0e+5, max_bytes: 2.0e+6, paced_fraction: 0, slow_flow_fraction: 0}
        events: [%s]
        """
            .formatted(events));
  }
}
