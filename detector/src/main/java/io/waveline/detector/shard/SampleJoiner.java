package io.waveline.detector.shard;

import io.waveline.flow.SampleDetails;

import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.window.MessageList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Joins the sFlow samples that one exporter took of one flow in a window into a packet-sampled flow
 * record. A sample has no duration, but a slow flow's samples are spread over several datagrams. An
 * agent may hold a sample for up to a second, so that is the resolution of the record's times.
 */
public final class SampleJoiner {
  private static final int RECORDS_PER_MESSAGE = 32;

  private final MessageList messages;
  private final SamplePredicate predicate;
  private final ObjIntConsumer<FlowMessage> consumer;
  private final FlowMessage message = new FlowMessage();
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private final RecordColumns columns = new RecordColumns();
  private final Map<FlowId, FlowRecord> flows = new LinkedHashMap<>();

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
   * @param messages sFlow messages, by exporter and in sequence order
   */
  public static void joinSamples(
      MessageList messages, SamplePredicate predicate, ObjIntConsumer<FlowMessage> consumer) {
    new SampleJoiner(messages, predicate, consumer).joinExporters();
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
      columns.octets[row] += columns.sampleDetails[row] >>> SampleDetails.UNREPORTED_BYTES_SHIFT;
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
      FlowRecord flow = flows.get(id);
      if (flow == null) {
        flows.put(id, columns.readRecord(row, new FlowRecord()));
      } else {
        flow.octets += columns.octets[row];
        flow.packets += columns.packets[row];
        flow.tcpFlags |= columns.tcpFlags[row];
        flow.startUs = Math.min(flow.startUs, columns.startUs[row]);
        flow.endUs = Math.max(flow.endUs, columns.endUs[row]);
      }
    }
  }

  /** Writes the joined flows as messages of the present message's exporter. */
  private void writeFlows(int exporter) {
    int writtenCount = 0;
    for (FlowRecord flow : flows.values()) {
      if (writtenCount % RECORDS_PER_MESSAGE == 0) {
        writer.start(message.getExporter(), 0, writtenCount, latestExportTimeMs);
      }
      flow.timeResolutionUs = FlowRecord.SECONDS;
      flow.flags &= ~FlowRecord.HAS_TCP_SEQUENCE;
      flow.tcpSequence = 0;
      flow.sampleDetails = 0;
      writer.addRecord(flow);
      if (++writtenCount % RECORDS_PER_MESSAGE == 0 || writtenCount == flows.size()) {
        consumer.accept(writer.finish(), exporter);
      }
    }
    flows.clear();
    latestExportTimeMs = 0;
  }
}
