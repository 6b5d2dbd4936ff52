package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.StoredSegment;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Checks in which zones the manifests of the latest windows list their holders. */
final class HolderCheck {
  private static final int WINDOW_COUNT = 100;

  private final LongPredicate isSiteLocal;
  private final boolean copiesAcrossZones;
  private int pendingCount;

  /** {@code isSiteLocal} accepts the starts of the windows whose messages must stay in a zone. */
  HolderCheck(SimulatedCluster cluster, LongPredicate isSiteLocal) {
    this.isSiteLocal = isSiteLocal;
    copiesAcrossZones = cluster.copiesAcrossZones;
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
      for (StoredSegment segment : part.segments()) {
        Invariant.MESSAGES_STAY_IN_THEIR_SITE.require(
            countZones(segment) <= 1 || !isSiteLocal.test(segment.id().windowStartMs()),
            "%s spans zones",
            segment);
        Invariant.MESSAGES_SURVIVE_SITE_LOSS.require(
            !copiesAcrossZones || segment.holderIds().isEmpty() || survivesEachZoneLoss(segment),
            "the loss of one zone destroys %s",
            segment);
      }
    }
  }

  private static boolean survivesEachZoneLoss(StoredSegment segment) {
    int minHolderCount = segment.id().kind() == SegmentKind.CODED_DATA ? 4 : 1;
    return IntStream.range(0, AnalyzerHost.ZONE_COUNT)
        .allMatch(
            zone ->
                segment.holderIds().stream()
                        .filter(id -> id % AnalyzerHost.ZONE_COUNT != zone)
                        .count()
                    >= minHolderCount);
  }

  private static long countZones(StoredSegment segment) {
    return segment.holderIds().stream().map(id -> id % AnalyzerHost.ZONE_COUNT).distinct().count();
  }
}
