package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.HashInput;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Locale;

/**
 * How one switch selects from one {@link MemberSet}.
 *
 * @param memberCount the sum of the weights of the members in use
 * @param ranks by slot: the member's rank, or {@link #UNKNOWN}. It is not modified.
 */
public record GroupModel(SlotSelector selector, int memberCount, int[] ranks) {
  public static final int UNKNOWN = -1;

  /** Returns the selected member's rank, or {@link #UNKNOWN}. */
  public int predictRank(HashInput input) {
    return getRank(selector.selectSlot(input, memberCount));
  }

  int getRank(int slot) {
    return slot == SlotSelector.NO_SLOT ? UNKNOWN : ranks[slot];
  }

  /** Returns a description for operators. */
  public String describeSelection() {
    return "%s, %s over %d members"
        .formatted(
            selector.function().getName(),
            selector.reduction().name().toLowerCase(Locale.ROOT),
            memberCount);
  }

  public boolean hasBucketTable() {
    return ranks.length > memberCount;
  }

  public boolean hasUnknownSlot() {
    return IntArrayList.wrap(ranks).contains(UNKNOWN);
  }

  /** Writes all but the function. */
  void writeTo(BinaryWriter writer) {
    selector.writeTo(writer);
    writer.writeVarLong(memberCount);
    for (int rank : ranks) {
      writer.writeSignedVarLong(rank);
    }
  }

  static GroupModel readFrom(BinaryReader reader, HashFunction function) {
    SlotSelector selector = SlotSelector.readFrom(reader, function);
    int memberCount = reader.readVarInt();
    int[] ranks = new int[selector.getSlotCount(memberCount)];
    Arrays.setAll(ranks, _ -> (int) reader.readSignedVarLong());
    return new GroupModel(selector, memberCount, ranks);
  }
}
