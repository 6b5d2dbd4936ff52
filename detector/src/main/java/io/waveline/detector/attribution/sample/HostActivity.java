package io.waveline.detector.attribution.sample;

import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.GroupKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.function.Predicate;

/**
 * Tests whether a host kept running during the outages of its link. A paused host starts no flows.
 * Those that a running host starts are either metered during the outage, or first metered when they
 * are retransmitted after it, in addition to the usual flows of that time.
 */
public final class HostActivity {
  /** The first retransmission timeouts of a SYN (RFC 6298) and of a request (Linux). */
  private static final long HANDSHAKE_TIMEOUT_MS = 1000;

  private static final long REQUEST_TIMEOUT_MS = 200;

  /** A tunnel hides the roles, so the host is taken to start this share of its flows. */
  private static final double TUNNELED_CLIENT_SHARE = 0.5;

  /** A stalled flow that starts this soon after an outage's first may precede the outage. */
  private static final long BOUNDARY_ERROR_MS = 100;

  /** The share of a paused host's flows that seems to start in a pause, by a wrong time or role. */
  private static final double STRAY_SHARE = 0.03;

  /** A host that is the client of a lower share of its flows is judged by its answers. */
  private static final double MIN_CLIENT_SHARE = 0.1;

  /** The points at which the rate of retransmissions is evaluated between two flows. */
  private static final int INTEGRATION_POINT_COUNT = 4;

  private record Span(long fromMs, long toMs) {}

  /** A successful flow, and the time since the previous one. No outage lies between them. */
  private record Arrival(LinkFlow flow, long gapMs) {}

  private final List<Span> outages = new ArrayList<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<LinkFlow> stalledFlows = new ArrayList<>();

  /** {@code flows} are those of a host link, in order of {@link LinkFlow#getExposureMs}. */
  public HostActivity(List<LinkFlow> flows) {
    List<LinkFlow> run = new ArrayList<>();
    long previousMs = Long.MAX_VALUE;
    for (LinkFlow flow : flows) {
      if (Stalls.isContinued(flow)) {
        continue;
      }
      if (Stalls.isStalled(flow)) {
        run.add(flow);
      } else if (Stalls.isShort(flow) && Stalls.hasSucceeded(flow)) {
        if (isOutage(run)) {
          // This flow defines the outage's end, so its time shows no retransmission.
          addOutage(run, previousMs, flow.startMs());
        } else if (previousMs <= flow.startMs()) {
          arrivals.add(new Arrival(flow, flow.startMs() - previousMs));
        }
        run.clear();
        previousMs = flow.startMs();
      }
    }
    if (isOutage(run)) {
      addOutage(run, previousMs, run.getLast().startMs());
    }
  }

  /** Returns the log-likelihood ratio of a running host over a paused one, in nats. */
  public double computeEvidence() {
    return Math.max(computeMeteredEvidence(), computeRetryEvidence());
  }

  /** Returns whether {@code run}, of consecutive stalled flows, is an outage. */
  private static boolean isOutage(List<LinkFlow> run) {
    return run.size() > 1 || run.stream().anyMatch(Stalls::isBlocked);
  }

  /** Only the clients' flows show a stall, so a bound is nearer to the successful flow. */
  private static long estimateBoundMs(long successMs, long stallMs) {
    return successMs + (stallMs - successMs) / 3;
  }

  /** Adds the outage between two successful flows. */
  private void addOutage(List<LinkFlow> run, long previousMs, long nextMs) {
    long fromMs = run.getFirst().startMs();
    outages.add(
        new Span(
            estimateBoundMs(Math.min(previousMs, fromMs), fromMs),
            estimateBoundMs(nextMs, run.getLast().startMs())));
    // A peer's retransmissions on a connection that the host opened earlier show nothing.
    run.stream()
        .filter(flow -> flow.startMs() > fromMs + BOUNDARY_ERROR_MS)
        .filter(
            flow ->
                !flow.hasTrait(LinkFlow.CENSORED)
                    || flow.hasTrait(LinkFlow.NEW_CONNECTION | LinkFlow.SENT_BY_HOST))
        .forEach(stalledFlows::add);
  }

