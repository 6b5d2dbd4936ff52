package io.waveline.analysis.detection.attribution.causes;

import io.waveline.analysis.detection.attribution.model.FlowSelection;
import io.waveline.analysis.detection.attribution.model.Harm;
import io.waveline.analysis.detection.attribution.model.Parameter;
import io.waveline.analysis.detection.scoring.FastLog;

/** Tests whether the flows beside a slow service show that a link's fault has ended. */
public final class RepairEvidence {
  /** A fault that blocks flows or is intermittent may hurt only this share of them over time. */
  private static final double MIN_ACTIVE_SHARE = 0.1;

  private RepairEvidence() {}

  /** Returns whether {@code flows} would have shown {@code harm}, and show no fault at all. */
  public static boolean isRepaired(FlowSelection flows, Harm harm) {
    double exposure =
        harm.isIntermittent() || harm.getValue(Parameter.BLOCKING) > 0
            ? Math.min(1, MIN_ACTIVE_SHARE / harm.getValue(Parameter.SHARE))
            : 1;
    return flows.scaleExposures(_ -> exposure).computeSteadyEvidence(harm)
            <= -FastLog.log(Cause.MIN_ODDS)
        && !(flows.hasExcessOutliers() && LinkFault.fitFlows(flows).isEvident());
  }
}
