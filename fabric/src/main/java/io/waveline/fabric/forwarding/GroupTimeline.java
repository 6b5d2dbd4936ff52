package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ECMP group that one device uses for a destination, over the span of a view. A group is an
 * array of directed links, empty when there is no route; a member that leads to no switch is {@link
 * Topology#NONE}. An unknown group is {@link #AMBIGUOUS} followed by its possible members.
 * Consecutive versions differ.
 */
public final class GroupTimeline {
  /** The result of {@link #selectLink} when the versions disagree. */
  public static final int AMBIGUOUS = -2;

  static final GroupTimeline NO_ROUTE = new Builder().build();

  /** Version v + 1 replaces version v at element v. */
  public final long[] changeTimesMs;

  private final int[][] groups;
  private final int hashCode;

  // A patch of a table reads these of every timeline, and should not miss the cache for the arrays.
  private final int[] latestGroup;
  private final long lastChangeMs;
  private final boolean hasInitialRoute;

  /** By version, created on demand. Threads that race here store equal immutable values. */
  private final @Nullable MemberSet[] memberSets;

  /** Takes one possible link, NONE or AMBIGUOUS, with its probability. */
  public interface LinkConsumer {
    void accept(int directedLink, double probability);
  }

  private GroupTimeline(long[] changeTimesMs, int[][] groups) {
    this.changeTimesMs = changeTimesMs;
    this.groups = groups;
    this.memberSets = new MemberSet[groups.length];
    latestGroup = groups[groups.length - 1];
    lastChangeMs = changeTimesMs.length == 0 ? Long.MIN_VALUE : changeTimesMs[groups.length - 2];
    hasInitialRoute = groups[0].length > 0;
    this.hashCode = 31 * Arrays.hashCode(changeTimesMs) + Arrays.deepHashCode(groups);
  }

  int[] getGroup(long timeMs) {
    return groups[findVersion(timeMs)];
  }

  public int[] getLatestGroup() {
    return latestGroup;
  }

  /** Returns {@link Long#MIN_VALUE} if there is no change. */
  long getLastChangeMs() {
    return lastChangeMs;
  }

  /** Returns the least long if there is a route from the start, and the greatest if never. */
  long getFirstRouteMs() {
    if (hasInitialRoute) {
      return Long.MIN_VALUE;
    }
    return changeTimesMs.length == 0 ? Long.MAX_VALUE : changeTimesMs[0];
  }

  public boolean changesWithin(long fromMs, long toMs) {
    return findVersion(fromMs) != findVersion(toMs);
  }

  /** Returns the link that every version in the span selects, NONE or {@link #AMBIGUOUS}. */
  public int selectLink(int hash, long fromMs, long toMs) {
    return findCommonLink(
        version -> groups[version][Ecmp.selectMember(hash, groups[version].length)], fromMs, toMs);
  }

  /** Like {@link #selectLink}, with {@link LinuxMultipath#selectMember}. */
  public int selectLinuxLink(int hash, long fromMs, long toMs) {
    return findCommonLink(
        version -> groups[version][LinuxMultipath.selectMember(hash, groups[version].length)],
        fromMs,
        toMs);
  }

  /** Like {@link #selectLink}, but UNPREDICTED if {@code predictor} returns that for a version. */
  int predictLink(Topology topology, ToIntFunction<MemberSet> predictor, long fromMs, long toMs) {
    return findCommonLink(
        version -> {
          MemberSet members = getMemberSet(topology, version);
          return members == null ? MemberPredictor.UNPREDICTED : predictor.applyAsInt(members);
        },
        fromMs,
        toMs);
  }

  /**
   * Returns the group in force throughout the span. The result is null if the group changes, offers
   * no choice, or has a member that is not a known link.
   */
  public @Nullable MemberSet findMemberSet(Topology topology, long fromMs, long toMs) {
    return changesWithin(fromMs, toMs) ? null : getMemberSet(topology, findVersion(fromMs));
  }

  public boolean lacksRouteThroughout(long fromMs, long toMs) {
    return getGroup(fromMs).length == 0 && !changesWithin(fromMs, toMs);
  }

  /** Returns whether the route is unknown at some time of the span. */
  public boolean isUnknownWithin(long fromMs, long toMs) {
    return containsLink(AMBIGUOUS, fromMs, toMs);
  }

  public boolean containsLink(int directedLink, long fromMs, long toMs) {
    int firstVersion = findVersion(fromMs);
    for (int version = findVersion(toMs); version >= firstVersion; version--) {
      for (int member : groups[version]) {
        if (member == directedLink) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Divides {@code probability} equally among the span's versions, and then among members. It all
   * goes to {@link #AMBIGUOUS} if consecutive versions share no member: such a change can reverse
   * the direction of traffic, and a mixture of old and new routes would then contain loops.
   */
  public void spreadProbability(double probability, long fromMs, long toMs, LinkConsumer consumer) {
    int firstVersion = findVersion(fromMs);
    int lastVersion = findVersion(toMs);
    for (int version = firstVersion; version < lastVersion; version++) {
      if (Arrays.stream(groups[version])
          .noneMatch(IntArrayList.wrap(groups[version + 1])::contains)) {
        consumer.accept(AMBIGUOUS, probability);
        return;
      }
    }
    double versionProbability = probability / (lastVersion - firstVersion + 1);
    for (int version = firstVersion; version <= lastVersion; version++) {
      if (groups[version].length == 0) {
        consumer.accept(Topology.NONE, versionProbability);
      }
      for (int member : groups[version]) {
        consumer.accept(member, versionProbability / groups[version].length);
      }
    }
  }

  /** Returns this timeline with unknown groups during {@code spans}. */
  GroupTimeline maskSpans(TimeSpans spans) {
    Builder builder = new Builder();
    for (long timeMs = RouteRow.INITIAL_TIME_MS; timeMs < Long.MAX_VALUE; ) {
      int version = findVersion(timeMs);
      int[] group = groups[version];
      builder.addVersion(timeMs, spans.contains(timeMs) ? createUnknownGroup(group) : group);
      timeMs =
          Math.min(
              spans.findNextBoundMs(timeMs),
              version < changeTimesMs.length ? changeTimesMs[version] : Long.MAX_VALUE);
    }
    return builder.build();
  }

  static int[] createUnknownGroup(int[] members) {
    IntArrayList group = new IntArrayList(1 + members.length);
    group.add(AMBIGUOUS);
    for (int link : members) {
      if (link >= 0) {
        group.add(link);
      }
    }
    return group.toIntArray();
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof GroupTimeline timeline
            && hashCode == timeline.hashCode
            && Arrays.equals(changeTimesMs, timeline.changeTimesMs)
            && Arrays.deepEquals(groups, timeline.groups));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  private int findVersion(long timeMs) {
    return SortedArrays.countAtMost(changeTimesMs, timeMs);
  }

  private @Nullable MemberSet getMemberSet(Topology topology, int version) {
    MemberSet members = memberSets[version];
    if (members == null
        && groups[version].length > 1
        && Arrays.stream(groups[version]).allMatch(link -> link >= 0)) {
      members = new MemberSet(topology, groups[version]);
      memberSets[version] = members;
    }
    return members;
  }

  /** {@code selector} returns the link of a version that has several members. */
  private int findCommonLink(IntUnaryOperator selector, long fromMs, long toMs) {
    int firstVersion = findVersion(fromMs);
    int commonLink = selectMember(firstVersion, selector);
    for (int version = findVersion(toMs);
        version > firstVersion && commonLink != MemberPredictor.UNPREDICTED;
        version--) {
      int link = selectMember(version, selector);
      commonLink = link == commonLink || link == MemberPredictor.UNPREDICTED ? link : AMBIGUOUS;
    }
    return commonLink;
  }

  private int selectMember(int version, IntUnaryOperator selector) {
    int[] group = groups[version];
    if (group.length == 0) {
      return Topology.NONE;
    }
    return group[0] == AMBIGUOUS || group.length == 1 ? group[0] : selector.applyAsInt(version);
  }

  /** Starts without a route, and takes versions in time order. */
  static final class Builder {
    private final LongArrayList changeTimesMs = new LongArrayList();
    private final List<int[]> groups = new ArrayList<>(List.of(IntArrays.EMPTY_ARRAY));

    void addVersion(long timeMs, int[] group) {
      if (timeMs == RouteRow.INITIAL_TIME_MS) {
        groups.set(0, group);
      } else if (!Arrays.equals(group, groups.getLast())) {
        changeTimesMs.add(timeMs);
        groups.add(group);
      }
    }

    GroupTimeline build() {
      return new GroupTimeline(
          changeTimesMs.isEmpty() ? LongArrays.EMPTY_ARRAY : changeTimesMs.toLongArray(),
          groups.toArray(int[][]::new));
    }
  }
}
