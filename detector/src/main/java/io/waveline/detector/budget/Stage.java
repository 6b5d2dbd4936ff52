package io.waveline.detector.budget;

/**
 * The stages of a window whose work depends on its flows, and the most operations of each. An
 * operation takes 7 to 25 ns of one core (journal/decisions/bounded-inference.md).
 */
public enum Stage {
  /** Links that enter or stay on the watchlist. */
  CANDIDATES(20_000_000),
  /** The pairs of a fetched outlier and a candidate that it may cross. */
  EVIDENCE(150_000_000),
  /** The fits that select the causes. They run on one thread. */
  SELECTION(50_000_000),
  /** The fits of alternative links in place of a candidate. */
  ALTERNATIVES(200_000_000),
  /** The tests of a candidate's sibling links. */
  SIBLINGS(100_000_000),
  /** The flows that are added to the samples of suspects. */
  SAMPLES(100_000_000),
  /** The suspects whose location is checked and decided. About a fifth runs on one thread. */
  DECISIONS(200_000_000),
  /** The fits of competing causes to the samples. */
  ATTRIBUTION(400_000_000),
  /** The links whose missing traffic or missing share of a bundle is located. */
  SWITCH_EVIDENCE(50_000_000),
  /** The fits of links to the lossy flows among sampled headers. */
  SAMPLED_LOSS(100_000_000),
  /** The fits of links and switches to packet deficits. */
  DEFICITS(100_000_000),
  /** The drain advice for new alarms and explained links. It runs on one thread. */
  DRAIN_ADVICE(50_000_000),
  /** The explanations of links in the verdict. */
  REPORTS(50_000_000);

  public final long maxOperationCount;

  Stage(long maxOperationCount) {
    this.maxOperationCount = maxOperationCount;
  }
}
