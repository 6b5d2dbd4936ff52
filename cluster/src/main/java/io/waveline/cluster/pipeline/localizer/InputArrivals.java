package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Records when the inputs of the windows that are not frozen arrived, and which came last. */
final class InputArrivals {
  /** Later advances of a watermark that is far ahead are merged. */
  private static final int MAX_ADVANCE_COUNT = 1_024;

  /**
   * An advance of a watermark by {@code source}, at the monotonic {@code timeMs}.
   *
   * @param inputMs the time up to which a live sender had its input then, or {@code NO_TIME}
   */
  private record Advance(long timeMs, String source, long inputMs) {
    /**
     * Returns when the source had its input up to {@code valueMs}. Live input advances in real
     * time, so this holds even if it precedes the attempt, or back-pressure delayed the delivery.
     */
    long estimateInputTimeMs(long valueMs) {
      return inputMs < valueMs ? timeMs : timeMs - (inputMs - valueMs);
    }
  }

  private final NodeServices services;
  private final long attempt;
  private final long attemptStartMs;

  /** Each maps the values of one watermark to the advances that reached them. */
  private final NavigableMap<Long, Advance> firstSender = new TreeMap<>();

  private final NavigableMap<Long, Advance> liveInput = new TreeMap<>();
  private final NavigableMap<Long, Advance> allSenders = new TreeMap<>();
  private final NavigableMap<Long, Advance> routes = new TreeMap<>();
  private String slowestFeed = "route feed";

  InputArrivals(NodeServices services, long attempt) {
    this.services = services;
    this.attempt = attempt;
    attemptStartMs = services.loop().getMonotonicMs();
  }

  /** {@code deliveredMs} is the watermark of all senders, including {@code heartbeat}. */
  void recordHeartbeat(Frame.Heartbeat heartbeat, long deliveredMs) {
    Advance advance =
        new Advance(
            services.loop().getMonotonicMs(),
            "sender " + Long.toHexString(heartbeat.senderId()),
            heartbeat.liveWatermarkMs());
    // A sender without records allows for no lateness, so its watermark leads.
    if (heartbeat.attempt() == attempt && heartbeat.firstWindowMs() != Frame.NO_TIME) {
      recordAdvance(firstSender, heartbeat.watermarkMs(), advance);
      recordAdvance(liveInput, heartbeat.liveWatermarkMs(), advance);
    }
    recordAdvance(allSenders, deliveredMs, advance);
  }

  /** Records an advance of the senders' watermark that the timeout of {@code source} caused. */
  void recordTimeout(String source, long deliveredMs) {
    recordAdvance(allSenders, deliveredMs, createAdvance(source + " (timeout)"));
  }

  void recordRoutes() {
    ClusterState state = services.state();
    recordAdvance(routes, state.getRoutingWatermarkMs(), createAdvance(slowestFeed));
    slowestFeed =
        state.getRegionWatermarksMs().entrySet().stream()
            .min(Map.Entry.comparingByValue())
            .map(region -> "route feed " + region.getKey())
            .orElse("route feed");
  }

  /**
   * Returns the timer of a window that is frozen now, with the stages up to the arrival of its last
   * input.
   *
   * @param deliveredMs the senders' watermark that the freeze required
   */
  WindowTimer startTimer(long startMs, long deliveredMs) {
    WindowTimer timer =
        new WindowTimer(
            services, attempt, startMs, takeWatermarkTimeMs(startMs + Windows.LENGTH_MS));
    timer.finishOptionalStage("failover", attemptStartMs, "attempt " + attempt);
    Advance lastSender = takeAdvance(allSenders, deliveredMs);
    timer.finishStage("senders", lastSender.estimateInputTimeMs(deliveredMs), lastSender.source());
    timer.finishStage("delivery", lastSender.timeMs(), lastSender.source());
    Advance lastFeed =
        takeAdvance(routes, services.state().getSettings(startMs).getRoutingToMs(startMs));
    timer.finishStage("routes", lastFeed.timeMs(), lastFeed.source());
    return timer;
  }

  /** Returns when the first sender had its input up to {@code endMs}. */
  private long takeWatermarkTimeMs(long endMs) {
    return Math.min(
        takeAdvance(firstSender, endMs).timeMs(),
        takeAdvance(liveInput, endMs).estimateInputTimeMs(endMs));
  }

  /** Returns the advance that reached {@code valueMs}, and discards the earlier ones. */
  private Advance takeAdvance(NavigableMap<Long, Advance> advances, long valueMs) {
    advances.headMap(valueMs).clear();
    return advances.isEmpty() ? createAdvance("") : advances.firstEntry().getValue();
  }

  private Advance createAdvance(String source) {
    return new Advance(services.loop().getMonotonicMs(), source, Frame.NO_TIME);
  }

  private static void recordAdvance(
      NavigableMap<Long, Advance> advances, long valueMs, Advance advance) {
    if (valueMs != Frame.NO_TIME && (advances.isEmpty() || valueMs > advances.lastKey())) {
      if (advances.size() == MAX_ADVANCE_COUNT) {
        advances.pollLastEntry();
      }
      advances.put(valueMs, advance);
    }
  }
}
