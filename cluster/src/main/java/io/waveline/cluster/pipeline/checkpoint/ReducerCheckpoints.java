package io.waveline.cluster.pipeline.checkpoint;

import static io.waveline.cluster.checkpoint.CheckpointMessages.encodeHash;

import com.google.protobuf.ByteString;
import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointSource;
import io.waveline.cluster.checkpoint.Checkpoints.PartEntry;
import io.waveline.cluster.checkpoint.Checkpoints.StorageReceipt;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.consensus.Lease;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.step.EncodedPartitions;
import io.waveline.detector.step.PartitionState;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.StoredSegment;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartId;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads and stores the state of one reducer's partitions, for the windows of one attempt. */
public final class ReducerCheckpoints {
  /** A lease with less time left is renewed before it is reported. */
  private static final long MIN_REMAINING_LEASE_MS = Lease.DURATION_MS / 2;

  private final NodeServices services;
  private final CheckpointLoader loader;
  private final NavigableMap<Long, Window> windows = new TreeMap<>();
  private final Runnable stateListener = this::onStateChanged;

  /** The window of the latest {@link #storeOutput}, and its states. */
  private @Nullable Window previousWindow;

  private Map<Integer, PartitionState> previousStates = Map.of();

  public ReducerCheckpoints(NodeServices services, long attempt) {
    this.services = services;
    loader = new CheckpointLoader(services, attempt);
    services.state().addListener(stateListener);
  }

  /**
   * Passes the state from which {@code partitionIndexes} start the window to {@code onLoaded}, as a
   * supplier that the caller runs in its own task of the compute pool.
   *
   * @param encodedSource from {@link LocalizerCheckpoints#selectSource}
   * @param partitionIndexes at least one. Each partition of {@code layout} has exactly one reducer
   */
  public void loadInput(
      WindowContext context,
      PartitionLayout layout,
      byte[] encodedSource,
      Set<Integer> partitionIndexes,
      Consumer<Supplier<SortedMap<Integer, List<Checkpoint>>>> onLoaded) {
    CheckpointSource source =
        CheckpointMessages.parseMessage(CheckpointSource.parser(), encodedSource);
    Window window = getWindow(context.startMs());
    window.isJoined = source.getIsJoined();
    partitionIndexes.forEach(index -> window.partIds.put(index, listPartIds(layout, index)));
    onStateChanged();
    if (!source.hasCommitted()) {
      loadPreviousOutput(window, onLoaded);
      return;
    }
    Set<PartId> partIds =
        window.partIds.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    loader.loadInput(
        source.getCommitted(),
        context,
        new CheckpointLoader.Share<>(
            /* isLocalizer= */ false,
            partIds::contains,
            partIds::contains,
            stored ->
                window.mapPartitions(
                    index -> window.getPartIds(index).stream().map(stored::readPart).toList()),
            converted -> selectStates(converted.selectStates(layout), window)),
        input -> {
          window.inputCopies.setContents(input.copies());
          onLoaded.accept(input::state);
        });
  }

  /** Stores the states after the window. It follows {@link #loadInput}, also in an idle window. */
  public void storeOutput(long startMs, Map<Integer, PartitionState> states) {
    Window window = getWindow(startMs);
    if (!states.keySet().equals(window.partIds.keySet())) {
      throw new IllegalArgumentException(
          "window %d has the states of partitions %s, but loaded those of %s"
              .formatted(startMs, states.keySet(), window.partIds.keySet()));
    }
    previousWindow = window;
    previousStates = states;
    Checkpoint parts = new Checkpoint(startMs + Windows.LENGTH_MS);
    new TreeMap<>(states).forEach((index, state) -> window.addParts(index, state, parts));
    loader.offload(
        startMs, () -> CheckpointBlobs.encodeBlob(parts, /* threadCount= */ 1), window::setBlob);
  }

  /**
   * Passes a receipt for {@link WindowCheckpoint#setReceiptSource} to {@code onReceipt}. The first
   * waits only for the copies of the window's input, and later ones also for its output. It may be
   * called at any time. {@code onReceipt} gets empty if the window is committed or abandoned first.
   */
  public void awaitReceipt(long startMs, Consumer<Optional<byte[]>> onReceipt) {
    if (startMs < services.state().getNextWindowStartMs()) {
      onReceipt.accept(Optional.empty());
      return;
    }
    Window window = getWindow(startMs);
    window.receiptCallbacks.add(onReceipt);
    window.inputCopies.allowStoring();
    window.advance();
  }

  /** Returns whether the next window to commit has its output, but cannot get it stored. */
  public boolean isAwaitingStorage() {
    Window window = windows.isEmpty() ? null : windows.firstEntry().getValue();
    return window != null
        && window.blob != null
        && (window.inputCopies.isStoring() || window.upload.isFailing());
  }

  public void close() {
    loader.close();
    services.state().removeListener(stateListener);
    windows.values().forEach(Window::close);
  }

  private void loadPreviousOutput(
      Window window, Consumer<Supplier<SortedMap<Integer, List<Checkpoint>>>> onLoaded) {
    Window previous = previousWindow;
    Map<Integer, PartitionState> states = previousStates;
    if (previous == null
        || previous.startMs + Windows.LENGTH_MS != window.startMs
        || !previous.partIds.equals(window.partIds)) {
      throw new IllegalStateException(
          "partitions %s have no output of the window before %d on this reducer"
              .formatted(window.partIds.keySet(), window.startMs));
    }
    previous.setNextCopies(window.inputCopies);
    onLoaded.accept(
        () ->
            window.mapPartitions(
                index -> Objects.requireNonNull(states.get(index)).decodeCheckpoints()));
  }

