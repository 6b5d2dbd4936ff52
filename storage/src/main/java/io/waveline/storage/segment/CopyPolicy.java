package io.waveline.storage.segment;

/**
 * How messages are made redundant. Their indexes always span the zones.
 *
 * @param acrossZones whether messages must survive the loss of a zone. If false, a large enough
 *     zone keeps its own messages, which saves most of the bandwidth between zones
 */
public record CopyPolicy(boolean acrossZones, Coding coding) {
  public static final CopyPolicy DEFAULT = new CopyPolicy(true, Coding.IN_LARGE_ZONES);

  /** Returns whether a segment of {@code kind} must survive the loss of a zone. */
  boolean spansZones(SegmentKind kind) {
    return acrossZones || kind.spansZones();
  }

  /** When a segment is stored as six fragments instead of three copies. */
  public enum Coding {
    NEVER,
    /** If its origin's zone has six healthy members. */
    IN_LARGE_ZONES,
    /** If the cluster has six healthy members. */
    ALWAYS
  }
}
