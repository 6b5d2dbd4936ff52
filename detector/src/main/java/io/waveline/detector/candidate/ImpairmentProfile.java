package io.waveline.detector.candidate;

import io.waveline.detector.attribution.model.HealthyDuration;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.LinkSample;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How slow the sampled outliers of a link are. A failing switch, a slow service or a wrong hash
 * gives all links with the same traffic the same profile.
 */
record ImpairmentProfile(Mean logSlowdown, Mean unansweredShare) {
  private static final int MIN_FLOW_COUNT = 30;
  private static final double MIN_STANDARD_ERRORS = 3;
  private static final double MIN_UNANSWERED_SHARE = 0.3;

  /** The slowdown that one impairment gives depends on the sizes and distances of the flows. */
  private static final double MIN_SAME_TRAFFIC_FACTOR = 1.2;

  private static final double MIN_OTHER_TRAFFIC_FACTOR = 4;

  /** The variance is that of the mean. */
  record Mean(double value, double variance) {
    private static Mean create(List<LinkFlow> flows, ToDoubleFunction<LinkFlow> figure) {
      int count = flows.size();
      if (count < MIN_FLOW_COUNT) {
        return new Mean(0, Double.POSITIVE_INFINITY);
      }
      double sum = 0;
      double squareSum = 0;
      for (LinkFlow flow : flows) {
        double value = figure.applyAsDouble(flow);
        sum += value;
        squareSum += value * value;
      }
      return new Mean(sum / count, Math.max(0, squareSum - sum * sum / count) / count / count);
    }

    private boolean differsFrom(Mean other, double minDifference) {
      return Math.abs(value - other.value)
          > minDifference + MIN_STANDARD_ERRORS * Math.sqrt(variance + other.variance);
    }
  }

  static ImpairmentProfile create(LinkSample sample, Observation observation) {
    List<LinkFlow> flows =
        sample.listFlows().stream()
            .filter(flow -> flow.hasTrait(LinkFlow.OUTLIER) && flow.crossingProbability() == 1)
            .toList();
    return new ImpairmentProfile(
        Mean.create(flows, flow -> FastLog.log(computeSlowdown(flow, observation))),
        Mean.create(flows, flow -> flow.hasTrait(LinkFlow.UNANSWERED) ? 1 : 0));
  }

  private static double computeSlowdown(LinkFlow flow, Observation observation) {
    float tailMs = new HealthyDuration(flow, observation.peers()::findDistribution).findTailMs();
    return Math.max(1, flow.durationMs() / tailMs);
  }

  boolean differsFrom(ImpairmentProfile other, boolean hasSameTraffic) {
    return unansweredShare.differsFrom(other.unansweredShare, MIN_UNANSWERED_SHARE)
        || logSlowdown.differsFrom(
            other.logSlowdown,
            FastLog.log(hasSameTraffic ? MIN_SAME_TRAFFIC_FACTOR : MIN_OTHER_TRAFFIC_FACTOR));
  }
}
