package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.PredictionBatch;

/** A family of 32-bit hashes whose members differ by their seed. Many switches share one. */
public sealed interface HashFunction permits LinearHash, SeededHash {
  /** Returns a description for operators. */
  String getName();

  int computeHash(HashInput input, int seed);

  /** Like the above, for selection {@code index} of {@code batch}. */
  default int computeHash(PredictionBatch batch, int index, int seed) {
    return computeHash(batch.createInput(index), seed);
  }

  /** Returns whether the hash depends on {@link HashInput#ingressIfindex}. */
  boolean usesIngress();

  /** Returns the bits of a hash that are zero for every input for which the function is known. */
  int getCheckMask();

  void writeTo(BinaryWriter writer);

  static HashFunction readFrom(BinaryReader reader) {
    return reader.readBoolean()
        ? LinearHash.readFields(reader)
        : new SeededHash(EcmpHash.valueOf(reader.readString()));
  }
}
