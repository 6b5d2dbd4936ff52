package io.waveline.server.views;

import io.waveline.cluster.state.SkippedWindows;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.verdict.Verdict;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fabric at the time that a request has selected.
 *
 * @param topology that of {@code pastWindow}, or else of the next window
 * @param pastWindow null for the present
 */
public record FabricAtTime(
    Topology topology,
    FabricSnapshot snapshot,
    FabricHealth health,
    @Nullable PublishedWindow pastWindow) {

  /** Requires that the cluster has a topology. */
  public static FabricAtTime load(NodeAccess node, @Nullable PublishedWindow pastWindow) {
    FabricSnapshot snapshot =
        pastWindow == null ? FabricSnapshot.load(node) : FabricSnapshot.loadPast(node, pastWindow);
    Topology topology =
        pastWindow == null || snapshot.routing() == null
            ? node.loadTopology()
            : snapshot.routing().getTopology();
    return new FabricAtTime(topology, snapshot, new FabricHealth(topology, snapshot), pastWindow);
  }

  /** Returns the window's verdict, unless only the archive's reduced one is left. */
  public @Nullable Verdict findWholeVerdict() {
    return pastWindow == null || pastWindow.recent() != null ? snapshot.verdict() : null;
  }

  /** Returns what {@link ClusterMonitoring} said of {@code pastWindow} when it was the latest. */
  public Monitoring assessPastMonitoring() {
    Monitoring monitoring =
        Monitoring.ofVerdict(
            Objects.requireNonNull(snapshot.verdict()),
            topology.getLinkCount(),
            Monitoring.indexLinks(topology, snapshot.listMutedLinks()));
    return SkippedWindows.isInOverloadRun(snapshot.recentWindows().stream())
        ? monitoring.withOverload()
        : monitoring;
  }

  /** Returns the device with its state, but without its links. */
  public FabricViews.DeviceView describeDevice(int device) {
    return FabricViews.describeDevice(topology, device, health.getDeviceHealth(device), null);
  }
}
