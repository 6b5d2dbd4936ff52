package io.waveline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.DrainReservations;
import io.waveline.common.IpAddress;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.LinkExplanation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The advice for the first of four parallel links. */
class DrainStatusTest {
  private static final Optional<LinkExplanation> SAFE =
      Optional.of(
          new LinkExplanation(
                  "L0",
                  LinkExplanation.Status.ALARM,
                  "",
                  0,
                  "",
                  new Evidence(0, 0, 0),
                  0,
                  1,
                  List.of(),
                  List.of(),
                  List.of())
              .withDrainSafety(true, "Three remain."));

  private WindowMaintenance scheduled = WindowMaintenance.NONE;

  @Test
  void countsScheduledMaintenance() {
    scheduled =
        WindowMaintenance.selectScheduledPeriods(
            List.of(new Maintenance("", "L1", null, null, "test", 1, 2)), 0, 2);

    assertThat(assessLink(SAFE, null).isSafe()).isNull();
    assertThat(assessLink(SAFE, Map.of("L0", "Too full.")).isSafe()).isFalse();
    assertThat(assessLink(SAFE, Map.of(), "L2").reason())
        .contains("only one healthy link", "Scheduled maintenance is counted.");
  }

  @Test
  void followsTheVerdictUnlessGrantsChangeItsAdvice() {
    assertThat(assessLink(SAFE, null)).isEqualTo(new DrainStatus(true, "Three remain."));
    assertThat(assessLink(SAFE, Map.of(), "L1").isSafe()).isTrue();
    assertThat(assessLink(SAFE, Map.of("L0", "Too full."), "L1"))
        .isEqualTo(new DrainStatus(false, "Too full."));
    assertThat(assessLink(SAFE, Map.of(), "L1", "L2").reason())
        .contains("only one healthy link", "The open drains are counted.");
  }

  @Test
  void claimsNothingThatTheLatestWindowDoesNotShow() {
    assertThat(assessLink(SAFE, null, "L1").isSafe()).isNull();
    DrainStatus unexplained = assessLink(Optional.empty(), null);
    assertThat(unexplained.isSafe()).isNull();
    assertThat(unexplained.reason()).doesNotContain("healthy");
  }

  private DrainStatus assessLink(
      Optional<LinkExplanation> explanation,
      Map<String, String> objections,
      String... grantedLinks) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int rack = 0; rack < 2; rack++) {
      builder
          .addDevice(
              new Device("r" + rack, "tor", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h" + rack, "", IpAddress.parse("10.0." + rack + ".1")))
          .addLink(new Link("h" + rack, "h" + rack, 1, "r" + rack, 100, 25));
    }
    for (int port = 0; port < 4; port++) {
      builder.addLink(new Link("L" + port, "r0", port + 1, "r1", port + 1, 100));
    }
    Topology topology = builder.build();
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(new ShortestPathRoutes(topology).deriveUpdates(0), 9_000));
    List<DrainTarget> targets =
        Stream.of(grantedLinks).map(id -> DrainTarget.of(topology, topology.findLink(id))).toList();
    return DrainStatus.assessLink(
        history.getView(topology, 1_000, 5_000),
        "L0",
        _ -> false,
        explanation,
        new DrainReservations(targets, scheduled, objections, null));
  }
}
