package io.waveline.cluster.pipeline.localizer;

import static io.waveline.cluster.pipeline.node.NodeServices.TICK_MS;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.RouteLog;
import io.waveline.common.Windows;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the time for which windows wait for a route feed, and logs that the feed has expired.
 *
 * <p>The timer runs only while routes are all that a window lacks: this node is in a majority, and
 * a live sender has delivered the window. See journal/decisions/route-feed-timeout.md.
 */
public final class RouteFeedTimer {
  public static final long TIMEOUT_MS = 45_000;

  /** A new attempt leaves a feed this much time, in case it was cut off with the former roles. */
  private static final long MIN_REMAINING_MS = 2_000;

  /** Carries the timer to the next attempt. Real senders have hexadecimal ids. */
  private static final String DELAY_ID = "routes";

  private static final Logger LOG = LoggerFactory.getLogger(RouteFeedTimer.class);

  private final NodeServices services;
  private final ClusterState state;
  private final SenderTracker senders;

  /**
   * The time for which windows have waited for routes, less the advance of the routing watermark. A
   * feed that catches up, or lags by a constant time, therefore does not expire.
   */
  private long delayMs;

  private long lastWatermarkMs;
  private boolean isProposing;

  /**
   * A lower bound of the present that no step of a wall clock affects: a committed routing
   * watermark, less its possible lead, plus the ticks since then.
   */
  private long minTimeMs = RouteLog.NO_WATERMARK;

  RouteFeedTimer(NodeServices services, SenderTracker senders, List<SenderDelay> delays) {
    this.services = services;
    this.state = services.state();
    this.senders = senders;
    lastWatermarkMs = state.getRoutingWatermarkMs();
    for (SenderDelay delay : delays) {
      if (delay.senderId().equals(DELAY_ID)) {
        delayMs = Math.min(delay.stallMs(), TIMEOUT_MS - MIN_REMAINING_MS);
        lastWatermarkMs = delay.highestWatermarkMs();
      }
    }
    creditAdvance();
    raiseMinTime(delayMs);
  }

  static List<SenderDelay> selectSenderDelays(List<SenderDelay> delays) {
    return delays.stream().filter(delay -> !delay.senderId().equals(DELAY_ID)).toList();
  }

  /** Returns what the next attempt needs to continue the timer. */
  Stream<SenderDelay> listDelays() {
    return delayMs < MIN_REMAINING_MS
        ? Stream.empty()
        : Stream.of(new SenderDelay(DELAY_ID, 0, delayMs, lastWatermarkMs));
  }

  /** {@code openWindowMs} is the first window that is not frozen, or {@code NO_WINDOW}. */
  void onTick(long openWindowMs) {
    if (minTimeMs != RouteLog.NO_WATERMARK) {
      minTimeMs += TICK_MS;
    }
    creditAdvance();
    raiseMinTime(0);
    if (lacksRoutes(openWindowMs, senders.findHighestInputMs())) {
      // Without samples, this node's clock alone would decide whether the window is in the future.
      services.stateLog().getClocks().requestSamples();
    }
    if (isWindowWaiting(openWindowMs)) {
      delayMs += TICK_MS;
    }
  }

  /**
   * Returns the time up to which senders can expect routes. Their timeouts stand still with the
   * routes, so they resume in time for a sender that failed with a feed to expire with it.
   */
  long predictWatermarkMs() {
    return hasExpiredEveryFeed() || delayMs >= TIMEOUT_MS - SenderTracker.GRACE_PERIOD_MS
        ? Math.max(state.getRoutingWatermarkMs(), getClusterTimeMs())
        : state.getRoutingWatermarkMs();
  }

  /** Without any feed, this is what advances the routing watermark. It never passes the clock. */
  void expireFeedsIfDue(long openWindowMs) {
    creditAdvance();
    if (isProposing
        || (delayMs < TIMEOUT_MS && !hasExpiredEveryFeed())
        || !isWindowWaiting(openWindowMs)
        || state.isWindowRouted(openWindowMs)) {
      return;
    }
    long requiredMs = getRoutingToMs(openWindowMs);
    long deliveredMs = Math.max(openWindowMs + Windows.LENGTH_MS, senders.findDeliveredMs());
    boolean hasPunctualFeed =
        state.getRegionWatermarksMs().values().stream().anyMatch(timeMs -> timeMs >= requiredMs);
    long untilMs =
        Math.min(
            getClusterTimeMs(),
            hasPunctualFeed ? requiredMs : getRoutingToMs(findLastWindowMs(deliveredMs)));
    if (untilMs < requiredMs) {
      return;
    }
    if (!hasExpiredEveryFeed()) {
      Map<String, Long> lateRegions = state.getRegionWatermarksMs();
      lateRegions.values().removeIf(timeMs -> timeMs >= requiredMs);
      LOG.warn(
          "no longer waiting for the route feed of {}, which has not reached {} ms; its routes are unknown until it returns",
          lateRegions.isEmpty() ? "the fabric" : "the regions " + lateRegions.keySet(),
          requiredMs);
    }
    isProposing = true;
    services.stateLog().propose(new Command.ExpireRouteFeeds(untilMs), _ -> isProposing = false);
  }

  private void creditAdvance() {
    long watermarkMs = state.getRoutingWatermarkMs();
    if (lastWatermarkMs == RouteLog.NO_WATERMARK && watermarkMs > lastWatermarkMs) {
      delayMs = 0;
    } else if (watermarkMs > lastWatermarkMs) {
      delayMs = Math.max(0, delayMs - (watermarkMs - lastWatermarkMs));
    } else if (watermarkMs < lastWatermarkMs) {
      // The former watermark may have been in the future.
      minTimeMs = RouteLog.NO_WATERMARK;
    }
    lastWatermarkMs = watermarkMs;
  }

  /** The routing watermark has been at most the present for {@code ageMs}, apart from its lead. */
  private void raiseMinTime(long ageMs) {
    if (lastWatermarkMs != RouteLog.NO_WATERMARK) {
      minTimeMs = Math.max(minTimeMs, lastWatermarkMs - RouteAdmission.MAX_LEAD_MS + ageMs);
    }
  }

  private boolean isWindowWaiting(long openWindowMs) {
    return lacksRoutes(openWindowMs, Math.min(senders.findHighestInputMs(), getClusterTimeMs()));
  }

  /** Returns whether the open window is delivered, and one up to {@code timeMs} lacks routes. */
  private boolean lacksRoutes(long openWindowMs, long timeMs) {
    return services.membership().isReady()
        && openWindowMs != ClusterState.NO_WINDOW
        && senders.findHighestLiveWatermarkMs() >= openWindowMs + Windows.LENGTH_MS
        && !state.isWindowRouted(Windows.getStartMs(timeMs) - Windows.LENGTH_MS);
  }

  private boolean hasExpiredEveryFeed() {
    return !state.isAwaitingRouteFeed();
  }

  /** Returns the last window that ends by {@code timeMs} and is not in the future. */
  private long findLastWindowMs(long timeMs) {
    return Windows.getStartMs(Math.min(timeMs, getClusterTimeMs())) - Windows.LENGTH_MS;
  }

  private long getRoutingToMs(long windowStartMs) {
    return state.getSettings(windowStartMs).getRoutingToMs(windowStartMs);
  }

  private long getClusterTimeMs() {
    return Math.max(minTimeMs, services.stateLog().getClocks().estimateConfirmedTimeMs());
  }
}
