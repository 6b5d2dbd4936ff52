package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.HashInput;
import java.util.List;

/** Maps a packet to a slot of a switch's member table. */
public record SlotSelector(HashFunction function, int seed, BitWindow window, Reduction reduction) {
  public static final int NO_SLOT = -1;

  private static final List<Reduction> REDUCTION_CODES =
      List.of(Reduction.MODULO, Reduction.THRESHOLD, Reduction.BUCKETS);

  public int getSlotCount(int memberCount) {
    return reduction == Reduction.BUCKETS ? 1 << window.width() : memberCount;
  }

  /** Returns whether {@code input} has every field that the function reads. */
  public boolean canHash(HashInput input) {
    return canHash(input.ingressIfindex());
  }

  boolean canHash(int ingressIfindex) {
    return ingressIfindex != 0 || !function.usesIngress();
  }

  /** Returns {@link #NO_SLOT} for an input for which the function is not known. */
  public int selectSlot(HashInput input, int memberCount) {
    return canHash(input) ? reduceHash(function.computeHash(input, seed), memberCount) : NO_SLOT;
  }

  /** Like {@link #selectSlot}, for the result of the function with this seed. */
  public int reduceHash(int hash, int memberCount) {
    return (hash & function.getCheckMask()) == 0
        ? reduction.reduceValue(window.extractValue(hash), window.width(), memberCount)
        : NO_SLOT;
  }

  /** Writes all but the function. */
  void writeTo(BinaryWriter writer) {
    writer
        .writeSignedVarLong(seed)
        .writeBoolean(window.isReversed())
        .writeByte(window.shift())
        .writeByte(window.width())
        .writeByte(REDUCTION_CODES.indexOf(reduction));
  }

  static SlotSelector readFrom(BinaryReader reader, HashFunction function) {
    return new SlotSelector(
        function,
        (int) reader.readSignedVarLong(),
        new BitWindow(reader.readBoolean(), reader.readByte(), reader.readByte()),
        REDUCTION_CODES.get(reader.readByte()));
  }
}