  private Window getWindow(long startMs) {
    return windows.computeIfAbsent(startMs, Window::new);
  }

  private void onStateChanged() {
    long nextStartMs = services.state().getNextWindowStartMs();
    windows.headMap(nextStartMs).values().forEach(Window::close);
    windows.headMap(nextStartMs).clear();
    if (windows.containsKey(nextStartMs) && loader.hasAttemptCommitted()) {
      getWindow(nextStartMs).inputCopies.allowStoring();
    }
  }

  private static SortedMap<Integer, List<Checkpoint>> selectStates(
      Map<Integer, List<Checkpoint>> allStates, Window window) {
    return window.mapPartitions(allStates::get);
  }

  private static List<PartId> listPartIds(PartitionLayout layout, int partitionIndex) {
    if (layout.isExporterPartition(partitionIndex)) {
      return List.of(new PartId(PartKind.EXPORTERS, partitionIndex));
    }
    IndexRange pods = layout.getPodIndexes(partitionIndex - layout.getExporterPartitionCount());
    return IntStream.range(pods.start(), pods.end())
        .mapToObj(pod -> new PartId(PartKind.POD, pod))
        .toList();
  }

  private final class Window {
    final long startMs;
    final SortedMap<Integer, List<PartId>> partIds = new TreeMap<>();
    final InputCopies inputCopies;
    final BlobUpload upload = new BlobUpload(services.loop(), this::advance);
    final List<Consumer<Optional<byte[]>>> receiptCallbacks = new ArrayList<>();
    final List<PartEntry> entries = new ArrayList<>();
    boolean isJoined;
    @Nullable SegmentContent blob;
    private @Nullable InputCopies nextCopies;
    private boolean hasSentReceipt;
    private boolean closed;

    Window(long startMs) {
      this.startMs = startMs;
      inputCopies = new InputCopies(services.segments(), startMs, this::advance);
    }

    List<PartId> getPartIds(int partitionIndex) {
      return Objects.requireNonNull(partIds.get(partitionIndex));
    }

    SortedMap<Integer, List<Checkpoint>> mapPartitions(
        Function<Integer, @Nullable List<Checkpoint>> getState) {
      SortedMap<Integer, List<Checkpoint>> states = new TreeMap<>();
      partIds
          .keySet()
          .forEach(index -> states.put(index, Objects.requireNonNull(getState.apply(index))));
      return states;
    }

    void addParts(int partitionIndex, PartitionState state, Checkpoint parts) {
      List<PartId> ids = getPartIds(partitionIndex);
      for (int index = 0; index < ids.size(); index++) {
        EncodedPartitions.Part part = state.parts().get(index);
        parts.putPart(ids.get(index), part.bytes());
        entries.add(
            PartEntry.newBuilder()
                .setIsPod(ids.get(index).kind() == PartKind.POD)
                .setIndex(ids.get(index).index())
                .setHash(encodeHash(part.hash()))
                .build());
      }
    }

    void setBlob(SegmentContent content) {
      blob = content;
      passBlobToNextWindow();
      advance();
    }

    void setNextCopies(InputCopies copies) {
      nextCopies = copies;
      passBlobToNextWindow();
    }

    void advance() {
      if (closed) {
        return;
      }
      SegmentContent content = blob;
      Lease lease = content == null ? null : isJoined ? Lease.UNLIMITED : renewLease(content);
      List<StoredSegment> inputs = inputCopies.getStoredSegments();
      if (inputs != null && !receiptCallbacks.isEmpty() && (lease != null || !hasSentReceipt)) {
        hasSentReceipt = true;
        answerRequests(Optional.of(encodeReceipt(inputs, lease)));
      }
    }

    void close() {
      closed = true;
      inputCopies.cancel();
      answerRequests(Optional.empty());
    }

    private void answerRequests(Optional<byte[]> receipt) {
      List<Consumer<Optional<byte[]>>> callbacks = List.copyOf(receiptCallbacks);
      receiptCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(receipt));
    }

    /** A joined output is copied by the localizer, as a part of its own blob. */
    private void passBlobToNextWindow() {
      if (blob != null && nextCopies != null) {
        nextCopies.setContents(isJoined ? List.of() : List.of(blob));
        nextCopies = null;
      }
    }

    /** Returns null while the blob is being stored. */
    private @Nullable Lease renewLease(SegmentContent content) {
      Lease lease = upload.getLease();
      if (lease != null && !services.membership().isLeaseValid(lease, MIN_REMAINING_LEASE_MS)) {
        upload.discardLease();
      }
      upload.startIfNeeded(
          (onSuccess, onFailure) ->
              services.blobs().disperse(content.parts().getFirst(), onSuccess, onFailure));
      return upload.getLease();
    }

    private byte[] encodeReceipt(List<StoredSegment> inputs, @Nullable Lease lease) {
      StorageReceipt.Builder receipt = StorageReceipt.newBuilder();
      for (StoredSegment segment : inputs) {
        BinaryWriter writer = new BinaryWriter();
        segment.writeTo(writer);
        receipt.addInputSegments(ByteString.copyFrom(writer.toByteArray()));
      }
      if (lease != null) {
        SegmentContent content = Objects.requireNonNull(blob);
        receipt.setLeaseExpiryLogTimeMs(lease.expiryLogTimeMs());
        receipt.getBlobBuilder().setHash(encodeHash(content.hash())).addAllParts(entries);
        if (isJoined) {
          receipt.setContent(ByteString.copyFrom(content.parts().getFirst()));
        }
      }
      return receipt.build().toByteArray();
    }
  }
}
