package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.checkpoint.InProcessCheckpoints;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.HeaderRequests;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.WindowInputVersions;
import io.waveline.common.Windows;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.DrainAnalysis;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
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
 * Runs the steps of frozen windows in order. Each starts from the checkpoint in memory as soon as
 * the one before has ended, while that one is still being stored and committed.
 */
final class StepRunner {
  /** Fewer participants' counts arrive in less time than encoding them twice takes. */
  private static final int MIN_PARTIAL_COUNT_PARTICIPANTS = 5;

  /** From this many links on, one owner's encoding alone delays the round by more than that. */
  private static final int MIN_PARTIAL_COUNT_LINKS = 500_000;

  /** The names of the rounds' stages, and of the computations that prepare the next round. */
  private static final List<String> ROUND_NAMES = List.of("counts", "evidence");

  private static final List<String> COMPUTATION_NAMES = List.of("candidates");

  private final NodeServices services;
  private final TreeNode root;
  private final long attempt;
  private final StepFailures failures;
  private final LoadTracker loads;
  private final DrainReporter drains;
  private final LocalizerWatchdog watchdog;
  private final HorizonTimer horizons;
  private final boolean isDedicated;
  private final boolean requestsPartialCounts;
  private final BooleanSupplier mayWorkAhead;
  private final Deque<WindowCommit> queue = new ArrayDeque<>();

  private final InProcessCheckpoints checkpoints;

  /** Whether the previous step has its output, or there is none. */
  private boolean hasPreviousOutput = true;

  private @Nullable WindowContext nextContext;

  /** The argument of {@link #prepareFirstWindow}, or {@code NO_WINDOW}. */
  private long firstWindowMs = ClusterState.NO_WINDOW;

  /** The next step, once it has decoded its checkpoint. That does not wait for the freeze. */
  private @Nullable InProcessStep preparedStep;

  /** Of the windows that have had no query, by their start. */
  private final Map<Long, CountRound> countRounds = new HashMap<>();

  /** The last window whose model the owners were sent. */
  private long announcedWindowMs = ClusterState.NO_WINDOW;

  private int roundCount;

  private long preparationMs;
  private long previousStepEndMs = Long.MIN_VALUE;
  private boolean stepRunning;
  private boolean awaitingSummary;

  private boolean closed;

  StepRunner(
      NodeServices services,
      TreeNode root,
      Assignment assignment,
      LoadTracker loads,
      LocalizerWatchdog watchdog,
      HorizonTimer horizons,
      BooleanSupplier mayWorkAhead) {
    this.mayWorkAhead = mayWorkAhead;
    this.checkpoints =
        new InProcessCheckpoints(services, assignment.attempt(), assignment.stepFailures());
    this.services = services;
    this.root = root;
    this.loads = loads;
    this.watchdog = watchdog;
    this.horizons = horizons;
    this.isDedicated = assignment.findDedicatedLocalizerId() >= 0;
    Topology topology = services.routing().getCurrentTopology();
    this.requestsPartialCounts =
        assignment.listParticipants().size() >= MIN_PARTIAL_COUNT_PARTICIPANTS
            || (topology != null && topology.getLinkCount() >= MIN_PARTIAL_COUNT_LINKS);
    this.attempt = assignment.attempt();
    this.drains = new DrainReporter(services, attempt);
    this.failures = assignment.stepFailures();
  }

  /** Loads the last committed checkpoint. */
  void start() {
    CommittedWindow last = services.state().getLastWindow();
    if (last != null) {
      loadNextContext(last.line().endMs());
    }
  }

