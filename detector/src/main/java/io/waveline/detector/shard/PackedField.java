package io.waveline.detector.shard;

/**
 * A narrow counter in a word that holds several, so that one addition updates them all. Its highest
 * bit is a carry, which must be cleared before the next addition.
 */
record PackedField(int shift, int width) {
  /** Returns the field of {@code nextWidth} bits above this one. */
  PackedField createNext(int nextWidth) {
    return new PackedField(shift + width, nextWidth);
  }

  /** Returns the value of the carry, which is also the largest allowed increment. */
  long getCarryValue() {
    return 1L << (width - 1);
  }

  long getCarryBit() {
    return packValue(getCarryValue());
  }

  long packValue(long value) {
    return value << shift;
  }

  long unpackValue(long word) {
    return word >>> shift & ((1L << width) - 1);
  }
}
