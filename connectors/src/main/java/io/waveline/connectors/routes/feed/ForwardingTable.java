package io.waveline.connectors.routes.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteUpdate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one switch in the form that netlink and OpenConfig share: a prefix names a group,
 * whose members name next hops. The three may arrive in any order. A route that does not resolve to
 * links of the inventory is unknown.
 */
public final class ForwardingTable {
  private static final NextHops UNRESOLVED = NextHops.WITHDRAWN.toUnknown();

  /** Differs from every resolved route, since none has so many members. */
  private static final NextHops OUTDATED = new NextHops(new int[RouteUpdate.MAX_NEXT_HOPS + 1]);

  /** {@code weight} is positive. */
  public record Member(long nextHopId, long weight) {}

  private static final class Group {
    /** Its id, or its members if a route lists them itself. */
    final Object key;

    List<Member> members = List.of();
    NextHops resolved = UNRESOLVED;
    int routeCount;

    Group(Object key) {
      this.key = key;
    }
  }

  private final Predicate<Prefix> isSelected;
  private final Map<Long, Egress> nextHops = new HashMap<>();
  private final Map<Object, Group> groups = new HashMap<>();
  private final Map<Prefix, Group> routes = new Object2ObjectOpenHashMap<>(0);
  private final Set<Prefix> unorderedRoutes = new HashSet<>();
  private Set<Group> changedGroups = new HashSet<>();
  private boolean hasChangedNextHops;

  /** What each route resolved to before its first change that has not been drained. */
  private Map<Prefix, NextHops> previousRoutes = new LinkedHashMap<>();

  ForwardingTable(Predicate<Prefix> isSelected) {
    this.isSelected = isSelected;
  }

  public void putNextHop(long id, Egress egress) {
    hasChangedNextHops |= !egress.equals(nextHops.put(id, egress));
  }

  public void removeNextHop(long id) {
    hasChangedNextHops |= nextHops.remove(id) != null;
  }

  /** An empty list removes the group. */
  public void putGroup(long id, List<Member> members) {
    removeIfUnused(defineGroup(id, members));
  }

  public void putRoute(Prefix prefix, long groupId) {
    if (isSelected.test(prefix)) {
      assignGroup(prefix, groups.computeIfAbsent(groupId, Group::new));
    }
  }

  /** Without members the route is unknown, and hides those of shorter prefixes. */
  public void putRoute(Prefix prefix, List<Member> members) {
    if (isSelected.test(prefix)) {
      assignGroup(prefix, defineGroup(members, members));
    }
  }

  public void removeRoute(Prefix prefix) {
    releaseGroup(prefix, routes.remove(prefix));
    unorderedRoutes.remove(prefix);
  }

  /**
   * States whether the source may have changed the order of a route's members. Such a route is
   * unknown if the inventory states the switch's hash, which would select a wrong member.
   */
  public void setUnordered(Prefix prefix, boolean isUnordered) {
    if (routes.containsKey(prefix)
        && (isUnordered ? unorderedRoutes.add(prefix) : unorderedRoutes.remove(prefix))) {
      previousRoutes.put(prefix, OUTDATED);
    }
  }

  int getRouteCount() {
    return routes.size();
  }

  long countUnknownRoutes() {
    return groups.values().stream()
        .mapToLong(group -> group.resolved.isUnknown() ? group.routeCount : 0)
        .sum();
  }

  void invalidateGroups() {
    unorderedRoutes.stream()
        .filter(prefix -> requireNonNull(routes.get(prefix)).members.size() > 1)
        .forEach(prefix -> previousRoutes.put(prefix, OUTDATED));
    hasChangedNextHops = true;
  }

  /** Passes each route that resolves to other next hops than at the previous call. */
  void drainChanges(SwitchPorts ports, BiConsumer<Prefix, NextHops> output) {
    resolveGroups(ports);
    previousRoutes.forEach(
        (prefix, previous) -> {
          Group group = routes.get(prefix);
          NextHops current = group == null ? NextHops.WITHDRAWN : group.resolved;
          if (!current.equals(previous)) {
            output.accept(prefix, checkOrder(prefix, current, ports));
          }
        });
    discardChanges();
  }

