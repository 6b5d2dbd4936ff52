package io.waveline.connectors.routes.fpm;

import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a table's groups, and makes those unresolved that the kernel may no longer have as zebra
 * announced them. When an interface loses carrier, Linux deletes its next hops and removes them
 * from their groups. Zebra then installs, and so announces, a next hop again, but may keep using a
 * group without installing it again.
 */
final class KernelNextHops {
  /** A member with this id makes its group unresolved. */
  static final long UNDEFINED_ID = -1;

  /** Zebra announces the next hops of an interface that has come up within this time. */
  private static final long MAX_BURST_MS = 1_000;

  /** A next hop without a gateway belongs to a connected or an interface route. */
  record NextHop(int ifindex, int family, boolean hasGateway, long announcedMs) {}

  private final ForwardingTable table;
  private final Map<Long, NextHop> nextHops = new HashMap<>();
  private final Map<Long, List<Member>> groups = new HashMap<>();

  /** Zebra's first table also has next hops that it installs only when a route uses them. */
  private final Set<Long> usedIds = new HashSet<>();

  private final Set<Long> deletedByKernelIds = new HashSet<>();
  private boolean hasCompleteTable;

  KernelNextHops(ForwardingTable table) {
    this.table = table;
  }

  /** Before this call a next hop can be announced twice, by the table and by a change. */
  void recordCompleteTable() {
    hasCompleteTable = true;
  }

  boolean isInterfaceNextHop(long id) {
    NextHop nextHop = nextHops.get(id);
    return nextHop != null && !nextHop.hasGateway();
  }

  void recordUse(long id) {
    if (nextHops.containsKey(id)) {
      usedIds.add(id);
    }
  }

  void putNextHop(long id, NextHop nextHop) {
    groups.remove(id);
    NextHop previous = nextHops.put(id, nextHop);
    if (hasCompleteTable && previous != null && previous.ifindex() == nextHop.ifindex()) {
      invalidateGroups(id);
      if (!nextHop.hasGateway() && usedIds.contains(id)) {
        invalidateGateways(nextHop);
      }
    }
    deletedByKernelIds.remove(id);
    table.putGroup(id, List.of(new Member(id, 1)));
  }

  /** An empty list removes the group or the next hop {@code id}. */
  void putGroup(long id, List<Member> members) {
    nextHops.remove(id);
    usedIds.remove(id);
    deletedByKernelIds.remove(id);
    groups.compute(id, (_, _) -> members.isEmpty() ? null : members);
    boolean isInstallable =
        members.stream().noneMatch(member -> deletedByKernelIds.contains(member.nextHopId()));
    table.putGroup(id, isInstallable ? members : addUndefinedMember(members));
  }

  /**
   * After a flap that zebra has not passed on, it announces only the connected route's next hop.
   */
  private void invalidateGateways(NextHop connected) {
    nextHops.forEach(
        (id, nextHop) -> {
          if (nextHop.hasGateway()
              && nextHop.ifindex() == connected.ifindex()
              && nextHop.family() == connected.family()
              && nextHop.announcedMs() + MAX_BURST_MS < connected.announcedMs()) {
            deletedByKernelIds.add(id);
            table.putGroup(id, addUndefinedMember(List.of(new Member(id, 1))));
            invalidateGroups(id);
          }
        });
  }

  private void invalidateGroups(long nextHopId) {
    groups.forEach(
        (id, members) -> {
          if (members.stream().anyMatch(member -> member.nextHopId() == nextHopId)) {
            table.putGroup(id, addUndefinedMember(members));
          }
        });
  }

  private static List<Member> addUndefinedMember(List<Member> members) {
    return Stream.concat(members.stream(), Stream.of(new Member(UNDEFINED_ID, 1))).toList();
  }
}
