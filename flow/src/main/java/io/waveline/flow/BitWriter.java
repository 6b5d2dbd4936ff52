package io.waveline.flow;

import io.waveline.common.LittleEndian;

/** Appends bits to an array, lowest first. It overwrites up to 8 bytes after the last one. */
final class BitWriter {
  private final byte[] buffer;
  private int offset;
  private long pendingBits;
  private int pendingCount;

  BitWriter(byte[] buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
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
    return offset + ((pendingCount + 7) >>> 3);
  }

  /** Appends at most {@link MessageLayout#MAX_SINGLE_ACCESS_BITS} bits. */
  void writeShortRun(long value, int width) {
    long bits = pendingBits | value << pendingCount;
    int bitCount = pendingCount + width;
    LittleEndian.putLong(buffer, offset, bits);
    offset += bitCount >>> 3;
    pendingBits = bits >>> (bitCount & ~7);
    pendingCount = bitCount & 7;
  }
}