  /** Passes every route, which makes the changes so far obsolete. */
  void drainRoutes(SwitchPorts ports, BiConsumer<Prefix, NextHops> output) {
    resolveGroups(ports);
    routes.forEach(
        (prefix, group) -> output.accept(prefix, checkOrder(prefix, group.resolved, ports)));
    discardChanges();
  }

  void discardChanges() {
    previousRoutes = new LinkedHashMap<>();
  }

  private NextHops checkOrder(Prefix prefix, NextHops resolved, SwitchPorts ports) {
    return resolved.ifindexes.length > 1
            && unorderedRoutes.contains(prefix)
            && ports.hasStatedHash()
        ? resolved.toUnknown()
        : resolved;
  }

  private Group defineGroup(Object key, List<Member> members) {
    Group group = groups.computeIfAbsent(key, Group::new);
    if (!group.members.equals(members)) {
      group.members = members;
      changedGroups.add(group);
    }
    return group;
  }

  private void assignGroup(Prefix prefix, Group group) {
    group.routeCount++;
    releaseGroup(prefix, routes.put(prefix, group));
  }

  private void releaseGroup(Prefix prefix, @Nullable Group group) {
    previousRoutes.putIfAbsent(prefix, group == null ? NextHops.WITHDRAWN : group.resolved);
    if (group != null) {
      group.routeCount--;
      removeIfUnused(group);
    }
  }

  private void removeIfUnused(Group group) {
    if (group.routeCount == 0 && (group.members.isEmpty() || group.key instanceof List)) {
      groups.remove(group.key);
      changedGroups.remove(group);
    }
  }

  private void resolveGroups(SwitchPorts ports) {
    Map<Group, NextHops> previousGroups = new HashMap<>();
    for (Group group : hasChangedNextHops ? groups.values() : changedGroups) {
      NextHops resolved = resolveMembers(group.members, ports);
      if (group.routeCount > 0 && !resolved.equals(group.resolved)) {
        previousGroups.put(group, group.resolved);
      }
      group.resolved = resolved;
    }
    hasChangedNextHops = false;
    changedGroups = new HashSet<>();
    if (!previousGroups.isEmpty()) {
      routes.forEach(
          (prefix, group) ->
              previousRoutes.computeIfAbsent(prefix, _ -> previousGroups.get(group)));
    }
  }

  private NextHops resolveMembers(List<Member> members, SwitchPorts ports) {
    int[] repeatCounts = computeRepeatCounts(members);
    IntArrayList ifindexes = new IntArrayList();
    boolean isComplete = members.size() <= RouteUpdate.MAX_NEXT_HOPS;
    for (int index = 0; index < members.size(); index++) {
      OptionalInt ifindex =
          ports.findIfindex(
              nextHops.getOrDefault(members.get(index).nextHopId(), Egress.UNTRACEABLE));
      isComplete &= ifindex.isPresent();
      for (int count = 0; ifindex.isPresent() && count < repeatCounts[index]; count++) {
        ifindexes.add(ifindex.getAsInt());
      }
    }
    // A member on a cable that the inventory lacks keeps its position, and so do the others.
    return isComplete && ifindexes.intStream().anyMatch(ports::isLink)
        ? new NextHops(ifindexes.toIntArray())
        : new NextHops(ifindexes.intStream().filter(ports::isLink).toArray()).toUnknown();
  }

  /** Returns the weights in lowest terms, or rounded if their sum exceeds the limit of a route. */
  private static int[] computeRepeatCounts(List<Member> members) {
    long commonDivisor = members.stream().mapToLong(Member::weight).reduce(0, LongMath::gcd);
    double totalWeight = members.stream().mapToDouble(Member::weight).sum();
    double unit =
        totalWeight / commonDivisor <= RouteUpdate.MAX_NEXT_HOPS
            ? commonDivisor
            : totalWeight / Math.max(1, RouteUpdate.MAX_NEXT_HOPS - members.size());
    return members.stream().mapToInt(member -> (int) Math.max(1, member.weight() / unit)).toArray();
  }
}
