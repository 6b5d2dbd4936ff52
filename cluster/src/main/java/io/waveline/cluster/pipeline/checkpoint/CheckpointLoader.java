package io.waveline.cluster.pipeline.checkpoint;

import static io.waveline.cluster.checkpoint.CheckpointMessages.decodeHash;

import io.waveline.cluster.checkpoint.Checkpoints.CommittedCheckpoint;
import io.waveline.cluster.checkpoint.Checkpoints.CommittedCheckpoint.Reset;
import io.waveline.cluster.checkpoint.Checkpoints.PartitionBlob;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Loads what one role of one attempt needs of a committed checkpoint. */
final class CheckpointLoader {
  private static final long RETRY_DELAY_MS = 500;

  /**
   * The share of the localizer or of one reducer.
   *
   * @param needsPart whether the role reads a part
   * @param copiesPart whether the role stores the {@link InputCopies copy} of a blob that begins
   *     with a part. For each part, exactly one role does
   * @param selectStored extracts the role's state from its blobs
   * @param selectConverted extracts it from the converted checkpoint of all roles
   */
  record Share<T>(
      boolean isLocalizer,
      Predicate<PartId> needsPart,
      Predicate<PartId> copiesPart,
      Function<Checkpoint, T> selectStored,
      Function<PartitionedCheckpoint, T> selectConverted) {}

  /** {@code copies} begins with the localizer's blob if the share is the localizer's. */
  record Input<T>(T state, List<SegmentContent> copies) {}

  private final NodeServices services;
  private final long attempt;
  private boolean closed;

  CheckpointLoader(NodeServices services, long attempt) {
    this.services = services;
    this.attempt = attempt;
  }

  /** Retries until the blobs arrive. Invalid content counts as a failure of the window's step. */
  <T> void loadInput(
      CommittedCheckpoint committed,
      WindowContext context,
      Share<T> share,
      Consumer<Input<T>> onLoaded) {
    // The conversion is deterministic, so each role runs it on the whole checkpoint.
    boolean needsConversion =
        committed.getManifest().getBlobsCount() == 0
            || committed.getReset() != Reset.RESET_NONE
            || context.hasNewTopology();
    List<PartitionBlob> blobs =
        committed.getManifest().getBlobsList().stream()
            .filter(
                blob ->
                    needsConversion
                        || blob.getPartsList().stream()
                            .map(CheckpointBlobs::getPartId)
                            .anyMatch(share.needsPart()))
            .toList();
    List<ContentHash> hashes = new ArrayList<>();
    if (committed.hasLocalizerBlobHash() && (needsConversion || share.isLocalizer())) {
      hashes.add(decodeHash(committed.getLocalizerBlobHash()));
    }
    blobs.forEach(blob -> hashes.add(decodeHash(blob.getHash())));
    fetchBlobs(
        hashes,
        contents ->
            offload(
                context.startMs(),
                () -> {
                  Input<Checkpoint> stored =
                      decodeInput(committed.getReset(), context.startMs(), share, blobs, contents);
                  return new Input<>(
                      needsConversion
                          ? share
                              .selectConverted()
                              .apply(CheckpointPartitioner.loadCheckpoint(stored.state(), context))
                          : share.selectStored().apply(stored.state()),
                      stored.copies());
                },
                onLoaded));
  }

  /** Runs {@code work} as a part of the window's step, unless this loader is closed. */
  <T> void offload(long windowStartMs, Supplier<T> work, Consumer<T> onResult) {
    if (!closed) {
      services
          .stepExecutor()
          .offload(
              attempt,
              windowStartMs,
              work,
              result -> {
                if (!closed) {
                  onResult.accept(result);
                }
              });
    }
  }

  /** Until then, copies of an input are likely to be wasted, because attempts fail in series. */
  boolean hasAttemptCommitted() {
    CommittedWindow last = services.state().getLastWindow();
    return last != null && last.attempt() == attempt;
  }

  void close() {
    closed = true;
  }

  /** {@code contents} ends with those of {@code blobs}, after the localizer's if it is there. */
  private static Input<Checkpoint> decodeInput(
      Reset reset, long startMs, Share<?> share, List<PartitionBlob> blobs, List<byte[]> contents) {
    Checkpoint stored =
        CheckpointBlobs.joinBlobs(contents).orElseGet(() -> new Checkpoint(startMs));
    if (reset != Reset.RESET_NONE) {
      Checkpoint reduced =
          reset == Reset.RESET_DETECTOR
              ? stored.copyWithoutDetector(startMs)
              : stored.copyOpenAlarms(startMs);
      return new Input<>(
          reduced,
          share.isLocalizer()
              ? List.of(CheckpointBlobs.encodeBlob(reduced, /* threadCount= */ 1))
              : List.of());
    }
    Stream.Builder<byte[]> copies = Stream.builder();
    if (share.isLocalizer()) {
      copies.add(contents.isEmpty() ? Compression.compress(new byte[0]) : contents.getFirst());
    }
    for (int index = 0; index < blobs.size(); index++) {
      CheckpointBlobs.verifyParts(stored, blobs.get(index));
      if (share.copiesPart().test(CheckpointBlobs.getPartId(blobs.get(index).getParts(0)))) {
        copies.add(contents.get(contents.size() - blobs.size() + index));
      }
    }
    return new Input<>(
        stored, copies.build().map(content -> SegmentContent.of(List.of(content))).toList());
  }

  private void fetchBlobs(List<ContentHash> hashes, Consumer<List<byte[]>> onFetched) {
    if (hashes.isEmpty()) {
      onFetched.accept(List.of());
    }
    Map<ContentHash, byte[]> contents = new HashMap<>();
    for (ContentHash hash : hashes) {
      fetchBlob(
          hash,
          content -> {
            contents.put(hash, content);
            if (contents.size() == hashes.size()) {
              onFetched.accept(
                  hashes.stream().map(key -> Objects.requireNonNull(contents.get(key))).toList());
            }
          });
    }
  }

  private void fetchBlob(ContentHash hash, Consumer<byte[]> onFetched) {
    if (!closed) {
      services
          .blobs()
          .fetch(
              hash,
              onFetched,
              _ -> services.loop().schedule(RETRY_DELAY_MS, () -> fetchBlob(hash, onFetched)));
    }
  }
}
