package io.waveline.detector.conclusion;

import io.waveline.detector.localization.Location;

/**
 * A certain impairment, and the links that may have it.
 *
 * @param canAlarm whether it is a link fault of exactly the candidate's link, in a complete window
 */
public record LocatedConclusion(Conclusion conclusion, Location location, boolean canAlarm) {
  public LocatedConclusion withDescription(String description) {
    return new LocatedConclusion(conclusion.withDescription(description), location, canAlarm);
  }
}
