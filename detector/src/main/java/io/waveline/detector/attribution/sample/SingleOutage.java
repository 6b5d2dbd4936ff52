package io.waveline.detector.attribution.sample;

import java.util.ArrayList;
import java.util.List;

/** An interval in which nearly all flows that began on a link between switches stalled. */
public record SingleOutage(long fromMs, long toMs) {
  /** Exporters' clocks differ, so the bounds are uncertain by this much. */
  private static final long BOUNDARY_ERROR_MS = 600;

  /** The first timeout of a handshake (RFC 6298). */
  private static final long FIRST_TIMEOUT_MS = 1000;

  /** A flow that is acknowledged in time outweighs this many stalled flows. */
  private static final int ACKNOWLEDGED_FLOW_WEIGHT = 3;

  /** Returns the {@code outageCount} longest outages of {@code flows}, which may be empty. */
  public static List<SingleOutage> listLongest(List<LinkFlow> flows, int outageCount) {
    List<SingleOutage> outages = new ArrayList<>();
    List<LinkFlow> remainingFlows = new ArrayList<>(flows);
    while (outages.size() < outageCount) {
      SingleOutage outage = findLongest(remainingFlows);
      outages.add(outage);
      remainingFlows.removeIf(flow -> Stalls.isStalled(flow) && outage.explainsFlow(flow));
    }
    return outages;
  }

  /**
   * Returns the run of {@code flows} with most stalled and fewest acknowledged ones. A flow that
   * may have taken another link does not end a run.
   */
  private static SingleOutage findLongest(List<LinkFlow> flows) {
    SingleOutage longest = new SingleOutage(0, 0);
    double maxSum = 0;
    double sum = 0;
    long fromMs = 0;
    for (LinkFlow flow : flows) {
      if (Stalls.isStalled(flow)) {
        fromMs = sum == 0 ? flow.getExposureMs() : fromMs;
        if (++sum > maxSum) {
          maxSum = sum;
          longest = new SingleOutage(fromMs, flow.getExposureMs());
        }
      } else if (Stalls.isAcknowledged(flow)
          && !Stalls.isContinued(flow)
          && flow.crossingProbability() == 1) {
        sum = Math.max(0, sum - ACKNOWLEDGED_FLOW_WEIGHT * flow.getSampleWeight());
      }
    }
    return longest;
  }

  /**
   * Returns whether the flow ran during the outage, or during the backoff that follows it. Timeouts
   * double, so that backoff lasts up to as long as the outage, plus the first timeout.
   */
  public boolean explainsFlow(LinkFlow flow) {
    long errorMs = BOUNDARY_ERROR_MS + (long) flow.resolutionMs();
    return flow.getEndMs() >= fromMs - errorMs
        && flow.startMs() <= toMs + (toMs - fromMs) + FIRST_TIMEOUT_MS + errorMs;
  }
}
