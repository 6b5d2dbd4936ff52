package io.waveline.common;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Reads what {@link BinaryWriter} wrote. Malformed data throws {@link InvalidInputException}. */
public final class BinaryReader {
  private final byte[] data;
  private final int limit;
  private int position;

  public BinaryReader(byte[] data) {
    this(data, 0, data.length);
  }

  public BinaryReader(byte[] data, int offset, int length) {
    this.data = data;
    this.position = Objects.checkFromIndexSize(offset, length, data.length);
    this.limit = offset + length;
  }

  /** Reads a version byte and refuses any version of {@code formatName} but {@code expected}. */
  public BinaryReader requireVersion(String formatName, int expected) {
    int version = readByte();
    if (version != expected) {
      throw new InvalidInputException(
          "unsupported %s format version %d; this release reads version %d"
              .formatted(formatName, version, expected));
    }
    return this;
  }

  /** Reads a version byte of {@code formatName}, from {@code oldest} to {@code newest}. */
  public int readVersion(String formatName, int oldest, int newest) {
    int version = readByte();
    if (version < oldest || version > newest) {
      throw new InvalidInputException(
          "unsupported %s format version %d".formatted(formatName, version));
    }
    return version;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return data[skipBytes(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return LittleEndian.getInt(data, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return LittleEndian.getLong(data, skipBytes(Long.BYTES));
  }

  public float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = data[skipBytes(1)];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new InvalidInputException("varint before offset " + position + " exceeds 10 bytes");
  }

  /** Reads a varint in the range 0 to {@link Integer#MAX_VALUE}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value >>> 31 != 0) {
      throw new InvalidInputException(
          "varint " + value + " before offset " + position + " exceeds 31 bits");
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] readBytes() {
    int offset = skipBytes(readVarInt());
    return Arrays.copyOfRange(data, offset, position);
  }

  public String readString() {
    int length = readVarInt();
    return new String(data, skipBytes(length), length, StandardCharsets.UTF_8);
  }

  public <T> List<T> readList(Function<BinaryReader, T> decoder) {
    int count = readVarInt();
    // Malformed data must not allocate more than its own size.
    List<T> elements = new ArrayList<>(Math.min(count, getRemaining() / Integer.BYTES));
    for (int remaining = count; remaining > 0; remaining--) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  /** Advances by {@code byteCount} and returns the offset of the first skipped byte. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw createTruncationError(byteCount);
    }
    int offset = position;
    position += byteCount;
    return offset;
  }

  /** Returns the array to which positions and the offsets of {@link #skipBytes} refer. */
  public byte[] getBuffer() {
    return data;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  private InvalidInputException createTruncationError(int byteCount) {
    return new InvalidInputException(
        "truncated data: expected %d bytes at offset %d, found %d"
            .formatted(byteCount, position, getRemaining()));
  }
}
