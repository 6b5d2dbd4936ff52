package io.waveline.cluster.pipeline.localizer;

import static io.waveline.cluster.pipeline.node.NodeServices.TICK_MS;
import static io.waveline.cluster.state.ClusterState.NO_WINDOW;

import io.waveline.cluster.pipeline.localizer.LocalizerWatchdog.Activity;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.FrozenMessages;
import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.timing.SpeedComparison;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;

/** The localizer's role in one attempt: it freezes windows and takes them to their commits. */
public final class WindowScheduler {
  /** Frozen and uncommitted. The step of one overlaps the syncs and the commit of earlier ones. */
  private static final int MAX_FROZEN_WINDOWS = 6;

  /** Lets all senders that were waiting for a new cluster register before its first window. */
  private static final long FIRST_WINDOW_DELAY_MS = 2_000;

  /** An earlier localizer would take a registration with a suffix for another, silent sender. */
  private static final int MIN_VERSION_WITH_LOGGED_TIMEOUTS = 14;

  private final NodeServices services;
  private final ClusterState state;
  private final TreeNode root;
  private final ReducerCalls reducers;
  private final PipelineCounters counters;
  private final LocalizerWatchdog watchdog;
  private final Assignment assignment;
  private final SenderTracker senders;
  private final RouteFeedTimer routeFeeds;
  private final DrainTimer drains;
  private final GapPublisher gaps;
  private final BacklogSkipper skipper;
  private final Deque<WindowCommit> frozenWindows = new ArrayDeque<>();
  private final Set<String> proposedSenderIds = new HashSet<>();
  private final LoadTracker loads;
  private final InputArrivals arrivals;
  private final HorizonTimer horizons;
  private StepRunner steps;
  private List<ShardLoad> probedLoads = List.of();

  /** The first window that is not frozen, or {@code NO_WINDOW} before the cluster's first. */
  private long openWindowMs;

  private long ageMs;

  /** The monotonic time from which a delay of the next tick counts as a pause of the process. */
  private long nextTickMs;

  private boolean hasFrozenWindow;
  private boolean probing;
  private boolean ownersAnswered;

  private boolean closed;

  public WindowScheduler(
      NodeServices services,
      TreeNode root,
      ReducerCalls reducers,
      PipelineCounters counters,
      LocalizerWatchdog watchdog,
      SkipPolicy skipPolicy,
      Assignment assignment) {
    this.watchdog = watchdog;
    this.services = services;
    this.state = services.state();
    this.root = root;
    this.reducers = reducers;
    this.counters = counters;
    this.assignment = assignment;
    this.senders =
        new SenderTracker(
            assignment.attempt(),
            state.getSenders(),
            RouteFeedTimer.selectSenderDelays(assignment.senderDelays()),
            createDiscoveryTimer(DiscoveryTimer.Scope.UNKNOWN_SENDERS),
            createDiscoveryTimer(DiscoveryTimer.Scope.DECLARED_SENDERS),
            state.getDeclaredSenders().getNames());
    this.arrivals = new InputArrivals(services, assignment.attempt());
    this.horizons = new HorizonTimer(state, senders, assignment.senderDelays());
    this.drains = new DrainTimer(services);
    this.routeFeeds = new RouteFeedTimer(services, senders, assignment.senderDelays());
    this.loads = new LoadTracker(services.loop(), root, assignment);
    this.steps = createStepRunner();
    this.gaps =
        new GapPublisher(
            services,
            root,
            assignment.attempt(),
            () -> services.loop().execute(this::onStateChanged));

    this.skipper =
        new BacklogSkipper(
            services,
            senders,
            skipPolicy,
            horizons,
            assignment.attempt(),
            () -> services.loop().execute(this::onStateChanged));
    this.openWindowMs = state.getNextWindowStartMs();
    this.nextTickMs = services.loop().getMonotonicMs() + TICK_MS;
    steps.start();
    // Opens the connections of the first commit while senders still resend.
    services.blobs().replicate(List.of(), _ -> {}, _ -> {});
    // Otherwise the senders' timeouts would stand still through attempts of under two ticks.
    probeOwners();
  }

