package io.waveline.analysis.detection.shard;

import io.waveline.analysis.MessageList;
import io.waveline.analysis.detection.rounds.ExporterCorrection;
import io.waveline.analysis.detection.rounds.ExporterCounts;
import io.waveline.analysis.detection.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** Removes the sFlow samples of switches that export the same traffic as flow records too. */
final class SampleFilter {
  /**
   * Packet-sampled flow records with less of the samples' traffic come from a few ports. The share
   * is far below 1, because records arrive only at their timeouts.
   */
  private static final double MIN_PACKET_SHARE = 0.1;

  private final FabricLayout layout;
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private final ExportTally tally;
  private final FlowMessage message = new FlowMessage();
  private final RecordColumns columns = new RecordColumns(0);

  // The packets that each export stands for, by switch index.
  private final Int2DoubleOpenHashMap samplePackets = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap recordPackets = new Int2DoubleOpenHashMap();

  SampleFilter(
      Topology topology, Int2ObjectMap<ExporterCorrection> corrections, ExportTally tally) {
    layout = FabricLayout.of(topology);
    this.corrections = corrections;
    this.tally = tally;
  }

  /** Returns the {@code sflowMessages} whose samples count, given all {@code windowMessages}. */
  MessageList selectMessages(MessageList sflowMessages, MessageList windowMessages) {
    sumPackets(sflowMessages, windowMessages);
    MessageList selected = new MessageList();
    for (int index = 0; index < sflowMessages.size(); index++) {
      int exporter = sflowMessages.getExporterSwitch(index);
      int sampleCount = sflowMessages.getMessage(index, message).getRecordCount();
      if (!hasRedundantSamples(exporter)) {
        selected.addMessage(message, exporter);
      } else {
        tally.getExporterRow(exporter)[ExporterCounts.REDUNDANT_SAMPLES] += sampleCount;
      }
    }
    return selected;
  }

  /** Reads the flow records of a switch only until they make its samples redundant. */
  private void sumPackets(MessageList sflowMessages, MessageList windowMessages) {
    samplePackets.clear();
    recordPackets.clear();
    for (int index = 0; index < sflowMessages.size(); index++) {
      int exporter = sflowMessages.getExporterSwitch(index);
      if (exporter != Topology.NONE
          && sflowMessages.getMessage(index, message).getRecordCount() > 0) {
        samplePackets.addTo(exporter, estimatePackets(exporter));
      }
    }
    for (int index = 0; !samplePackets.isEmpty() && index < windowMessages.size(); index++) {
      int exporter = windowMessages.getExporterSwitch(index);
      if (samplePackets.containsKey(exporter)
          && !hasRedundantSamples(exporter)
          && windowMessages.getMessage(index, message).getProtocol() != ExportProtocol.SFLOW5) {
        recordPackets.addTo(exporter, estimatePackets(exporter));
      }
    }
  }

  private boolean hasRedundantSamples(int exporter) {
    if (!samplePackets.containsKey(exporter)) {
      return false;
    }
    return layout.testPacketSampling(exporter) != 0
        ? recordPackets.get(exporter) > MIN_PACKET_SHARE * samplePackets.get(exporter)
        : recordPackets.get(exporter) > 0
            || corrections.get(exporter).hasFlag(ExporterCorrection.HAS_REDUNDANT_SAMPLES);
  }

  /** Returns the packets that {@link #message} stands for, at least one for each record. */
  private double estimatePackets(int exporter) {
    columns.clear();
    message.appendRecords(columns);
    double packets = 0;
    for (int row = 0; row < columns.size; row++) {
      int interval = layout.resolveSamplingInterval(exporter, columns.samplingInterval[row]);
      packets += Math.max(1, (double) columns.packets[row] * interval);
    }
    return packets;
  }
}
