package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.exporters.ExporterModels;
import io.waveline.detector.exporters.ExporterReports;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceLatenciesTest {
  private static final long SLICE_LATENCY_MS = 12_400;

  @ParameterizedTest
  @CsvSource({"1, 0.7, 1", "2, 1, 1", "2, 0.96, 2", "2, 0.7, 4", "5, 1, 6"})
  void waitsFarFromConstantSequenceNumbersOnlyAsLossRequires(
      int constantCount, double coverage, int expectedSliceCount) {
    WindowContext context = new TestFabric().createContext();
    Topology topology = context.topology();
    CounterMap statistics = new CounterMap();
    BitSet constantSwitches = new BitSet();
    for (int rack = 0; rack < TestFabric.RACK_COUNT; rack++) {
      int device = topology.findSwitch(TestFabric.getExporterAddress(rack));
      statistics.add(Statistic.EXPORTER.getKey(device * ExporterCounts.COLUMN_COUNT), 100);
      constantSwitches.set(device, rack < constantCount);
    }
    ExporterModels models = new ExporterModels(new IndexRange(0, topology.getSwitchCount()));
    models.measureRacks(statistics, topology, new BinaryWriter());
    models.learnWindow(context, Optional.empty());
    BinaryWriter reports = new BinaryWriter();
    models.writeReports(reports);

    SliceLatencies latencies =
        new ExporterReports(topology, List.of(new BinaryReader(reports.toByteArray())))
            .estimateSliceLatencies(constantSwitches, coverage);

    int ownUplink = 2 * topology.findLink(TestFabric.getUplinkId(0, 0));
    int remoteDownlink = 2 * topology.findLink(TestFabric.getUplinkId(5, 0)) + 1;
    assertThat(latencies.getMaxLatencyMs(ownUplink)).isEqualTo(6 * SLICE_LATENCY_MS);
    assertThat(latencies.getMaxLatencyMs(remoteDownlink))
        .isEqualTo(expectedSliceCount * SLICE_LATENCY_MS);
  }
}
