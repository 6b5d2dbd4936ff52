package io.waveline.connectors.routes.feed;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.PrefixIndex;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one switch in the form that netlink, OpenConfig and SONiC share: a prefix names a
 * group, whose members name next hops. The three may arrive in any order. A route that does not
 * resolve to links of the inventory is unknown. Each group has its prefixes as one shared set, so a
 * change of the group is one update.
 */
public final class ForwardingTable {
  private static final Target ABSENT = new Target(0L, List.of(new Member(0, 1)), false);
  private static final Target UNRESOLVED = new Target(null, List.of(), false);

  /** {@code weight} is positive. */
  public record Member(long nextHopId, long weight) {}

  /** A property of a prefix that a source may state apart from its route. */
  public enum Flag {
    /** The prefix has an entry, which is unknown unless it has a route too. */
    LISTED,
    /** The prefix's route is unknown, whatever its group. */
    UNTRACEABLE
  }

  /**
   * What a route names: a group, or else its own members.
   *
   * @param isUnordered whether the source may have changed the order of the members. Such a route
   *     is unknown if the inventory states the switch's hash, which would select a wrong member
   */
  private record Target(@Nullable Long groupId, List<Member> members, boolean isUnordered) {}

  private record Routes(PrefixSet prefixes, List<Member> members, NextHops nextHops) {}

  private final Predicate<Prefix> isSelected;
  private final NextHopGroups groups = new NextHopGroups();
  private final PrefixColumn<Target> targets;
  private final PrefixColumn<Boolean> listedPrefixes;
  private final PrefixColumn<Boolean> untraceablePrefixes;

  /** The table at the latest drain. */
  private Map<Target, Routes> drainedRoutes = Map.of();

  private boolean hasChanges;
  private boolean hasChangedNextHops;

  ForwardingTable(Predicate<Prefix> isSelected, Supplier<PrefixIndex> indexes) {
    this.isSelected = isSelected;
    targets = new PrefixColumn<>(indexes, ABSENT);
    listedPrefixes = new PrefixColumn<>(indexes, false);
    untraceablePrefixes = new PrefixColumn<>(indexes, false);
  }

  public void putNextHop(long id, Egress egress) {
    hasChangedNextHops |= groups.putNextHop(id, egress);
  }

  public void removeNextHop(long id) {
    hasChangedNextHops |= groups.removeNextHop(id);
  }

  /** An empty list removes the group. */
  public void putGroup(long id, List<Member> members) {
    hasChanges |= groups.putGroup(id, members);
  }

  public void putRoute(Prefix prefix, long groupId) {
    putRoute(prefix, groupId, /* isUnordered= */ false);
  }

  /** With {@code isUnordered}, the source may have changed the order of the members. */
  public void putRoute(Prefix prefix, long groupId, boolean isUnordered) {
    putTarget(prefix, new Target(groupId, List.of(), isUnordered));
  }

  /** Without members the route is unknown, and hides those of shorter prefixes. */
  public void putRoute(Prefix prefix, List<Member> members) {
    putRoute(prefix, members, /* isUnordered= */ false);
  }

  public void putRoute(Prefix prefix, List<Member> members, boolean isUnordered) {
    putTarget(prefix, new Target(null, members, isUnordered));
  }

  /** Leaves the prefix's flags. */
  public void removeRoute(Prefix prefix) {
    if (isSelected.test(prefix)) {
      targets.removeValue(prefix);
      hasChanges = true;
    }
  }

  public void setFlag(Prefix prefix, Flag flag, boolean isSet) {
    if (isSelected.test(prefix)) {
      PrefixColumn<Boolean> column = flag == Flag.LISTED ? listedPrefixes : untraceablePrefixes;
      if (isSet) {
        column.putValue(prefix, true);
      } else {
        column.removeValue(prefix);
      }
      hasChanges = true;
    }
  }

  /** Removes all routes and flags of one address family. */
  public void removeFamily(boolean isIpv4) {
    List.of(targets, listedPrefixes, untraceablePrefixes)
        .forEach(column -> column.removeFamily(isIpv4));
    hasChanges = true;
  }

  /** Like {@link #countUnknownRoutes}, as of the latest drain. */
  long countRoutes() {
    return drainedRoutes.values().stream().mapToLong(routes -> routes.prefixes().size()).sum();
  }

