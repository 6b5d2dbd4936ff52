package io.waveline.consensus;

/**
 * A period of log time. Log time is part of the log, so all nodes agree on whether a command came
 * before a lease's expiry, however long any of them was paused.
 */
public record Lease(long expiryLogTimeMs) {
  /** The duration of the lease on a replicated blob. */
  public static final long DURATION_MS = 60_000;

  public static final Lease UNLIMITED = new Lease(Long.MAX_VALUE);

  /** Returns the part of time that both leases cover. */
  public Lease intersect(Lease other) {
    return expiryLogTimeMs <= other.expiryLogTimeMs ? this : other;
  }
}
