package io.waveline.storage.segment;

/**
 * How messages are made redundant. Their indexes always span the zones.
 *
 * @param acrossZones spreads copies over the zones, so that `verify` survives the loss of one. It
 *     is off by default because it sends every record to other sites; turn it on if the zones are
 *     halls of one site (journal/decisions/site-local-copies.md)
 */
public record CopyPolicy(boolean acrossZones, Coding coding) {
  /** When a segment is stored as six fragments instead of three copies. */
  public enum Coding {
    NEVER,
    /** If its origin's zone has six healthy members. */
    IN_LARGE_ZONES,
    /** If the cluster has six healthy members. */
    ALWAYS
  }
}
