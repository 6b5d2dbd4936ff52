package io.waveline.analysis.detection.attribution.sample;

import java.util.List;
import java.util.Optional;

/**
 * An interval in which flows to a host stalled and the host started none.
 *
 * @param isOngoing whether the host has not been heard since
 */
public record Interruption(long fromMs, long toMs, boolean isOngoing) {
  /** Exporters' clocks differ, so the bounds are uncertain by this much. */
  private static final long BOUNDARY_ERROR_MS = 600;

  /** A record that the host sends outweighs this many stalled flows. */
  private static final int SENT_FLOW_WEIGHT = 3;

  /** A slow flow counts as stalled from TCP's usual minimum timeout on. */
  private static final float MIN_STALL_MS = 200;

  /** Returns the run of a host link's {@code flows} with most stalled and fewest sent flows. */
  public static Optional<Interruption> findLongest(List<LinkFlow> flows) {
    List<LinkFlow> longest = List.of();
    int maxSum = 0;
    int sum = 0;
    int first = 0;
    long lastSentMs = 0;
    for (int index = 0; index < flows.size(); index++) {
      LinkFlow flow = flows.get(index);
      if (isStartedWithHost(flow)) {
        sum -= SENT_FLOW_WEIGHT;
        lastSentMs = Math.max(lastSentMs, flow.startMs());
      } else if (flow.hasTrait(LinkFlow.UNANSWERED)
          || (flow.hasTrait(LinkFlow.OUTLIER) && flow.durationMs() >= MIN_STALL_MS)) {
        sum++;
      }
      if (sum <= 0) {
        sum = 0;
        first = index + 1;
      } else if (sum > maxSum) {
        maxSum = sum;
        longest = flows.subList(first, index + 1);
      }
    }
    if (maxSum <= SENT_FLOW_WEIGHT) {
      return Optional.empty();
    }
    long fromMs = longest.getFirst().getExposureMs();
    long toMs = longest.getLast().getExposureMs();
    return Optional.of(
        new Interruption(
            fromMs,
            toMs,
            lastSentMs <= (fromMs + toMs) / 2 && toMs - fromMs > 2 * BOUNDARY_ERROR_MS));
  }

  /** A late answer shows that the host was running at the flow's end, but not at its start. */
  private static boolean isStartedWithHost(LinkFlow flow) {
    return flow.hasTrait(LinkFlow.SENT_BY_HOST) && !flow.hasTrait(LinkFlow.ANSWERED_LATE);
  }

  /** Returns whether a host that stopped for this interval accounts for the flow's being slow. */
  public boolean explainsFlow(LinkFlow flow) {
    boolean isSentWithin =
        isStartedWithHost(flow)
            && flow.startMs() > fromMs + BOUNDARY_ERROR_MS
            && flow.startMs() < toMs - BOUNDARY_ERROR_MS;
    return (flow.hasTrait(LinkFlow.UNANSWERED) ? flow.startMs() : flow.getEndMs())
            >= fromMs - BOUNDARY_ERROR_MS
        && flow.startMs() <= toMs + BOUNDARY_ERROR_MS
        && !isSentWithin;
  }
}
