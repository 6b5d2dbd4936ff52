package io.waveline.cluster.pipeline.checkpoint;

import static io.waveline.cluster.checkpoint.CheckpointMessages.decodeHash;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.cluster.checkpoint.Checkpoints.PartEntry;
import io.waveline.cluster.checkpoint.Checkpoints.StorageReceipt;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.StoredSegment;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the localizer's state after one window, and collects the receipts of the reducers. The
 * output and the receipts may arrive in any order.
 */
public final class WindowCheckpoint {
  /** What a commit names. {@code lease} is the intersection of the leases of all blobs. */
  public record Stored(ContentHash localizerBlobHash, CheckpointManifest manifest, Lease lease) {}

  private final NodeServices services;
  private final CheckpointLoader loader;
  private final long startMs;
  private final boolean isJoined;
  private final InputCopies inputCopies;
  private final BlobUpload upload;
  private Runnable listener = () -> {};
  private @Nullable Consumer<Consumer<List<byte[]>>> receiptSource;
  private @Nullable List<StoredSegment> reducerInputs;

  /** Null unless each has its blob. */
  private @Nullable List<StorageReceipt> receipts;

  private @Nullable Checkpoint output;
  private List<ContentHash> partHashes = List.of();
  private @Nullable SegmentContent blob;
  private @Nullable InputCopies nextCopies;
  private boolean isEncoding;
  private boolean keepsInput;
  private boolean closed;

  WindowCheckpoint(NodeServices services, CheckpointLoader loader, long startMs, boolean isJoined) {
    this.services = services;
    this.loader = loader;
    this.startMs = startMs;
    this.isJoined = isJoined;
    inputCopies = new InputCopies(services.segments(), startMs, this::advance);
    upload = new BlobUpload(services.loop(), this::advance);
  }

  /** {@code newListener} runs after each change of a getter's result. */
  public void setListener(Runnable newListener) {
    listener = newListener;
  }

  /**
   * Calls {@code source}, and again until all blobs have a lease. It must pass the result of {@link
   * ReducerCheckpoints#awaitReceipt} on every reducer to its argument, in a fixed order.
   */
  public void setReceiptSource(Consumer<Consumer<List<byte[]>>> source) {
    receiptSource = source;
    inputCopies.allowStoring();
    requestReceipts();
  }

  /**
   * Starts to store the localizer's state after the window.
   *
   * @param localizerState it must not be modified afterwards
   * @param digestedPartHashes the hashes of all parts, as the window's digest covers them
   */
  public void setOutput(Checkpoint localizerState, List<ContentHash> digestedPartHashes) {
    output = localizerState;
    partHashes = digestedPartHashes;
    advance();
  }

  /** Replaces {@link #setOutput} in an idle window, whose commit names the previous checkpoint. */
  public void keepInput() {
    keepsInput = true;
    advance();
  }

  public boolean isEncoded() {
    return keepsInput || blob != null;
  }

  /** Returns the size of the localizer's compressed blob, or 0 if there is none. */
  public int getBlobBytes() {
    return blob == null ? 0 : blob.parts().getFirst().length;
  }

  public boolean isAwaitingReducers() {
    return receipts == null;
  }

  /** Returns whether this node's own writes are unfinished or fail. */
  public boolean isAwaitingStorage() {
    return inputCopies.isStoring() || upload.isFailing();
  }

  /** Returns null until the input's blobs are stored as segments. The localizer's is the first. */
  public @Nullable List<StoredSegment> getInputSegments() {
    List<StoredSegment> own = inputCopies.getStoredSegments();
    return own == null || reducerInputs == null
        ? null
        : Stream.concat(own.stream(), reducerInputs.stream()).toList();
  }

  public boolean isStored() {
    return keepsInput || (receipts != null && upload.getLease() != null);
  }

