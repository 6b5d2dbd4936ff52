package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.FrozenMessages;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.protocol.WindowManifest.Part;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.common.Compression;
import io.waveline.consensus.Lease;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.detector.step.WindowResult;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.storage.segment.StoredSegment;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects what one frozen window's commit consists of, in any order. It syncs the checkpoint, the
 * verdict and the manifest as soon as they are there, and proposes the commit when all are synced
 * and the window is the next one.
 */
final class WindowCommit {
  private static final Logger LOG = LoggerFactory.getLogger(WindowCommit.class);
  private static final long RETRY_DELAY_MS = 500;

  /** Leaves room for the manifest. */
  private static final long MAX_OUTPUT_BYTES = BlobStore.MAX_BYTES / 10 * 9;

  /** The result of the step, encoded. The checkpoint is compressed, and in one part. */
  record Output(
      Verdict verdict,
      EncodedBlob encodedVerdict,
      SegmentContent checkpoint,
      RejectedMessages rejected) {
    /** {@code failure} is why the window's messages were skipped, if they were. */
    static Output encode(WindowResult result, @Nullable String failure) {
      Verdict verdict = result.verdict();
      if (failure != null) {
        verdict = verdict.withWindow(verdict.window().withFailure(failure));
      }
      byte[] encodedVerdict = verdict.encode();
      long byteCount = (long) result.checkpoint().length + encodedVerdict.length;
      if (byteCount > MAX_OUTPUT_BYTES) {
        throw new IllegalStateException(
            "checkpoint and verdict have %d bytes; the limit is %d"
                .formatted(byteCount, MAX_OUTPUT_BYTES));
      }
      return new Output(
          verdict,
          EncodedBlob.of(encodedVerdict),
          SegmentContent.of(List.of(Compression.compress(result.checkpoint()))),
          result.rejected());
    }
  }

  private final NodeServices services;
  private final long attempt;
  private final long startMs;
  private final long frozenAtMs;
  private final WindowTimer timer;
  private @Nullable List<Part> parts;
  private List<Long> batchHashes = List.of();
  private @Nullable InputCheckpoint inputCheckpoint;
  private @Nullable Output output;
  private @Nullable EncodedBlob manifest;
  private DrainReporter.CommitPart drains = DrainReporter.CommitPart.EMPTY;
  private Runnable onClose = () -> {};
  private ClosingHeaders closingHeaders = ClosingHeaders.NONE;

  private final Upload checkpointUpload = new Upload();
  private final Upload verdictAndManifestUpload = new Upload();

  /** The write that the commit has waited for last. */
  private String awaitedWrite = "";

  private boolean isStored;
  private boolean isNext;
  private boolean proposing;
  private boolean closed;

  /** The sync of some blobs, repeated until it succeeds. */
  private final class Upload {
    @Nullable Lease lease;
    boolean running;
    boolean failing;

    void startIfNeeded(BiConsumer<Consumer<Lease>, Consumer<String>> upload) {
      if (lease != null || running) {
        return;
      }
      running = true;
      upload.accept(
          granted -> {
            lease = granted;
            failing = false;
            finish();
          },
          _ -> {
            failing = true;
            services.loop().schedule(RETRY_DELAY_MS, this::finish);
          });
    }

    private void finish() {
      running = false;
      advance();
    }
  }

  WindowCommit(NodeServices services, long attempt, long startMs, WindowTimer timer) {
    this.timer = timer;
    this.services = services;
    this.attempt = attempt;
    this.startMs = startMs;
    this.frozenAtMs = services.loop().getMonotonicMs();
  }

  long getStartMs() {
    return startMs;
  }

  long getAgeMs() {
    return services.loop().getMonotonicMs() - frozenAtMs;
  }

  /** Returns whether this node has the result but cannot get it stored. */
  boolean isAwaitingStorage() {
    return output != null
        && parts != null
        && (getStoredInput() == null
            || checkpointUpload.failing
            || verdictAndManifestUpload.failing);
  }

  WindowTimer getTimer() {
    return timer;
  }

  void setMessages(FrozenMessages messages) {
    parts = messages.parts();
    batchHashes = messages.batchHashes();
    advance();
  }

  /** Precedes {@link #setOutput}. */
  void setClosingHeaders(ClosingHeaders headers) {
    closingHeaders = headers;
  }

