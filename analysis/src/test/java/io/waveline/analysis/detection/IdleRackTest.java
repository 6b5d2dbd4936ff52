package io.waveline.analysis.detection;

import static io.waveline.analysis.detection.TestFabric.HEALTHY;
import static io.waveline.analysis.detection.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.FlowRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleRackTest {
  /** Returns the coverage while 600 more flows a window lead to a silent rack. */
  private static double measureCoverageInSurge(boolean isAnswered) {
    TestFabric fabric = new TestFabric();
    fabric.rackExport =
        (_, record, writer) -> {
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

  @Test
  void countsASurgeIntoASilentRackOnlyIfItsHostsAnswer() {
    assertThat(measureCoverageInSurge(true)).isLessThan(0.7);
    assertThat(measureCoverageInSurge(false)).isGreaterThan(0.8);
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
