package io.waveline.detector.shard;

import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import io.waveline.window.MessageList;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/** Finds the sFlow samples whose traffic their switch exports as flow records too. */
final class SampleFilter {
  /**
   * Packet-sampled flow records with less of the samples' traffic cover only a part of it. The
   * share is far below 1, because records arrive only at their timeouts.
   */
  private static final double MIN_PACKET_SHARE = 0.1;

  private final Topology topology;
  private final FabricLayout layout;
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private final ExportTally tally;
  private final FlowMessage message = new FlowMessage();
  private final RecordColumns columns = new RecordColumns(0);

  private final BitSet samplingSwitches = new BitSet();

  /** The device indexes of {@link ExporterCorrection#meteredSenders}. */
  private final BitSet meteredSenders = new BitSet();

  // The packets that each export stands for, by the device index of getKey.
  private final Int2DoubleOpenHashMap samplePackets = new Int2DoubleOpenHashMap();
  private final Int2DoubleOpenHashMap recordPackets = new Int2DoubleOpenHashMap();

  SampleFilter(
      Topology topology, Int2ObjectMap<ExporterCorrection> corrections, ExportTally tally) {
    this.topology = topology;
    layout = FabricLayout.of(topology);
    this.corrections = corrections;
    this.tally = tally;
    corrections.forEach(
        (exporter, correction) ->
            correction.meteredSenders().stream()
                .map(index -> ExporterCorrection.getSender(topology, exporter, index))
                .forEach(meteredSenders::set));
  }

  /** Must precede {@link #acceptSample}. */
  void sumPackets(MessageList sflowMessages, MessageList windowMessages) {
    samplePackets.clear();
    recordPackets.clear();
    for (int index = 0; index < sflowMessages.size(); index++) {
      int exporter = sflowMessages.getExporterSwitch(index);
      if (exporter != Topology.NONE
          && sflowMessages.getMessage(index, message).getRecordCount() > 0) {
        samplingSwitches.set(exporter);
      }
    }
    for (int index = 0; !samplingSwitches.isEmpty() && index < windowMessages.size(); index++) {
      int exporter = windowMessages.getExporterSwitch(index);
      if (exporter != Topology.NONE
          && samplingSwitches.get(exporter)
          && windowMessages.getMessage(index, message).getProtocol() != ExportProtocol.SFLOW5) {
        addPackets(exporter, recordPackets);
      }
    }
    for (int index = 0; !recordPackets.isEmpty() && index < sflowMessages.size(); index++) {
      int exporter = sflowMessages.getExporterSwitch(index);
      if (exporter != Topology.NONE) {
        sflowMessages.getMessage(index, message);
        addPackets(exporter, samplePackets);
      }
    }
  }

  /** Returns whether a sample counts, and tallies it otherwise. */
  boolean acceptSample(int exporter, RecordColumns samples, int row) {
    if (recordPackets.isEmpty()
        && meteredSenders.isEmpty()
        && layout.testPacketSampling(exporter) != 0) {
      return true;
    }
    int key = getKey(exporter, samples, row);
    boolean isRedundant;
    if (layout.testPacketSampling(exporter) == 0) {
      isRedundant =
          recordPackets.get(key) > 0
              || corrections.get(exporter).hasFlag(ExporterCorrection.HAS_REDUNDANT_SAMPLES);
    } else if (recordPackets.get(key) > MIN_PACKET_SHARE * samplePackets.get(key)) {
      isRedundant = true;
      tally.addMeteredSample(key);
    } else {
      isRedundant = meteredSenders.get(key);
    }
    if (isRedundant) {
      tally.getExporterRow(exporter)[ExporterCounts.REDUNDANT_SAMPLES]++;
    }
    return !isRedundant;
  }

  /** Adds the packets that {@link #message} stands for, at least one for each record. */
  private void addPackets(int exporter, Int2DoubleOpenHashMap packets) {
    columns.clear();
    message.appendRecords(columns);
    for (int row = 0; row < columns.size; row++) {
      int interval = layout.resolveSamplingInterval(exporter, columns.samplingInterval[row]);
      packets.addTo(
          getKey(exporter, columns, row), Math.max(1, (double) columns.packets[row] * interval));
    }
  }

  /** Under packet sampling each export may cover other ports, so each attached sender has a key. */
  private int getKey(int exporter, RecordColumns records, int row) {
    int sender =
        layout.testPacketSampling(exporter) != 0
            ? topology.findHost(records.sourceHigh[row], records.sourceLow[row])
            : Topology.NONE;
    return sender != Topology.NONE && topology.isAttached(sender, exporter) ? sender : exporter;
  }
}
