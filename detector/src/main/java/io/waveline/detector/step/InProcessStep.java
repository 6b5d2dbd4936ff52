package io.waveline.detector.step;

import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.detector.DrainAnalysis;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Localizer} and all partitions of one window in this process: send {@link
 * #getQuery} to all workers and pass their merged answers to {@link #accept}, until {@link
 * #isDone}. One thread at a time.
 */
public final class InProcessStep {
  private final Localizer localizer;
  private final LocalPartitions partitions;
  private final Parallelism parallelism;
  private final byte[] previousCheckpoint;
  private WindowContext context;

  /** The workers' query in the localizer's present request. */
  private byte[] query;

  private @Nullable EncodedPartitions encodedPartitions;
  private @Nullable WindowResult result;

  /**
   * Decodes the checkpoint and prepares the first query.
   *
   * @param context may be partial until the first call of {@link #accept}
   * @param previousCheckpoint the checkpoint of the window before, or an empty array for the first
   */
  public InProcessStep(
      WindowContext context,
      PartitionLayout layout,
      byte[] previousCheckpoint,
      Parallelism parallelism,
      AlarmPolicy policy) {
    this.context = context;
    this.previousCheckpoint = previousCheckpoint;
    this.parallelism = parallelism;
    PartitionedCheckpoint previous =
        CheckpointPartitioner.loadCheckpoint(previousCheckpoint, context);
    Map.Entry<LocalPartitions, Localizer> decoded =
        parallelism.combineResults(
            () -> new LocalPartitions(context, layout, previous, parallelism),
            () -> new Localizer(context, layout, previous.localizer(), parallelism, policy),
            Map::entry);
    partitions = decoded.getKey();
    localizer = decoded.getValue();
    localizer.accept(partitions.runRound(localizer.createRequest(), List.of()));
    query = Objects.requireNonNull(localizer.createRequest().workerQuery());
  }

  public InProcessStep(
      WindowContext context,
      byte[] previousCheckpoint,
      Parallelism parallelism,
      AlarmPolicy policy) {
    this(context, PartitionLayout.of(context.topology()), previousCheckpoint, parallelism, policy);
  }

  public InProcessStep(WindowContext context, byte[] previousCheckpoint, Parallelism parallelism) {
    this(context, previousCheckpoint, parallelism, AlarmPolicy.DEFAULT);
  }

  public InProcessStep(WindowContext context, byte[] previousCheckpoint) {
    this(context, previousCheckpoint, Parallelism.NONE);
  }

  /** See {@link Localizer#setHistoryId}. It must precede the first {@link #getQuery}. */
  public InProcessStep setHistoryId(long historyId) {
    localizer.setHistoryId(historyId);
    query = Objects.requireNonNull(localizer.createRequest().workerQuery());
    return this;
  }

  /** See {@link Localizer#getHorizonMs}. */
  public int getHorizonMs() {
    return localizer.getHorizonMs();
  }

  /** Returns the horizon of the window that follows {@code checkpoint}, which may be empty. */
  public static int readHorizonMs(byte[] checkpoint) {
    if (checkpoint.length == 0) {
      return 0;
    }
    Checkpoint stored = Checkpoint.decode(checkpoint);
    return CoverageEstimator.readHorizonMs(
        stored.readParts(Checkpoint.PartKind.EXPORTERS).stream().findFirst().orElse(stored));
  }

  /** See {@link Localizer#setClosingHeaders}. It must precede the first {@link #accept}. */
  public InProcessStep setClosingHeaders(ClosingHeaders headers) {
    localizer.setClosingHeaders(headers);
    return this;
  }

  /** Replaces a partial context by one of the same window, topology and settings. */
  public void setContext(WindowContext newContext) {
    localizer.setContext(newContext);
    partitions.setContext(newContext);
    context = newContext;
  }

  /** Returns the argument of {@link WindowWorker#setModel} for this window. */
  public byte[] getModel() {
    return localizer.getModel();
  }

  /** Returns the model of the next window, if it does not depend on this window. */
  public Optional<byte[]> getNextModel() {
    return localizer.getNextModel();
  }

  public byte[] getQuery() {
    return query;
  }

  /**
   * Consumes the answers to the present query, of which any may have been merged, and runs the
   * rounds up to the next query. Workers without messages need not answer.
   */
  public void accept(List<byte[]> summaries) {
    context.requireAllRoutes();
    List<byte[]> answers =
        summaries.isEmpty()
            ? List.of(new WindowWorker(context, List.of()).answer(getQuery()))
            : summaries;
    RoundRequest request = localizer.createRequest();
    RoundReply reply = partitions.runRound(request, partitions.splitSummaries(answers));
    if (request.stage() == Stage.EVIDENCE) {
      parallelism.runTasks(
          () -> localizer.accept(reply), () -> encodedPartitions = partitions.encodeCheckpoints());
    } else {
      localizer.accept(reply);
    }
    while (!localizer.isDone()) {
      RoundRequest next = localizer.createRequest();
      if (next.workerQuery() != null) {
        query = next.workerQuery();
        return;
      }
      localizer.accept(partitions.runRound(next, List.of()));
    }
    result =
        localizer
            .createIdleVerdict()
            .map(
                verdict ->
                    new WindowResult(verdict, previousCheckpoint, localizer.getRejectedMessages()))
            .orElseGet(this::createResult);
  }

  private WindowResult createResult() {
    EncodedPartitions encoded =
        Objects.requireNonNullElseGet(encodedPartitions, partitions::encodeCheckpoints);
    Checkpoint next = localizer.createCheckpoint();
    return parallelism.combineResults(
        () -> localizer.createVerdict(next, encoded.listHashes()),
        () -> encoded.encodeWith(next),
        (verdict, checkpoint) ->
            new WindowResult(verdict, checkpoint, localizer.getRejectedMessages()));
  }

  public boolean isDone() {
    return result != null;
  }

  public WindowResult getResult() {
    return Objects.requireNonNull(result, "the step has rounds left");
  }

  /** Requires {@link #isDone}. The result does not depend on whether this is called. */
  public DrainAnalysis getDrains() {
    return localizer.getDrains();
  }
}
