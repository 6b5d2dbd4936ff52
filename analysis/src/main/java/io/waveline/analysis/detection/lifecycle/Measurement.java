package io.waveline.analysis.detection.lifecycle;

import io.waveline.analysis.detection.localization.Location;
import io.waveline.analysis.detection.policy.FaultEvidence.Source;
import io.waveline.analysis.verdict.Evidence;

/**
 * A fault that the switches' own counts locate, in place of the paths of the slow flows.
 *
 * @param isTraced whether the location also rests on the stated hashes and routes
 */
public record Measurement(
    Source source, Location location, boolean isTraced, int direction, Evidence counts) {}
