package io.waveline.detector.sampling;

/**
 * Loss on one directed link during a span of the retained windows, which is inclusive.
 *
 * @param sackShare the share of the ACKs to which it adds a SACK block
 * @param logRatio the log-likelihood ratio of the weighted flows, given the other causes
 */
record LossCause(
    int directedLink, int firstWindow, int lastWindow, double sackShare, double logRatio) {
  boolean containsWindow(int window) {
    return window >= firstWindow && window <= lastWindow;
  }

  int countWindows() {
    return lastWindow - firstWindow + 1;
  }
}
