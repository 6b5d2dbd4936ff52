package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.fabric.SamplingMode;
import io.waveline.flow.FlowRecord;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class IdleRackTest {
  /** Returns the coverage while 600 more flows a window lead to a silent rack. */
  private static double measureCoverageInSurge(
      boolean isAnswered, SamplingMode mode, boolean hasTcpFlags) {
    TestFabric fabric = new TestFabric();
    fabric.samplingMode = mode;
    fabric.rackExport =
        (_, record, writer) -> {
          record.tcpFlags = hasTcpFlags ? record.tcpFlags : 0;
          writer.addRecord(record);
          if (record.egressIfindex == 0) {
            writer.addRecord(reverseEndpoints(record));
          }
        };
    fabric.isGenerated = flow -> flow.key.sourcePort() % 2 == 0;
    fabric.runWindows(12, HEALTHY).silentRack = 0;
    for (int window = 0; window < 6; window++) {
      for (int index = 0; index < 1200; index++) {
        fabric.extraFlows.add(fabric.new Flow(HOSTS_PER_RACK + index % 30, index % HOSTS_PER_RACK));
      }
      fabric.runWindows(
          1, flow -> flow.isStalled = !isAnswered && flow.destination < HOSTS_PER_RACK);
    }
    return fabric.verdicts.getLast().window().coverage();
  }

  private static FlowRecord reverseEndpoints(FlowRecord record) {
    long sourceLow = record.sourceLow;
    int sourcePort = record.sourcePort;
    record.sourceLow = record.destinationLow;
    record.sourcePort = record.destinationPort;
    record.destinationLow = sourceLow;
    record.destinationPort = sourcePort;
    return record;
  }

  @ParameterizedTest
  @CsvSource({"FLOW, true", "FLOW, false", "PACKET, true"})
  void countsASurgeIntoASilentRackOnlyIfItsHostsAnswer(SamplingMode mode, boolean hasTcpFlags) {
    assertThat(measureCoverageInSurge(true, mode, hasTcpFlags)).isLessThan(0.7);
    assertThat(measureCoverageInSurge(false, mode, hasTcpFlags)).isGreaterThan(0.8);
  }

  /** The silent rack has under 1% of the records, unless it sends the incast as its peers do. */
  @Test
  void namesAFaultInAnAdvisoryWhileASilentRackMayBeSendingAnIncast() {
    TestFabric fabric = new TestFabric();
    String uplink = TestFabric.getUplinkId(1, 2);
    int[] percentByRack = {100, 100, 30, 60, 20, 5};
    Set<TestFabric.Flow> incastFlows = new HashSet<>();
    fabric.isGenerated =
        flow ->
            incastFlows.contains(flow)
                || flow.key.sourcePort() % 100 < percentByRack[flow.source / HOSTS_PER_RACK];
    fabric.runWindows(12, HEALTHY).silentRack = 5;
    fabric.runWindows(4, HEALTHY);
    assertThat(fabric.verdicts.getLast().window().status()).isEqualTo(WindowLine.Status.COMPLETE);

    for (int window = 0; window < 14; window++) {
      for (int index = 0; index < 1500; index++) {
        fabric.extraFlows.add(fabric.new Flow(1 + index % (5 * HOSTS_PER_RACK - 1), 0));
      }
      incastFlows.addAll(fabric.extraFlows);
      fabric.runWindows(1, TestFabric.slowLink(uplink));
    }

    assertThat(fabric.verdicts.subList(16, 30))
        .extracting(verdict -> verdict.window().status())
        .containsOnly(WindowLine.Status.INCOMPLETE);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts)
        .flatMap(Verdict::advisoryChanges)
        .extracting(AdvisoryChange::cause, AdvisoryChange::links)
        .containsExactly(tuple(AdvisoryCause.INCOMPLETE_WINDOW, List.of(uplink)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void countsASilentRackOnlyWhileOtherRacksReportItsFlows(int workerCount) {
    TestFabric fabric = new TestFabric();
    fabric.workerCount = workerCount;
    fabric.runWindows(12, HEALTHY).silentRack = 0;
    fabric.isGenerated = flow -> Math.min(flow.source, flow.destination) >= HOSTS_PER_RACK;
    fabric.runWindows(10, HEALTHY).isGenerated = _ -> true;
    fabric.runWindows(4, HEALTHY);

    assertThat(fabric.verdicts.subList(12, 22))
        .extracting(verdict -> verdict.window().coverage())
        .allMatch(coverage -> coverage > 0.99);
    assertThat(fabric.verdicts.subList(22, 26))
        .extracting(verdict -> verdict.window().coverage())
        .allMatch(coverage -> coverage < 0.95);
  }
}
