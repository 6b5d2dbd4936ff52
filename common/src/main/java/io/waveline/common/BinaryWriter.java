package io.waveline.common;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/**
 * A growable buffer of little-endian values and LEB128 varints, read back by {@link BinaryReader}.
 * Byte arrays, strings and lists are prefixed with their length as a varint.
 */
public final class BinaryWriter {
  private byte[] buffer;
  private int size;

  public BinaryWriter() {
    this(64);
  }

  public BinaryWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public BinaryWriter writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public BinaryWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public BinaryWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    LittleEndian.putInt(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public BinaryWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LittleEndian.putLong(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public BinaryWriter writeFloat(float value) {
    return writeInt(Float.floatToIntBits(value));
  }

  public BinaryWriter writeDouble(double value) {
    return writeLong(Double.doubleToLongBits(value));
  }

  /** Writes {@code value} as an unsigned varint. */
  public BinaryWriter writeVarLong(long value) {
    ensureCapacity(10);
    while ((value & ~0x7fL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
    return this;
  }

  /** Writes {@code value} as a zigzag varint. */
  public BinaryWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes without a length prefix. */
  public BinaryWriter writeRaw(byte[] data, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(data, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes all of {@code data} without a length prefix. */
  public BinaryWriter writeRaw(byte[] data) {
    return writeRaw(data, 0, data.length);
  }

  public BinaryWriter writeBytes(byte[] data) {
    return writeVarLong(data.length).writeRaw(data, 0, data.length);
  }

  public BinaryWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public <T> BinaryWriter writeList(Collection<T> elements, BiConsumer<T, BinaryWriter> encoder) {
    writeVarLong(elements.size());
    if (!elements.isEmpty()) {
      elements.forEach(element -> encoder.accept(element, this));
    }
    return this;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Returns the backing array, of which {@link #size} bytes are valid until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), 2 * buffer.length));
    }
  }
}
