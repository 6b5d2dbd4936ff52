package io.waveline.fabric.hashing;

import io.waveline.common.BinaryWriter;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.LinuxMultipath;
import java.util.Locale;

/** A hash that the inventory could have stated. */
public record SeededHash(EcmpHash algorithm) implements HashFunction {
  @Override
  public String getName() {
    return algorithm.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public int computeHash(HashInput input, int seed) {
    return Ecmp.computeHash(algorithm, seed, input);
  }

  @Override
  public boolean usesIngress() {
    return false;
  }

  @Override
  public int getCheckMask() {
    return 0;
  }

  /** Returns the selector of a switch with this algorithm and {@code seed}. */
  public SlotSelector createSelector(int seed) {
    return algorithm.isLinux()
        ? new SlotSelector(
            this, seed, new BitWindow(false, 0, LinuxMultipath.HASH_WIDTH), Reduction.THRESHOLD)
        : new SlotSelector(this, seed, new BitWindow(false, 0, Integer.SIZE), Reduction.MODULO);
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeBoolean(false).writeString(algorithm.name());
  }
}
