package io.waveline.cluster.pipeline.tree;

/** Weighs the fixed cost of a window's workers against the time that each takes. */
final class WorkerCounts {
  private static final long MIN_WORKER_BYTES = 4 << 20;

  /** A worker's tables and summary grow with the fabric, and cost as much as this much input. */
  private static final long FIXED_BYTES_PER_LINK = 12;

  private static final int PREFERRED_INPUT_TO_FIXED_COST_RATIO = 4;

  /** Longer work delays the step whenever it cannot overlap the previous one. */
  private static final long MAX_WORKER_MS = 1_500;

  private WorkerCounts() {}

  /**
   * Returns the number of workers for {@code byteCount} bytes of messages, or 0 if they are few.
   *
   * @param workMs their estimated time on one thread, or 0 if it is unknown
   */
  static long selectWorkerCount(long byteCount, int linkCount, long workMs) {
    long preferredBytes =
        Math.max(
            MIN_WORKER_BYTES,
            PREFERRED_INPUT_TO_FIXED_COST_RATIO * FIXED_BYTES_PER_LINK * linkCount);
    // The square root balances the fixed cost of all workers against the time of each.
    long balancedCount =
        (long) Math.ceil(Math.sqrt((double) Math.floorDiv(byteCount, preferredBytes)));
    // workMs includes the fixed cost, so without this limit more workers would lead to yet more.
    long affordableCount =
        Math.ceilDiv(PREFERRED_INPUT_TO_FIXED_COST_RATIO * byteCount, preferredBytes);
    return Math.max(balancedCount, Math.min(Math.ceilDiv(workMs, MAX_WORKER_MS), affordableCount));
  }
}
