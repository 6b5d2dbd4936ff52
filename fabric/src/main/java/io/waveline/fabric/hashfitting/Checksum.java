package io.waveline.fabric.hashfitting;

import java.util.ArrayList;
import java.util.List;

/** The linear part of a CRC. An XOR fold is the CRC whose polynomial is x^width + 1. */
final class Checksum {
  /** Above the length of the longest {@link KeyLayout}. */
  static final int MAX_BYTE_COUNT = 64;

  static final List<Checksum> ALL = listChecksums();

  final String name;
  final int width;

  /** Element 256 * n + b is the checksum of byte b followed by n zero bytes. */
  private final int[] byteHashes = new int[MAX_BYTE_COUNT * 256];

  private Checksum(String name, int width, long polynomial, boolean isReflected) {
    this.name = isReflected ? "reflected " + name : name;
    this.width = width;
    int repeater = Integer.divideUnsigned(-1, (int) ((1L << width) - 1));
    long register = polynomial;
    for (int bit = 0; bit < MAX_BYTE_COUNT * Byte.SIZE; bit++) {
      int column = (int) register * repeater;
      int bitInByte = isReflected ? 7 - bit % Byte.SIZE : bit % Byte.SIZE;
      for (int value = 0; value < 256; value++) {
        if ((value >> bitInByte & 1) != 0) {
          byteHashes[bit / Byte.SIZE * 256 + value] ^=
              isReflected ? Integer.reverse(column) : column;
        }
      }
      register <<= 1;
      register ^= (register >>> width) * (1L << width | polynomial);
    }
  }

  /**
   * Returns the checksum, repeated to 32 bits, of {@code value} before {@code offset} zero bytes.
   */
  int hashByte(int value, int offset) {
    return byteHashes[256 * offset + value];
  }

  private static List<Checksum> listChecksums() {
    List<Checksum> checksums = new ArrayList<>();
    for (boolean isReflected : new boolean[] {true, false}) {
      checksums.add(new Checksum("CRC-32", 32, 0x04c11db7L, isReflected));
      checksums.add(new Checksum("CRC-32C", 32, 0x1edc6f41L, isReflected));
      checksums.add(new Checksum("CRC-32K", 32, 0x741b8cd7L, isReflected));
      checksums.add(new Checksum("CRC-32Q", 32, 0x814141abL, isReflected));
      checksums.add(new Checksum("CRC-16-CCITT", 16, 0x1021, isReflected));
      checksums.add(new Checksum("CRC-16-BISYNC", 16, 0x8005, isReflected));
      checksums.add(new Checksum("CRC-16-DNP", 16, 0x3d65, isReflected));
      checksums.add(new Checksum("CRC-16-T10", 16, 0x8bb7, isReflected));
    }
    for (int width : new int[] {32, 16, 8}) {
      checksums.add(new Checksum("XOR-" + width, width, 1, false));
    }
    return List.copyOf(checksums);
  }
}
