package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamKey;
import io.waveline.detector.partition.IndexRange;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The {@link SflowHistory} in a window's first query. An agent takes about 1 kB, and only the
 * worker with its datagrams needs it. So the history is in blocks of consecutive switches, and a
 * query on its way to some workers can omit the others' blocks without decoding them.
 *
 * @param isSelected whether the query is a result of {@link #selectSwitches}
 */
public record SflowQuery(
    boolean isSelected,
    SflowHistory.Usage usage,
    BitSet omittedBlocks,
    List<SflowQuery.Block> blocks) {
  private static final int BLOCK_SWITCH_COUNT = 16;

  /** Any worker can have exporters that are not in the inventory, so no query omits their block. */
  private static final int UNKNOWN_EXPORTERS = 0;

  /** Some agents of the switches with the block {@code index}. */
  record Block(int index, BinaryReader history) {
    static Block readFrom(BinaryReader reader) {
      int index = reader.readVarInt();
      int length = reader.readVarInt();
      return new Block(
          index, new BinaryReader(reader.getBuffer(), reader.skipBytes(length), length));
    }

    void writeTo(BinaryWriter writer) {
      writer.writeVarLong(index).writeVarLong(history.getRemaining());
      writer.writeRaw(history.getBuffer(), history.getPosition(), history.getRemaining());
    }
  }

  /** Returns the blocks of the agents of {@code history}. */
  static List<Block> encodeBlocks(SflowHistory history, Topology topology) {
    List<Block> blocks = new ArrayList<>();
    history
        .groupAgents(key -> findBlock(key, topology))
        .forEach(
            (index, agents) -> {
              BinaryWriter writer = new BinaryWriter();
              agents.writeTo(writer);
              blocks.add(new Block(index, new BinaryReader(writer.getBuffer(), 0, writer.size())));
            });
    return blocks;
  }

  private static int findBlock(StreamKey key, Topology topology) {
    int device = topology.findSwitch(key.exporter());
    return device == Topology.NONE ? UNKNOWN_EXPORTERS : getBlock(device);
  }

  private static int getBlock(int device) {
    return 1 + device / BLOCK_SWITCH_COUNT;
  }

  /**
   * Returns a query for workers that have only the messages of {@code switches} and of unknown
   * exporters. That is {@code query} itself if it has no sFlow history.
   *
   * @param hasSameTopology whether {@code switches} are known to refer to the window's topology. If
   *     not, only a query from which an earlier call has selected is reduced further
   */
  public static byte[] selectSwitches(
      byte[] query, List<IndexRange> switches, boolean hasSameTopology) {
    BinaryReader reader = new BinaryReader(query);
    if (!reader.readBoolean()) {
      return query;
    }
    reader.skipBytes(reader.readVarInt());
    int start = reader.getPosition();
    SflowQuery sflow = readFrom(reader);
    if (sflow.blocks.isEmpty() || !(hasSameTopology || sflow.isSelected)) {
      return query;
    }
    BitSet neededBlocks = new BitSet();
    neededBlocks.set(UNKNOWN_EXPORTERS);
    switches.stream()
        .filter(range -> range.size() > 0)
        .forEach(range -> neededBlocks.set(getBlock(range.start()), getBlock(range.end() - 1) + 1));
    sflow.blocks.forEach(
        block -> sflow.omittedBlocks.set(block.index, !neededBlocks.get(block.index)));
    BinaryWriter writer = new BinaryWriter().writeRaw(query, 0, start);
    new SflowQuery(
            true,
            sflow.usage,
            sflow.omittedBlocks,
            sflow.blocks.stream().filter(block -> neededBlocks.get(block.index)).toList())
        .writeTo(writer);
    return writer.writeRaw(query, reader.getPosition(), reader.getRemaining()).toByteArray();
  }

  /**
   * Returns the agents that {@code isNeeded} accepts. The result refuses to look up an agent whose
   * block was omitted, since its earlier datagrams would count again.
   */
  SflowHistory decodeHistory(Topology topology, Predicate<StreamKey> isNeeded) {
    SflowHistory history = new SflowHistory();
    blocks.forEach(block -> history.putAll(SflowHistory.readFrom(block.history, isNeeded)));
    history.setUsage(usage);
    history.setOmittedAgents(key -> omittedBlocks.get(findBlock(key, topology)));
    return history;
  }

  void writeTo(BinaryWriter writer) {
    usage.writeTo(writer.writeBoolean(isSelected));
    writer.writeBytes(omittedBlocks.toByteArray()).writeList(blocks, Block::writeTo);
  }

  static SflowQuery readFrom(BinaryReader reader) {
    return new SflowQuery(
        reader.readBoolean(),
        SflowHistory.Usage.readFrom(reader),
        BitSet.valueOf(reader.readBytes()),
        reader.readList(Block::readFrom));
  }
}
