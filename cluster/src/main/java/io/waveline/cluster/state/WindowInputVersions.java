package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowMaintenance;

/**
 * What a window's context depends on. While it is equal on one node, the context only gains later
 * routes.
 *
 * @param routeGeneration see {@link RouteLog#getGeneration}
 */
public record WindowInputVersions(
    ContentHash topologyHash,
    ContentHash previousTopologyHash,
    AnalysisSettings settings,
    WindowMaintenance maintenance,
    long routeGeneration) {
  /** Requires {@link ClusterState#hasTopology}. */
  public static WindowInputVersions of(ClusterState state, long windowStartMs) {
    return new WindowInputVersions(
        state.getTopologyHash(windowStartMs),
        state.getTopologyHash(windowStartMs - Windows.LENGTH_MS),
        state.getSettings(windowStartMs),
        WindowMaintenance.selectPeriods(
            state.getMaintenance().listPeriods(), windowStartMs, state.getSettings(windowStartMs)),
        state.getRoutes().getGeneration());
  }

  public boolean hasNewTopology() {
    return !topologyHash.equals(previousTopologyHash);
  }
}