  void setInputCheckpoint(InputCheckpoint checkpoint) {
    inputCheckpoint = checkpoint;
    checkpoint.setListener(this::advance);
  }

  /** Precedes {@link #setOutput}. {@code listener} runs once it is committed or abandoned. */
  void setDrains(DrainReporter.CommitPart part, Runnable listener) {
    drains = part;
    onClose = listener;
  }

  void setOutput(Output stepOutput) {
    timer.finishStage(
        "encoding",
        (long) stepOutput.checkpoint().parts().getFirst().length
            + stepOutput.encodedVerdict().content().length);
    output = stepOutput;
    advance();
  }

  /** Tells the commit that all earlier windows are committed. */
  void setNext() {
    isNext = true;
    advance();
  }

  void close() {
    closed = true;
    if (inputCheckpoint != null) {
      inputCheckpoint.cancel();
    }
    onClose.run();
  }

  private @Nullable StoredSegment getStoredInput() {
    return inputCheckpoint == null ? null : inputCheckpoint.getStored();
  }

  private void advance() {
    Output stepOutput = output;
    if (closed || proposing || stepOutput == null) {
      return;
    }
    StoredSegment storedInput = getStoredInput();
    if (manifest == null && parts != null && storedInput != null) {
      manifest =
          EncodedBlob.of(
              new WindowManifest(
                      storedInput, parts, batchHashes, stepOutput.rejected(), closingHeaders)
                  .encode());
    }
    recordStorageProgress();
    checkpointUpload.startIfNeeded(
        (onSuccess, onFailure) ->
            services
                .blobs()
                .disperse(stepOutput.checkpoint().parts().getFirst(), onSuccess, onFailure));
    if (manifest == null) {
      return;
    }
    List<byte[]> blobs = List.of(stepOutput.encodedVerdict().content(), manifest.content());
    verdictAndManifestUpload.startIfNeeded(
        (onSuccess, onFailure) -> services.blobs().replicate(blobs, onSuccess, onFailure));
    if (isNext && checkpointUpload.lease != null && verdictAndManifestUpload.lease != null) {
      proposeCommit(
          stepOutput, manifest, checkpointUpload.lease.intersect(verdictAndManifestUpload.lease));
    }
  }

  /** Names the write that held back the manifest, or else the checkpoint's if that ended last. */
  private void recordStorageProgress() {
    if (parts == null) {
      awaitedWrite = "segments";
    } else if (manifest == null) {
      awaitedWrite = "input checkpoint";
    } else if (verdictAndManifestUpload.lease == null) {
      awaitedWrite = awaitedWrite.isEmpty() ? "verdict" : awaitedWrite;
    } else if (checkpointUpload.lease == null) {
      awaitedWrite = "checkpoint";
    } else if (!isStored) {
      isStored = true;
      timer.finishStage("storage", services.loop().getMonotonicMs(), awaitedWrite);
    }
  }

  private void proposeCommit(Output stepOutput, EncodedBlob encodedManifest, Lease blobLease) {
    proposing = true;
    LOG.debug("window {}: proposal {} ms after freezing", startMs, getAgeMs());
    Command.CommitWindow commit =
        new Command.CommitWindow(
            attempt,
            stepOutput.verdict().window(),
            stepOutput.verdict().alarmChanges().stream().map(this::countDrains).toList(),
            stepOutput.verdict().advisoryChanges().stream()
                .map(services.stateLog().getState()::adaptAdvisoryChange)
                .toList(),
            stepOutput.checkpoint().hash(),
            stepOutput.encodedVerdict().hash(),
            encodedManifest.hash(),
            DrainTimer.getClusterTimeMs(services));
    services
        .stateLog()
        .propose(
            drains.observations().isEmpty()
                ? commit
                : new Command.CommitWindowWithDrains(commit, drains.observations()),
            blobLease,
            result -> {
              if (result == CommandResult.UNKNOWN) {
                // The leases may have expired.
                checkpointUpload.lease = null;
                verdictAndManifestUpload.lease = null;
                services.loop().schedule(RETRY_DELAY_MS, this::resume);
              }
            });
  }

  /** A verdict does not depend on drains, but the advice of a published alarm must. */
  private AlarmChange countDrains(AlarmChange change) {
    String reason = drains.objections().get(change.link());
    return reason == null || change.reason() != null ? change : change.withObjection(reason);
  }

  private void resume() {
    proposing = false;
    advance();
  }
}
