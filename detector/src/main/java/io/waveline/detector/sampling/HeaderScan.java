package io.waveline.detector.sampling;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.volume.PortFlows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.flow.DropNotification;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;
import io.waveline.window.MessageList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the sampled headers and the drop notifications in a worker's messages of one window. */
public final class HeaderScan {
  private static final int SYN_FLAG = 0x02;
  private static final int ECN_ECHO_FLAG = 0x40;

  private static final int ACK_MASK =
      SampleDetails.ESTABLISHED | SampleDetails.HAS_PAYLOAD | SampleDetails.ZERO_WINDOW;

  private final Topology topology;
  private final FabricLayout layout;

  private final HeaderSummary summary = new HeaderSummary();
  // The flow, the switch and both interfaces of each sampled flow that is not tunnelled.
  private final LongArrayList sampleHashes = new LongArrayList();
  private final IntArrayList sampleLocations = new IntArrayList();

  public HeaderScan(Topology topology) {
    this.topology = topology;
    layout = FabricLayout.of(topology);
  }

  /** Adds the sampled headers of a switch, or else its packet-sampled flow records. */
  public void addSwitch(SwitchSamples samples) {
    RecordColumns columns = samples.columns;
    boolean hasHeaders =
        Arrays.stream(columns.sampleDetails, 0, columns.size).anyMatch(details -> details != 0);
    AckLengths lengths = hasHeaders ? null : new AckLengths(columns);
    PortFlows ports = new PortFlows();
    for (int flow = 0; flow < samples.getFlowCount(); flow++) {
      addFlow(samples, samples.getFirstRow(flow), ports);
      addAcks(samples, samples.getFirstRow(flow), lengths);
    }
    summary.portFlows.computeIfAbsent(
        samples.getExporter(), device -> ports.encodeCounts(device, topology));
  }

  /**
   * Adds the drop notifications, and the flow records of the switches that sample packets but were
   * not added. Of the sFlow messages only {@code sflowMessages} count.
   */
  public void addOtherMessages(
      MessageList messages, MessageList sflowMessages, long windowStartMs) {
    FlowMessage message = new FlowMessage();
    for (int index = 0; index < sflowMessages.size(); index++) {
      int exporter = sflowMessages.getExporterSwitch(index);
      for (DropNotification drop :
          sflowMessages.getMessage(index, message).getDropNotifications()) {
        if (exporter != Topology.NONE && drop.isCausedByLoad()) {
          addDrop(exporter, drop);
        }
      }
    }
    BitSet switches = new BitSet();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      switches.set(
          device, layout.testPacketSampling(device) != 0 && !summary.portFlows.containsKey(device));
    }
    MessageList selected = new MessageList();
    IntStream.range(0, switches.isEmpty() ? 0 : messages.size())
        .filter(
            index ->
                messages.getExporterSwitch(index) != Topology.NONE
                    && switches.get(messages.getExporterSwitch(index))
                    && messages.getMessage(index, message).getProtocol() != ExportProtocol.SFLOW5)
        .mapToLong(index -> (long) messages.getExporterSwitch(index) << Integer.SIZE | index)
        .sorted()
        .forEachOrdered(
            key ->
                selected.addMessage(
                    messages.getMessage((int) key, message), (int) (key >>> Integer.SIZE)));
    long headerAckCount = summary.ackFlowCount;
    SwitchSamples.forEachSwitch(selected, windowStartMs, this::addSwitch);
    summary.cachedAckFlowCount = summary.ackFlowCount - headerAckCount;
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

