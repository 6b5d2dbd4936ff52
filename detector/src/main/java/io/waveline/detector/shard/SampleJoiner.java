package io.waveline.detector.shard;

import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;
import io.waveline.window.MessageList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Joins the packet samples that one exporter took of one flow in a window into a flow record. */
public final class SampleJoiner {
  private static final int RECORDS_PER_MESSAGE = 32;

  private final MessageList messages;
  private final SamplePredicate predicate;
  private final ObjIntConsumer<FlowMessage> consumer;
  private final FlowMessage message = new FlowMessage();
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private final RecordColumns columns = new RecordColumns();
  private final Map<FlowId, JoinedSamples> flows = new LinkedHashMap<>();

  private long latestExportTimeMs;

  /** Selects the samples that count. */
  public interface SamplePredicate {
    boolean acceptSample(int exporter, RecordColumns samples, int row);
  }

  private record FlowId(
      long sourceHigh,
      long sourceLow,
      long destinationHigh,
      long destinationLow,
      int ports,
      int protocol,
      int egressIfindex,
      int samplingInterval,
      int flags) {}

  private SampleJoiner(
      MessageList messages, SamplePredicate predicate, ObjIntConsumer<FlowMessage> consumer) {
    this.messages = messages;
    this.predicate = predicate;
    this.consumer = consumer;
  }

  /**
   * Passes messages of joined records to {@code consumer}, each with its exporting switch.
   *
   * @param messages by exporter, and in an order that is the same on every node
   */
  public static void joinSamples(
      MessageList messages, SamplePredicate predicate, ObjIntConsumer<FlowMessage> consumer) {
    new SampleJoiner(messages, predicate, consumer).joinExporters();
  }

  /** Returns whether the records of {@code message} are single packets, which are joined. */
  static boolean hasPacketSamples(FlowMessage message) {
    return message.getProtocol() == ExportProtocol.SFLOW5 || message.hasSampleDetails();
  }

  /**
   * Returns the IPFIX and NetFlow messages with packet samples, in the order for {@link
   * #joinSamples}.
   */
  static MessageList selectPacketReports(MessageList messages) {
    FlowMessage message = new FlowMessage();
    MessageList reports = new MessageList();
    IntStream.range(0, messages.mayHaveSampleDetails() ? messages.size() : 0)
        .filter(
            index ->
                messages.getMessage(index, message).hasSampleDetails()
                    && message.getProtocol() != ExportProtocol.SFLOW5)
        .boxed()
        .sorted(
            Comparator.comparingInt(messages::getExporterSwitch)
                .thenComparingLong(index -> messages.getMessage(index, message).hashId()))
        .forEachOrdered(
            index ->
                reports.addMessage(
                    messages.getMessage(index, message), messages.getExporterSwitch(index)));
    return reports;
  }

  private void joinExporters() {
    for (int index = 0; index < messages.size(); index++) {
      int exporter = messages.getExporterSwitch(index);
      messages.getMessage(index, message);
      if (exporter == Topology.NONE) {
        // Exporters outside the inventory are not told apart, and have no sampling mode.
        consumer.accept(message, exporter);
        continue;
      }
      latestExportTimeMs = Math.max(latestExportTimeMs, message.getExportTimeMs());
      addSamples(exporter);
      if (index + 1 == messages.size() || messages.getExporterSwitch(index + 1) != exporter) {
        writeFlows(exporter);
      }
    }
  }

  private void addSamples(int exporter) {
    columns.clear();
    message.appendRecords(columns);
    for (int row = 0; row < columns.size; row++) {
      if (!predicate.acceptSample(exporter, columns, row)) {
        continue;
      }
      columns.octets[row] += SampleDetails.getUnreportedBytes(columns.sampleDetails[row]);
      FlowId id =
          new FlowId(
              columns.sourceHigh[row],
              columns.sourceLow[row],
              columns.destinationHigh[row],
              columns.destinationLow[row],
              columns.sourcePort[row] << Short.SIZE | columns.destinationPort[row],
              columns.protocol[row],
              columns.egressIfindex[row],
              columns.samplingInterval[row],
              columns.flags[row] & (FlowRecord.EGRESS | FlowRecord.NOT_FORWARDED));
      JoinedSamples flow = flows.get(id);
      if (flow == null) {
        flows.put(id, new JoinedSamples(columns, row));
      } else {
        flow.addSample(columns, row);
      }
    }
  }

  /** Writes the joined flows as messages of the present message's exporter. */
  private void writeFlows(int exporter) {
    int writtenCount = 0;
    for (JoinedSamples flow : flows.values()) {
      if (writtenCount % RECORDS_PER_MESSAGE == 0) {
        writer.start(message.getExporter(), 0, writtenCount, latestExportTimeMs);
      }
      writer.addRecord(flow.finishRecord());
      if (++writtenCount % RECORDS_PER_MESSAGE == 0 || writtenCount == flows.size()) {
        consumer.accept(writer.finish(), exporter);
      }
    }
    flows.clear();
    latestExportTimeMs = 0;
  }
}
