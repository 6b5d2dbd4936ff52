package io.waveline.connectors.routes.gnmi;

import io.waveline.common.IpAddress;
import io.waveline.connectors.routes.feed.Egress;
import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import io.waveline.fabric.Prefix;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Mirrors the OpenConfig state of one network instance, and keeps a table equal to it. */
final class AftTree {
  /** An entry exists while it has this leaf, even without a group. Its value is not kept. */
  private static final List<String> PREFIX = List.of("state", "prefix");

  private static final List<String> GROUP_ID = List.of("state", "next-hop-group");
  private static final List<String> GROUP_INSTANCE =
      List.of("state", "next-hop-group-network-instance");
  private static final List<String> MEMBERS = List.of("next-hops", "next-hop");
  private static final List<String> BACKUP_ACTIVE = List.of("state", "backup-active");
  private static final List<String> CONDITIONS = List.of("conditional");
  private static final List<String> INTERFACE = List.of("interface-ref", "state", "interface");
  private static final List<String> ENCAPSULATION = List.of("state", "encapsulate-header");
  private static final List<String> LABELS = List.of("state", "pushed-mpls-label-stack");
  private static final List<String> HEADERS = List.of("encap-headers");
  private static final List<String> IFINDEX = List.of("state", "ifindex");

  private final ForwardingTable table;
  private final String networkInstance;
  private final KeyedList<Optional<Prefix>> ipv4Routes;
  private final KeyedList<Optional<Prefix>> ipv6Routes;
  private final KeyedList<Long> groups;
  private final KeyedList<Long> nextHops;
  private final KeyedList<String> interfaces;

  /** The leaves of the container {@code state-synced}, as entries with one unnamed leaf. */
  private final KeyedList<String> syncFlags;

  private final List<KeyedList<?>> lists;

  AftTree(ForwardingTable table, String networkInstance) {
    this.table = table;
    this.networkInstance = networkInstance;
    Predicate<List<String>> isRouteLeaf = Set.of(PREFIX, GROUP_ID, GROUP_INSTANCE)::contains;
    ipv4Routes =
        new KeyedList<>(
            createPath("ipv4-unicast", "ipv4-entry"), AftTree::parsePrefix, isRouteLeaf);
    ipv6Routes =
        new KeyedList<>(
            createPath("ipv6-unicast", "ipv6-entry"), AftTree::parsePrefix, isRouteLeaf);
    groups =
        new KeyedList<>(
            createPath("next-hop-groups", "next-hop-group"),
            Long::parseUnsignedLong,
            leaf -> isWithinAny(leaf, List.of(MEMBERS, BACKUP_ACTIVE, CONDITIONS)));
    nextHops =
        new KeyedList<>(
            createPath("next-hops", "next-hop"),
            Long::parseUnsignedLong,
            leaf -> isWithinAny(leaf, List.of(INTERFACE, ENCAPSULATION, LABELS, HEADERS)));
    interfaces = new KeyedList<>(List.of("interfaces", "interface"), name -> name, IFINDEX::equals);
    syncFlags = new KeyedList<>(createPath("state-synced", "state"), name -> name, List::isEmpty);
    lists = List.of(ipv4Routes, ipv6Routes, groups, nextHops, interfaces, syncFlags);
  }

  void putLeaf(List<String> path, String value) {
    String keptValue = !path.isEmpty() && path.getLast().equals(PREFIX.getLast()) ? "" : value;
    lists.forEach(list -> list.putLeaf(path, keptValue));
  }

  void deleteSubtree(List<String> path) {
    lists.forEach(list -> list.deleteSubtree(path));
  }

  /** Returns false while the switch states that its AFT lags behind its forwarding table. */
  boolean isSynchronized() {
    return !"false".equals(syncFlags.findLeaf("ipv4-unicast", List.of()))
        && !"false".equals(syncFlags.findLeaf("ipv6-unicast", List.of()));
  }

  void flushChanges() {
    if (interfaces.drainChanges((_, _) -> {}, _ -> {})) {
      nextHops.markAllChanged();
    }
    nextHops.drainChanges(
        (id, leaves) -> table.putNextHop(id, readEgress(leaves)), table::removeNextHop);
    groups.drainChanges(
        (id, leaves) -> table.putGroup(id, readMembers(leaves)),
        id -> table.putGroup(id, List.of()));
    for (KeyedList<Optional<Prefix>> routes : List.of(ipv4Routes, ipv6Routes)) {
      routes.drainChanges(
          (key, leaves) -> key.ifPresent(prefix -> putRoute(prefix, leaves)),
          key -> key.ifPresent(table::removeRoute));
    }
  }

  private void putRoute(Prefix prefix, Map<List<String>, String> leaves) {
    String groupId = leaves.get(GROUP_ID);
    String groupInstance = leaves.getOrDefault(GROUP_INSTANCE, "");
    if (groupId != null && (groupInstance.isEmpty() || groupInstance.equals(networkInstance))) {
      table.putRoute(prefix, Long.parseUnsignedLong(groupId));
    } else {
      table.putRoute(prefix, List.of());
    }
  }

  private Egress readEgress(Map<List<String>, String> leaves) {
    String name = leaves.get(INTERFACE);
    // Every other leaf that is kept describes an encapsulation.
    if (name == null || leaves.size() > 1) {
      return Egress.UNTRACEABLE;
    }
    String ifindex = interfaces.findLeaf(name, IFINDEX);
    return new Egress(name, ifindex == null ? null : Integer.parseUnsignedInt(ifindex));
  }

  /** Returns the members by ascending index, or none if other groups take their traffic. */
  private static List<Member> readMembers(Map<List<String>, String> leaves) {
    if ("true".equals(leaves.get(BACKUP_ACTIVE))
        || leaves.keySet().stream().anyMatch(leaf -> KeyedList.startsWith(leaf, CONDITIONS))) {
      return List.of();
    }
    SortedMap<Long, Long> weights = new TreeMap<>(Long::compareUnsigned);
    leaves.forEach(
        (leaf, value) -> {
          if (leaf.size() > MEMBERS.size() && KeyedList.startsWith(leaf, MEMBERS)) {
            long weight = leaf.getLast().equals("weight") ? Long.parseLong(value) : 0;
            weights.merge(Long.parseUnsignedLong(leaf.get(MEMBERS.size())), weight, Math::max);
          }
        });
    // Switches report an unweighted group without weights, or with a weight of 0 for each member.
    boolean isWeighted = weights.values().stream().anyMatch(weight -> weight > 0);
    return weights.entrySet().stream()
        .map(member -> new Member(member.getKey(), isWeighted ? member.getValue() : 1))
        .filter(member -> member.weight() > 0)
        .toList();
  }

  /** Returns nothing for IPv4-mapped addresses, which would replace the IPv4 routes. */
  private static Optional<Prefix> parsePrefix(String text) {
    boolean isMapped =
        text.contains(":")
            && text.contains("/")
            && IpAddress.parse(text.substring(0, text.indexOf('/'))).isIpv4();
    return isMapped ? Optional.empty() : Optional.of(Prefix.parse(text));
  }

  private List<String> createPath(String container, String list) {
    return List.of(
        "network-instances", "network-instance", networkInstance, "afts", container, list);
  }

  private static boolean isWithinAny(List<String> leaf, List<List<String>> subtrees) {
    return subtrees.stream().anyMatch(subtree -> KeyedList.startsWith(leaf, subtree));
  }
}