  private DiscoveryTimer createDiscoveryTimer(DiscoveryTimer.Scope scope) {
    return DiscoveryTimer.createTimer(
        scope, state, assignment.senderDelays(), () -> DrainTimer.getClusterTimeMs(services));
  }

  public void acceptHeartbeat(Frame.Heartbeat heartbeat) {
    if (senders.acceptHeartbeat(heartbeat, openWindowMs)) {
      logSenderChanges();
    }
    arrivals.recordHeartbeat(heartbeat, senders.findDeliveredMs());
    freezeDeliveredWindows();
  }

  public void onStateChanged() {
    while (!frozenWindows.isEmpty()
        && frozenWindows.getFirst().getStartMs() < state.getNextWindowStartMs()) {
      WindowCommit committed = frozenWindows.remove();
      committed.close();
      reducers.recordCommit(committed.getStartMs());
      committed.getTimer().finishCommit();
      skipper.recordCommit(committed.getStartMs());
      counters.localizedWindowCount++;
      counters.publicationTimeMs += committed.getAgeMs();
    }
    freezeDeliveredWindows();
  }

  public void onTick() {
    recordPause();
    nextTickMs = services.loop().getMonotonicMs() + TICK_MS;
    ageMs += TICK_MS;
    senders.advanceTime(TICK_MS);
    senders.advanceDiscovery(TICK_MS, services.membership().isReady());
    arrivals.recordTimeout("unknown senders", senders.findDeliveredMs());
    long startMs = findOpenWindowMs();
    routeFeeds.onTick(startMs);
    drains.onTick();
    if (ownersAnswered && services.membership().isReady()) {
      senders.advanceGracePeriods(TICK_MS);
      if (horizons.isOldestWindowWaiting()) {
        long endMs = horizons.findAwaitedEndMs();
        senders.advanceStalls(
            TICK_MS, endMs, routeFeeds.predictWatermarkMs(), /* isWithinHorizon= */ true);
        expireSenders(endMs);
      } else if (startMs != NO_WINDOW) {
        // While an earlier window is pending, back-pressure may be what stalls a sender.
        senders.advanceStalls(
            frozenWindows.isEmpty() ? TICK_MS : 0,
            startMs + Windows.LENGTH_MS,
            routeFeeds.predictWatermarkMs());
        expireSenders(startMs + Windows.LENGTH_MS);
      }
      horizons.advanceTime(TICK_MS);
    }
    if (frozenWindows.size() == 1) {
      loads.onTick();
    }
    probeOwners();
    logSenderChanges();
    freezeDeliveredWindows();
    reducers.detectFailures(!frozenWindows.isEmpty() && services.membership().isReady());
    watchSpeed();
  }

  public List<Suspicion> listSuspicions() {
    List<Suspicion> suspicions = new ArrayList<>(reducers.listSuspicions());
    if (watchdog.isExpired()) {
      suspicions.add(new Suspicion(services.localId(), Cause.STALLED));
    }
    for (int nodeIndex : senders.listUnreachableNodeIndexes(assignment.nodes().size())) {
      if (assignment.shards().stream().anyMatch(shard -> shard.ownerIndex() == nodeIndex)) {
        int memberId = assignment.nodes().get(nodeIndex).id();
        suspicions.add(new Suspicion(memberId, Cause.UNREACHABLE_FOR_SENDER));
      }
    }
    return suspicions;
  }

  public List<ShardLoad> listShardLoads() {
    return loads.listShardLoads(senders);
  }

  /**
   * Omits senders whose registration is not logged: the next attempt would take them as expired.
   */
  public List<SenderDelay> listSenderDelays() {
    Set<String> unloggedIds = senders.listRegisteredIds();
    state.getSenders().stream().map(SenderTracker::parseSenderId).forEach(unloggedIds::remove);
    return Stream.of(
            senders.listSenderDelays().stream(), routeFeeds.listDelays(), horizons.listDelays())
        .flatMap(delays -> delays)
        .filter(delay -> !unloggedIds.contains(delay.senderId()))
        .toList();
  }

  public long getCountRoundMs() {
    return loads.getCountRoundMs();
  }