  /** Returns whether a frozen window is waiting for this node's own work. */
  boolean isWorkingLocally() {
    // A prepared step with a frozen window waits for its horizon.
    return (stepRunning || (!queue.isEmpty() && preparedStep == null))
        && !(awaitingSummary && root.isAwaitingChildAnswer());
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

  /** The checkpoints follow the commits by themselves. */
  void onIdle(long nextWindowMs) {}

  void close() {
    closed = true;
    drains.close();
    checkpoints.close();
  }

  private void loadNextContext(long startMs) {
    services.loadAttemptContext(
        attempt,
        startMs,
        startMs,
        context -> {
          nextContext = context;
          loadCheckpoint();
        });
  }

  private void loadCheckpoint() {
    WindowContext context = nextContext;
    if (hasPreviousOutput && context != null && !closed) {
      hasPreviousOutput = false;
      nextContext = null;
      checkpoints.loadInput(context, checkpoint -> prepareStep(context, checkpoint));
    }
  }

  private void prepareStep(WindowContext context, byte[] checkpoint) {
    long historyId = services.membership().getHistoryId();
    long startedMs = services.loop().getMonotonicMs();
    offload(
        context.startMs(),
        () ->
            services
                .stepFactory()
                .createLocalizer(
                    context,
                    checkpoint,
                    new Parallelism(
                        services.loop().getComputeExecutor(),
                        services.loop().getComputeThreadCount()))
                .setHistoryId(historyId),
        step -> {
          horizons.setLatestHorizonMs(step.getHorizonMs());
          preparationMs = services.loop().getMonotonicMs() - startedMs;
          if (isDedicated) {
            watchdog.recordPreparation(checkpoint.length, preparationMs);
          }
          // The first query of a frozen window carries the model itself.
          if (queue.isEmpty()) {
            announceModel(context.startMs(), step.getModel());
          }
          Optional<byte[]> nextModel = step.getNextModel();
          completeStep(step, context);
          // The indexes of the next model refer to this window's topology.
          if (!WindowInputVersions.of(services.state(), context.getEndMs()).hasNewTopology()) {
            nextModel.ifPresent(model -> announceModel(context.getEndMs(), model));
          }
        });
  }

  private void announceModel(long startMs, byte[] model) {
    if (startMs > announcedWindowMs
        && !services.state().getSkippedWindows().isSkipExpected(startMs)
        && (startMs == firstWindowMs || mayWorkAhead.getAsBoolean())) {
      announcedWindowMs = startMs;
      root.executeRequest(
          new TreeRequest(TreeRequest.Type.MODEL, attempt, startMs, model), _ -> {});
    }
  }

  /** Gives the step the rest of its window's routes. */
  private void completeStep(InProcessStep step, WindowContext context) {
    if (context.hasAllRoutes()) {
      preparedStep = step;
      // If the routes are far ahead, most messages are still to come.
      if (queue.isEmpty() && !services.state().isWindowRouted(context.getEndMs())) {
        requestPartialCounts(context.startMs());
      }
      startNextStep();
      return;
    }
    services.loadAttemptContext(
        attempt,
        context.startMs(),
        NodeServices.ALL_ROUTES,
        complete ->
            offload(
                context.startMs(),
                () -> {
                  services.stepFactory().completeLocalizer(step, complete);
                  return step;
                },
                _ -> completeStep(step, complete)));
  }

  private void requestPartialCounts(long startMs) {
    // Owners send these counts once in an attempt, so another runner would never get them.
    if (requestsPartialCounts
        && startMs != firstWindowMs
        && announcedWindowMs >= startMs
        && !isSkipped(startMs)) {
      getCountRound(startMs).requestPartialCounts();
    }
  }

  private CountRound getCountRound(long startMs) {
    return countRounds.computeIfAbsent(
        startMs, _ -> new CountRound(services.stepExecutor(), root, attempt, startMs));
  }

  /** Starts the step of the oldest frozen window, if it has all of its inputs. */
  void startNextStep() {
    InProcessStep step = preparedStep;
    if (step == null
        || queue.isEmpty()
        || !horizons.isReached(
            queue.getFirst().getStartMs(), getHorizonMs(queue.getFirst(), step))) {
      return;
    }
    preparedStep = null;
    stepRunning = true;
    WindowCommit window = queue.remove();

    window.getTimer().startStep(previousStepEndMs, preparationMs);
    roundCount = 0;
    collectClosingHeaders(window, step);
    loadNextContext(window.getStartMs() + Windows.LENGTH_MS);
  }

  /** A window whose messages are not analyzed needs no closing headers. */
  private int getHorizonMs(WindowCommit window, InProcessStep step) {
    return hasFailed(window) || isSkipped(window.getStartMs()) ? 0 : step.getHorizonMs();
  }

  private void collectClosingHeaders(WindowCommit window, InProcessStep step) {
    long startMs = window.getStartMs();
    int horizonMs = horizons.getDeliveredPartMs(startMs, getHorizonMs(window, step));
    if (horizonMs == 0) {
      runRound(window, step);
      return;
    }
    awaitingSummary = true;
    root.gatherResults(
        new TreeRequest(
            TreeRequest.Type.CLOSING_HEADERS,
            attempt,
            startMs,
            HeaderRequests.encodeQuery(horizonMs)),
        answer ->
            answer.ifPresent(
                parts -> {
                  awaitingSummary = false;
                  offload(
                      startMs,
                      () -> {
                        ClosingHeaders headers = HeaderRequests.decodeAnswers(parts);
                        step.setClosingHeaders(headers);
                        return headers;
                      },
                      headers -> {
                        window.setClosingHeaders(headers);
                        window
                            .getTimer()
                            .finishStage(
                                "horizon", parts.stream().mapToLong(part -> part.length).sum());
                        runRound(window, step);
                      });
                }));
  }

  private void runRound(WindowCommit window, InProcessStep step) {
    if (step.isDone()) {
      finishStep(window, step.getResult());
      return;
    }
    if (hasFailed(window) || isSkipped(window.getStartMs())) {
      acceptSummaries(window, step, List.of());
      return;
    }
    if (roundCount > 0) {
      window
          .getTimer()
          .finishStage(getStageName(COMPUTATION_NAMES, "computation"), step.getQuery().length);
    }
    awaitingSummary = true;

    TreeRequest query =
        new TreeRequest(TreeRequest.Type.QUERY, attempt, window.getStartMs(), step.getQuery());
    Consumer<List<byte[]>> onSummaries = summaries -> acceptSummaries(window, step, summaries);
    if (++roundCount == Localizer.LONGEST_ROUND) {
      loads.startCountRound(window.getStartMs());
      getCountRound(window.getStartMs())
          .sendQuery(query, onSummaries.andThen(_ -> loads.finishCountRound()));
      countRounds.remove(window.getStartMs());
      // The copies delay nothing while this node waits for the longest round.
      handOverCheckpoint(window);
    } else {
      root.gatherResults(query, answer -> answer.ifPresent(onSummaries));
    }
  }

  private void handOverCheckpoint(WindowCommit window) {
    window.setCheckpoint(checkpoints.startWindow(window.getStartMs()));
  }

  private void acceptSummaries(WindowCommit window, InProcessStep step, List<byte[]> summaries) {
    awaitingSummary = false;
    // In a backlog, the next window's counts travel while this one is concluded.
    if (roundCount > Localizer.LONGEST_ROUND && !queue.isEmpty()) {
      requestPartialCounts(queue.getFirst().getStartMs());
    }

    if (roundCount > 0) {
      window
          .getTimer()
          .finishRound(
              getStageName(ROUND_NAMES, "round"),
              summaries.stream().mapToLong(summary -> summary.length).sum());
    }
    long endMs = window.getStartMs() + Windows.LENGTH_MS;
    DrainAnalysis analysis = step.getDrains();
    Supplier<DrainReporter.CommitPart> countDrains = drains.prepareCommitPart(endMs, analysis);
    offload(
        window.getStartMs(),
        () -> {
          step.accept(summaries);
          return step.isDone() ? countDrains.get() : DrainReporter.CommitPart.EMPTY;
        },
        part -> {
          if (step.isDone()) {
            window.setDrains(
                drains.finishStep(endMs, analysis, part), drains::reportCommittedWindows);
          }
          runRound(window, step);
        });
  }

  private void finishStep(WindowCommit window, WindowResult result) {
    stepRunning = false;
    if (roundCount < Localizer.LONGEST_ROUND) {
      countRounds.remove(window.getStartMs());
      handOverCheckpoint(window);
    }

    previousStepEndMs = services.loop().getMonotonicMs();
    window.getTimer().finishStage("conclusion", result.checkpoint().length);
    window.getTimer().finishStep();
    if (roundCount > 0) {
      root.executeRequest(
          TreeRequest.withoutQuery(TreeRequest.Type.TIMINGS, attempt, window.getStartMs()),
          window.getTimer().expectOwnerTimings());
    }
    checkpoints.storeOutput(
        result,
        () -> {
          hasPreviousOutput = true;
          loadCheckpoint();
        });
    offload(
        window.getStartMs(),
        () ->
            WindowCommit.Output.encode(
                result.verdict(),
                result.rejected(),
                hasFailed(window) ? failures.formatReason() : null),
        window::setOutput);
  }

  private String getStageName(List<String> names, String defaultPrefix) {
    return roundCount <= names.size()
        ? names.get(roundCount - 1)
        : defaultPrefix + "_" + roundCount;
  }

  private boolean isSkipped(long startMs) {
    return services.state().getSkippedWindows().isSkipped(startMs);
  }

  private boolean hasFailed(WindowCommit window) {
    return failures.getRemedy(window.getStartMs()) != StepFailures.Remedy.NONE;
  }

  private <T> void offload(long windowStartMs, Supplier<T> work, Consumer<T> onResult) {
    if (!closed) {
      services
          .stepExecutor()
          .offload(
              attempt,
              windowStartMs,
              work,
              result -> {
                if (!closed) {
                  onResult.accept(result);
                }
              });
    }
  }
}
