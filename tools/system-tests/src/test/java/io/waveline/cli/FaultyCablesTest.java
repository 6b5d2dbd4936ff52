package io.waveline.cli;

import static io.waveline.cli.SimulatedFabric.DUAL_HOMED_HOSTS;
import static io.waveline.cli.SimulatedFabric.FLOW_SAMPLING;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults of one cable of a dual-homed host. */
class FaultyCablesTest {
  @TempDir private Path directory;

  /** L90 and L246 are both cables of one host, whose records fit a slow host as well. */
  @Test
  void namesOnlyACableThatDiffersFromItsSiblingFromTheStart() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    for (String link : List.of("L20", "L90", "L246")) {
      fabric.addEvent(link, 0, 900, "loss, loss_rate: 0.05, direction: both");
    }

    assertThat(fabric.analyzeRun(120, 1))
        .filteredOn(change -> change.startsWith("alarm"))
        .containsExactly("alarm L20 raised");
  }

  /** The fault slows about 400 flows in two minutes. */
  @Test
  void namesACableWithATwentiethOfItsRate() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addEvent("L20", 60, 900, "reduced_rate, rate_factor: 0.05, direction: both");

    assertThat(fabric.analyzeRun(180, 1))
        .as("changes that name the cable")
        .containsAnyOf("alarm L20 raised", "suspected_fault L20 raised");
  }

  /** No switch meters the blocked flows, and the host's ACKs stall flows toward both cables. */
  @Test
  @ExpectedFailure(bug = "known-52", message = "alarms of the cable")
  void raisesTheAlarmOfACableThatBlocksSomeOutboundFlows() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addEvent("L20", 60, 900, "blackhole, flow_fraction: 0.3, direction: up");

    assertThat(fabric.analyzeRun(180, 1)).as("alarms of the cable").contains("alarm L20 raised");
  }
}
