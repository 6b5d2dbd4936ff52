package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.simulator.Capture.Entry;
import io.waveline.simulator.network.Route;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What the switches count of connections when both directions are exported. */
class ConnectionTest {
  private static final String SCENARIO =
      """
      duration_s: 25
      routing: {changes_per_minute: 0}
      traffic:
        background_loss_rate: 0
        services:
          - {port: 80, median_bytes: 1.0e+5, max_bytes: 1.0e+6, outside_fraction: 0.3}
          - {port: 81, transport: udp, response_fraction: 0, median_bytes: 1.0e+5, max_bytes: 1.0e+6}
          - {port: 82, transport: vxlan, median_bytes: 1.0e+5, max_bytes: 1.0e+6}
          - {port: 83, persistent: true, request_interval_s: 4, median_bytes: 500, max_bytes: 1000}
      events: [%s]
      """;

  @Test
  void lossyLinkRemovesItsShareOfPacketsFromLaterSwitchesOnly() {
    Capture capture =
        Capture.create(
            "both_rack_switches: true",
            SCENARIO.formatted(
                "{type: loss, start_s: -20, loss_rate: 0.05, direction: up, target: {link: L96}}, {type: loss, start_s: -20, loss_rate: 0.05, direction: up, target: {link: L97}}"));

    long sentCount = 0;
    long receivedCount = 0;
    for (List<Entry> pair :
        capture.entries().stream().collect(Collectors.groupingBy(Entry::sliceId)).values()) {
      Entry first = pair.getFirst();
      if (first.sender() < 8 && first.receiver() >= 8) {
        sentCount += first.packets();
        receivedCount += pair.getLast().packets();
      } else {
        assertThat(pair.getLast().packets()).isEqualTo(first.packets());
      }
    }
    assertThat(1 - (double) receivedCount / sentCount).isBetween(0.045, 0.055);
  }

  @Test
  void transportsHaveTheirOwnHeadersAndDirections() {
    Capture capture = Capture.create("", SCENARIO.formatted(""));

    List<Entry> entries = capture.selectEntries(3, 12, _ -> true);
    Map<Long, Long> recordCounts =
        capture.entries().stream()
            .collect(Collectors.groupingBy(Entry::flowId, Collectors.counting()));
    assertThat(entries)
        .filteredOn(entry -> entry.destinationPort() == 80)
        .allMatch(entry -> recordCounts.get(entry.flowId()) % 2 == 0)
        .anyMatch(Entry::isOutside)
        .anyMatch(entry -> !entry.isOutside());
    assertThat(entries)
        .filteredOn(entry -> entry.destinationPort() == 81)
        .isNotEmpty()
        .allMatch(entry -> entry.protocol() == Route.UDP);
    assertThat(entries)
        .noneMatch(
            entry ->
                entry.sourcePort() == 81
                    || entry.sourcePort() == 82
                    || entry.destinationPort() == 82);
    assertThat(entries)
        .filteredOn(entry -> entry.destinationPort() == 4789)
        .anyMatch(Entry::isAckOnly)
        .allMatch(
            entry ->
                entry.protocol() == Route.UDP
                    && entry.tcpFlags() == 0
                    && entry.sourcePort() >= 49_152);
    assertThat(entries)
        .filteredOn(entry -> entry.sourcePort() == 83)
        .as("mostly idle")
        .anyMatch(entry -> entry.durationS() > 5)
        .allMatch(entry -> entry.packets() < 30);
  }
}
