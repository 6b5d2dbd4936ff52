package io.waveline.consensus.peer;

/**
 * The ids that tell apart the histories of one {@code cluster_id}: each founding and each restore
 * starts a new history. An id is negative if it was given to a history that began without one.
 */
public final class HistoryIds {
  /** The id on a disk that has applied no entry, and may join any history. */
  public static final long NONE = 0;

  /** The id on a disk with a log of format 2 or 3, until it applies the entry that assigns one. */
  public static final long UNASSIGNED = -1;

  private HistoryIds() {}

  /** Returns an id other than {@link #NONE} and {@link #UNASSIGNED}. */
  public static long createId(long randomBits, boolean beganWithoutId) {
    long magnitude = (randomBits >>> 2) + 2;
    return beganWithoutId ? -magnitude : magnitude;
  }

  /** Returns whether two ids other than {@link #NONE} can denote the same history. */
  static boolean areCompatible(long firstId, long secondId) {
    return firstId == secondId || Math.max(firstId, secondId) == UNASSIGNED;
  }
}
