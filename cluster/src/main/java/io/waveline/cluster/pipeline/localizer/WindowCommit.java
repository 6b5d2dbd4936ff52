package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.checkpoint.BlobUpload;
import io.waveline.cluster.pipeline.checkpoint.WindowCheckpoint;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.FrozenMessages;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.protocol.WindowManifest.Part;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.consensus.Lease;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.storage.segment.StoredSegment;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Verdict;
import java.util.List;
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

  /** The result of the step, without its checkpoint. */
  record Output(Verdict verdict, EncodedBlob encodedVerdict, RejectedMessages rejected) {
    /** {@code failure} is why the window's messages were skipped, if they were. */
    static Output encode(Verdict verdict, RejectedMessages rejected, @Nullable String failure) {
      Verdict published =
          failure == null ? verdict : verdict.withWindow(verdict.window().withFailure(failure));
      return new Output(published, EncodedBlob.of(published.encode()), rejected);
    }
  }

  private final NodeServices services;
  private final long attempt;
  private final long startMs;
  private final long frozenAtMs;
  private final WindowTimer timer;
  private @Nullable List<Part> parts;
  private List<Long> batchHashes = List.of();
  private @Nullable WindowCheckpoint checkpoint;
  private @Nullable Output output;
  private @Nullable EncodedBlob manifest;
  private DrainReporter.CommitPart drains = DrainReporter.CommitPart.EMPTY;
  private Runnable onClose = () -> {};
  private ClosingHeaders closingHeaders = ClosingHeaders.NONE;
  private final BlobUpload verdictAndManifestUpload;

  /** The write that the commit has waited for last. */
  private String awaitedWrite = "";

  private boolean isEncoded;
  private boolean isStored;
  private boolean isNext;
  private boolean proposing;
  private boolean closed;

  WindowCommit(NodeServices services, long attempt, long startMs, WindowTimer timer) {
    this.timer = timer;
    this.services = services;
    this.attempt = attempt;
    this.startMs = startMs;
    this.frozenAtMs = services.loop().getMonotonicMs();
    this.verdictAndManifestUpload = new BlobUpload(services.loop(), this::advance);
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
        && ((checkpoint != null && checkpoint.isAwaitingStorage())
            || verdictAndManifestUpload.isFailing());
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

  /** Precedes {@link #setOutput}. */
  void setCheckpoint(WindowCheckpoint windowCheckpoint) {
    checkpoint = windowCheckpoint;
    windowCheckpoint.setListener(this::advance);
  }

  /** Precedes {@link #setOutput}. {@code listener} runs once it is committed or abandoned. */
  void setDrains(DrainReporter.CommitPart part, Runnable listener) {
    drains = part;
    onClose = listener;
  }

  void setOutput(Output stepOutput) {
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
    onClose.run();
  }

  private void advance() {
    Output stepOutput = output;
    WindowCheckpoint stepCheckpoint = checkpoint;
    if (closed || proposing || stepOutput == null || stepCheckpoint == null) {
      return;
    }
    if (!isEncoded && stepCheckpoint.isEncoded()) {
      isEncoded = true;
      timer.finishStage(
          "encoding",
          (long) stepCheckpoint.getBlobBytes() + stepOutput.encodedVerdict().content().length);
    }
    List<StoredSegment> inputs = stepCheckpoint.getInputSegments();
    if (manifest == null && parts != null && inputs != null) {
      manifest =
          EncodedBlob.of(
              new WindowManifest(
                      inputs.getFirst(),
                      inputs.subList(1, inputs.size()),
                      parts,
                      batchHashes,
                      stepOutput.rejected(),
                      closingHeaders)
                  .encode());
    }
    recordStorageProgress(stepCheckpoint);
    if (manifest == null) {
      return;
    }
    List<byte[]> blobs = List.of(stepOutput.encodedVerdict().content(), manifest.content());
    verdictAndManifestUpload.startIfNeeded(
        (onSuccess, onFailure) -> services.blobs().replicate(blobs, onSuccess, onFailure));
    Lease lease = verdictAndManifestUpload.getLease();
    if (isNext && lease != null && stepCheckpoint.isStored()) {
      proposeCommit(stepOutput, manifest, stepCheckpoint, lease);
    }
  }

  /** Names the write that held back the manifest, or else the checkpoint's if that ended last. */
  private void recordStorageProgress(WindowCheckpoint stepCheckpoint) {
    if (parts == null) {
      awaitedWrite = "segments";
    } else if (manifest == null) {
      awaitedWrite = "input checkpoint";
    } else if (verdictAndManifestUpload.getLease() == null) {
      awaitedWrite = awaitedWrite.isEmpty() ? "verdict" : awaitedWrite;
    } else if (!stepCheckpoint.isStored()) {
      awaitedWrite = stepCheckpoint.isAwaitingReducers() ? "partitions" : "checkpoint";
    } else if (!isStored) {
      isStored = true;
      timer.finishStage("storage", services.loop().getMonotonicMs(), awaitedWrite);
    }
  }

  private void proposeCommit(
      Output stepOutput,
      EncodedBlob encodedManifest,
      WindowCheckpoint stepCheckpoint,
      Lease verdictLease) {
    WindowCheckpoint.Stored stored = stepCheckpoint.getStored();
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
            stored.localizerBlobHash(),
            stepOutput.encodedVerdict().hash(),
            encodedManifest.hash(),
            DrainTimer.getClusterTimeMs(services),
            stored.manifest());
    services
        .stateLog()
        .propose(
            drains.observations().isEmpty()
                ? commit
                : new Command.CommitWindowWithDrains(commit, drains.observations()),
            verdictLease.intersect(stored.lease()),
            result -> {
              if (result == CommandResult.UNKNOWN) {
                services.loop().schedule(RETRY_DELAY_MS, () -> renewLeases(stepCheckpoint));
              }
            });
  }

  /** A verdict does not depend on drains, but the advice of a published alarm must. */
  private AlarmChange countDrains(AlarmChange change) {
    String reason = drains.objections().get(change.link());
    return reason == null || change.reason() != null ? change : change.withObjection(reason);
  }

  /** The proposal may have failed because a lease had expired. */
  private void renewLeases(WindowCheckpoint stepCheckpoint) {
    verdictAndManifestUpload.discardLease();
    stepCheckpoint.renewLeases();
    proposing = false;
    advance();
  }
}
