package io.waveline.cluster.pipeline.leader;

import io.waveline.cluster.pipeline.protocol.Assignment.Node;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.consensus.LiveMember;
import io.waveline.consensus.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The members that answer the leader but get no role for a while. Those that compute slowly are at
 * most half of the live members. Zones that are cut off from others get no role if another has a
 * member left. Of the rest, at most half are excluded because they dropped out recently. Of those
 * that remain, peers can have half excluded. Senders can have three quarters, and so can failed
 * connections once half has not sufficed.
 */
final class ExclusionList {
  private static final long FIRST_EXCLUSION_MS = 60_000;
  private static final long MAX_EXCLUSION_MS = 16 * 60_000;
  private static final long REPEATED_FAILURE_MS = 60_000;

  /**
   * A process that keeps dropping out, as with a disk near the timeout, would end every attempt.
   */
  private static final long READMISSION_DELAY_MS = 20_000;

  /** As long as a silent member keeps its roles during congestion. */
  private static final long CONFIRMATION_DELAY_MS = SilentMembers.GRACE_PERIOD_MS;

  private static final long MAX_REPORT_GAP_MS = 1_000;

  private record Reports(long firstMs, long lastMs) {}

  private record Exclusion(long endMs, long durationMs) {}

  private final SequencedMap<Integer, Long> endTimesMs = new LinkedHashMap<>();
  private final Map<Integer, Exclusion> lastExclusions = new HashMap<>();
  private final Map<Integer, Long> lastFailureTimesMs = new HashMap<>();
  private final Map<Node, Long> dropTimesMs = new HashMap<>();
  private final Map<Suspicion, Reports> reportsBySuspicion = new HashMap<>();
  private Set<Node> previousNodes = Set.of();
  private boolean isCongested;

  /** Without congestion, a reset connection does not explain failures in two attempts in a row. */
  private boolean hasFailureSinceCommit;

  /** Whether failed connections have called for more exclusions than the limit allowed. */
  private boolean hasExceededLimitSinceCommit;

  private Set<Integer> slowIds = Set.of();
  private Set<Integer> cutOffIds = Set.of();

  /** The extended limit applies while any of these members is excluded. */
  private final Set<Integer> extendedLimitIds = new HashSet<>();

  /** The members that are slow, cut off or dropped out recently. */
  private Set<Integer> ineligibleIds = Set.of();

  /** Without {@link #ineligibleIds}. */
  private Map<Integer, Node> liveNodes = Map.of();

