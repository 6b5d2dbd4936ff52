package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Encodings of primitive arrays and bit sets for queries, summaries and the checkpoint. */
public final class Codecs {
  /** Short loops in their own methods are compiled fully within the first window. */
  private static final int CHUNK_LENGTH = 2048;

  private static final long LOW_BYTES = 0x00ff00ff00ff00ffL;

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

  /** Writes the values without their count. */
  public static void writeDoubles(BinaryWriter writer, double[] values) {
    for (double value : values) {
      writer.writeDouble(value);
    }
  }

  /** Fills {@code target} and returns it. */
  public static double[] readDoubles(BinaryReader reader, double[] target) {
    Arrays.setAll(target, _ -> reader.readDouble());
    return target;
  }

  /** Writes all low bytes and then all high bytes, which compresses better, without their count. */
  public static void writeShorts(BinaryWriter writer, short[] values) {
    byte[] plane = new byte[computePlaneLength(values.length)];
    byte[] chunk = new byte[2 * plane.length];
    ShortBuffer view = viewShorts(chunk);
    for (int shift = 0; shift < Short.SIZE; shift += Byte.SIZE) {
      for (int offset = 0; offset < values.length; offset += CHUNK_LENGTH) {
        int count = Math.min(CHUNK_LENGTH, values.length - offset);
        view.put(0, values, offset, count);
        extractPlane(chunk, count, shift, plane);
        writer.writeRaw(plane, 0, count);
      }
    }
  }

  public static void readShorts(BinaryReader reader, short[] target) {
    int low = reader.skipBytes(target.length);
    int high = reader.skipBytes(target.length);
    byte[] lowPlane = new byte[computePlaneLength(target.length)];
    byte[] highPlane = new byte[lowPlane.length];
    byte[] chunk = new byte[2 * lowPlane.length];
    ShortBuffer view = viewShorts(chunk);
    for (int offset = 0; offset < target.length; offset += CHUNK_LENGTH) {
      int count = Math.min(CHUNK_LENGTH, target.length - offset);
      System.arraycopy(reader.getBuffer(), low + offset, lowPlane, 0, count);
      System.arraycopy(reader.getBuffer(), high + offset, highPlane, 0, count);
      joinPlanes(lowPlane, highPlane, count, chunk);
      view.get(0, target, offset, count);
    }
  }

  /** Takes one byte of each of {@code count} little-endian values, eight at a time. */
  private static void extractPlane(byte[] values, int count, int shift, byte[] plane) {
    for (int index = 0; index < count; index += Long.BYTES) {
      long first = Long.compress(LittleEndian.getLong(values, 2 * index) >>> shift, LOW_BYTES);
      long second =
          Long.compress(LittleEndian.getLong(values, 2 * index + Long.BYTES) >>> shift, LOW_BYTES);
      LittleEndian.putLong(plane, index, first | second << Integer.SIZE);
    }
  }

  private static void joinPlanes(byte[] low, byte[] high, int count, byte[] values) {
    for (int index = 0; index < count; index += Integer.BYTES) {
      LittleEndian.putLong(
          values,
          2 * index,
          Long.expand(LittleEndian.getInt(low, index), LOW_BYTES)
              | Long.expand(LittleEndian.getInt(high, index), ~LOW_BYTES));
    }
  }

  /** Returns the length of a chunk's plane, in whole words. */
  private static int computePlaneLength(int valueCount) {
    return Math.ceilDiv(Math.min(valueCount, CHUNK_LENGTH), Long.BYTES) * Long.BYTES;
  }

  private static ShortBuffer viewShorts(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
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
