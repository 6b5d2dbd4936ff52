package io.waveline.cluster.pipeline.verify;

import io.waveline.cluster.pipeline.protocol.MessageIndex;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.flow.FlowMessage;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.segment.FetchResult;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.storage.segment.StoredSegment;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Fetches the checkpoint and the messages of a committed window, one segment at a time. Messages
 * whose owner failed before storing them are searched for among those that senders repeated.
 */
public final class InputLoader {
  private final EventLoop loop;
  private final SegmentStore store;
  private final Consumer<byte[]> onMessages;
  private final BiConsumer<Verification.Status, String> onFailure;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Set<ContentHash> fetchedHashes = new HashSet<>();
  private final LongSet missingIds = new LongOpenHashSet();
  private LongSet partIds = LongSet.of();
  private final List<byte[]> checkpointBlobs = new ArrayList<>();
  private boolean hasRepeatedMessages;

  /** {@code onMessages} gets the counted messages of each segment, on the compute pool. */
  public InputLoader(
      EventLoop loop,
      SegmentStore store,
      Consumer<byte[]> onMessages,
      BiConsumer<Verification.Status, String> onFailure) {
    this.loop = loop;
    this.store = store;
    this.onMessages = onMessages;
    this.onFailure = onFailure;
  }

  List<byte[]> getCheckpointBlobs() {
    return checkpointBlobs;
  }

  /** Returns the hashes of the segments that were read. */
  public Set<ContentHash> getFetchedHashes() {
    return fetchedHashes;
  }

  boolean hasRepeatedMessages() {
    return hasRepeatedMessages;
  }

  void loadInputs(long windowStartMs, WindowManifest manifest, Runnable onLoaded) {
    addFetch(manifest.checkpoint(), true, checkpointBlobs::add);
    manifest
        .partitionCheckpoints()
        .forEach(segment -> addFetch(segment, true, checkpointBlobs::add));
    loadMessages(windowStartMs, manifest.parts(), onLoaded);
  }

  /** Runs {@code onLoaded} if every message of {@code parts} was read. */
  public void loadMessages(long windowStartMs, List<WindowManifest.Part> parts, Runnable onLoaded) {
    for (WindowManifest.Part part : parts) {
      addFetch(
          part.index(),
          true,
          content -> {
            partIds = MessageIndex.decodeKeys(content);
            missingIds.addAll(partIds);
          });
      part.segments()
          .forEach(segment -> addFetch(segment, !segment.holderIds().isEmpty(), this::addMessages));
    }
    steps.add(
        () -> {
          if (missingIds.isEmpty()) {
            onLoaded.run();
          } else {
            store.findSegments(windowStartMs, found -> searchSegments(found, onLoaded));
          }
        });
    steps.remove().run();
  }

  private void searchSegments(List<StoredSegment> segments, Runnable onLoaded) {
    hasRepeatedMessages = true;
    segments.forEach(segment -> addFetch(segment, false, this::addMissingMessages));
    steps.add(
        () -> {
          if (missingIds.isEmpty()) {
            onLoaded.run();
          } else {
            onFailure.accept(
                Verification.Status.UNAVAILABLE,
                missingIds.size()
                    + " counted messages are on no reachable member; their senders may still repeat them");
          }
        });
    steps.remove().run();
  }

  /** {@code onContent} runs on the compute pool, while no other step does. */
  private void addFetch(StoredSegment segment, boolean isRequired, Consumer<byte[]> onContent) {
    Consumer<FetchResult> onResult =
        result -> {
          if (result instanceof FetchResult.Found(byte[] content)) {
            fetchedHashes.add(segment.id().hash());
            loop.offload(
                () -> {
                  onContent.accept(content);
                  return content;
                },
                _ -> steps.remove().run());
          } else if (!isRequired) {
            steps.remove().run();
          } else if (result instanceof FetchResult.Expired) {
            onFailure.accept(
                Verification.Status.NOT_RETAINED, "no member has segment " + segment.id().hash());
          } else {
            onFailure.accept(
                Verification.Status.UNAVAILABLE,
                "cannot read segment %s from members %s"
                    .formatted(segment.id().hash(), segment.holderIds()));
          }
        };
    steps.add(() -> store.fetch(segment, onResult));
  }

  /** A segment can also have messages of shards that moved away after it was stored. */
  private void addMessages(byte[] content) {
    selectMessages(content, partIds);
  }

  private void addMissingMessages(byte[] content) {
    try {
      FlowMessage.validate(content, 0, content.length);
    } catch (InvalidInputException _) {
      return; // The segment is a checkpoint.
    }
    selectMessages(content, missingIds);
  }

  private void selectMessages(byte[] content, LongSet selectedIds) {
    BinaryWriter selected = new BinaryWriter(content.length);
    FlowMessage.forEach(
        content,
        message -> {
          long key = MessageIndex.computeKey(message);
          if (selectedIds.contains(key)) {
            missingIds.remove(key);
            message.writeTo(selected);
          }
        });
    onMessages.accept(selected.toByteArray());
  }
}