  long countUnknownRoutes() {
    return drainedRoutes.values().stream()
        .mapToLong(routes -> routes.nextHops().isUnknown() ? routes.prefixes().size() : 0)
        .sum();
  }

  void invalidateGroups() {
    hasChangedNextHops = true;
  }

  /** Passes the routes that resolve to other next hops than at the previous drain. */
  void drainChanges(SwitchPorts ports, BiConsumer<PrefixSet, NextHops> output) {
    if (!hasChanges && !hasChangedNextHops) {
      return;
    }
    Map<Target, Routes> previous = drainedRoutes;
    resolveRoutes(ports);
    Map<NextHops, PrefixSet> removed = collectDifferences(previous, drainedRoutes);
    PrefixSet withdrawn = removed.values().stream().reduce(PrefixSet.EMPTY, PrefixSet::unite);
    for (Map.Entry<NextHops, PrefixSet> added :
        collectDifferences(drainedRoutes, previous).entrySet()) {
      withdrawn = withdrawn.subtract(added.getValue());
      PrefixSet changed =
          added.getValue().subtract(removed.getOrDefault(added.getKey(), PrefixSet.EMPTY));
      if (!changed.isEmpty()) {
        output.accept(changed, added.getKey());
      }
    }
    if (!withdrawn.isEmpty()) {
      output.accept(withdrawn, NextHops.WITHDRAWN);
    }
  }

  /** Passes every route, which makes the changes so far obsolete. */
  void drainRoutes(SwitchPorts ports, BiConsumer<PrefixSet, NextHops> output) {
    resolveRoutes(ports);
    collectDifferences(drainedRoutes, Map.of())
        .forEach((nextHops, prefixes) -> output.accept(prefixes, nextHops));
  }

  private void putTarget(Prefix prefix, Target target) {
    if (isSelected.test(prefix)) {
      targets.putValue(prefix, target);
      hasChanges = true;
    }
  }

  /** Returns the routes that {@code other} does not have for the same target, by next hops. */
  private static Map<NextHops, PrefixSet> collectDifferences(
      Map<Target, Routes> table, Map<Target, Routes> other) {
    Map<NextHops, PrefixSet> differences = new LinkedHashMap<>();
    table.forEach(
        (target, routes) -> {
          Routes counterpart = other.get(target);
          PrefixSet prefixes =
              counterpart != null && counterpart.nextHops().equals(routes.nextHops())
                  ? routes.prefixes().subtract(counterpart.prefixes())
                  : routes.prefixes();
          if (!prefixes.isEmpty()) {
            differences.merge(routes.nextHops(), prefixes, PrefixSet::unite);
          }
        });
    return differences;
  }

  private void resolveRoutes(SwitchPorts ports) {
    PrefixSet untraceable = untraceablePrefixes.getPrefixes();
    Map<Target, PrefixSet> sets = new HashMap<>(targets.getSets());
    sets.replaceAll((_, prefixes) -> prefixes.subtract(untraceable));
    sets.merge(
        UNRESOLVED,
        listedPrefixes.getPrefixes().subtract(targets.getPrefixes()).unite(untraceable),
        PrefixSet::unite);
    sets.values().removeIf(PrefixSet::isEmpty);
    Map<Target, Routes> resolved = HashMap.newHashMap(sets.size());
    sets.forEach(
        (target, prefixes) -> resolved.put(target, resolveTarget(target, prefixes, ports)));
    drainedRoutes = resolved;
    hasChanges = false;
    hasChangedNextHops = false;
  }

  private Routes resolveTarget(Target target, PrefixSet prefixes, SwitchPorts ports) {
    Long groupId = target.groupId();
    List<Member> members = groupId == null ? target.members() : groups.getMembers(groupId);
    Routes previous = drainedRoutes.get(target);
    if (previous != null && !hasChangedNextHops && previous.members().equals(members)) {
      return new Routes(prefixes, members, previous.nextHops());
    }
    NextHops nextHops = groups.resolveMembers(members, ports);
    boolean hasWrongOrder =
        target.isUnordered() && nextHops.ifindexes.length > 1 && ports.hasStatedHash();
    return new Routes(prefixes, members, hasWrongOrder ? nextHops.toUnknown() : nextHops);
  }
}
