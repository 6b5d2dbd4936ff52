package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.StragglerTimeout;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.reducer.ReducerAnswer;
import io.waveline.cluster.pipeline.reducer.ReducerChannel;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.cluster.timing.SpeedComparison;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The localizer's open requests to the reducers of one attempt, and their stragglers. */
public final class ReducerCalls {

  /** A reducer's answer, and the monotonic time of its arrival. */
  record Reply(int reducerId, long arrivalTimeMs, ReducerAnswer answer) {}

  /** One request to each of some reducers. */
  final class Call {

    private final long windowStartMs;
    private final Set<Integer> pendingIds;
    private final int participantCount;
    private final List<Reply> replies = new ArrayList<>();
    private final Consumer<List<Reply>> onReplies;
    private boolean isAwaitedByStep;
    private BooleanSupplier hasInputs = () -> true;

    private Call(
        long windowStartMs, Map<Integer, TreeRequest> requests, Consumer<List<Reply>> onReplies) {
      this.windowStartMs = windowStartMs;
      this.isAwaitedByStep =
          requests.values().stream()
              .anyMatch(request -> request.type() == TreeRequest.Type.PARTITION_ROUND);
      this.pendingIds = new TreeSet<>(requests.keySet());
      // The localizer counts as having answered, so that a single remote reducer can lag.
      this.participantCount = requests.size() + (requests.containsKey(services.localId()) ? 0 : 1);
      this.onReplies = onReplies;
    }

    /**
     * No reducer lags until {@code condition} shows that all have what they need for the answer.
     */
    void setInputCondition(BooleanSupplier condition) {
      hasInputs = condition;
    }

    /** Only a round is awaited from its start. The localizer works during the other calls. */
    void markAwaitedByStep() {
      isAwaitedByStep = true;
    }

    private void addAnswer(int reducerId, ReducerAnswer answer) {
      pendingIds.remove(reducerId);
      replies.add(new Reply(reducerId, services.loop().getMonotonicMs(), answer));
      finishIfComplete();
    }

    private void finishIfComplete() {
      if (pendingIds.isEmpty() && calls.remove(this)) {
        onReplies.accept(replies);
      }
    }
  }

  private final NodeServices services;
  private final ReducerChannel channel;
  private final ReducerPlacement attemptPlacement;
  private final StragglerTimeout timeout;
  private final Set<Call> calls = new LinkedHashSet<>();
  private final Set<Suspicion> suspicions = new LinkedHashSet<>();

  /** How far each reducer has lagged since the last commit. */
  private final Map<Integer, Long> lagsMs = new HashMap<>();

  private long lastExchangeId;

  /** See {@link StragglerTimeout#of} for {@code failedAttemptCount}. */
  public ReducerCalls(
      NodeServices services,
      ReducerChannel channel,
      ReducerPlacement attemptPlacement,
      int failedAttemptCount) {
    this.services = services;
    this.channel = channel;
    this.attemptPlacement = attemptPlacement;
    this.timeout = StragglerTimeout.of(services, failedAttemptCount, /* height= */ 1);
  }

  /** Without an exchange, whole summaries come up the tree, and the localizer splits them. */
  boolean usesExchange(Topology topology) {
    return !getPlacement(topology).isCentral(services.localId());
  }

  /** Another topology than the attempt's lasts only until the next attempt. */
  ReducerPlacement getPlacement(Topology topology) {
    return topology.getContentHash().equals(attemptPlacement.topology().getContentHash())
        ? attemptPlacement
        : ReducerPlacement.createCentral(
            services.localId(), topology, services.stepFactory().createLayout(topology));
  }

  long createExchangeId() {
    return ++lastExchangeId;
  }

  /**
   * {@code onReplies} runs when all of {@code requestsByReducerId} are answered, and never inside.
   */
  Call sendRequests(
      long windowStartMs,
      Map<Integer, TreeRequest> requestsByReducerId,
      Consumer<List<Reply>> onReplies) {
    Call call = new Call(windowStartMs, requestsByReducerId, onReplies);
    calls.add(call);
    requestsByReducerId.forEach(
        (reducerId, request) ->
            channel.sendRequest(
                reducerId,
                request,
                answer -> services.loop().execute(() -> call.addAnswer(reducerId, answer))));
    if (requestsByReducerId.isEmpty()) {
      services.loop().execute(call::finishIfComplete);
    }
    return call;
  }

  /** Ignores the answers to all open requests. */
  void cancelCalls() {
    calls.clear();
  }

  /** Returns whether a step waits for another node's reducer. */
  boolean isAwaitingRemoteReducer() {
    return calls.stream()
        .filter(call -> call.isAwaitedByStep)
        .flatMap(call -> call.pendingIds.stream())
        .anyMatch(id -> id != services.localId());
  }

  boolean isLocalReducerAwaitingStorage() {
    return channel.getLocalReducer().isAwaitingStorage();
  }

  /** Called on each tick. Reducers lag only while {@code isWindowWaiting}. */
  void detectFailures(boolean isWindowWaiting) {
    Set<Integer> awaitedIds = new TreeSet<>();
    Set<Integer> laggingIds = new TreeSet<>();
    for (Call call : calls) {
      awaitedIds.addAll(call.pendingIds);
      if (isWindowWaiting
          && call.hasInputs.getAsBoolean()
          && StragglerTimeout.isLagging(call.pendingIds, call.participantCount)) {
        laggingIds.addAll(call.pendingIds);
      }
    }

    awaitedIds.forEach(channel::sendKeepAlive);
    for (int id : laggingIds) {
      if (lagsMs.merge(id, NodeServices.TICK_MS, Long::sum) >= timeout.durationMs()) {
        suspicions.add(new Suspicion(id, Cause.STALLED));
      }
    }
  }

  /** A busy reducer is late because of the amount of its work, which another would have too. */
  void renewTimeoutsOfBusyReducers(SpeedComparison speeds) {
    speeds.probes().stream()
        .filter(speeds::isBusy)
        .forEach(probe -> lagsMs.remove(probe.getMemberId()));
  }

  /** Ends the calls of the window, since an idle one is committed without the last receipts. */
  void recordCommit(long windowStartMs) {
    calls.removeIf(call -> call.windowStartMs <= windowStartMs);
    lagsMs.clear();
  }

  List<Suspicion> listSuspicions() {
    return List.copyOf(suspicions);
  }
}
