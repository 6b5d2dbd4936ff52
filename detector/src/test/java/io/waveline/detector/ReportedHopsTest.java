package io.waveline.detector;

import static io.waveline.detector.rounds.LinkRows.FULL_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.localization.ReportedHops;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.fabric.Topology;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReportedHopsTest {
  private static final int HALF_WEIGHT = FULL_WEIGHT / 2;

  private final Topology topology = new TestFabric().createContext().topology();
  private final int[] hops = {getHop(0, 0, 0), getHop(0, 1, 0), getHop(1, 0, 1), getHop(1, 1, 1)};

  @Test
  void fixesBothLinksOfASpineFromAReportOnEither() {
    assertThat(narrowWeights(hops[0], Set.of())).containsExactly(FULL_WEIGHT, 0, FULL_WEIGHT, 0);
    assertThat(narrowWeights(hops[3], Set.of())).containsExactly(0, FULL_WEIGHT, 0, FULL_WEIGHT);
  }

  @Test
  void ignoresTheLinksOfAContradictedSwitch() {
    assertThat(narrowWeights(hops[0], Set.of(topology.findDevice("spine0"))))
        .containsOnly(HALF_WEIGHT);
  }

  private int[] narrowWeights(int reportedHop, Set<Integer> contradictedSwitches) {
    int source = topology.findDevice("host0");
    int destination = topology.findDevice("host6");
    CounterMap reports = new CounterMap();
    reports.add(
        ReportKeys.getOutlierKey(ReportKeys.getFlowKey(7, source, destination), reportedHop), 1);
    int[] weights = {HALF_WEIGHT, HALF_WEIGHT, HALF_WEIGHT, HALF_WEIGHT};
    return new ReportedHops(reports, contradictedSwitches, topology)
        .narrowWeights(
            new OutlierFlow(
                7,
                source,
                destination,
                null,
                0,
                0,
                3,
                0,
                0,
                0,
                0,
                1,
                1,
                0,
                0,
                1,
                1,
                1,
                hops,
                weights));
  }

  private int getHop(int rack, int spine, int channel) {
    return 4 * topology.findLink(TestFabric.getUplinkId(rack, spine)) + channel;
  }
}
