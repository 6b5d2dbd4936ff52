package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.checkpoint.LocalizerCheckpoints;
import io.waveline.cluster.pipeline.localizer.PartitionRounds.Round;
import io.waveline.cluster.pipeline.localizer.WindowStep.Prepared;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.WindowInputVersions;
import io.waveline.common.Windows;
import io.waveline.detector.step.Localizer;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares and starts the steps of frozen windows in order. Each starts from the state in memory as
 * soon as the one before has ended, while that one is still being stored and committed.
 */
final class StepRunner implements WindowStep.Listener {
  /** Fewer participants' counts arrive in less time than encoding them twice takes. */
  private static final int MIN_PARTIAL_COUNT_PARTICIPANTS = 5;

  /** From this many links on, one owner's encoding alone delays the round by more than that. */
  private static final int MIN_PARTIAL_COUNT_LINKS = 500_000;

  private final WindowStep.Collaborators shared;
  private final NodeServices services;
  private final long attempt;
  private final StepFailures failures;
  private final LocalizerCheckpoints checkpoints;
  private final LocalizerWatchdog watchdog;
  private final HorizonTimer horizons;
  private final boolean isDedicated;
  private final boolean requestsPartialCounts;
  private final BooleanSupplier mayWorkAhead;
  private final Deque<WindowCommit> queue = new ArrayDeque<>();

  /** Of the windows that have had no query, by their start. */
  private final Map<Long, CountRound> countRounds = new HashMap<>();

  /** The context of the next step, until the running one has ended. */
  private @Nullable WindowContext nextContext;

  /** The argument of {@link #prepareFirstWindow}, or {@code NO_WINDOW}. */
  private long firstWindowMs = ClusterState.NO_WINDOW;

  /** The next step, once it has had its prepare round. That does not wait for the freeze. */
  private @Nullable Prepared preparedStep;

  private @Nullable WindowStep runningStep;

  /** The last window whose model the owners were sent. */
  private long announcedWindowMs = ClusterState.NO_WINDOW;

  /** Whether the owners split their counts of that window. */
  private boolean usesExchange;

  private boolean hasLoadedPartitions;
  private long preparationMs;
  private long previousStepEndMs = Long.MIN_VALUE;
  private boolean closed;

  StepRunner(
      NodeServices services,
      TreeNode root,
      ReducerCalls reducers,
      Assignment assignment,
      PipelineCounters counters,
      LoadTracker loads,
      LocalizerWatchdog watchdog,
      HorizonTimer horizons,
      BooleanSupplier mayWorkAhead) {
    this.services = services;
    this.attempt = assignment.attempt();
    this.failures = assignment.stepFailures();
    this.shared =
        new WindowStep.Collaborators(
            services,
            root,
            reducers,
            loads,
            new DrainReporter(services, attempt),
            counters,
            attempt);
    this.checkpoints = new LocalizerCheckpoints(services, attempt, failures);
    this.watchdog = watchdog;
    this.horizons = horizons;
    this.mayWorkAhead = mayWorkAhead;
    this.isDedicated = assignment.findDedicatedLocalizerId() >= 0;
    Topology topology = services.routing().getCurrentTopology();
    this.requestsPartialCounts =
        assignment.listParticipants().size() >= MIN_PARTIAL_COUNT_PARTICIPANTS
            || (topology != null && topology.getLinkCount() >= MIN_PARTIAL_COUNT_LINKS);
  }

  /** Prepares the step that follows the last committed window, if there is one. */
  void start() {
    CommittedWindow last = services.state().getLastWindow();
    if (last != null) {
      loadNextContext(last.line().endMs());
    }
  }

  /** Returns whether a frozen window is waiting for this node's own work. */
  boolean isWorkingLocally() {
    if (shared.reducers().isAwaitingRemoteReducer()) {
      return false;
    }
    // A prepared step with a frozen window waits for its horizon.
    return runningStep == null
        ? !queue.isEmpty() && preparedStep == null
        : !(runningStep.isAwaitingOwners() && shared.root().isAwaitingChildAnswer());
  }

  /**
   * Starts the work on the cluster's first window, which may be replaced by an earlier one until it
   * freezes. That takes a new runner.
   */
  void prepareFirstWindow(long startMs) {
    firstWindowMs = startMs;
    loadNextContext(startMs);
  }

  long getFirstWindowMs() {
    return firstWindowMs;
  }

  void addWindow(WindowCommit window) {
    queue.add(window);
    startNextStep();
  }

