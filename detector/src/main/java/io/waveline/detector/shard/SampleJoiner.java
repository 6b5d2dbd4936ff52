package io.waveline.detector.shard;

import io.waveline.detector.sampling.SwitchSamples;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;
import io.waveline.window.MessageList;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Joins the packet samples that one exporter took of one flow in a window into a flow record. */
public final class SampleJoiner {
  private static final int RECORDS_PER_MESSAGE = 32;

  /** Selects the samples that count. */
  public interface SamplePredicate {
    boolean acceptSample(int exporter, RecordColumns samples, int row);
  }

  private SampleJoiner() {}

  /**
   * Passes messages of joined records to {@code consumer}, each with its exporting switch.
   *
   * @param messages by exporter, and in an order that is the same on every node
   * @param observer receives all samples of each switch before they are joined
   */
  public static void joinSamples(
      MessageList messages,
      long windowStartMs,
      Consumer<SwitchSamples> observer,
      SamplePredicate predicate,
      ObjIntConsumer<FlowMessage> consumer) {
    FlowMessage message = new FlowMessage();
    for (int index = 0; index < messages.size(); index++) {
      if (messages.getExporterSwitch(index) == Topology.NONE) {
        // Exporters outside the inventory are not told apart, and have no sampling mode.
        consumer.accept(messages.getMessage(index, message), Topology.NONE);
      }
    }
    FlowMessageWriter writer = new FlowMessageWriter();
    SwitchSamples.forEachSwitch(
        messages,
        windowStartMs,
        observer.andThen(samples -> writeFlows(samples, predicate, writer, consumer)));
  }

  /** Returns whether the records of {@code message} are single packets, which are joined. */
  public static boolean hasPacketSamples(FlowMessage message) {
    return message.getProtocol() == ExportProtocol.SFLOW5 || message.hasSampleDetails();
  }

  private static void writeFlows(
      SwitchSamples samples,
      SamplePredicate predicate,
      FlowMessageWriter writer,
      ObjIntConsumer<FlowMessage> consumer) {
    long exportTimeMs = samples.findLatestExportTimeMs();
    int writtenCount = 0;
    for (int flow = 0; flow < samples.getFlowCount(); flow++) {
      JoinedSamples joined = joinFlow(samples, flow, predicate);
      if (joined == null) {
        continue;
      }
      if (writtenCount % RECORDS_PER_MESSAGE == 0) {
        writer.start(samples.getLastMessage().getExporter(), 0, writtenCount, exportTimeMs);
      }
      writer.addRecord(joined.finishRecord());
      if (++writtenCount % RECORDS_PER_MESSAGE == 0) {
        consumer.accept(writer.finish(), samples.getExporter());
      }
    }
    if (writtenCount % RECORDS_PER_MESSAGE != 0) {
      consumer.accept(writer.finish(), samples.getExporter());
    }
  }

  private static @Nullable JoinedSamples joinFlow(
      SwitchSamples samples, int flow, SamplePredicate predicate) {
    RecordColumns columns = samples.columns;
    JoinedSamples joined = null;
    for (int row = samples.getFirstRow(flow);
        row != SwitchSamples.NO_ROW;
        row = samples.getNextRow(row)) {
      if (!predicate.acceptSample(samples.getExporter(), columns, row)) {
        continue;
      }
      columns.octets[row] += SampleDetails.getUnreportedBytes(columns.sampleDetails[row]);
      if (joined == null) {
        joined = new JoinedSamples(columns, row);
      } else {
        joined.addSample(columns, row);
      }
    }
    return joined;
  }
}
