package io.waveline.detector.attribution.model;

/**
 * The arrays that the evaluation of an impairment overwrites. Each search has its own, so searches
 * on the same flows can run concurrently and share all other columns.
 */
final class FitBuffers {
  /** The column of the impaired durations. */
  final float[][] durations;

  /** The probabilities of the outcomes, and of not being in the slow tail. */
  final float[] probabilities;

  final float[] headShares;
  final float[] blockedMask;

  /** The timeout parameters to which the next two fields belong. Most search steps keep them. */
  Impairment timeoutImpairment = Impairment.NONE;

  final float[] timeoutShares;
  final float[][] repeatedTimedOut;
  final float[] waitsMs;
  final float[] repeatedMask;

  FitBuffers(DurationColumns columns) {
    durations = columns.allocateColumn();
    probabilities = columns.allocateVector();
    headShares = columns.allocateVector();
    blockedMask = columns.allocateVector();
    timeoutShares = columns.allocateVector();
    repeatedTimedOut = columns.allocateColumn();
    waitsMs = columns.allocateVector();
    repeatedMask = columns.allocateVector();
  }
}