  /** Requires {@link #isStored}, and that all earlier windows are committed. */
  public Stored getStored() {
    if (keepsInput) {
      return new Stored(
          Objects.requireNonNull(services.state().getLastWindow()).checkpointHash(),
          services.state().getCheckpoints().getLastManifest(),
          Lease.UNLIMITED);
    }
    verifyReceipts();
    CheckpointManifest.Builder manifest = CheckpointManifest.newBuilder();
    Lease lease = Objects.requireNonNull(upload.getLease());
    for (StorageReceipt receipt : Objects.requireNonNull(receipts)) {
      lease = lease.intersect(new Lease(receipt.getLeaseExpiryLogTimeMs()));
      if (!isJoined) {
        manifest.addBlobs(receipt.getBlob());
      }
    }
    return new Stored(Objects.requireNonNull(blob).hash(), manifest.build(), lease);
  }

  /** Stores the blobs again, after a proposal for which a lease may have expired. */
  public void renewLeases() {
    if (!closed && !keepsInput) {
      upload.discardLease();
      receipts = null;
      requestReceipts();
      advance();
    }
  }

  boolean keepsInput() {
    return keepsInput;
  }

  InputCopies getInputCopies() {
    return inputCopies;
  }

  Checkpoint copyOutput() {
    return Objects.requireNonNull(output, () -> "no output of window " + startMs)
        .copyWithoutParts();
  }

  /** {@code copies} gets the localizer's blob. */
  void setNextCopies(InputCopies copies) {
    nextCopies = copies;
    passBlobToNextWindow();
  }

  void close() {
    closed = true;
    inputCopies.cancel();
  }

  private void requestReceipts() {
    Objects.requireNonNull(receiptSource).accept(this::acceptReceipts);
  }

  private void acceptReceipts(List<byte[]> encodedReceipts) {
    List<StorageReceipt> decoded =
        encodedReceipts.stream()
            .map(receipt -> CheckpointMessages.parseMessage(StorageReceipt.parser(), receipt))
            .toList();
    reducerInputs =
        decoded.stream()
            .flatMap(receipt -> receipt.getInputSegmentsList().stream())
            .map(encoded -> StoredSegment.readFrom(new BinaryReader(encoded.toByteArray())))
            .toList();
    if (decoded.stream().allMatch(StorageReceipt::hasBlob)) {
      receipts = decoded;
    } else if (!closed) {
      requestReceipts();
    }
    advance();
  }

  private void advance() {
    if (closed) {
      return;
    }
    encodeIfReady();
    SegmentContent content = blob;
    if (content != null) {
      upload.startIfNeeded(
          (onSuccess, onFailure) ->
              services.blobs().disperse(content.parts().getFirst(), onSuccess, onFailure));
    }
    listener.run();
  }

  private void encodeIfReady() {
    if (isEncoding || output == null || (isJoined && receipts == null)) {
      return;
    }
    isEncoding = true;
    Checkpoint sections = copyOutput();
    List<byte[]> partitionBlobs =
        isJoined
            ? Objects.requireNonNull(receipts).stream()
                .map(receipt -> receipt.getContent().toByteArray())
                .toList()
            : List.of();
    loader.offload(
        startMs,
        () -> {
          CheckpointBlobs.joinBlobs(partitionBlobs).ifPresent(sections::putAll);
          return CheckpointBlobs.encodeBlob(sections, services.loop().getComputeThreadCount());
        },
        content -> {
          blob = content;
          passBlobToNextWindow();
          advance();
        });
  }

  private void passBlobToNextWindow() {
    if (blob != null && nextCopies != null) {
      nextCopies.setContents(List.of(blob));
      nextCopies = null;
    }
  }

  /** Throws unless the blobs have exactly the parts that the digest covers. */
  private void verifyReceipts() {
    List<ContentHash> storedHashes =
        Objects.requireNonNull(receipts).stream()
            .flatMap(receipt -> receipt.getBlob().getPartsList().stream())
            .sorted(Comparator.comparing(PartEntry::getIsPod).thenComparingInt(PartEntry::getIndex))
            .map(entry -> decodeHash(entry.getHash()))
            .toList();
    if (!storedHashes.equals(partHashes)) {
      throw new IllegalStateException(
          "the hashes of the %d stored parts of window %d differ from the %d in its digest"
              .formatted(storedHashes.size(), startMs, partHashes.size()));
    }
  }
}