  public int getFrozenWindowCount() {
    return frozenWindows.size();
  }

  public void close() {
    closed = true;
    steps.close();
    frozenWindows.forEach(WindowCommit::close);
  }

  private void watchSpeed() {
    long windowAgeMs = frozenWindows.isEmpty() ? 0 : frozenWindows.getFirst().getAgeMs();
    if (watchdog.advanceTick(classifyActivity(), windowAgeMs)) {
      root.gatherResults(
          TreeRequest.withoutQuery(TreeRequest.Type.BENCHMARK, assignment.attempt(), 0),
          answers ->
              answers
                  .map(SpeedComparison::decode)
                  .ifPresent(
                      speeds -> {
                        watchdog.recordComparison(speeds, services.localId());
                        reducers.renewTimeoutsOfBusyReducers(speeds);
                      }));
    }
  }

  private Activity classifyActivity() {
    if (frozenWindows.isEmpty()) {
      return Activity.IDLE;
    }
    if (!services.membership().isReady()) {
      return Activity.WAITING;
    }
    if (frozenWindows.getFirst().isAwaitingStorage() || reducers.isLocalReducerAwaitingStorage()) {
      return Activity.BLOCKED;
    }
    if (!steps.isWorkingLocally()) {
      return Activity.WAITING;
    }
    return root.isComputing() ? Activity.COMPUTING : Activity.BLOCKED;
  }

  private void expireSenders(long endMs) {
    SortedSet<String> expiredIds = senders.listRegisteredIds();
    senders.expireSenders(endMs);
    expiredIds.removeAll(senders.listRegisteredIds());
    if (!expiredIds.isEmpty()) {
      arrivals.recordTimeout("sender " + expiredIds.getFirst(), senders.findDeliveredMs());
    }
  }

  private long findOpenWindowMs() {
    return openWindowMs != NO_WINDOW || ageMs < FIRST_WINDOW_DELAY_MS
        ? openWindowMs
        : senders.findFirstWindowMs();
  }

  /** A paused process has no ticks and hears no sender. Heartbeats can precede its next tick. */
  private void recordPause() {
    long pauseMs = services.loop().getMonotonicMs() - nextTickMs;
    if (pauseMs > 0) {
      nextTickMs += pauseMs;
      senders.advanceDiscovery(pauseMs, /* hasMajority= */ false);
    }
  }

  private void freezeDeliveredWindows() {
    recordPause();
    if (!closed && openWindowMs < state.getNextWindowStartMs()) {
      // The prepared step is that of a gap's first window.
      openWindowMs = state.getNextWindowStartMs();
      restartSteps();
    }
    if (!closed && openWindowMs == NO_WINDOW) {
      prepareFirstWindow(findOpenWindowMs());
    }
    arrivals.recordRoutes();
    skipper.measureServiceTime();
    if (!closed && frozenWindows.isEmpty()) {
      skipper.skipWindowsIfDue();
    }
    for (long startMs = findOpenWindowMs(); canFreeze(startMs); startMs = openWindowMs) {
      if (gaps.isGapLikely(startMs, findDeliveredMs())) {
        if (frozenWindows.isEmpty()) {
          gaps.publishGap(findDeliveredMs());
        }
        break;
      }
      openWindowMs = startMs + Windows.LENGTH_MS;
      WindowCommit window =
          new WindowCommit(
              services,
              assignment.attempt(),
              startMs,
              arrivals.startTimer(
                  startMs,
                  openWindowMs
                      + horizons.getDeliveredPartMs(startMs, horizons.getLatestHorizonMs())));
      frozenWindows.add(window);
      if (assignment.stepFailures().getRemedy(startMs) == StepFailures.Remedy.NONE
          && !isSkipped(startMs)) {
        hasFrozenWindow = true;
        root.executeRequest(
            TreeRequest.withoutQuery(TreeRequest.Type.FREEZE, assignment.attempt(), startMs),
            answer ->
                answer.ifPresent(encoded -> window.setMessages(FrozenMessages.decodeAll(encoded))));
      } else {
        window.setMessages(new FrozenMessages(List.of(), List.of()));
      }
      steps.addWindow(window);
    }
    if (!closed) {
      steps.startNextStep();
      routeFeeds.expireFeedsIfDue(findOpenWindowMs());
    }
    if (!frozenWindows.isEmpty()) {
      frozenWindows.getFirst().setNext();
    }
  }

