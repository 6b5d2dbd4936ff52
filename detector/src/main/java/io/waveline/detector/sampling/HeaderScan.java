package io.waveline.detector.sampling;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.flow.DropNotification;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the sampled headers and the drop notifications in a worker's messages of one window. */
public final class HeaderScan {
  private static final int ACK_MASK =
      SampleDetails.ESTABLISHED | SampleDetails.HAS_PAYLOAD | SampleDetails.ZERO_WINDOW;

  private final Topology topology;
  private final long windowStartMs;
  private final HeaderSummary summary = new HeaderSummary();
  private final RecordColumns columns = new RecordColumns(0);

  // The present switch's samples, by the hash of the flow that they acknowledge.
  private Long2IntOpenHashMap ackCounts = new Long2IntOpenHashMap();
  private final Map<Long, List<LossyFlow>> sackSamples = new HashMap<>();

  // The flow, the switch and both interfaces of each sample that is not tunnelled.
  private final LongArrayList sampleHashes = new LongArrayList();
  private final IntArrayList sampleLocations = new IntArrayList();

  private record SwitchMessage(int exporter, FlowMessage message) {}

  /** Of the sFlow messages only {@code sflowMessages} count. */
  public HeaderScan(WindowContext context, MessageList messages, MessageList sflowMessages) {
    topology = context.topology();
    windowStartMs = context.startMs();
    List<SwitchMessage> selected = new ArrayList<>();
    selectMessages(messages, /* isSflow= */ false, selected);
    selectMessages(sflowMessages, /* isSflow= */ true, selected);
    selected.stream()
        .collect(Collectors.groupingBy(SwitchMessage::exporter))
        .values()
        .forEach(this::addSwitch);
  }

  public HeaderSummary getSummary() {
    return summary;
  }

  /** Returns the samples of the queried flows, by {@link HopQuery#createKey}. */
  public CounterMap answerQuery(HopQuery query) {
    CounterMap answer = new CounterMap();
    LongOpenHashSet hashes = new LongOpenHashSet(query.flowHashes());
    for (int sample = 0; !hashes.isEmpty() && sample < sampleHashes.size(); sample++) {
      long hash = sampleHashes.getLong(sample);
      if (hashes.contains(hash)) {
        int index = Arrays.binarySearch(query.flowHashes(), hash);
        int exporter = sampleLocations.getInt(3 * sample);
        int input =
            topology
                .getBundles()
                .findReportedCable(exporter, sampleLocations.getInt(3 * sample + 1));
        int output =
            topology
                .getBundles()
                .findReportedCable(exporter, sampleLocations.getInt(3 * sample + 2));
        if (input != Topology.NONE) {
          answer.add(HopQuery.createKey(index, input ^ 1), 1);
        }
        if (output != Topology.NONE) {
          answer.add(HopQuery.createKey(index, output), 1);
        }
      }
    }
    return answer;
  }

  private static void selectMessages(
      MessageList messages, boolean isSflow, List<SwitchMessage> selected) {
    FlowMessage message = new FlowMessage();
    for (int index = 0; messages.mayHaveSampleDetails() && index < messages.size(); index++) {
      int exporter = messages.getExporterSwitch(index);
      messages.getMessage(index, message);
      if (exporter != Topology.NONE
          && message.mayHaveSampleDetails()
          && (message.getProtocol() == ExportProtocol.SFLOW5) == isSflow) {
        selected.add(new SwitchMessage(exporter, message));
        message = new FlowMessage();
      }
    }
  }

  /** A large flow nearly always has some ACK with a SACK block, so it counts by their share. */
  private void addSwitch(List<SwitchMessage> messages) {
    int sampleCount = messages.stream().mapToInt(entry -> entry.message.getRecordCount()).sum();
    ackCounts = new Long2IntOpenHashMap(sampleCount / 2);
    UplinkGaps gaps = new UplinkGaps(sampleCount);
    messages.forEach(entry -> addMessage(entry.exporter, entry.message, gaps));
    gaps.addGaps(messages.getFirst().exporter, topology, summary.gaps);
    summary.ackFlowCount += ackCounts.size();
    sackSamples.forEach(
        (hash, samples) -> {
          LossyFlow flow = samples.stream().reduce(LossyFlow::merge).orElseThrow();
          int share =
              Math.ceilDiv(LossyFlow.FULL_SHARE * samples.size(), ackCounts.get((long) hash));
          summary.addFlow(
              hash,
              new LossyFlow(
                  flow.key(), flow.isTunnelled(), share, flow.hasEcnEcho(), flow.reportedLinks()));
        });
    sackSamples.clear();
  }

  private void addMessage(int exporter, FlowMessage message, UplinkGaps gaps) {
    message.getDropNotifications().stream()
        .filter(DropNotification::isCausedByLoad)
        .forEach(drop -> addDrop(exporter, drop));
    columns.clear();
    message.appendRecords(columns);
    for (int row = 0; row < columns.size; row++) {
      int details = columns.sampleDetails[row];
      long source = LossyFlow.foldAddress(columns.sourceHigh[row], columns.sourceLow[row]);
      long destination =
          LossyFlow.foldAddress(columns.destinationHigh[row], columns.destinationLow[row]);
      long hash =
          LossyFlow.hashKey(
              source,
              destination,
              columns.sourcePort[row],
              columns.destinationPort[row],
              windowStartMs);
      // The interface is part of the key, so that the counts do not depend on the order of
      // messages.
      gaps.addSample(
          columns.ingressIfindex[row],
          hash ^ ((long) columns.ingressIfindex[row] << Integer.SIZE),
          message.getExportTimeMs());
      if ((details & (SampleDetails.TCP | SampleDetails.TUNNELLED)) == SampleDetails.TCP) {
        sampleHashes.add(hash);
        sampleLocations.add(exporter);
        sampleLocations.add(columns.ingressIfindex[row]);
        sampleLocations.add(columns.egressIfindex[row]);
      }
      // A segment with data acknowledges new data only sometimes, and a receiver without buffer
      // space drops segments itself.
      if ((details & ACK_MASK) == SampleDetails.ESTABLISHED) {
        addAck(
            LossyFlow.hashKey(
                destination,
                source,
                columns.destinationPort[row],
                columns.sourcePort[row],
                windowStartMs),
            row);
      }
    }
  }

  private void addAck(long hash, int row) {
    ackCounts.addTo(hash, 1);
    int details = columns.sampleDetails[row];
    if ((details & SampleDetails.SACK) != 0) {
      FlowRecord ack = columns.readRecord(row, new FlowRecord());
      FlowKey key =
          new FlowKey(
              ack.getDestinationAddress(),
              ack.getSourceAddress(),
              ack.destinationPort,
              ack.sourcePort,
              ack.protocol);
      sackSamples
          .computeIfAbsent(hash, _ -> new ArrayList<>())
          .add(
              new LossyFlow(
                  key,
                  (details & SampleDetails.TUNNELLED) != 0,
                  LossyFlow.FULL_SHARE,
                  (details & SampleDetails.ECN_ECHO) != 0,
                  new int[0]));
    }
  }

  private void addDrop(int exporter, DropNotification drop) {
    int link = topology.getBundles().findReportedCable(exporter, drop.egressIfindex());
    if (link == Topology.NONE) {
      summary.switchDrops.add(exporter, 1);
    } else {
      summary.linkDrops.add(link, 1);
    }
  }
}
