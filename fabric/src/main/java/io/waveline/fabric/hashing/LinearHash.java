package io.waveline.fabric.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.PredictionBatch;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A hash that is linear over GF(2), as every CRC and XOR fold is: the xor of the seed and of one
 * column for each set bit of the {@link KeyField} vector. The protocol is part of the seed.
 */
public final class LinearHash implements HashFunction {
  private final String name;
  private final KeyOrder keyOrder;
  private final int width;
  private final int checkMask;
  private final int[] columns;
  private final boolean usesIngress;
  private final int hashCode;

  /** Element 256 * n + b is the hash of the value b in byte n of the vector. */
  private final int[] byteHashes = new int[KeyField.FIRST_PORT_BIT / Byte.SIZE * 256];

  /**
   * Takes ownership of {@code columns}.
   *
   * @param width the number of low bits that a switch may use. The bits above them repeat them, so
   *     that a rotation stays within the hash, or are in {@code checkMask}.
   */
  public LinearHash(String name, KeyOrder keyOrder, int width, int checkMask, int[] columns) {
    this.name = name;
    this.keyOrder = keyOrder;
    this.width = width;
    this.checkMask = checkMask;
    this.columns = columns;
    usesIngress =
        Arrays.stream(columns, KeyField.INGRESS.firstBit, KeyField.BIT_COUNT)
            .anyMatch(column -> column != 0);
    hashCode = Arrays.hashCode(columns);
    for (int index = 0; index < byteHashes.length; index++) {
      if (index % 256 != 0) {
        byteHashes[index] =
            byteHashes[index & (index - 1)]
                ^ columns[index / 256 * Byte.SIZE + Integer.numberOfTrailingZeros(index)];
      }
    }
  }

  @Override
  public String getName() {
    return name;
  }

  public int getWidth() {
    return width;
  }

  @Override
  public boolean usesIngress() {
    return usesIngress;
  }

  @Override
  public int getCheckMask() {
    return checkMask;
  }

  @Override
  public int computeHash(HashInput input, int seed) {
    return seed
        ^ hashFields(
            input.sourceHigh(),
            input.sourceLow(),
            input.destinationHigh(),
            input.destinationLow(),
            input.ports(),
            input.ingressIfindex());
  }

  @Override
  public int computeHash(PredictionBatch batch, int index, int seed) {
    return seed
        ^ hashFields(
            batch.getSourceHigh(index),
            batch.getSourceLow(index),
            batch.getDestinationHigh(index),
            batch.getDestinationLow(index),
            batch.getPorts(index),
            batch.ingressIfindexes[index]);
  }

  private int hashFields(
      long sourceHigh,
      long sourceLow,
      long destinationHigh,
      long destinationLow,
      int ports,
      int ingressIfindex) {
    long addressMask =
        keyOrder.maskAddressSwap(sourceHigh, sourceLow, destinationHigh, destinationLow);
    long highSwap = (sourceHigh ^ destinationHigh) & addressMask;
    long lowSwap = (sourceLow ^ destinationLow) & addressMask;
    int sortedPorts =
        Integer.rotateLeft(ports, Short.SIZE & keyOrder.maskPortSwap(ports, addressMask));
    int hash =
        hashBytes(
            KeyField.DESTINATION_PORT.firstBit, KeyField.packPorts(sortedPorts, ingressIfindex), 6);
    if (IpAddress.isIpv4(sourceHigh ^ highSwap, sourceLow ^ lowSwap)) {
      hash ^=
          hashBytes(KeyField.SOURCE.firstBit, sourceLow ^ lowSwap, Integer.BYTES)
              ^ hashBytes(KeyField.DESTINATION.firstBit, destinationLow ^ lowSwap, Integer.BYTES);
    } else {
      hash ^=
          hashIpv6Address(KeyField.SOURCE, sourceHigh ^ highSwap, sourceLow ^ lowSwap)
              ^ hashIpv6Address(
                  KeyField.DESTINATION, destinationHigh ^ highSwap, destinationLow ^ lowSwap);
    }
    // The columns of the ports are 0 unless the function uses the ingress.
    return hash ^ columns[KeyField.getPortBit(ingressIfindex)];
  }

  private int hashIpv6Address(KeyField field, long high, long low) {
    return hashBytes(field.firstBit, low, Long.BYTES)
        ^ hashBytes(field.firstBit + Long.SIZE, high, Long.BYTES);
  }

  private int hashBytes(int firstBit, long word, int byteCount) {
    int hash = 0;
    for (int index = 0; index < byteCount; index++) {
      hash ^=
          byteHashes[
              256 * (firstBit / Byte.SIZE + index) + ((int) (word >>> (Byte.SIZE * index)) & 0xff)];
    }
    return hash;
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer
        .writeBoolean(true)
        .writeString(name)
        .writeString(keyOrder.name())
        .writeByte(width)
        .writeInt(checkMask);
    for (int column : columns) {
      writer.writeSignedVarLong(column);
    }
  }

  static LinearHash readFields(BinaryReader reader) {
    return new LinearHash(
        reader.readString(),
        KeyOrder.valueOf(reader.readString()),
        reader.readByte(),
        reader.readInt(),
        IntStream.range(0, KeyField.BIT_COUNT)
            .map(_ -> (int) reader.readSignedVarLong())
            .toArray());
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof LinearHash hash
            && hashCode == hash.hashCode
            && name.equals(hash.name)
            && keyOrder == hash.keyOrder
            && width == hash.width
            && checkMask == hash.checkMask
            && Arrays.equals(columns, hash.columns));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