  private StepRunner createStepRunner() {
    return new StepRunner(
        services,
        root,
        reducers,
        assignment,
        counters,
        loads,
        watchdog,
        horizons,
        () -> !followsFailedAttempt());
  }

  private void restartSteps() {
    steps.close();
    steps = createStepRunner();
    steps.start();
  }

  /** Compiles the routes and counts the records while the first window still waits for senders. */
  private void prepareFirstWindow(long startMs) {
    if (startMs != NO_WINDOW && startMs != steps.getFirstWindowMs()) {
      if (steps.getFirstWindowMs() != NO_WINDOW) {
        restartSteps();
      }
      steps.prepareFirstWindow(startMs);
    }
  }

  private boolean canFreeze(long startMs) {
    return !closed
        && startMs != NO_WINDOW
        && frozenWindows.size() < (followsFailedAttempt() ? 1 : MAX_FROZEN_WINDOWS)
        && !state.isAttemptFenced()
        && state.isWindowRouted(startMs)
        && findDeliveredMs() >= startMs + Windows.LENGTH_MS
        // After a failover, owners accept later windows only once the oldest is frozen.
        && (!hasFrozenWindow || horizons.isReached(startMs, horizons.getLatestHorizonMs()))
        && skipper.allowsFreeze(
            startMs,
            frozenWindows.stream().filter(window -> !isSkipped(window.getStartMs())).count());
  }

  /** Skipped windows wait for no sender. */
  private long findDeliveredMs() {
    return Math.max(senders.findDeliveredMs(), state.getNextAnalyzedWindowMs());
  }

  private boolean isSkipped(long startMs) {
    return state.getSkippedWindows().isSkipped(startMs);
  }

  /** A later window may then be what ends the processes before the oldest is committed. */
  private boolean followsFailedAttempt() {
    CommittedWindow last = state.getLastWindow();
    return (last == null ? 0 : last.attempt()) < assignment.attempt() - 1
        || assignment.stepFailures().windowStartMs() >= state.getNextWindowStartMs();
  }

  /**
   * A probe carries the senders' delays and any new loads, which so outlast the loss of both
   * localizer and leader.
   */
  private void probeOwners() {
    ownersAnswered = false;
    if (!probing) {
      probing = true;
      List<ShardLoad> shardLoads = listShardLoads();
      List<ShardLoad> newLoads = shardLoads.equals(probedLoads) ? List.of() : shardLoads;
      probedLoads = shardLoads;
      root.executeRequest(
          new TreeRequest(
              TreeRequest.Type.PROBE,
              assignment.attempt(),
              state.getNextWindowStartMs(),
              new BinaryWriter()
                  .writeList(listSenderDelays(), SenderDelay::writeTo)
                  .writeList(newLoads, ShardLoad::writeTo)
                  .toByteArray()),
          answer -> {
            probing = false;
            ownersAnswered = answer.isPresent();
          });
    }
  }

  /** Logs which senders are waited for, so that the next localizer waits for them too. */
  private void logSenderChanges() {
    SortedSet<String> registeredIds =
        state.getLogVersion() >= MIN_VERSION_WITH_LOGGED_TIMEOUTS
            ? senders.listRegistrations()
            : senders.listRegisteredIds();
    for (String id : registeredIds) {
      if (!state.getSenders().contains(id)) {
        proposeSenderChange(id, new Command.RegisterSender(id));
      }
    }
    for (String id : state.getSenders()) {
      if (!registeredIds.contains(id)) {
        proposeSenderChange(id, new Command.ExpireSender(id));
      }
    }
  }

  private void proposeSenderChange(String id, Command command) {
    if (services.membership().isReady() && proposedSenderIds.add(id)) {
      services.stateLog().propose(command, _ -> proposedSenderIds.remove(id));
    }
  }
}
