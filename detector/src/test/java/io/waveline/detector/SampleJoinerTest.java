package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.detector.shard.SampleJoiner;
import io.waveline.fabric.SamplingMode;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.window.MessageList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleJoinerTest {
  private static final long START_MS = 1_800_000_000_000L;

  /**
   * Differs from the observation domain of {@link TestFabric}, which has its own sequence numbers.
   */
  private static final int DOMAIN_ID = 1;

  private final MessageList messages = new MessageList();

  @Test
  void joinsTheSamplesOfOneFlowAtOneExporter() {
    addMessage(0, 0, 1001, 1002, 1001);
    addMessage(0, 3000, 1001);

    addMessage(2, 1000, 1001);
    Map<Integer, RecordColumns> recordsByExporter = new HashMap<>();
    SampleJoiner.joinSamples(
        messages,
        0,
        _ -> {},
        (_, _, _) -> true,
        (message, exporter) ->
            message.appendRecords(
                recordsByExporter.computeIfAbsent(exporter, _ -> new RecordColumns())));
    assertThat(recordsByExporter).containsOnlyKeys(0, 2);
    assertThat(recordsByExporter.get(2).size).isEqualTo(1);
    RecordColumns columns = recordsByExporter.get(0);
    assertThat(
            IntStream.range(0, columns.size)
                .mapToObj(row -> columns.readRecord(row, new FlowRecord())))
        .extracting(
            record -> record.sourcePort,
            record -> record.packets,
            record -> record.octets,
            record -> record.endUs - record.startUs)
        .containsExactly(tuple(1001, 3L, 4500L, 3_000_000L), tuple(1002, 1L, 1500L, 0L));
  }

  @ParameterizedTest
  @CsvSource({"SFLOW5, 4", "IPFIX, 5"})
  void joinsOnlySflowRecordsInAWindowOfSeveralExporters(
      ExportProtocol protocol, long expectedRecordCount) {
    TestFabric fabric = new TestFabric();
    fabric.isGenerated = flow -> flow.source / TestFabric.HOSTS_PER_RACK > 2;
    long startMs = fabric.runWindows(2, HEALTHY).getWindowStartMs();
    Stream.of(
            createMessage(ExportProtocol.SFLOW5, 0, 0, startMs, 1001, 1002, 1001),
            createMessage(ExportProtocol.SFLOW5, 0, 1, startMs + 3000, 1001),
            createMessage(protocol, 1, 0, startMs, 1001, 1001),
            createMessage(ExportProtocol.SFLOW5, 2, 0, startMs + 1000, 1001))
        .forEach(message -> fabric.extraMessages.add(message.toByteArray()));
    assertThat(countExtraRecords(fabric.runWindows(1, HEALTHY))).isEqualTo(expectedRecordCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 50"})
  void countsTheSamplesOfAHostWithoutFlowRecords(int firstExportedHost, long expectedRecordCount) {
    TestFabric fabric = new TestFabric();
    fabric.samplingMode = SamplingMode.PACKET;
    fabric.isGenerated = flow -> flow.source >= firstExportedHost;
    assertThat(countSampledFlows(fabric)).isEqualTo(expectedRecordCount);
  }

  @ParameterizedTest
  @CsvSource({"FLOW, true, 0", "FLOW, false, 0", "PACKET, true, 0", "PACKET, false, 50"})
  void countsSamplesOnlyIfFlowRecordsLackTheirTraffic(
      SamplingMode mode, boolean exportsAllPorts, long expectedRecordCount) {
    TestFabric fabric = new TestFabric();
    fabric.samplingMode = mode;
    TestFabric.Flow flow = fabric.new Flow(0, 1);
    fabric.isGenerated = other -> exportsAllPorts || other.equals(flow);
    flow.octets = 1000;
    fabric.extraFlows.add(flow);
    assertThat(countSampledFlows(fabric)).isEqualTo(expectedRecordCount);
  }

  @Test
  void samplesCountAgainOnlyOnceFlowRecordsHaveLongEnded() {
    TestFabric fabric = new TestFabric();
    TestFabric.Flow flow = fabric.new Flow(0, 1);
    fabric.isGenerated = other -> other.source >= TestFabric.HOSTS_PER_RACK || other.equals(flow);
    fabric.extraFlows.addAll(Collections.nCopies(2, flow));
    assertThat(IntStream.range(0, 12).mapToObj(_ -> countSampledFlows(fabric)).toList())
        .startsWith(0L, 0L, 0L)
        .endsWith(50L);
  }

  @Test
  void countsNoSamplesBetweenTheRecordsOfAPacketSamplingSwitch() {
    TestFabric fabric = new TestFabric();
    fabric.samplingMode = SamplingMode.PACKET;
    for (int window = 0; window < 20; window++) {
      boolean hasRecords = window % 2 == 0;
      fabric.isGenerated = flow -> hasRecords || !flow.hasHost(0);
      assertThat(countSampledFlows(fabric)).as("samples in window %d", window).isZero();
    }
    assertThat(IntStream.range(0, 12).mapToObj(_ -> countSampledFlows(fabric)).toList())
        .endsWith(50L);
  }

  /** Runs a window with samples of 50 flows from the first rack, and returns how many count. */
  private static long countSampledFlows(TestFabric fabric) {
    fabric.extraMessages.add(
        createMessage(
                ExportProtocol.SFLOW5,
                0,
                fabric.verdicts.size(),
                fabric.getWindowStartMs(),
                IntStream.range(1000, 1050).toArray())
            .toByteArray());
    return countExtraRecords(fabric.runWindows(1, HEALTHY));
  }

  /** Only the records of {@link #createMessage} have addresses outside the inventory. */
  private static long countExtraRecords(TestFabric fabric) {
    return fabric.verdicts.getLast().details().diagnostics().records().unknownHost();
  }

  private void addMessage(int exporter, long offsetMs, int... sourcePorts) {
    messages.addMessage(
        createMessage(
            ExportProtocol.SFLOW5, exporter, messages.size(), START_MS + offsetMs, sourcePorts),
        exporter);
  }

  private static FlowMessage createMessage(
      ExportProtocol protocol, int exporter, long sequence, long exportTimeMs, int... sourcePorts) {
    IpAddress address = TestFabric.getExporterAddress(exporter);
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(protocol, address.high(), address.low(), 0, DOMAIN_ID, sequence, exportTimeMs);
    for (int sourcePort : sourcePorts) {
      FlowRecord record =
          new FlowRecord().setAddresses(TestFabric.getHostAddress(0), IpAddress.ofIpv4(2));
      record.sourcePort = sourcePort;
      record.octets = 1500;
      record.packets = 1;
      record.startUs = 1000 * exportTimeMs;
      record.endUs = record.startUs;
      writer.addRecord(record);
    }
    return writer.finish();
  }
}
