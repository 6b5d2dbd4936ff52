package io.waveline.connectors.routes.feed;

import com.google.common.math.LongMath;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteUpdate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.OptionalInt;

/** The groups and next hops of one switch, which resolve to the inventory's ifindexes. */
final class NextHopGroups {
  private final Long2ObjectMap<Egress> nextHops = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<List<Member>> groups = new Long2ObjectOpenHashMap<>(0);

  /** Like the two methods that follow, returns whether anything has changed. */
  boolean putNextHop(long id, Egress egress) {
    return !egress.equals(nextHops.put(id, egress));
  }

  boolean removeNextHop(long id) {
    return nextHops.remove(id) != null;
  }

  boolean putGroup(long id, List<Member> members) {
    return members.isEmpty() ? groups.remove(id) != null : !members.equals(groups.put(id, members));
  }

  List<Member> getMembers(long groupId) {
    return groups.getOrDefault(groupId, List.of());
  }

  NextHops resolveMembers(List<Member> members, SwitchPorts ports) {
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
