package io.waveline.window;

import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;

/**
 * The inputs of one window's step besides its messages and the checkpoint. Immutable.
 *
 * @param previousTopology the topology of the window before, to which the checkpoint's indexes
 *     refer
 */
public record WindowContext(
    long startMs,
    Topology topology,
    Topology previousTopology,
    RoutingView routing,
    AnalysisSettings settings,
    WindowMaintenance maintenance) {

  /** The watermark of {@code history} must have reached {@link AnalysisSettings#getRoutingToMs}. */
  public static WindowContext create(
      long startMs,
      Topology topology,
      Topology previousTopology,
      RoutingHistory history,
      AnalysisSettings settings) {
    RoutingView routing =
        history.getView(
            topology,
            getRoutingFromMs(startMs, history, settings),
            settings.getRoutingToMs(startMs));
    return new WindowContext(
        startMs, topology, previousTopology, routing, settings, WindowMaintenance.NONE);
  }

  /**
   * Returns a context whose routes end at the watermark of {@code history}, if that is before
   * {@link AnalysisSettings#getRoutingToMs}. The watermark must have reached {@link
   * AnalysisSettings#getRoutingFromMs}.
   */
  public static WindowContext createPartial(
      long startMs,
      Topology topology,
      Topology previousTopology,
      RoutingHistory history,
      AnalysisSettings settings) {
    long toMs = Math.min(history.getWatermarkMs(), settings.getRoutingToMs(startMs));
    RoutingView routing =
        history.getView(topology, getRoutingFromMs(startMs, history, settings), toMs);
    return new WindowContext(
        startMs, topology, previousTopology, routing, settings, WindowMaintenance.NONE);
  }

  public WindowContext withMaintenance(WindowMaintenance newMaintenance) {
    return new WindowContext(
        startMs, topology, previousTopology, routing, settings, newMaintenance);
  }

  /** Returns this context with routes in which {@code predictor} resolves opaque switches. */
  public WindowContext withPredictor(MemberPredictor predictor) {
    return new WindowContext(
        startMs,
        topology,
        previousTopology,
        routing.withPredictor(predictor),
        settings,
        maintenance);
  }

  public MaintainedLinks getMaintainedLinks() {
    return maintenance.resolveLinks(topology);
  }

  public boolean hasNewTopology() {
    return !topology.getContentHash().equals(previousTopology.getContentHash());
  }

  public boolean hasAllRoutes() {
    return routing.getToMs() >= settings.getRoutingToMs(startMs);
  }

  public void requireAllRoutes() {
    if (!hasAllRoutes()) {
      throw new IllegalStateException(
          "the routes end at %d ms but the window needs them up to %d ms"
              .formatted(routing.getToMs(), settings.getRoutingToMs(startMs)));
    }
  }

  /** Throws unless the contexts differ at most in the time at which their routes end. */
  public void requireSameWindow(WindowContext other) {
    if (startMs != other.startMs
        || !settings.equals(other.settings)
        || !maintenance.equals(other.maintenance)
        || !topology.getContentHash().equals(other.topology.getContentHash())
        || !previousTopology.getContentHash().equals(other.previousTopology.getContentHash())) {
      throw new IllegalArgumentException(
          "the new context of the window at " + startMs + " ms differs in more than its routes");
    }
  }

  public long getEndMs() {
    return startMs + Windows.LENGTH_MS;
  }

  /** A cluster may have trimmed the history before {@code routingLookbackMs} was raised. */
  private static long getRoutingFromMs(
      long startMs, RoutingHistory history, AnalysisSettings settings) {
    return Math.max(
        settings.getRoutingFromMs(startMs), Math.min(startMs, history.getRetainedFromMs()));
  }
}
