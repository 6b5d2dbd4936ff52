package io.waveline.cluster.pipeline.verify;

import io.waveline.cluster.pipeline.checkpoint.CheckpointBlobs;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.verify.Verification.Status;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.runtime.EventLoop;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Recomputes committed windows from their segments, one at a time and on one core. */
public final class WindowVerifier {
  private static final long CONTEXT_TIMEOUT_MS = 120_000;

  private final NodeServices services;
  private final LongSupplier availableBytes;
  private boolean busy;

  /** {@code availableBytes} returns how much memory the messages of a window may take. */
  public WindowVerifier(NodeServices services, LongSupplier availableBytes) {
    this.services = services;
    this.availableBytes = availableBytes;
  }

  public void verifyWindow(long startMs, Consumer<Verification> callback) {
    CommittedWindow commit = services.state().getRecentWindow(startMs);
    if (commit != null && !busy) {
      busy = true;
      new Run(commit, callback).start();
      return;
    }
    Verification refusal =
        commit == null
            ? new Verification(
                startMs, Status.NOT_RETAINED, null, null, "no recent window starts at this time")
            : new Verification(
                startMs,
                Status.UNAVAILABLE,
                commit.line().digest(),
                null,
                "this node is verifying another window");
    services.loop().execute(() -> callback.accept(refusal));
  }

  private final class Run {
    private final CommittedWindow commit;
    private final Consumer<Verification> callback;
    private final List<byte[]> messages = new ArrayList<>();
    private final InputLoader inputs =
        new InputLoader(services.loop(), services.segments(), messages::add, this::fail);
    private final long historyId = services.membership().getHistoryId();
    private ClosingHeaders closingHeaders = ClosingHeaders.NONE;
    private boolean finished;

    Run(CommittedWindow commit, Consumer<Verification> callback) {
      this.commit = commit;
      this.callback = callback;
    }

    void start() {
      int version = services.state().getAnalysisVersion(commit.line().startMs());
      int localVersion = services.membership().getLocalAnalysisVersion();
      if (version != localVersion) {
        services
            .loop()
            .execute(
                () ->
                    fail(
                        Status.OTHER_VERSION,
                        "analysis version %d computed the window; this node has version %d"
                            .formatted(version, localVersion)));
        return;
      }
      services
          .blobs()
          .fetch(
              commit.manifestHash(),
              encoded -> acceptManifest(WindowManifest.decode(encoded)),
              reason -> fail(Status.UNAVAILABLE, "cannot fetch the manifest: " + reason));
    }

    private void acceptManifest(WindowManifest stored) {
      // A gap's windows share the checkpoint of the window before it, but not its messages.
      WindowManifest manifest =
          services.state().isInGap(commit.line().startMs()) ? stored.withoutMessages() : stored;
      if (manifest.computeMessageBytes() > availableBytes.getAsLong()) {
        fail(
            Status.UNAVAILABLE,
            "the window has %d bytes of messages; this node has memory for %d"
                .formatted(manifest.computeMessageBytes(), availableBytes.getAsLong()));
        return;
      }
      closingHeaders = manifest.closingHeaders();
      inputs.loadInputs(commit.line().startMs(), manifest, this::recomputeWindow);
    }

    private void recomputeWindow() {
      EventLoop loop = services.loop();
      Runnable onUnavailable = () -> fail(Status.UNAVAILABLE, "cannot load the window's routes");
      EventLoop.Timer timeout = loop.schedule(CONTEXT_TIMEOUT_MS, onUnavailable);
      services
          .routing()
          .queryContext(
              commit.line().startMs(),
              context -> {
                timeout.cancel();
                if (context.isEmpty()) {
                  onUnavailable.run();
                  return;
                }
                services
                    .stepExecutor()
                    .offloadCatching(
                        () -> runStep(context.get()),
                        result -> compareDigest(result.verdict().window().digest()),
                        reason -> fail(Status.UNAVAILABLE, reason));
              });
    }

    private WindowResult runStep(WindowContext context) {
      InProcessStep localizer =
          services
              .stepFactory()
              .createInProcessStep(
                  context,
                  CheckpointBlobs.joinBlobs(inputs.getCheckpointBlobs())
                      .map(Checkpoint::encode)
                      .orElse(new byte[0]),
                  Parallelism.NONE)
              .setHistoryId(historyId)
              .setClosingHeaders(closingHeaders);
      WindowWorker worker = new WindowWorker(context, messages);
      while (!localizer.isDone()) {
        localizer.accept(List.of(worker.answer(localizer.getQuery())));
      }
      return localizer.getResult();
    }

    private void compareDigest(String computed) {
      String published = commit.line().digest();
      Status status = computed.equals(published) ? Status.MATCH : Status.MISMATCH;
      if (status == Status.MISMATCH && inputs.hasRepeatedMessages()) {
        fail(
            Status.UNAVAILABLE,
            "an owner failed before storing its copy of a message, and the stored copy differs");
        return;
      }
      finish(new Verification(commit.line().startMs(), status, published, computed, null));
    }

    private void fail(Status status, String reason) {
      finish(
          new Verification(commit.line().startMs(), status, commit.line().digest(), null, reason));
    }

    private void finish(Verification verification) {
      if (!finished) {
        finished = true;
        busy = false;
        callback.accept(verification);
      }
    }
  }
}
