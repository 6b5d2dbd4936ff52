package io.waveline.fabric.routes;

import io.waveline.common.InvalidInputException;
import java.util.function.LongSupplier;

/**
 * Refuses routes before they exhaust the heap. Measuring them visits all that they do not share, so
 * it is repeated only when they may have grown past the limit.
 */
public final class RouteMemoryLimit {
  /** A route that shares nothing with another table has a leaf and a branch. */
  public static final long MAX_ROUTE_BYTES = 2 * PrefixSetCodec.NODE_BYTES;

  private final String description;
  private final long limitBytes;
  private long remainingBytes;

  /** {@code description} is the subject of the refusal. */
  public RouteMemoryLimit(String description, long limitBytes) {
    this.description = description;
    this.limitBytes = limitBytes;
    remainingBytes = limitBytes;
  }

  /** Throws {@link InvalidInputException} if {@code measureBytes} exceeds the limit. */
  public void recordGrowth(long maxAddedBytes, LongSupplier measureBytes) {
    remainingBytes -= maxAddedBytes;
    if (remainingBytes >= 0) {
      return;
    }
    long usedBytes = measureBytes.getAsLong();
    if (usedBytes > limitBytes) {
      throw new InvalidInputException(
          ("%s need over %d MiB, which is the limit for this process's heap, because the tables"
                  + " share too few prefixes, next hops or times; raise -Xmx, or divide the fabric"
                  + " between feeds")
              .formatted(description, limitBytes >> 20));
    }
    remainingBytes = Math.max(limitBytes / 8, limitBytes - usedBytes);
  }
}
