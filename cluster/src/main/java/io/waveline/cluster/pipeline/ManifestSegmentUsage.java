package io.waveline.cluster.pipeline;

import io.waveline.cluster.blob.BlobStore;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.segment.SegmentId;
import io.waveline.cluster.segment.SegmentUsage;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.ContentHash;
import io.waveline.runtime.EventLoop;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes the segments that a committed window uses from its manifest. */
record ManifestSegmentUsage(EventLoop loop, ClusterState state, BlobStore blobs)
    implements SegmentUsage {
  @Override
  public void findUnusedSegments(long windowStartMs, Consumer<Predicate<SegmentId>> onResult) {
    Runnable onUnknown = () -> onResult.accept(_ -> false);
    CommittedWindow commit = state.getRecentWindow(windowStartMs);
    if (commit == null) {
      loop.execute(onUnknown);
      return;
    }
    blobs.fetch(
        commit.manifestHash(),
        encoded -> onResult.accept(createUnusedPredicate(WindowManifest.decode(encoded))),
        _ -> onUnknown.run());
  }

  /** If a part was still being copied at the commit, any segment may have its messages. */
  private static Predicate<SegmentId> createUnusedPredicate(WindowManifest manifest) {
    if (!manifest.parts().stream().allMatch(WindowManifest.Part::wasStoredAtCommit)) {
      return _ -> false;
    }
    Set<ContentHash> usedHashes =
        manifest.parts().stream()
            .flatMap(part -> part.segments().stream())
            .map(segment -> segment.id().hash())
            .collect(Collectors.toSet());
    return id -> !usedHashes.contains(id.hash());
  }
}
