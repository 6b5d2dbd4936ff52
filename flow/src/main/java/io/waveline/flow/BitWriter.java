package io.waveline.flow;

import io.waveline.common.LittleEndian;

/** Appends bits to an array, lowest first. It overwrites up to 8 bytes after the last one. */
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

  /** Appends three values, with one store if they are narrow. */
  void writeBits(
      long first, int firstWidth, long second, int secondWidth, long third, int thirdWidth) {
    int width = firstWidth + secondWidth + thirdWidth;
    if (width <= MessageLayout.MAX_SINGLE_ACCESS_BITS) {
      writeShortRun(first | (second | third << secondWidth) << firstWidth, width);
    } else {
      writeBits(first, firstWidth);
      writeBits(second, secondWidth);
      writeBits(third, thirdWidth);
    }
  }

  /** Returns the offset after the last byte that holds a written bit. */
  int getEndOffset() {
    return (position + 7) >>> 3;
  }

  /** Appends at most {@link MessageLayout#MAX_SINGLE_ACCESS_BITS} bits. */
  void writeShortRun(long value, int width) {
    pendingBits = storeRun(buffer, position, pendingBits, value, width);
    position += width;
  }

  /**
   * Does {@link #writeShortRun} at bit {@code position}, for a loop that keeps the state in local
   * variables. Returns the bits of the last incomplete byte, which are the next {@code
   * pendingBits}.
   */
  static long storeRun(byte[] buffer, int position, long pendingBits, long value, int width) {
    long bits = pendingBits | value << (position & 7);
    LittleEndian.putLong(buffer, position >>> 3, bits);
    return bits >>> (((position & 7) + width) & ~7);
  }
}
