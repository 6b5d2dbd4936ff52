package io.waveline.cluster.pipeline.leader;

import io.waveline.cluster.pipeline.leader.AttemptPlanner.Plan;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Assignment.Node;
import io.waveline.cluster.pipeline.protocol.AttemptReport;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.StepFailure;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.consensus.LiveMember;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides, while this node is the leader, when a new attempt starts. */
public final class AttemptLeader {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptLeader.class);

  /** Longer than the detection of a dead member, so that its peers are not blamed for it. */
  private static final long SUSPICION_DELAY_MS = 3_500;

  private static final long LOCALIZER_LAG_TIMEOUT_MS = 15_000;

  /** Collects the members that return together into one attempt. */
  private static final long JOIN_DELAY_MS = 2_000;

  /** Bounds the wait for a running step, which may need the new members for its copies. */
  private static final long MAX_JOIN_DELAY_MS = 30_000;

  /** Slows the attempts of a step that fails despite every remedy. */
  private static final long LAST_REMEDY_PERIOD_MS = 10_000;

  private static final long REBALANCE_PERIOD_MS = 15_000;

  /** A new attempt repeats the work on open windows, which a small gain does not repay. */
  private static final double MIN_REBALANCE_GAIN = 1.3;

  /** Applies while windows wait for an owner. */
  private static final double MIN_BUSY_REBALANCE_GAIN = 1.2;

  /**
   * In a backlog that the owners do not cause, a move gains little, and several windows of each
   * moved shard are sent again.
   */
  private static final double MIN_BACKLOG_REBALANCE_GAIN = 1.5;

  /** This many nodes need no others for their copies, so in a backlog only the gain admits one. */
  private static final int MIN_SELF_SUFFICIENT_NODE_COUNT = 6;

  /** Below this load per owner and window, balance does not matter and its estimate is noise. */
  private static final long MIN_MEASURED_BYTES = 1 << 20;

  /** Above this load per owner and window, a move takes longer than a short count round. */
  private static final long MAX_CHEAP_MOVE_BYTES = 32 << 20;

  /**
   * Above the imbalance that a failed relay of a pair causes, which is at most 2, and below that of
   * one site of three carrying all load.
   */
  private static final double MIN_EXPENSIVE_MOVE_GAIN = 2.2;

  private static final long SHORT_COUNT_ROUND_MS = 1_500;

  /** A step is discarded only for an owner that would take longer than a new attempt. */
  private static final double MIN_INTERRUPTING_GAIN = 1.8;

  private final NodeServices services;
  private final ClusterState state;
  private final ExclusionList exclusions = new ExclusionList();
  private final SilentMembers silentMembers = new SilentMembers();
  private final ZoneConnectivity zones = new ZoneConnectivity();
  private final Map<Integer, List<Suspicion>> suspicionsByReporter = new TreeMap<>();
  private final Map<Integer, List<StepFailure>> failuresByReporter = new TreeMap<>();
  private @Nullable Assignment assignment;
  private @Nullable AttemptPlanner planner;
  private @Nullable ContentHash requestedTopologyHash;
  private @Nullable String restartReason;
  private List<ShardLoad> shardLoads = List.of();
  private List<ShardLoad> plannedLoads = List.of();
  private List<SenderDelay> senderDelays = List.of();
  private long senderDelaysWindowMs;

  /** Whether {@link #senderDelays} are from an assignment that may precede this process. */
  private boolean isDelayAgeUnknown;

  /** The processes that were in their readmission delay when the last attempt was proposed. */
  private Set<Node> droppedNodes = Set.of();

  private StepFailures stepFailures = StepFailures.NONE;
  private boolean proposing;
  private boolean isCongested;
  private boolean usesWitnesses;
  private boolean stepRunning;
  private boolean hasBacklog;
  private long countRoundMs;
  private long lastNextWindowMs;
  private long suspicionAgeMs;
  private long joinAgeMs;
  private long rebalanceAgeMs;

  private long localizerLagMs;
  private long expectedNextWindowMs = Long.MIN_VALUE;
  private long expectedRoutingWatermarkMs = Long.MIN_VALUE;

  public AttemptLeader(NodeServices services) {
    this.services = services;
    this.state = services.state();
  }

  public void setAssignment(Assignment newAssignment) {
    assignment = newAssignment;
    senderDelaysWindowMs = state.getNextWindowStartMs();
    senderDelays = newAssignment.senderDelays();
    isDelayAgeUnknown =
        newAssignment.nodes().stream()
            .noneMatch(
                node ->
                    node.id() == services.localId()
                        && node.incarnation() == services.membership().getLocalIncarnation());
    stepFailures = newAssignment.stepFailures();
    shardLoads = List.of();
    countRoundMs = 0;
    resetObservations();
  }

  /**
   * Keeps what this node needs if it becomes the leader. {@code newLoads} is empty if unchanged.
   */
  public void acceptProbe(List<SenderDelay> newDelays, List<ShardLoad> newLoads) {
    setSenderDelays(newDelays);
    if (!newLoads.isEmpty()) {
      shardLoads = newLoads;
    }
  }

  public void acceptUnreachableZones(int reporterId, List<String> unreachableZones) {
    zones.acceptReport(reporterId, unreachableZones, services.loop().getMonotonicMs());
  }

  /** While the links between sites are congested, shards move only if their owner stays silent. */
  public void setCongested(boolean congested) {
    isCongested = congested;
    exclusions.setCongested(congested);
  }

  /** Enables {@link SilentMembers}. */
  public void setUsesWitnesses(boolean enabled) {
    usesWitnesses = enabled;
  }

  /** Returns the ids that each member should ping now. */
  public Map<Integer, List<Integer>> assignWitnesses() {
    // A process of an earlier analysis version may not know the request.
    return usesWitnesses
            && services.membership().getLiveMembers().orElse(List.of()).stream()
                    .map(LiveMember::analysisVersion)
                    .distinct()
                    .count()
                == 1
        ? silentMembers.assignWitnesses()
        : Map.of();
  }

  public void acceptUnreachableMember(int memberId) {
    silentMembers.recordUnreachableMember(memberId, services.loop().getMonotonicMs());
    advance(0);
  }

  public void acceptStepFailures(int reporterId, List<StepFailure> failures) {
    failuresByReporter.put(reporterId, failures);
    advance(0);
  }

  public void acceptReport(int reporterId, AttemptReport report) {
    if (assignment == null || report.attempt() != assignment.attempt()) {
      return;
    }
    if (report.suspicions().isEmpty()) {
      suspicionsByReporter.remove(reporterId);
    } else {
      suspicionsByReporter.put(reporterId, report.suspicions());
    }
    if (reporterId != assignment.getLocalizer().id()) {
      return;
    }
    shardLoads = report.shardLoads();
    stepRunning = report.frozenWindowCount() > 0;
    hasBacklog = report.frozenWindowCount() > 1;
    countRoundMs = report.countRoundMs();
    setSenderDelays(report.senderDelays());
    if (report.nextWindowMs() >= expectedNextWindowMs
        && report.routingWatermarkMs() >= expectedRoutingWatermarkMs) {
      localizerLagMs = 0;
      expectedNextWindowMs = state.getNextWindowStartMs();
      expectedRoutingWatermarkMs = state.getRoutingWatermarkMs();
    }
  }

  /** Starts an attempt if one is due after {@code elapsedMs} more, which is 0 or one tick. */
  public void advance(long elapsedMs) {
    List<LiveMember> live = services.membership().getLiveMembers().orElse(List.of());
    if (live.isEmpty() || !services.membership().isLeader() || !state.hasTopology()) {
      resetObservations();
      return;
    }
    live =
        silentMembers.updateMembers(
            live,
            id -> services.messenger().hasAnsweredWithin(id, SilentMembers.ANSWER_LIFETIME_MS),
            usesWitnesses,
            services.loop().getMonotonicMs());

    AttemptPlanner currentPlanner = getPlanner();
    List<LiveMember> capable = live.stream().filter(this::hasActiveVersion).toList();
    if (currentPlanner == null || proposing || capable.isEmpty()) {
      return;
    }
    List<Node> liveNodes = live.stream().map(AttemptPlanner::toNode).toList();
    long nowMs = services.loop().getMonotonicMs();
    Set<Integer> otherVersionIds =
        live.stream()
            .filter(node -> !hasActiveVersion(node))
            .map(node -> node.member().id())
            .collect(Collectors.toSet());
    if (assignment != null
        && !otherVersionIds.isEmpty()
        && assignment.listParticipants().stream()
            .map(Node::id)
            .anyMatch(otherVersionIds::contains)) {
      restartReason = "an owner or the localizer has another analysis version";
    }
    exclusions.update(capable, zones.updateCutOffZones(live, nowMs), nowMs);
    // An attempt discards the running step, so one that can wait follows a commit.
    boolean followsCommit = state.getNextWindowStartMs() != lastNextWindowMs;
    lastNextWindowMs = state.getNextWindowStartMs();
    stepRunning &= !followsCommit;
    if (followsCommit) {
      exclusions.recordCommit();
    }
    if (assignment != null && countStepFailures(assignment, liveNodes, nowMs)) {
      restartReason =
          "window %d failed, remedy %s: %s"
              .formatted(
                  stepFailures.windowStartMs(), stepFailures.remedy(), stepFailures.reason());
    }
    if (restartReason == null) {
      restartReason =
          assignment == null
              ? "first attempt"
              : findRestartReason(assignment, liveNodes, elapsedMs);
    }
    // Without congestion, the periodic rebalancing gives a readmitted member its shards.
    if (restartReason == null && isCongested && followsCommit && hasReadmittedNode(liveNodes)) {
      restartReason = "a member that dropped out is eligible again";
    }
    if (restartReason != null && assignment != null) {
      applyYoungSuspicions(assignment, liveNodes, nowMs);
    }
    rebalanceAgeMs += elapsedMs;

    boolean isRebalanceDue = followsCommit && rebalanceAgeMs >= REBALANCE_PERIOD_MS && !isCongested;
    if (restartReason != null || isRebalanceDue) {
      rebalanceAgeMs = 0;
    } else if (hasBacklog
        || countRoundMs < AttemptReport.LONG_COUNT_ROUND_MS
        || shardLoads.isEmpty()
        || shardLoads.equals(plannedLoads)) {
      return;
    }
    plannedLoads = shardLoads;

    recordLoads(currentPlanner, live);
    Set<Integer> excludedIds = new HashSet<>(otherVersionIds);
    excludedIds.addAll(exclusions.getExcludedIds());
    Plan plan =
        currentPlanner.planAttempt(
            state.getNextAttempt(), assignment, live, excludedIds, services.localId());
    if (restartReason != null) {
      proposeAttempt(plan.assignment(), restartReason);
    } else if (plan.previousCost()
        > (isRebalanceDue
                ? getMinRebalanceGain(computeBytesPerOwner(), countRoundMs, hasBacklog)
                : MIN_INTERRUPTING_GAIN)
            * plan.cost()) {
      proposeAttempt(
          plan.assignment(),
          "reducing the cost of the placement from %.2f to %.2f"
              .formatted(plan.previousCost(), plan.cost()));
    }
  }

  /**
   * Counts the failed requests that the next attempt would discard, or frequent attempts would keep
   * a cut link in the tree. A member that accuses several may be one of the survivors of a failure
   * that the leader has not detected yet, and is not blamed.
   */
  private void applyYoungSuspicions(Assignment current, List<Node> liveNodes, long nowMs) {
    if (suspicionAgeMs >= services.messenger().scaleTimeout(SUSPICION_DELAY_MS)) {
      return;
    }
    suspicionsByReporter
        .values()
        .removeIf(
            suspicions -> {
              Suspicion first = suspicions.getFirst();
              return suspicions.size() > 1
                  || first.cause() != Cause.REQUEST_FAILED
                  || current.nodes().stream()
                      .noneMatch(node -> node.id() == first.memberId() && liveNodes.contains(node));
            });
    exclusions.applySuspicions(suspicionsByReporter, nowMs);
    suspicionsByReporter.clear();
  }

  private long computeBytesPerOwner() {
    return assignment == null
        ? 0
        : shardLoads.stream().mapToLong(ShardLoad::byteCount).sum()
            / assignment.listParticipants().size();
  }

  static double getMinRebalanceGain(long bytesPerOwner, long countRoundMs, boolean hasBacklog) {
    if (countRoundMs < SHORT_COUNT_ROUND_MS && bytesPerOwner > MAX_CHEAP_MOVE_BYTES) {
      return MIN_EXPENSIVE_MOVE_GAIN;
    }
    if (countRoundMs >= SHORT_COUNT_ROUND_MS) {
      return MIN_BUSY_REBALANCE_GAIN;
    }
    return hasBacklog ? MIN_BACKLOG_REBALANCE_GAIN : MIN_REBALANCE_GAIN;
  }

  /** Returns whether the next window has failures that are not logged. Nodes repeat the others. */
  private boolean countStepFailures(Assignment current, List<Node> liveNodes, long nowMs) {
    long nextWindowMs = state.getNextWindowStartMs();
    if (liveNodes.size() == 1 && hasFailedParticipant(current, liveNodes)) {
      // The next attempt may end this process before its report, and no other node would count it.
      failuresByReporter.put(services.localId(), services.stepExecutor().listFailures());
    } else if (current.stepFailures().getRemedy(nextWindowMs).isReset()
        && rebalanceAgeMs < LAST_REMEDY_PERIOD_MS) {
      return false;
    }
    failuresByReporter.forEach(
        (reporterId, failures) -> {
          StepFailures previous = stepFailures;
          for (StepFailure failure : failures) {
            if (failure.windowStartMs() == nextWindowMs || nextWindowMs == ClusterState.NO_WINDOW) {
              stepFailures = stepFailures.addFailure(failure, current.attempt() + 1);
            }
          }
          if (!stepFailures.equals(previous) && stepFailures.remedy() == StepFailures.Remedy.NONE) {
            // The cause may be the reporter's machine, so others try before messages are given up.
            exclusions.applySuspicions(
                Map.of(reporterId, List.of(new Suspicion(reporterId, Cause.STALLED))), nowMs);
          }
        });
    failuresByReporter.clear();
    return !stepFailures.equals(current.stepFailures());
  }

  private @Nullable String findRestartReason(
      Assignment current, List<Node> liveNodes, long elapsedMs) {
    if (state.isAttemptFenced() || !current.topologyHash().equals(requestedTopologyHash)) {
      return "the topology, the settings or the analysis version changed";
    }
    if (!current.nodes().equals(liveNodes)) {

      joinAgeMs += elapsedMs;
      if (hasFailedParticipant(current, liveNodes)) {
        return "an owner or the localizer failed";
      }
      boolean postponesJoins =
          hasBacklog
              && current.nodes().size() >= MIN_SELF_SUFFICIENT_NODE_COUNT
              && new HashSet<>(liveNodes).containsAll(current.nodes());
      if (!postponesJoins
          && joinAgeMs
              >= services
                  .messenger()
                  .scaleTimeout(stepRunning ? MAX_JOIN_DELAY_MS : JOIN_DELAY_MS)) {
        return "the live members changed";
      }
    }
    if (current.listParticipants().stream().anyMatch(exclusions::isSlow)) {
      return "an owner or the localizer computes slowly";
    }
    if (current.listParticipants().stream().anyMatch(exclusions::isCutOff)) {
      return "a link between zones is cut";
    }
    long nowMs = services.loop().getMonotonicMs();
    localizerLagMs += elapsedMs;
    if (localizerLagMs >= services.messenger().scaleTimeout(LOCALIZER_LAG_TIMEOUT_MS)) {
      Suspicion suspicion = new Suspicion(current.getLocalizer().id(), Cause.STALLED);
      exclusions.applySuspicions(Map.of(services.localId(), List.of(suspicion)), nowMs);
      return "the localizer does not keep up with the control log";
    }
    suspicionAgeMs = suspicionsByReporter.isEmpty() ? 0 : suspicionAgeMs + elapsedMs;
    boolean restarts =
        suspicionAgeMs >= services.messenger().scaleTimeout(SUSPICION_DELAY_MS)
            && exclusions.applySuspicions(suspicionsByReporter, nowMs);
    return restarts ? "members reported " + suspicionsByReporter : null;
  }

  private boolean hasReadmittedNode(List<Node> liveNodes) {
    Set<Node> delayedNodes = exclusions.getDroppedNodes();
    Set<Integer> excludedIds = exclusions.getExcludedIds();
    return liveNodes.stream()
        .filter(droppedNodes::contains)
        .filter(node -> assignment != null && !assignment.listParticipants().contains(node))
        .anyMatch(node -> !delayedNodes.contains(node) && !excludedIds.contains(node.id()));
  }

  private boolean hasActiveVersion(LiveMember node) {
    return node.analysisVersion() == state.getActiveAnalysisVersion();
  }

  private static boolean hasFailedParticipant(Assignment current, List<Node> liveNodes) {
    return !new HashSet<>(liveNodes).containsAll(current.listParticipants());
  }

  private void recordLoads(AttemptPlanner currentPlanner, List<LiveMember> live) {
    if (assignment == null || !assignment.topologyHash().equals(currentPlanner.getTopologyHash())) {
      return;
    }
    currentPlanner.recordSpeedsAndZones(assignment, shardLoads, live, restartReason != null);
    List<Long> shardBytes = shardLoads.stream().map(ShardLoad::byteCount).toList();
    if (shardBytes.stream().mapToLong(Long::longValue).sum()
        >= MIN_MEASURED_BYTES * assignment.listParticipants().size()) {
      currentPlanner.recordLoads(assignment, shardBytes);
    } else {
      currentPlanner.restoreLoads(assignment);
    }
  }

  private void proposeAttempt(Assignment next, String reason) {
    LOG.info(
        "starting attempt {} ({}): {} live members, excluded {}, {} shards, localizer {}",
        next.attempt(),
        reason,
        next.nodes().size(),
        exclusions.getExcludedIds(),
        next.shards().size(),
        next.getLocalizer().id());
    proposing = true;
    droppedNodes = exclusions.getDroppedNodes();
    services
        .stateLog()
        .propose(
            new Command.StartAttempt(
                next.attempt(), next.withHistory(listSenderDelays(next), stepFailures).encode()),
            _ -> proposing = false);
  }

  private void setSenderDelays(List<SenderDelay> newDelays) {
    senderDelays = newDelays;
    senderDelaysWindowMs = state.getNextWindowStartMs();
    isDelayAgeUnknown = false;
  }

  /** A node without a role gets no probes, so later commits show that its delays are outdated. */
  private List<SenderDelay> listSenderDelays(Assignment next) {
    boolean isOutdated =
        isDelayAgeUnknown
            ? !continuesAttemptWithoutCommit(next)
            : state.getNextWindowStartMs() > senderDelaysWindowMs + 2 * Windows.LENGTH_MS;
    return isOutdated
        ? senderDelays.stream().map(SenderDelay::resetTimeouts).toList()
        : senderDelays;
  }

  /** Returns whether the logged attempt has committed nothing and has a process in {@code next}. */
  private boolean continuesAttemptWithoutCommit(Assignment next) {
    CommittedWindow lastWindow = state.getLastWindow();
    return assignment != null
        && (lastWindow == null || lastWindow.attempt() < assignment.attempt())
        && !Collections.disjoint(new HashSet<>(assignment.nodes()), next.nodes());
  }

  /** Returns null until the topology of the next window is loaded. */
  private @Nullable AttemptPlanner getPlanner() {
    ContentHash hash = state.getTopologyHash(state.getNextWindowStartMs());
    if (!hash.equals(requestedTopologyHash)) {
      requestedTopologyHash = hash;
      planner = null;
      services
          .routing()
          .loadTopology(
              hash,
              topology -> {
                if (hash.equals(requestedTopologyHash)) {
                  planner =
                      new AttemptPlanner(
                          hash, topology, services.stepFactory().getMaxPartitionLinkCount());
                  advance(0);
                }
              });
    }
    return planner;
  }

  private void resetObservations() {
    suspicionsByReporter.clear();
    restartReason = null;
    suspicionAgeMs = 0;
    joinAgeMs = 0;
    rebalanceAgeMs = 0;
    localizerLagMs = 0;
  }
}