  private double computeMeteredEvidence() {
    Predicate<LinkFlow> isOwn =
        estimateShare(HostActivity::isClient) >= MIN_CLIENT_SHARE
            ? HostActivity::isClient
            : Stalls::isStartedWithHost;
    double share = estimateShare(isOwn);
    long ownCount = stalledFlows.stream().filter(isOwn).count();
    double observedShare = Math.max(share / 2, (0.5 + ownCount) / (1 + stalledFlows.size()));
    return ownCount * FastLog.log(observedShare / (STRAY_SHARE * share))
        + (stalledFlows.size() - ownCount)
            * FastLog.log((1 - observedShare) / (1 - STRAY_SHARE * share));
  }

  private double estimateShare(Predicate<LinkFlow> isMember) {
    return (0.5 + arrivals.stream().map(Arrival::flow).filter(isMember).count())
        / (1 + arrivals.size());
  }

  private double computeRetryEvidence() {
    int flagTraits = LinkFlow.NEW_CONNECTION | LinkFlow.REUSED_CONNECTION;
    LongToDoubleFunction handshakes = timeMs -> countRetries(timeMs, HANDSHAKE_TIMEOUT_MS);
    LongToDoubleFunction requests = timeMs -> countRetries(timeMs, REQUEST_TIMEOUT_MS);
    LongToDoubleFunction mixed =
        timeMs -> (handshakes.applyAsDouble(timeMs) + requests.applyAsDouble(timeMs)) / 2;
    return compareRates(
            flow -> isClient(flow) && flow.hasTrait(LinkFlow.NEW_CONNECTION), handshakes)
        + compareRates(
            flow -> isClient(flow) && flow.hasTrait(LinkFlow.REUSED_CONNECTION), requests)
        + compareRates(
            flow -> isClient(flow) && !flow.hasTrait(flagTraits) && GroupKey.isTcp(flow.groupKey()),
            mixed)
        + compareRates(
            LinkFlow::isTunneled, timeMs -> TUNNELED_CLIENT_SHARE * mixed.applyAsDouble(timeMs));
  }

  /**
   * Compares two Poisson processes of the host's flows of one class, given their number: one with a
   * relative rate of 1 plus {@code retryRate}, and one with a constant rate.
   */
  private double compareRates(Predicate<LinkFlow> isMember, LongToDoubleFunction retryRate) {
    double logRatio = 0;
    int flowCount = 0;
    double sampledMs = Double.MIN_NORMAL;
    double retryMs = 0;
    for (Arrival arrival : arrivals) {
      LinkFlow flow = arrival.flow;
      double stepMs = (double) arrival.gapMs / INTEGRATION_POINT_COUNT;
      for (int point = 0; point < INTEGRATION_POINT_COUNT; point++) {
        long timeMs = flow.startMs() - (long) ((point + 0.5) * stepMs);
        sampledMs += flow.normalShare() * stepMs;
        retryMs += flow.normalShare() * stepMs * retryRate.applyAsDouble(timeMs);
      }
      if (isClient(flow) && isMember.test(flow)) {
        logRatio += FastLog.log(1 + retryRate.applyAsDouble(flow.startMs()));
        flowCount++;
      }
    }
    return logRatio - flowCount * FastLog.log(1 + retryMs / sampledMs);
  }

  /**
   * Returns the number of start times in the latest outage whose first retransmission after it is
   * at {@code timeMs}. The timeout doubles from {@code firstTimeoutMs} on.
   */
  private int countRetries(long timeMs, long firstTimeoutMs) {
    int count = 0;
    for (Span outage : outages) {
      for (long timeoutMs = firstTimeoutMs, ageMs = timeoutMs;
          outage.toMs <= timeMs && timeMs - ageMs >= outage.fromMs;
          timeoutMs *= 2, ageMs += timeoutMs) {
        count += timeMs - timeoutMs < outage.toMs ? 1 : 0;
      }
    }
    return count;
  }

  private static boolean isClient(LinkFlow flow) {
    return !flow.hasTrait(LinkFlow.SERVED_BY_HOST);
  }
}
