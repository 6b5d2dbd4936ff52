package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.storage.segment.StoredSegment;
import java.util.Objects;

/** Checks in which zones the manifests of the latest windows list their holders. */
final class HolderCheck {
  private static final int WINDOW_COUNT = 100;

  private int pendingCount;

  HolderCheck(SimulatedCluster cluster) {
    Analyzer analyzer = cluster.analyzers.getFirst().getAnalyzer();
    cluster.publications.windows.reversed().stream()
        .limit(WINDOW_COUNT)
        .map(line -> analyzer.getState().getRecentWindow(line.startMs()))
        .filter(Objects::nonNull)
        .forEach(
            commit -> {
              pendingCount++;
              analyzer.getBlobs().fetch(commit.manifestHash(), this::checkManifest, _ -> {});
            });
  }

  boolean isFinished() {
    return pendingCount == 0;
  }

  private void checkManifest(byte[] encoded) {
    pendingCount--;
    for (WindowManifest.Part part : WindowManifest.decode(encoded).parts()) {
      Invariant.P1_IDENTITIES_SURVIVE_SITE_LOSS.require(
          countZones(part.index()) > 1, "one zone has all copies of %s", part.index());
    }
  }

  private static long countZones(StoredSegment segment) {
    return segment.holderIds().stream().map(id -> id % AnalyzerHost.ZONE_COUNT).distinct().count();
  }
}
