package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.BitSet;

/** Encodings of primitive arrays and bit sets for queries, summaries and the checkpoint. */
public final class Codecs {
  /** Short loops in their own methods are compiled fully within the first window. */
  private static final int CHUNK_LENGTH = 2048;

  private Codecs() {}

  public static void writeInts(BinaryWriter writer, int[] values) {
    writer.writeVarLong(values.length);
    for (int value : values) {
      writer.writeSignedVarLong(value);
    }
  }

  public static int[] readInts(BinaryReader reader) {
    int[] values = new int[reader.readVarInt()];
    for (int index = 0; index < values.length; index++) {
      values[index] = (int) reader.readSignedVarLong();
    }
    return values;
  }

  /** Writes the values without their count. */
  public static void writeFloats(BinaryWriter writer, float[] values) {
    for (float value : values) {
      writer.writeFloat(value);
    }
  }

  public static void readFloats(BinaryReader reader, float[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = reader.readFloat();
    }
  }

  /** Writes all low bytes and then all high bytes, which compresses better, without their count. */
  public static void writeShorts(BinaryWriter writer, short[] values) {
    byte[] plane = new byte[Math.min(values.length, CHUNK_LENGTH)];
    for (int shift = 0; shift < Short.SIZE; shift += Byte.SIZE) {
      for (int offset = 0; offset < values.length; offset += CHUNK_LENGTH) {
        int count = Math.min(CHUNK_LENGTH, values.length - offset);
        extractPlane(values, offset, count, shift, plane);
        writer.writeRaw(plane, 0, count);
      }
    }
  }

  public static void readShorts(BinaryReader reader, short[] target) {
    int low = reader.skipBytes(target.length);
    int high = reader.skipBytes(target.length);
    for (int offset = 0; offset < target.length; offset += CHUNK_LENGTH) {
      int end = Math.min(offset + CHUNK_LENGTH, target.length);
      joinPlanes(reader.getBuffer(), low, high, target, offset, end);
    }
  }

  private static void extractPlane(short[] values, int offset, int count, int shift, byte[] plane) {
    for (int index = 0; index < count; index++) {
      plane[index] = (byte) (values[offset + index] >> shift);
    }
  }

  private static void joinPlanes(
      byte[] data, int low, int high, short[] target, int start, int end) {
    for (int index = start; index < end; index++) {
      target[index] = (short) ((data[low + index] & 0xff) | data[high + index] << Byte.SIZE);
    }
  }

  public static void writeBitSet(BinaryWriter writer, BitSet bits) {
    writer.writeVarLong(bits.cardinality());
    int previous = 0;
    for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
      writer.writeVarLong(bit - previous);
      previous = bit;
    }
  }

  public static BitSet readBitSet(BinaryReader reader) {
    BitSet bits = new BitSet();
    int bit = 0;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      bit += reader.readVarInt();
      bits.set(bit);
    }
    return bits;
  }
}