  /** Starts the step of the oldest frozen window, if it has all of its inputs. */
  void startNextStep() {
    Prepared prepared = preparedStep;
    if (prepared == null || queue.isEmpty()) {
      return;
    }
    long startMs = queue.getFirst().getStartMs();
    boolean hasFailed = failures.getRemedy(startMs) != StepFailures.Remedy.NONE;
    boolean isAnalyzed = !hasFailed && !isSkipped(startMs);
    int horizonMs = isAnalyzed ? prepared.localizer().getHorizonMs() : 0;
    if (!horizons.isReached(startMs, horizonMs)) {
      return;
    }

    preparedStep = null;
    WindowCommit window = queue.remove();
    window.getTimer().startStep(previousStepEndMs, preparationMs);
    runningStep =
        new WindowStep(
            shared,
            prepared,
            window,
            checkpoints.getWindow(startMs),
            isAnalyzed ? getCountRound(startMs) : null,
            hasFailed ? failures.formatReason() : null,
            this);
    countRounds.remove(startMs);
    runningStep.start(prepared.firstCount(), horizons.getDeliveredPartMs(startMs, horizonMs));
    loadNextContext(startMs + Windows.LENGTH_MS);
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  /** In a backlog, the next window's counts travel while this one is concluded. */
  @Override
  public void onOwnersFinished() {
    if (!queue.isEmpty()) {
      requestPartialCounts(queue.getFirst().getStartMs());
    }
  }

  @Override
  public void onStepFinished() {
    runningStep = null;
    previousStepEndMs = services.loop().getMonotonicMs();
    loadInputIfReady();
  }

  void close() {
    closed = true;
    shared.drains().close();
    shared.reducers().cancelCalls();
    checkpoints.close();
  }

  private void loadNextContext(long startMs) {
    services.loadAttemptContext(
        attempt,
        startMs,
        startMs,
        context -> {
          nextContext = context;
          loadInputIfReady();
        });
  }

  /** The reducers load their partitions while the localizer loads its own state. */
  private void loadInputIfReady() {
    WindowContext context = nextContext;
    if (closed || context == null || runningStep != null) {
      return;
    }

    nextContext = null;
    checkpoints.selectSource(
        context,
        source -> {
          long startedMs = services.loop().getMonotonicMs();
          PartitionRounds partitions =
              new PartitionRounds(services, shared.reducers(), attempt, context);
          partitions.loadPartitions(source, /* isFirstOfRunner= */ !hasLoadedPartitions);
          hasLoadedPartitions = true;
          checkpoints.loadInput(
              context, source, state -> createLocalizer(context, state, partitions, startedMs));
        });
  }

  private void createLocalizer(
      WindowContext context, Checkpoint state, PartitionRounds partitions, long startedMs) {
    long historyId = services.membership().getHistoryId();
    long loadedMs = services.loop().getMonotonicMs();
    offload(
        context,
        () -> {
          Localizer localizer =
              services
                  .stepFactory()
                  .createLocalizer(
                      context,
                      partitions.getPlacement().layout(),
                      state,
                      services.getParallelism());
          localizer.setHistoryId(historyId);
          return Map.entry(localizer, partitions.encodeRound(localizer));
        },
        created -> {
          if (isDedicated) {
            watchdog.recordPreparation(
                context.topology().getLinkCount(), services.loop().getMonotonicMs() - loadedMs);
          }
          runPrepareRound(context, created.getKey(), partitions, created.getValue(), startedMs);
        });
  }

  private void runPrepareRound(
      WindowContext context,
      Localizer localizer,
      PartitionRounds partitions,
      Round round,
      long startedMs) {
    partitions.sendRound(
        round,
        List.of(),
        replies ->
            offload(
                context,
                () -> {
                  localizer.accept(partitions.decodeReplies(List.of(), replies));
                  return new Prepared(
                      context, localizer, partitions, partitions.encodeRound(localizer));
                },
                prepared -> {
                  preparationMs = services.loop().getMonotonicMs() - startedMs;
                  acceptPreparedStep(prepared);
                }));
  }

  private void acceptPreparedStep(Prepared prepared) {
    WindowContext context = prepared.context();
    horizons.setLatestHorizonMs(prepared.localizer().getHorizonMs());
    usesExchange = shared.reducers().usesExchange(context.topology());
    // The first query of a frozen window carries the model itself.
    if (queue.isEmpty()) {
      announceModel(context.startMs(), prepared.localizer().getModel());
    }

    Optional<byte[]> nextModel = prepared.localizer().getNextModel();
    completeStep(prepared);
    // The indexes of the next model refer to this window's topology.
    if (!WindowInputVersions.of(services.state(), context.getEndMs()).hasNewTopology()) {
      nextModel.ifPresent(model -> announceModel(context.getEndMs(), model));
    }
  }

  private void announceModel(long startMs, byte[] model) {
    if (startMs > announcedWindowMs
        && !services.state().getSkippedWindows().isSkipExpected(startMs)
        && (startMs == firstWindowMs || mayWorkAhead.getAsBoolean())) {
      announcedWindowMs = startMs;
      shared
          .root()
          .executeRequest(
              new TreeRequest(TreeRequest.Type.MODEL, attempt, startMs, model), _ -> {});
    }
  }

  /** Gives the step the rest of its window's routes. */
  private void completeStep(Prepared prepared) {
    long startMs = prepared.context().startMs();
    if (prepared.context().hasAllRoutes()) {
      preparedStep = prepared;
      // If the routes are far ahead, most messages are still to come.
      if (queue.isEmpty() && !services.state().isWindowRouted(prepared.context().getEndMs())) {
        requestPartialCounts(startMs);
      }
      startNextStep();
      return;
    }

    services.loadAttemptContext(
        attempt,
        startMs,
        NodeServices.ALL_ROUTES,
        complete ->
            offload(
                complete,
                () -> {
                  services.stepFactory().completeLocalizer(prepared.localizer(), complete);
                  return new Prepared(
                      complete, prepared.localizer(), prepared.partitions(), prepared.firstCount());
                },
                this::completeStep));
  }

  private void requestPartialCounts(long startMs) {
    // Owners send these counts once in an attempt, so another runner would never get them.
    if (requestsPartialCounts
        && startMs != firstWindowMs
        && announcedWindowMs >= startMs
        && !isSkipped(startMs)) {
      getCountRound(startMs).requestPartialCounts(usesExchange);
    }
  }

  private CountRound getCountRound(long startMs) {
    return countRounds.computeIfAbsent(startMs, _ -> new CountRound(shared, startMs));
  }

  private boolean isSkipped(long startMs) {
    return services.state().getSkippedWindows().isSkipped(startMs);
  }

  private <T> void offload(WindowContext context, Supplier<T> work, Consumer<T> onResult) {
    services
        .stepExecutor()
        .offloadWhileOpen(attempt, context.startMs(), this::isOpen, work, onResult);
  }
}
