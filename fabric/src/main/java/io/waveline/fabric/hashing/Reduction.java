package io.waveline.fabric.hashing;

/** How a switch reduces the value of a {@link BitWindow} to a slot of its member table. */
public enum Reduction {
  /** The remainder of a division by the member count. */
  MODULO,
  /** An equal range of values for each member (RFC 2992). */
  THRESHOLD,
  /** A slot for each value, which may hold any member, as in resilient hashing. */
  BUCKETS;

  public int reduceValue(long value, int width, int memberCount) {
    return switch (this) {
      case MODULO -> Integer.remainderUnsigned((int) value, memberCount);
      case THRESHOLD -> (int) ((value * memberCount) >>> width);
      case BUCKETS -> (int) value;
    };
  }
}
