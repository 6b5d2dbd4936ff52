package io.waveline.flow;

import io.waveline.common.LittleEndian;

/**
 * Appends bits to an array, lowest first. It overwrites up to 8 bytes after the last one. In the
 * method that creates it, the JIT compiler keeps its state in registers.
 */
final class BitWriter {
  private final byte[] buffer;
  private int position;
  private long pendingBits;

  BitWriter(byte[] buffer, int offset) {
    this.buffer = buffer;
    position = Byte.SIZE * offset;
  }

  /** Appends {@code value}, which must fit {@code width} bits, 0 to 64. */
  void writeBits(long value, int width) {
    if (width > MessageLayout.MAX_SINGLE_ACCESS_BITS) {
      writeShortRun(value & 0xff, Byte.SIZE);
      value >>>= Byte.SIZE;
      width -= Byte.SIZE;
    }
    writeShortRun(value, width);
  }

  /** Appends at most {@link MessageLayout#MAX_SINGLE_ACCESS_BITS} bits. */
  void writeShortRun(long value, int width) {
    long bits = pendingBits | value << (position & 7);
    LittleEndian.putLong(buffer, position >>> 3, bits);
    pendingBits = bits >>> (((position & 7) + width) & ~7);
    position += width;
  }

  /** Returns the offset after the last byte that holds a written bit. */
  int getEndOffset() {
    return (position + 7) >>> 3;
  }
}
