package io.waveline.drain;

/** Bounds the work of assessments. An operation takes about 10 ns. */
public final class OperationBudget {
  /** The operations of reading one link of the topology or of the routes. */
  static final int LINK_VISIT_COST = 1;

  /** The operations of reading or changing the load of one link. */
  static final int LOAD_UPDATE_COST = 8;

  private final long maxCount;
  private long spentCount;

  /** Ends the assessment that is under way. */
  static final class ExhaustedException extends RuntimeException {
    ExhaustedException(long maxCount) {
      super("more than " + maxCount + " operations", null, false, false);
    }
  }

  public OperationBudget(long maxCount) {
    this.maxCount = maxCount;
  }

  public long getSpentCount() {
    return spentCount;
  }

  /** Once it has thrown, every later call throws, so nothing reads a half-built cache. */
  void spendOperations(long count) {
    if (spentCount + count >= maxCount) {
      spentCount = maxCount;
      throw new ExhaustedException(maxCount);
    }
    spentCount += count;
  }
}
