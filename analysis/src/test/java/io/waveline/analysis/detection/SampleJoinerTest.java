package io.waveline.analysis.detection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.analysis.MessageSet;
import io.waveline.analysis.detection.shard.SampleJoiner;
import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SampleJoinerTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final List<byte[]> batches = new ArrayList<>();
  private final List<Integer> exporters = new ArrayList<>();

  @Test
  void joinsTheSamplesOfOneFlowAtOneExporter() {
    addMessage(ExportProtocol.SFLOW5, 0, 0, 1001, 1002, 1001);
    addMessage(ExportProtocol.SFLOW5, 0, 3000, 1001);
    addMessage(ExportProtocol.IPFIX, 1, 0, 1001, 1001);
    addMessage(ExportProtocol.SFLOW5, 2, 1000, 1001);
    MessageSet joined = SampleJoiner.joinSamples(createMessages());
    assertThat(joined.getRecordCount()).isEqualTo(5);
    assertThat(IntStream.range(0, joined.getMessageCount()).map(joined::getExporterSwitch))
        .containsExactly(0, 1, 2);
    RecordColumns columns = new RecordColumns();
    joined.getMessage(0, new FlowMessage()).appendRecords(columns);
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

  @Test
  void copiesNothingWithoutSflow() {
    addMessage(ExportProtocol.IPFIX, 0, 0, 1001, 1001);
    MessageSet messages = createMessages();
    assertThat(SampleJoiner.joinSamples(messages)).isSameAs(messages);
  }

  private void addMessage(
      ExportProtocol protocol, int exporter, long offsetMs, int... sourcePorts) {
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(protocol, 0, exporter, 0, 0, batches.size(), START_MS + offsetMs);
    for (int sourcePort : sourcePorts) {
      FlowRecord record = new FlowRecord().setAddresses(IpAddress.ofIpv4(1), IpAddress.ofIpv4(2));
      record.sourcePort = sourcePort;
      record.octets = 1500;
      record.packets = 1;
      record.startUs = 1000 * (START_MS + offsetMs);
      record.endUs = record.startUs;
      writer.addRecord(record);
    }
    batches.add(writer.finish().toByteArray());
    exporters.add(exporter);
  }

  private MessageSet createMessages() {
    return new MessageSet(
        batches.toArray(byte[][]::new),
        IntStream.range(0, batches.size())
            .mapToLong(batch -> (long) batch << Integer.SIZE)
            .toArray(),
        exporters.stream().mapToInt(Integer::intValue).toArray(),
        new int[batches.size()],
        batches.size(),
        0);
  }
}