  /** Ends the exclusions that have expired, and those of processes that are gone. */
  void update(List<LiveMember> live, Set<String> cutOffZones, long nowMs) {
    List<Integer> reportedIds =
        live.stream().filter(LiveMember::slow).map(node -> node.member().id()).toList();
    slowIds = reportedIds.size() <= live.size() / 2 ? Set.copyOf(reportedIds) : Set.of();
    cutOffIds =
        live.stream()
            .map(LiveMember::member)
            .filter(member -> cutOffZones.contains(member.zone()) && !slowIds.contains(member.id()))
            .map(Member::id)
            .collect(Collectors.toSet());
    if (cutOffIds.size() + slowIds.size() == live.size()) {
      cutOffIds = Set.of();
    }
    updateUnfitIds(live, nowMs);
    Map<Integer, Node> previous = liveNodes;
    liveNodes = new HashMap<>();
    live.forEach(node -> liveNodes.put(node.member().id(), AttemptPlanner.toNode(node)));
    liveNodes.keySet().removeAll(ineligibleIds);
    endTimesMs
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() <= nowMs
                    || !liveNodes.containsKey(entry.getKey())
                    || !liveNodes.get(entry.getKey()).equals(previous.get(entry.getKey())));
    evictBeyondLimit();
  }

  /**
   * Congestion delays members at random, so a suspicion then counts only if it is repeated later
   * with no commit in between.
   */
  void setCongested(boolean congested) {
    isCongested = congested;
  }

  Set<Integer> getExcludedIds() {
    Set<Integer> ids = new TreeSet<>(endTimesMs.keySet());
    ids.addAll(ineligibleIds);
    return ids;
  }

  /** Returns the processes that dropped out within {@link #READMISSION_DELAY_MS}. */
  Set<Node> getDroppedNodes() {
    return Set.copyOf(dropTimesMs.keySet());
  }

  boolean isSlow(Node node) {
    return slowIds.contains(node.id());
  }

  boolean isCutOff(Node node) {
    return cutOffIds.contains(node.id());
  }

  /** Acts on the suspicions of each reporter; returns whether they call for a new attempt. */
  boolean applySuspicions(Map<Integer, List<Suspicion>> suspicionsByReporter, long nowMs) {
    if (!isCongested) {
      return excludeSuspects(suspicionsByReporter, nowMs);
    }

    Map<Integer, List<Suspicion>> persistent = new TreeMap<>(suspicionsByReporter);
    persistent.replaceAll(
        (_, suspicions) ->
            suspicions.stream().filter(suspicion -> recordReport(suspicion, nowMs)).toList());
    return excludeSuspects(persistent, nowMs)
        || suspicionsByReporter.values().stream()
            .flatMap(List::stream)
            .anyMatch(suspicion -> suspicion.cause() != Cause.UNREACHABLE_FOR_SENDER);
  }

  /** A commit shows that no suspect blocks the windows. */
  void recordCommit() {
    hasFailureSinceCommit = false;
    hasExceededLimitSinceCommit = false;
    reportsBySuspicion.clear();
  }

  /** Returns whether {@code suspicion} has lasted for {@link #CONFIRMATION_DELAY_MS}. */
  private boolean recordReport(Suspicion suspicion, long nowMs) {
    Reports previous = reportsBySuspicion.get(suspicion);
    // A sender repeats its report for as long as it holds, and a peer once in each attempt.
    long firstMs =
        previous == null
                || (suspicion.cause() == Cause.UNREACHABLE_FOR_SENDER
                    && nowMs - previous.lastMs() > MAX_REPORT_GAP_MS)
            ? nowMs
            : previous.firstMs();
    reportsBySuspicion.put(suspicion, new Reports(firstMs, nowMs));
    return nowMs - firstMs >= CONFIRMATION_DELAY_MS;
  }

  private boolean excludeSuspects(Map<Integer, List<Suspicion>> suspicionsByReporter, long nowMs) {
    FailedConnections failures = new FailedConnections();
    suspicionsByReporter.forEach(
        (reporterId, reported) ->
            selectLiveIds(reported, Cause.REQUEST_FAILED)
                .forEach(memberId -> failures.addFailure(reporterId, memberId)));
    List<Suspicion> suspicions =
        suspicionsByReporter.values().stream().flatMap(List::stream).toList();

    lastFailureTimesMs.values().removeIf(failureMs -> nowMs - failureMs >= REPEATED_FAILURE_MS);
    List<Integer> failedIds = failures.selectLikelyCauses();
    for (int memberId : failedIds) {
      if (lastFailureTimesMs.put(memberId, nowMs) != null
          || (hasFailureSinceCommit && !isCongested)) {
        exclude(memberId, nowMs);
      }
    }
    hasFailureSinceCommit |= !failedIds.isEmpty();
    // A greedy cover can exceed half although a majority is connected. Evicting would then cycle.
    if (!isCongested && !failedIds.isEmpty() && endTimesMs.size() > liveNodes.size() / 2) {
      if (hasExceededLimitSinceCommit) {
        extendedLimitIds.addAll(failedIds);
      }
      hasExceededLimitSinceCommit = true;
    }
    List<Integer> stalledIds = selectLiveIds(suspicions, Cause.STALLED);
    stalledIds.forEach(memberId -> exclude(memberId, nowMs));
    evictBeyondLimit();
    // A sender that needs more exclusions than there is room for is cut off, not the owners.
    List<Integer> unreachableIds = selectLiveIds(suspicions, Cause.UNREACHABLE_FOR_SENDER);
    long addedCount = unreachableIds.stream().filter(id -> !endTimesMs.containsKey(id)).count();
    boolean helpsSender =
        !unreachableIds.isEmpty() && endTimesMs.size() + addedCount <= getExtendedLimit();
    if (helpsSender) {
      extendedLimitIds.addAll(unreachableIds);
      unreachableIds.forEach(memberId -> exclude(memberId, nowMs));
    }
    return helpsSender || !failedIds.isEmpty() || !stalledIds.isEmpty();
  }

  private void updateUnfitIds(List<LiveMember> live, long nowMs) {
    Set<Node> nodes = live.stream().map(AttemptPlanner::toNode).collect(Collectors.toSet());
    previousNodes.stream()
        .filter(node -> !nodes.contains(node))
        .forEach(node -> dropTimesMs.put(node, nowMs));
    previousNodes = nodes;
    dropTimesMs.values().removeIf(dropMs -> nowMs - dropMs >= READMISSION_DELAY_MS);
    Set<Integer> unusableIds = new TreeSet<>(slowIds);
    unusableIds.addAll(cutOffIds);
    Set<Integer> ids = new TreeSet<>(unusableIds);
    dropTimesMs.keySet().stream().filter(nodes::contains).forEach(node -> ids.add(node.id()));
    ineligibleIds =
        ids.size() - cutOffIds.size() <= (live.size() - cutOffIds.size()) / 2 ? ids : unusableIds;
  }

  private List<Integer> selectLiveIds(List<Suspicion> suspicions, Cause cause) {
    return suspicions.stream()
        .filter(suspicion -> suspicion.cause() == cause)
        .map(Suspicion::memberId)
        .filter(liveNodes::containsKey)
        .distinct()
        .toList();
  }

  private void exclude(int memberId, long nowMs) {
    if (endTimesMs.containsKey(memberId) || !liveNodes.containsKey(memberId)) {
      return;
    }
    Exclusion last = lastExclusions.get(memberId);
    long durationMs =
        last != null && nowMs - last.endMs() < MAX_EXCLUSION_MS
            ? Math.min(2 * last.durationMs(), MAX_EXCLUSION_MS)
            : FIRST_EXCLUSION_MS;
    lastExclusions.put(memberId, new Exclusion(nowMs + durationMs, durationMs));
    endTimesMs.put(memberId, nowMs + durationMs);
  }

  /** Evicts the oldest, so that repeated failures try different sets of members. */
  private void evictBeyondLimit() {
    extendedLimitIds.retainAll(endTimesMs.keySet());
    int limit = extendedLimitIds.isEmpty() ? liveNodes.size() / 2 : getExtendedLimit();
    while (endTimesMs.size() > limit) {
      endTimesMs.pollFirstEntry();
    }
  }

  /** Senders in two of three sites may have only the third in common. */
  private int getExtendedLimit() {
    return liveNodes.size() * 3 / 4;
  }
}
