package io.waveline.storage.segment;

/**
 * How much a node keeps of committed windows. The oldest are deleted as soon as any limit is hit.
 *
 * @param maxAgeMs measured in window time, from the first window that is not committed
 * @param maxBytes for all segments of this node
 * @param minFreeBytes left free on the disk, for the control log and blobs
 */
public record Retention(long maxAgeMs, long maxBytes, long minFreeBytes) {
  public static final Retention DEFAULT = new Retention(3_600_000, 4L << 30, 1L << 30);
}
