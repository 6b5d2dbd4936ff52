package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.scoring.FastLog;
import java.util.stream.IntStream;

/**
 * Tests whether a ceiling can be a flow's share of a bottleneck. Loss limits each flow by itself,
 * so the link can carry its usual load at many times the ceiling.
 */
final class SharedBottleneck {
  /** A load within this share of the usual one is unchanged. */
  private static final double MAX_LOAD_CHANGE = 0.15;

  /** Loss that lowers the throughput further, below 180 Mbit/s, also causes frequent timeouts. */
  static final double MAX_MS_PER_MEGABYTE = 45;

  /**
   * A shaper would have to be set just above the demand, and the number of its flows would then
   * wander widely. A steady ceiling's odds fall with this power of that number.
   */
  private static final double STEADY_SHAPER_EXPONENT = 2.4;

  /** The prior of a bulk transfer falls with this power of its flows. */
  private static final double BULK_FLOW_EXPONENT = 0.5;

  private SharedBottleneck() {}

  /** Returns the log odds against both unsampled bulk flows and a shaper, or 0 if either fits. */
  static double computeEvidence(AttributionInput input, LinkFault fault) {
    Impairment impairment = fault.fit().impairment();
    // Pacing also limits each flow by itself, but leaves the ACKs of the other direction alone.
    if (impairment.getValue(Parameter.VARYING_CEILING) > 0
        || impairment.getValue(Parameter.MS_PER_MEGABYTE) > MAX_MS_PER_MEGABYTE
        || impairment.getValue(Parameter.SHARE) < 1
        || impairment.getValue(Parameter.DELAY_MS) < PathImpairments.MIN_NOTABLE_DELAY_MS
        || !input.load().isComplete()) {
      return 0;
    }
    return IntStream.range(0, 2)
        .filter(direction -> impairment.scope() != (direction == 0 ? Scope.DOWN : Scope.UP))
        .mapToDouble(
            direction -> computeEvidence(input, fault, input.load().directions().get(direction)))
        .min()
        .orElseThrow();
  }

  private static double computeEvidence(
      AttributionInput input, LinkFault fault, AttributionInput.Direction direction) {
    double utilization = Congestion.estimateUtilization(input, fault, direction);
    if (direction.hasArrivalSurge()
        || Math.abs(utilization - direction.usualUtilization())
            > MAX_LOAD_CHANGE * direction.usualUtilization()) {
      return 0;
    }
    double flowsPerLink =
        fault.fit().impairment().getValue(Parameter.MS_PER_MEGABYTE) / input.getMsPerMegabyte();
    double expectedBulkRecordCount =
        Math.max(0, 1 - utilization) * flowsPerLink / input.load().samplingInterval();

    return Math.min(
        expectedBulkRecordCount + BULK_FLOW_EXPONENT * FastLog.log(Math.max(1, flowsPerLink)),
        UnsampledLoad.SHAPER_EVIDENCE
            + STEADY_SHAPER_EXPONENT
                * FastLog.log(1 + direction.usualUtilization() * flowsPerLink));
  }
}
