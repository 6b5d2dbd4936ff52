package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the sampled headers of some switches show of one window. It follows the count summary. */
public final class HeaderSummary {
  private static final int MAX_FLOW_COUNT = 1 << 16;

  /** By {@link LossyFlow#computeHash}. */
  final TreeMap<Long, LossyFlow> flows = new TreeMap<>();

  /** The packets that switches dropped because of load, by the directed link of their queue. */
  final CounterMap linkDrops = new CounterMap();

  /** The same by switch, for notifications without an egress interface. */
  final CounterMap switchDrops = new CounterMap();

  /** By switch: the result of {@code PortFlows.encodeCounts}. */
  final Map<Integer, byte[]> portFlows = new TreeMap<>();

  /** The directions of connections with a sampled ACK, summed over the switches. */
  long ackFlowCount;

  /**
   * The part of {@link #ackFlowCount} from flow records, which a switch exports at its timeouts.
   */
  long cachedAckFlowCount;

  /** Flows with a greater hash were left out. */
  private long maxHash = Long.MAX_VALUE;

  public static HeaderSummary merge(List<BinaryReader> readers) {
    HeaderSummary merged = new HeaderSummary();
    for (BinaryReader reader : readers) {
      merged.ackFlowCount += reader.readVarLong();
      merged.cachedAckFlowCount += reader.readVarLong();
      merged.maxHash = Math.min(merged.maxHash, Long.MAX_VALUE - reader.readVarLong());
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        merged.addFlow(reader.readLong(), LossyFlow.readFrom(reader));
      }
      merged.linkDrops.addFrom(reader);
      merged.switchDrops.addFrom(reader);
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        merged.portFlows.put(reader.readVarInt(), reader.readBytes());
      }
    }
    merged.flows.tailMap(merged.maxHash, false).clear();
    return merged;
  }

  /**
   * Keeps the flows with the lowest hashes, which gives the same result for any order of merges.
   */
  void addFlow(long hash, LossyFlow flow) {
    if (hash <= maxHash) {
      flows.merge(hash, flow, LossyFlow::merge);
    }
    if (flows.size() > MAX_FLOW_COUNT) {
      maxHash = Math.min(maxHash, flows.pollLastEntry().getKey() - 1);
    }
  }

  /** Returns the number of lossy flows that each of {@link #flows} stands for. */
  float getScale() {
    return (float) ((double) Long.MAX_VALUE / (double) maxHash);
  }

  /** Returns whether the load of long flows can arrive later than the ACKs of short ones. */
  public boolean hasFlowRecords() {
    return cachedAckFlowCount > 0;
  }

  public Map<Integer, byte[]> getPortFlows() {
    return portFlows;
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(ackFlowCount)
        .writeVarLong(cachedAckFlowCount)
        .writeVarLong(Long.MAX_VALUE - maxHash);
    writer.writeList(
        flows.entrySet(), (entry, _) -> entry.getValue().writeTo(writer.writeLong(entry.getKey())));
    linkDrops.writeTo(writer);
    switchDrops.writeTo(writer);
    writer.writeList(
        portFlows.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeBytes(entry.getValue()));
  }
}
