package io.waveline.detector.attribution.sample;

import java.util.List;
import java.util.Optional;

/**
 * An interval in which flows to a host stalled and none that it sent succeeded.
 *
 * @param isOngoing whether the host has not been heard since
 */
public record Interruption(long fromMs, long toMs, boolean isOngoing) {
  /** Exporters' clocks differ, so the bounds are uncertain by this much. */
  private static final long BOUNDARY_ERROR_MS = 600;

  /**
   * Connections survive a pause of the host, so that its records span it, for at most this long.
   */
  private static final long MAX_SPANNED_MS = 30_000;

  /** A flow that the host sends or answers in time outweighs this many stalled flows. */
  private static final int SENT_FLOW_WEIGHT = 3;

  /** A host has not stopped if it began and ended this share of a run's flows within the run. */
  private static final double MAX_COMPLETED_SHARE = 0.1;

  /** Returns the run of a host link's {@code flows} with most stalled and fewest sent flows. */
  public static Optional<Interruption> findLongest(List<LinkFlow> flows) {
    List<LinkFlow> longest = List.of();
    int maxSum = 0;
    int sum = 0;
    int first = 0;
    long lastSentMs = 0;
    long lastSuccessMs = 0;
    for (int index = 0; index < flows.size(); index++) {
      LinkFlow flow = flows.get(index);
      if (Stalls.isStartedWithHost(flow)) {
        lastSentMs = Math.max(lastSentMs, flow.startMs());
      }
      if (Stalls.isStartedWithHost(flow)
          ? Stalls.isBlocked(flow) && !flow.hasTrait(LinkFlow.PACKET_SAMPLED)
          : Stalls.isStalled(flow)) {
        sum++;
      } else if ((Stalls.isStartedWithHost(flow) || Stalls.isAcknowledged(flow))
          && !Stalls.isContinued(flow)) {
        sum -= Math.round(SENT_FLOW_WEIGHT * flow.getSampleWeight());
        lastSuccessMs = flow.startMs();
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
    long completedCount =
        longest.stream().filter(flow -> isSlowTransferWithin(flow, fromMs, toMs)).count();
    if ((double) completedCount > SENT_FLOW_WEIGHT + MAX_COMPLETED_SHARE * longest.size()) {
      // The host has kept sending, however slowly.
      return Optional.empty();
    }
    boolean isSpanned =
        longest.stream()
                .filter(flow -> Stalls.isStartedWithHost(flow) && Stalls.isBlocked(flow))
                .count()
            > longest.size() / 4;
    boolean isSilent = lastSentMs <= (fromMs + toMs) / 2;
    if (!isSilent
        && (lastSuccessMs <= toMs - BOUNDARY_ERROR_MS
            || (isSpanned && toMs - fromMs > MAX_SPANNED_MS))) {
      // The host is running, and its flows have not recovered.
      return Optional.empty();
    }
    return Optional.of(
        new Interruption(fromMs, toMs, isSilent && toMs - fromMs > 2 * BOUNDARY_ERROR_MS));
  }

  private static boolean isSlowTransferWithin(LinkFlow flow, long fromMs, long toMs) {
    return Stalls.isStartedWithHost(flow)
        && Stalls.isStalled(flow)
        && !flow.hasTrait(LinkFlow.UNANSWERED | LinkFlow.CENSORED)
        && flow.startMs() > fromMs + BOUNDARY_ERROR_MS
        && flow.getEndMs() < toMs - BOUNDARY_ERROR_MS;
  }

  /** Returns whether a host that stopped for this interval accounts for the flow's being slow. */
  public boolean explainsFlow(LinkFlow flow) {
    boolean isSentWithin =
        Stalls.isStartedWithHost(flow)
            && !Stalls.isStalled(flow)
            && flow.startMs() > fromMs + BOUNDARY_ERROR_MS
            && flow.startMs() < toMs - BOUNDARY_ERROR_MS;
    return (flow.hasTrait(LinkFlow.UNANSWERED) ? flow.startMs() : flow.getEndMs())
            >= fromMs - BOUNDARY_ERROR_MS
        && flow.startMs() <= toMs + BOUNDARY_ERROR_MS
        && !isSentWithin;
  }
}
