package io.waveline.detector.conclusion;

import io.waveline.detector.localization.Location;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.window.verdict.Evidence;

/**
 * A fault that the switches' own counts locate, in place of the paths of the slow flows.
 *
 * @param isTraced whether the location also rests on the stated hashes and routes
 * @param lossRate the share of the packets that a later switch lacks, or 0
 */
public record Measurement(
    Source source,
    Location location,
    boolean isTraced,
    int direction,
    Evidence counts,
    double lossRate) {
  public Measurement(
      Source source, Location location, boolean isTraced, int direction, Evidence counts) {
    this(source, location, isTraced, direction, counts, 0);
  }
}