  /** A flow counts once, in the second of a random one of its samples. */
  private void addFlow(SwitchSamples samples, int firstRow, PortFlows ports) {
    RecordColumns columns = samples.columns;
    int ingressIfindex = columns.ingressIfindex[firstRow];
    int secondMask = 0;
    double octets = 0;
    boolean hasOnlySyns = true;
    for (int row = firstRow; row != SwitchSamples.NO_ROW; row = samples.getNextRow(row)) {
      ingressIfindex = Math.max(ingressIfindex, columns.ingressIfindex[row]);
      secondMask |= 1 << Math.floorMod(samples.getExportTimeMs(row) / 1000, PortFlows.SECOND_COUNT);
      octets +=
          (double) Math.min(Integer.MAX_VALUE, columns.octets[row])
              + SampleDetails.getUnreportedBytes(columns.sampleDetails[row]);
      hasOnlySyns &=
          columns.packets[row] == 1
              && ((columns.tcpFlags[row] & SYN_FLAG)
                      | (columns.sampleDetails[row] & SampleDetails.SYN))
                  != 0;
    }
    long hash = samples.getFlowHash(firstRow);
    for (long skipped = ((hash & 0xffff) * Integer.bitCount(secondMask)) >>> Short.SIZE;
        skipped > 0;
        skipped--) {
      secondMask &= secondMask - 1;
    }
    boolean isTcp = columns.protocol[firstRow] == PacketHeaders.TCP;
    boolean isTunnelled = isTunnelled(columns, firstRow);
    ports.addFlow(
        ingressIfindex,
        columns.egressIfindex[firstRow],
        Integer.numberOfTrailingZeros(secondMask),
        hasOnlySyns || !(isTcp || isTunnelled),
        (long)
            (octets
                / PortFlows.LOAD_UNIT_BYTES
                * layout.resolveSamplingInterval(
                    samples.getExporter(), columns.samplingInterval[firstRow])),
        (columns.flags[firstRow] & FlowRecord.EGRESS) != 0);
    if (isTcp && !isTunnelled) {
      sampleHashes.add(hash);
      sampleLocations.add(samples.getExporter());
      sampleLocations.add(ingressIfindex);
      sampleLocations.add(columns.egressIfindex[firstRow]);
    }
  }

  private static boolean isTunnelled(RecordColumns columns, int row) {
    return (columns.sampleDetails[row] & SampleDetails.TUNNELLED) != 0
        || AckLengths.isVxlan(columns, row);
  }

  /** A large flow nearly always has some ACK with a SACK block, so it counts by their share. */
  private void addAcks(SwitchSamples samples, int firstRow, @Nullable AckLengths lengths) {
    RecordColumns columns = samples.columns;
    long ackCount = 0;
    long sackCount = 0;
    boolean hasEcnEcho = false;
    for (int row = firstRow; row != SwitchSamples.NO_ROW; row = samples.getNextRow(row)) {
      long count =
          lengths == null ? countSacks(columns.sampleDetails[row]) : lengths.countSacks(row);
      if (count != AckLengths.NO_ACKS) {
        ackCount += lengths == null ? 1 : columns.packets[row];
        sackCount += count;
        hasEcnEcho |=
            count > 0
                && ((columns.sampleDetails[row] & SampleDetails.ECN_ECHO)
                        | (columns.tcpFlags[row] & ECN_ECHO_FLAG))
                    != 0;
      }
    }
    summary.ackFlowCount += Math.min(1, ackCount);
    if (sackCount > 0) {
      FlowRecord ack = columns.readRecord(firstRow, new FlowRecord());
      FlowKey key =
          new FlowKey(
              ack.getDestinationAddress(),
              ack.getSourceAddress(),
              ack.destinationPort,
              ack.sourcePort,
              ack.protocol);
      summary.addFlow(
          samples.computeReverseHash(firstRow),
          new LossyFlow(
              key,
              isTunnelled(columns, firstRow),
              (int) Math.ceilDiv(LossyFlow.FULL_SHARE * sackCount, ackCount),
              hasEcnEcho,
              new int[0]));
    }
  }

  /**
   * A segment with data acknowledges new data only sometimes, and a receiver without buffer space
   * drops segments itself.
   */
  private static int countSacks(int details) {
    return (details & ACK_MASK) == SampleDetails.ESTABLISHED
        ? Integer.bitCount(details & SampleDetails.SACK)
        : AckLengths.NO_ACKS;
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
