package io.waveline.cluster.pipeline.checkpoint;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointSource;
import io.waveline.cluster.checkpoint.Checkpoints.CommittedCheckpoint;
import io.waveline.cluster.checkpoint.Checkpoints.CommittedCheckpoint.Reset;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.state.CheckpointLog;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartId;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides which state each of some consecutive windows starts from, and loads the localizer's. */
public final class LocalizerCheckpoints {
  private final NodeServices services;
  private final ClusterState state;
  private final StepFailures failures;
  private final CheckpointLoader loader;
  private final NavigableMap<Long, WindowCheckpoint> windows = new TreeMap<>();
  private final Runnable stateListener = this::onStateChanged;

  /** The window of the latest {@link #loadInput}. */
  private @Nullable WindowCheckpoint latestWindow;

  /** Starts from the checkpoint of the window before {@code startMs}, once that is committed. */
  private record PendingSource(long startMs, Consumer<byte[]> onSelected) {}

  private @Nullable PendingSource pendingSource;

  public LocalizerCheckpoints(NodeServices services, long attempt, StepFailures failures) {
    this.services = services;
    this.failures = failures;
    state = services.state();
    loader = new CheckpointLoader(services, attempt);
    state.addListener(stateListener);
  }

  /**
   * Passes the source of the window's input, for the localizer and every reducer, to {@code
   * onSelected}. That happens within this call, except after an idle window and with a new
   * topology: the input is then the committed checkpoint, so the partitions may move.
   *
   * <p>It follows the previous window's {@link WindowCheckpoint#setOutput} or {@link
   * WindowCheckpoint#keepInput}.
   */
  public void selectSource(WindowContext context, Consumer<byte[]> onSelected) {
    long startMs = context.startMs();
    if (latestWindow == null) {
      onSelected.accept(encodeCommittedSource(startMs));
    } else if (latestWindow.keepsInput() || context.hasNewTopology()) {
      pendingSource = new PendingSource(startMs, onSelected);
      onStateChanged();
    } else {
      onSelected.accept(createSource().build().toByteArray());
    }
  }

  /** Passes the localizer's own state at the start of the window to {@code onLoaded}. */
  public void loadInput(
      WindowContext context, byte[] encodedSource, Consumer<Checkpoint> onLoaded) {
    CheckpointSource source =
        CheckpointMessages.parseMessage(CheckpointSource.parser(), encodedSource);
    WindowCheckpoint previous = latestWindow;
    WindowCheckpoint window =
        new WindowCheckpoint(services, loader, context.startMs(), source.getIsJoined());
    latestWindow = window;
    windows.put(context.startMs(), window);
    onStateChanged();
    if (!source.hasCommitted()) {
      Objects.requireNonNull(previous).setNextCopies(window.getInputCopies());
      onLoaded.accept(previous.copyOutput());
      return;
    }
    loader.loadInput(
        source.getCommitted(),
        context,
        new CheckpointLoader.Share<>(
            /* isLocalizer= */ true,
            _ -> false,
            id -> isRemoved(id, context),
            stored -> stored,
            PartitionedCheckpoint::localizer),
        input -> {
          window.getInputCopies().setContents(input.copies());
          onLoaded.accept(input.state());
        });
  }

  /** Requires {@link #loadInput} for the uncommitted window. */
  public WindowCheckpoint getWindow(long startMs) {
    return Objects.requireNonNull(windows.get(startMs), () -> "no input of window " + startMs);
  }

  public void close() {
    loader.close();
    pendingSource = null;
    state.removeListener(stateListener);
    windows.values().forEach(WindowCheckpoint::close);
  }

  /** Returns whether the window's topology lacks the part, which then has no reducer. */
  private static boolean isRemoved(PartId id, WindowContext context) {
    PartitionLayout layout = PartitionLayout.of(context.topology());
    return id.index()
        >= (id.kind() == PartKind.POD
            ? layout.getPods().size()
            : layout.getExporterPartitionCount());
  }

  private CheckpointSource.Builder createSource() {
    return CheckpointSource.newBuilder()
        .setIsJoined(state.getLogVersion() < CheckpointLog.MIN_LOG_VERSION);
  }

  private byte[] encodeCommittedSource(long startMs) {
    CommittedCheckpoint.Builder committed = CommittedCheckpoint.newBuilder();
    CommittedWindow last = state.getLastWindow();
    if (last != null) {
      committed
          .setLocalizerBlobHash(CheckpointMessages.encodeHash(last.checkpointHash()))
          .setManifest(state.getCheckpoints().getLastManifest())
          .setReset(
              switch (failures.getRemedy(startMs)) {
                case RESET_DETECTOR -> Reset.RESET_DETECTOR;
                case RESET_CHECKPOINT -> Reset.RESET_CHECKPOINT;
                case NONE, SKIP_MESSAGES -> Reset.RESET_NONE;
              });
    }
    return createSource().setCommitted(committed).build().toByteArray();
  }

  private void onStateChanged() {
    long nextStartMs = state.getNextWindowStartMs();
    windows.headMap(nextStartMs).values().forEach(WindowCheckpoint::close);
    windows.headMap(nextStartMs).clear();
    if (windows.containsKey(nextStartMs) && loader.hasAttemptCommitted()) {
      getWindow(nextStartMs).getInputCopies().allowStoring();
    }
    PendingSource pending = pendingSource;
    if (pending != null && pending.startMs() == nextStartMs) {
      pendingSource = null;
      pending.onSelected().accept(encodeCommittedSource(nextStartMs));
    }
  }
}
