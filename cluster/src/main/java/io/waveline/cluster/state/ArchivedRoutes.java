package io.waveline.cluster.state;

import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.HistorySlice;
import io.waveline.fabric.forwarding.RoutingHistory;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads the routes of a span that may begin before the route log, from a snapshot of the state. */
public final class ArchivedRoutes {
  private ArchivedRoutes() {}

  /**
   * Returns the routes from {@code fromMs} to {@code toMs} of the switches that the topology had at
   * {@code fromMs}, or only up to the routing watermark if that is earlier. They are unknown where
   * the cluster has none.
   */
  public static RoutingHistory loadRoutes(
      byte[] snapshot, Backup.BlobSource blobs, long fromMs, long toMs) throws IOException {
    RoutingHistory latest = Backup.loadRoutes(snapshot, blobs);
    long endMs = Math.min(toMs, latest.getWatermarkMs());
    if (fromMs > endMs) {
      throw new InvalidInputException(
          "the cluster has no routes from %d to %d ms; its routing watermark is %d"
              .formatted(fromMs, toMs, latest.getWatermarkMs()));
    }
    Topology topology =
        TopologyHistory.decodeSnapshot(snapshot).getNearestVersion(fromMs).loadTopology(blobs);
    HistorySlice slice = new HistorySlice(topology, fromMs, endMs);
    long coveredMs = fromMs;
    for (Map.Entry<Long, ContentHash> part :
        listHistories(snapshot).tailMap(fromMs, false).entrySet()) {
      if (coveredMs >= latest.getRetainedFromMs() || coveredMs > endMs) {
        break;
      }
      coveredMs = part.getKey();
      slice.appendRoutes(Compression.decompress(blobs.fetchBlob(part.getValue())), coveredMs);
    }
    if (coveredMs <= endMs) {
      slice.appendRoutes(latest, endMs);
    }
    return slice.finishHistory();
  }

  /** Returns the blobs of the archive, then those of the route log, by the end of their windows. */
  private static NavigableMap<Long, ContentHash> listHistories(byte[] snapshot) {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    NavigableMap<Long, ContentHash> hashes = new TreeMap<>();
    state.getArchive().listPages().forEach(page -> hashes.put(page.endMs(), page.routesHash()));
    state.getRoutes().getSnapshots().stream()
        .filter(routes -> routes.untilWindowMs() > state.getArchive().getEndMs())
        .forEach(routes -> hashes.put(routes.untilWindowMs(), routes.hash()));
    return hashes;
  }
}
