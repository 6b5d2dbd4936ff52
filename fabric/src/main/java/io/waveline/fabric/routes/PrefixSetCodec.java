package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Encodes a sequence of non-empty prefix sets, with each subtree that they share once. A node is a
 * varint: 0 for a prefix, which follows as its difference from the previous one; 1 for a branch,
 * whose halves follow; and otherwise 2 plus the zigzag difference between the index of an earlier
 * node and that of the previous such reference. Nodes are indexed in the order in which they end.
 */
public final class PrefixSetCodec {
  /** The heap of one node, with its entries in the intern table and in an encoder. */
  public static final long NODE_BYTES = 144;

  private static final int PREFIX_TAG = 0;
  private static final int BRANCH_TAG = 1;
  private static final int FIRST_REFERENCE_TAG = 2;

  /** No trie is deeper than its keys have bits. */
  private static final int MAX_DEPTH = 138;

  private static final IpAddress ZERO_ADDRESS = new IpAddress(0, 0);

  private PrefixSetCodec() {}

  /** Writes the sets of one sequence. */
  public static final class Encoder {
    private final Object2IntOpenHashMap<PrefixSet> indexByNode = new Object2IntOpenHashMap<>();
    private IpAddress previousAddress = ZERO_ADDRESS;
    private int previousIndex;

    public void writeSet(PrefixSet prefixes, BinaryWriter writer) {
      int index = indexByNode.getOrDefault(prefixes, -1);
      if (index >= 0) {
        long step = (long) index - previousIndex;
        writer.writeVarLong(FIRST_REFERENCE_TAG + (step << 1 ^ step >> 63));
        previousIndex = index;
        return;
      }
      if (prefixes.size() == 1) {
        IpAddress address = prefixes.getFirst().address();
        writer
            .writeVarLong(PREFIX_TAG)
            .writeSignedVarLong(address.high() - previousAddress.high())
            .writeSignedVarLong(address.low() - previousAddress.low())
            .writeByte(prefixes.getFirst().length());
        previousAddress = address;
      } else {
        writeSet(prefixes.getLowerHalf(), writer.writeVarLong(BRANCH_TAG));
        writeSet(prefixes.getUpperHalf(), writer);
      }
      indexByNode.put(prefixes, indexByNode.size());
    }
  }

  /** Reads the sets of one sequence. */
  public static final class Decoder {
    private final List<PrefixSet> nodes = new ArrayList<>();
    private final LongConsumer onAllocation;
    private IpAddress previousAddress = ZERO_ADDRESS;
    private long previousIndex;

    /** {@code onAllocation} gets the bytes of heap that each node needs, and may throw. */
    public Decoder(LongConsumer onAllocation) {
      this.onAllocation = onAllocation;
    }

    public PrefixSet readSet(BinaryReader reader) {
      try {
        return readNode(reader, 0);
      } catch (IllegalArgumentException failure) {
        throw new InvalidInputException("invalid encoded routes: " + failure.getMessage());
      }
    }

    private PrefixSet readNode(BinaryReader reader, int depth) {
      long tag = reader.readVarLong();
      if (tag != PREFIX_TAG && tag != BRANCH_TAG) {
        long zigzag = tag - FIRST_REFERENCE_TAG;
        previousIndex += zigzag >>> 1 ^ -(zigzag & 1);
        if (previousIndex < 0 || previousIndex >= nodes.size()) {
          throw new IllegalArgumentException(
              "reference to node " + previousIndex + " of " + nodes.size());
        }
        return nodes.get((int) previousIndex);
      }
      if (depth > MAX_DEPTH) {
        throw new IllegalArgumentException("a prefix set is deeper than " + MAX_DEPTH);
      }
      onAllocation.accept(NODE_BYTES);
      PrefixSet node =
          tag == PREFIX_TAG
              ? PrefixSet.of(readPrefix(reader))
              : PrefixSet.ofHalves(readNode(reader, depth + 1), readNode(reader, depth + 1));
      nodes.add(node);
      return node;
    }

    private Prefix readPrefix(BinaryReader reader) {
      previousAddress =
          new IpAddress(
              previousAddress.high() + reader.readSignedVarLong(),
              previousAddress.low() + reader.readSignedVarLong());
      return new Prefix(previousAddress, reader.readByte());
    }
  }
}
