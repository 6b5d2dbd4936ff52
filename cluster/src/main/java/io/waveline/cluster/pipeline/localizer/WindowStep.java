package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.checkpoint.WindowCheckpoint;
import io.waveline.cluster.pipeline.localizer.PartitionRounds.Round;
import io.waveline.cluster.pipeline.localizer.ReducerCalls.Reply;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.HeaderRequests;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.common.ContentHash;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.step.Localizer;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The step of one frozen window, from its first count to its output. In a round with both the
 * owners and the reducers, they work at the same time.
 */
final class WindowStep {

  /** What the steps of one runner share. */
  record Collaborators(
      NodeServices services,
      TreeNode root,
      ReducerCalls reducers,
      LoadTracker loads,
      DrainReporter drains,
      PipelineCounters counters,
      long attempt) {}

  /** A localizer that has had its prepare round, and the request of its first count. */
  record Prepared(
      WindowContext context, Localizer localizer, PartitionRounds partitions, Round firstCount) {}

  /** The runner's side of a step. */
  interface Listener {
    boolean isOpen();

    /** The owners have no further work on the window, unless the localizer asks again. */
    void onOwnersFinished();

    /** The window's checkpoint has its output, from which the next step can start. */
    void onStepFinished();
  }

  /** The state after the window, or the verdict of an idle window, which keeps its input. */
  private record Conclusion(
      DrainReporter.CommitPart drains, Optional<Verdict> idleVerdict, Checkpoint state) {}

  private final Collaborators shared;
  private final NodeServices services;
  private final WindowContext context;
  private final Localizer localizer;
  private final PartitionRounds partitions;
  private final WindowCommit commit;
  private final WindowCheckpoint checkpoint;
  private final WindowTimer timer;
  private final Listener listener;
  private final @Nullable String failureReason;

  /** Null if the window's messages are not analyzed. */
  private @Nullable CountRound nextCount;

  private boolean hasQueriedOwners;
  private boolean isAwaitingOwners;
  private ReducerCalls.@Nullable Call exportCall;
  private @Nullable List<Reply> exportReplies;
  private @Nullable Conclusion conclusion;

  /** The two halves of a round, which arrive in any order. */
  private final class PendingRound {
    private final Round round;
    private @Nullable List<byte[]> summaries;
    private @Nullable List<Reply> replies;

    PendingRound(Round round) {
      this.round = round;
    }

    void setSummaries(List<byte[]> newSummaries) {
      summaries = newSummaries;
      finishIfComplete();
    }

    void setReplies(List<Reply> newReplies) {
      replies = newReplies;
      finishIfComplete();
    }

    private void finishIfComplete() {
      if (summaries == null || replies == null) {
        return;
      }

      if (round.stage() == Stage.COUNT && summaries.isEmpty()) {
        sendSelfContainedCount(round, summaries);
      } else {
        acceptRound(round.stage(), summaries, replies);
      }
    }
  }

  /**
   * @param firstCount null if the window's messages are not analyzed
   * @param failureReason why they are not, if an earlier step of the window failed
   */
  WindowStep(
      Collaborators shared,
      Prepared prepared,
      WindowCommit commit,
      WindowCheckpoint checkpoint,
      @Nullable CountRound firstCount,
      @Nullable String failureReason,
      Listener listener) {
    this.shared = shared;
    this.services = shared.services;
    this.context = prepared.context;
    this.localizer = prepared.localizer;
    this.partitions = prepared.partitions;
    this.commit = commit;
    this.checkpoint = checkpoint;
    this.timer = commit.getTimer();
    this.nextCount = firstCount;
    this.failureReason = failureReason;
    this.listener = listener;
  }

  /** Starts with the closing headers of the next {@code horizonMs}, unless that is 0. */
  void start(Round firstCount, int horizonMs) {
    commit.setCheckpoint(checkpoint);
    checkpoint.setReceiptSource(
        onReceipts ->
            partitions.requestReceipts(onReceipts).setInputCondition(() -> exportReplies != null));
    if (horizonMs == 0) {
      sendRound(firstCount);
      return;
    }

    isAwaitingOwners = true;
    shared.root.gatherResults(
        createTreeRequest(TreeRequest.Type.CLOSING_HEADERS, HeaderRequests.encodeQuery(horizonMs)),
        answer -> answer.ifPresent(this::acceptClosingHeaders));
  }

  boolean isAwaitingOwners() {
    return isAwaitingOwners;
  }

  private void acceptClosingHeaders(List<byte[]> answers) {
    isAwaitingOwners = false;
    offload(
        () -> {
          ClosingHeaders headers = HeaderRequests.decodeAnswers(answers);
          localizer.setClosingHeaders(headers);
          return Map.entry(headers, partitions.encodeRound(localizer));
        },
        result -> {
          commit.setClosingHeaders(result.getKey());
          timer.finishStage("horizon", countBytes(answers));
          sendRound(result.getValue());
        });
  }

  private void sendRound(Round round) {
    if (round.stage() == Stage.COUNT) {
      sendCount(round);
      return;
    }

    PendingRound pending = new PendingRound(round);
    partitions.sendRound(round, List.of(), pending::setReplies);
    if (round.stage() == Stage.EVIDENCE) {
      requestExport();
    }

    byte[] query = round.workerQuery();
    if (query == null) {
      pending.setSummaries(List.of());
      return;
    }
    Consumer<List<byte[]>> onSummaries =
        awaitOwners("evidence")
            .andThen(_ -> listener.onOwnersFinished())
            .andThen(pending::setSummaries);
    shared.root.gatherResults(
        createTreeRequest(TreeRequest.Type.QUERY, query), answer -> answer.ifPresent(onSummaries));
  }

