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

  /** {@code timeMs} is the monotonic time at which {@code source} advanced a watermark. */
  private record Advance(long timeMs, String source) {}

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
    String source = "sender " + Long.toHexString(heartbeat.senderId());
    // A sender without records allows for no lateness, so its watermark leads.
    if (heartbeat.attempt() == attempt && heartbeat.firstWindowMs() != Frame.NO_TIME) {
      recordAdvance(firstSender, heartbeat.watermarkMs(), source);
      recordAdvance(liveInput, heartbeat.liveWatermarkMs(), source);
    }
    recordAdvance(allSenders, deliveredMs, source);
  }

  /** Records an advance of the senders' watermark that the timeout of {@code source} caused. */
  void recordTimeout(String source, long deliveredMs) {
    recordAdvance(allSenders, deliveredMs, source + " (timeout)");
  }

  void recordRoutes() {
    ClusterState state = services.state();
    recordAdvance(routes, state.getRoutingWatermarkMs(), slowestFeed);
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
    timer.finishStage("senders", lastSender.timeMs(), lastSender.source());
    Advance lastFeed =
        takeAdvance(routes, services.state().getSettings(startMs).getRoutingToMs(startMs));
    timer.finishStage("routes", lastFeed.timeMs(), lastFeed.source());
    return timer;
  }

  /**
   * Returns when the first sender had its input up to {@code endMs}. Live input advances in real
   * time, so it shows that time even if it precedes the attempt, or back-pressure held the window.
   */
  private long takeWatermarkTimeMs(long endMs) {
    long deliveryTimeMs = takeAdvance(firstSender, endMs).timeMs();
    liveInput.headMap(endMs).clear();
    Map.Entry<Long, Advance> live = liveInput.firstEntry();
    return live == null
        ? deliveryTimeMs
        : Math.min(deliveryTimeMs, live.getValue().timeMs() - (live.getKey() - endMs));
  }

  /** Returns the advance that reached {@code valueMs}, and discards the earlier ones. */
  private Advance takeAdvance(NavigableMap<Long, Advance> advances, long valueMs) {
    advances.headMap(valueMs).clear();
    return advances.isEmpty()
        ? new Advance(services.loop().getMonotonicMs(), "")
        : advances.firstEntry().getValue();
  }

  private void recordAdvance(NavigableMap<Long, Advance> advances, long valueMs, String source) {
    if (valueMs != Frame.NO_TIME && (advances.isEmpty() || valueMs > advances.lastKey())) {
      if (advances.size() == MAX_ADVANCE_COUNT) {
        advances.pollLastEntry();
      }
      advances.put(valueMs, new Advance(services.loop().getMonotonicMs(), source));
    }
  }
}
