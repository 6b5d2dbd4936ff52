package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A delay of all flows is not dismissed as congestion while port counters show spare capacity. */
class PartlyLoadedLinksTest {
  @TempDir private Path directory;

  /** In six racks, one host's bulk flows load the uplinks to under half of their speed. */
  @Test
  void namesEachDelayedUplinkBesideBulkFlows() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            "planes: 2",
            "port_counters: true, sampling_mode: packet, sampling_interval: 1024");
    fabric.hostsPerRack = 12;
    fabric.utilization = 0.03;
    List<String> faultyLinks = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String hostLink = "L" + (24 * index + 1);
      String uplink = "L" + (144 + 4 * index);
      fabric.addEvent(
          hostLink, 118 + index, 258 + index, "elephants, direction: up, sampled_flows: 8");
      fabric.addEvent(
          uplink, 120 + index, 255 + index, "latency, direction: up, added_latency_ms: 4");
      faultyLinks.add(uplink);
    }

    assertThat(fabric.analyzeRun(160, 2))
        .as("links of the alarms and advisories")
        .map(change -> change.substring(change.indexOf(' ') + 1, change.lastIndexOf(' ')))
        .hasSameElementsAs(faultyLinks);
  }
}
