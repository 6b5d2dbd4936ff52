package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.verify.InputLoader;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.ContentHash;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.segment.SegmentId;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.storage.segment.SegmentUsage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Takes the segments that a committed window uses from its manifest. */
record ManifestSegmentUsage(EventLoop loop, ClusterState state, BlobStore blobs)
    implements SegmentUsage {
  @Override
  public void findUnusedSegments(
      SegmentStore store, long windowStartMs, Consumer<Predicate<SegmentId>> onResult) {
    Runnable onUnknown = () -> onResult.accept(_ -> false);
    CommittedWindow commit = state.getRecentWindow(windowStartMs);
    if (commit == null) {
      loop.execute(onUnknown);
      return;
    }
    blobs.fetch(
        commit.manifestHash(),
        encoded ->
            findUsedHashes(
                store,
                windowStartMs,
                WindowManifest.decode(encoded),
                usedHashes -> onResult.accept(id -> !usedHashes.contains(id.hash())),
                onUnknown),
        _ -> onUnknown.run());
  }

  /**
   * If a part was still being copied at the commit, any segment may have its messages. Once they
   * are all found, the segments that could not be read are known to be unused.
   */
  private void findUsedHashes(
      SegmentStore store,
      long windowStartMs,
      WindowManifest manifest,
      Consumer<Set<ContentHash>> onResult,
      Runnable onUnknown) {
    InputLoader loader = new InputLoader(loop, store, _ -> {}, (_, _) -> onUnknown.run());
    List<WindowManifest.Part> parts = manifest.parts();
    loader.loadMessages(
        windowStartMs,
        parts.stream().filter(part -> !part.wasStoredAtCommit()).toList(),
        () -> {
          Set<ContentHash> usedHashes = new HashSet<>(loader.getFetchedHashes());
          parts.stream()
              .filter(WindowManifest.Part::wasStoredAtCommit)
              .flatMap(part -> part.segments().stream())
              .forEach(segment -> usedHashes.add(segment.id().hash()));
          onResult.accept(usedHashes);
        });
  }
}
