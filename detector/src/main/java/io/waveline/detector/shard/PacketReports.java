package io.waveline.detector.shard;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.window.MessageList;
import java.util.Comparator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Separates the packet reports of IPFIX and NetFlow from flow records in the same messages. */
final class PacketReports {
  private final FlowMessage message = new FlowMessage();
  private final RecordColumns columns = new RecordColumns(0);
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private final FlowRecord record = new FlowRecord();

  private PacketReports() {}

  /**
   * Returns the packet reports of {@code messages}, in the order for {@link
   * SampleJoiner#joinSamples}.
   *
   * @param flowConsumer receives the flow records and undecoded bytes of the messages with reports
   */
  static MessageList extractReports(
      MessageList messages, ObjIntConsumer<FlowMessage> flowConsumer) {
    return messages.mayHaveSampleDetails()
        ? new PacketReports().splitMessages(messages, flowConsumer)
        : new MessageList();
  }

  private MessageList splitMessages(
      MessageList messages, ObjIntConsumer<FlowMessage> flowConsumer) {
    MessageList reports = new MessageList();
    for (int index : listMessagesWithReports(messages)) {
      int exporter = messages.getExporterSwitch(index);
      columns.clear();
      messages.getMessage(index, message).appendRecords(columns);
      if (message.getUndecodedBytes() == 0
          && IntStream.range(0, columns.size).allMatch(this::isReport)) {
        reports.addMessage(message, exporter);
      } else {
        reports.addMessage(new FlowMessage().wrap(copyRows(true).toByteArray(), 0), exporter);
        flowConsumer.accept(copyRows(false), exporter);
      }
    }
    return reports;
  }

  private int[] listMessagesWithReports(MessageList messages) {
    return IntStream.range(0, messages.size())
        .filter(
            index ->
                messages.getMessage(index, message).hasSampleDetails()
                    && message.getProtocol() != ExportProtocol.SFLOW5)
        .boxed()
        .sorted(
            Comparator.comparingInt(messages::getExporterSwitch)
                .thenComparingLong(index -> messages.getMessage(index, message).hashId()))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Only a TCP report has sample details, so any record of one packet is taken as a report. */
  private boolean isReport(int row) {
    return columns.packets[row] == 1
        && !columns.isReverseRow(row)
        && !columns.isReverseRow(row + 1);
  }

  private FlowMessage copyRows(boolean selectsReports) {
    writer.start(
        message.getExporter(),
        message.getDomain(),
        message.getSequence(),
        message.getExportTimeMs());
    for (int row = 0; row < columns.size; row++) {
      if (isReport(row) == selectsReports) {
        columns.readRecord(row, record);
        // Validation reads no rows, so a sender can state a reverse row without a forward one.
        if (row == 0 || columns.isReverseRow(row - 1)) {
          record.flags &= ~FlowRecord.REVERSE;
        }
        writer.addRecord(record);
      }
    }
    return writer.finish(
        message.getPayloadHash(), 0, selectsReports ? 0 : message.getUndecodedBytes());
  }
}