  private void sendCount(Round round) {
    CountRound count = nextCount;
    if (count == null) {
      sendSelfContainedCount(round, List.of());
      return;
    }

    // A count that only samples the records is followed by another.
    nextCount = new CountRound(shared, context.startMs());
    boolean isFirstCount = !hasQueriedOwners;
    Consumer<List<byte[]>> onSummaries = awaitOwners("counts");
    if (isFirstCount) {
      shared.loads.startCountRound(context.startMs());
      onSummaries = onSummaries.andThen(_ -> shared.loads.finishCountRound());
    }

    TreeRequest query =
        createTreeRequest(TreeRequest.Type.QUERY, Objects.requireNonNull(round.workerQuery()));
    if (!shared.reducers.usesExchange(context.topology())) {
      count.sendQuery(
          query, onSummaries.andThen(summaries -> sendSelfContainedCount(round, summaries)));
      return;
    }

    TreeRequest exchangeQuery = count.addExchange(query);
    PendingRound pending = new PendingRound(round);
    partitions
        .sendRound(round, count.listExchangeIds(), pending::setReplies)
        .setInputCondition(() -> pending.summaries != null);
    count.sendQuery(exchangeQuery, onSummaries.andThen(pending::setSummaries));
  }

  /** {@code wholeSummaries} have not been split, and may be none. */
  private void sendSelfContainedCount(Round round, List<byte[]> wholeSummaries) {
    byte[] query = Objects.requireNonNull(round.workerQuery());
    offload(
        () -> partitions.encodeCount(localizer, query, context, wholeSummaries),
        count ->
            partitions.sendRound(
                count.round(),
                List.of(),
                replies -> acceptRound(Stage.COUNT, count.summaries(), replies)));
  }

  /** Returns the first receiver of the owners' summaries, which ends the stage {@code name}. */
  private Consumer<List<byte[]>> awaitOwners(String name) {
    hasQueriedOwners = true;
    isAwaitingOwners = true;
    return summaries -> {
      isAwaitingOwners = false;
      timer.finishRound(name, countBytes(summaries));
    };
  }

  private void acceptRound(Stage stage, List<byte[]> summaries, List<Reply> replies) {
    timer.finishReducerStage(getReducerStageName(stage), replies);
    Supplier<DrainReporter.CommitPart> countDrains =
        shared.drains.prepareCommitPart(context.getEndMs(), localizer.getDrains());
    this.<Runnable>offload(
        () -> {
          localizer.accept(partitions.decodeReplies(summaries, replies));
          if (localizer.isDone()) {
            Conclusion result =
                new Conclusion(
                    countDrains.get(), localizer.createIdleVerdict(), localizer.createCheckpoint());
            return () -> acceptConclusion(result);
          }

          Round next = partitions.encodeRound(localizer);
          return () -> {
            timer.finishStage(getComputationName(next.stage()), next.countBytes());
            sendRound(next);
          };
        },
        Runnable::run);
  }

  /** No round after the evidence changes a partition, so its state is stored during inference. */
  private ReducerCalls.Call requestExport() {
    if (exportCall == null) {
      exportCall =
          partitions.exportStates(
              replies -> {
                exportReplies = replies;
                finishIfComplete();
              });
    }
    return exportCall;
  }

  private void acceptConclusion(Conclusion result) {
    conclusion = result;
    timer.finishStage("conclusion", 0);
    shared.counters.prefetchMissCount += localizer.getMissCount();
    commit.setDrains(
        shared.drains.finishStep(context.getEndMs(), localizer.getDrains(), result.drains),
        shared.drains::reportCommittedWindows);
    requestExport().markAwaitedByStep();
    finishIfComplete();
  }

  private void finishIfComplete() {
    Conclusion result = conclusion;
    if (result == null || exportReplies == null) {
      return;
    }

    timer.finishReducerStage("export", exportReplies);
    timer.finishStep();
    if (hasQueriedOwners) {
      shared.root.executeRequest(
          createTreeRequest(TreeRequest.Type.TIMINGS, new byte[0]), timer.expectOwnerTimings());
    }

    List<ContentHash> hashes = partitions.decodeHashes(exportReplies);
    if (result.idleVerdict.isPresent()) {
      checkpoint.keepInput();
    } else {
      checkpoint.setOutput(result.state, hashes);
    }
    offload(
        () ->
            WindowCommit.Output.encode(
                result.idleVerdict.orElseGet(() -> localizer.createVerdict(result.state, hashes)),
                localizer.getRejectedMessages(),
                failureReason),
        commit::setOutput);
    listener.onStepFinished();
  }

  private static String getReducerStageName(Stage stage) {
    return switch (stage) {
      case PREPARE -> "preparation";
      case COUNT -> "counts_reduce";
      case COVERAGE -> "coverage";
      case FILTER -> "filter";
      case EVIDENCE -> "evidence_reduce";
      case FETCH -> "fetch";
    };
  }

  /** Returns the name of the localizer's work that ends with a request of {@code nextStage}. */
  private static String getComputationName(Stage nextStage) {
    return switch (nextStage) {
      case PREPARE, COUNT -> "sampling";
      case COVERAGE, FILTER -> "rates";
      case EVIDENCE -> "candidates";
      case FETCH -> "missing_rows";
    };
  }

  private static long countBytes(List<byte[]> messages) {
    return messages.stream().mapToLong(message -> message.length).sum();
  }

  private TreeRequest createTreeRequest(TreeRequest.Type type, byte[] query) {
    return new TreeRequest(type, shared.attempt, context.startMs(), query);
  }

  private <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    services
        .stepExecutor()
        .offloadWhileOpen(shared.attempt, context.startMs(), listener::isOpen, work, onResult);
  }
}
