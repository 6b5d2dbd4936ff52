package io.waveline.fabric.hashing;

/**
 * The bits of a hash that a switch uses: the low {@code width} bits after an optional reversal and
 * a right rotation by {@code shift}.
 */
public record BitWindow(boolean isReversed, int shift, int width) {
  public long extractValue(int hash) {
    return Integer.rotateRight(isReversed ? Integer.reverse(hash) : hash, shift)
        & ((1L << width) - 1);
  }

  /** Returns the hash that has {@code value} in this window and no other bit. */
  public int depositValue(long value) {
    int rotated = Integer.rotateLeft((int) value, shift);
    return isReversed ? Integer.reverse(rotated) : rotated;
  }
}
