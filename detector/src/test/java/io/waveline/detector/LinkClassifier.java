package io.waveline.detector;

/** Gives the tests of this package the classifier's limit. */
final class LinkClassifier {
  private LinkClassifier() {}

  static double computeMinExpectedCount(int directedLinkCount) {
    return io.waveline.detector.diagnostics.LinkClassifier.computeMinExpectedCount(
        directedLinkCount);
  }
}
