package io.waveline.evaluation.reference;

import java.util.List;

/**
 * A bound on what any method can name. It knows the true paths and the healthy distributions, but
 * not where or when the faults are.
 */
interface Oracle {
  /**
   * Adds one complete window and returns the links that it names.
   *
   * @param unharmedTotals by level, the window's records that no fault touched
   */
  List<Integer> addWindow(ScoredRecords records, long[] unharmedTotals);
}
