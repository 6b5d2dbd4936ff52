package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.HashInput;

/** A family of 32-bit hashes whose members differ by their seed. Many switches share one. */
public sealed interface HashFunction permits LinearHash, SeededHash {
  /** Returns a description for operators. */
  String getName();

  int computeHash(HashInput input, int seed);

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
