package io.waveline.connectors.routes.gnmi;

import io.waveline.connectors.routes.feed.Egress;
import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Mirrors the OpenConfig state of one network instance, and keeps a table equal to it. */
final class AftTree implements RouteMirror {
  static final Gnmi.Path AFT_PATH = GnmiPaths.parsePath("/network-instances/network-instance/afts");
  static final Gnmi.Path SYNC_FLAG_PATH =
      GnmiPaths.parsePath(
          "/network-instances/network-instance/afts/state-synced/state/ipv4-unicast");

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
  private final Gnmi.@Nullable Path configuredHeartbeatPath;
  private final boolean samplesSyncFlag;
  private final KeyedList<Long> groups;
  private final KeyedList<Long> nextHops;
  private final KeyedList<String> interfaces;

  /** The leaves of the container {@code state-synced}, as entries with one unnamed leaf. */
  private final KeyedList<String> syncFlags;

  private final List<YangList> lists;

  /** With {@code samplesSyncFlag}, the subscription samples {@link #SYNC_FLAG_PATH}. */
  AftTree(ForwardingTable table, GnmiConfig config, boolean samplesSyncFlag) {
    this.table = table;
    configuredHeartbeatPath = config.hasHeartbeat() ? config.getHeartbeatPath() : null;
    this.samplesSyncFlag = samplesSyncFlag;
    networkInstance = config.getNetworkInstance();
    AftRoutes ipv4Routes =
        new AftRoutes(createPath("ipv4-unicast", "ipv4-entry"), true, networkInstance, table);
    AftRoutes ipv6Routes =
        new AftRoutes(createPath("ipv6-unicast", "ipv6-entry"), false, networkInstance, table);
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

  /**
   * A switch may have a queue for each part of its tree. If a leaf of the AFT is sampled, only the
   * AFT's own notifications therefore show that no route change is waiting.
   */
  @Override
  public Progress applyNotification(Gnmi.Notification notification) {
    NotificationReader.applyNotification(notification, this);
    if (configuredHeartbeatPath == null) {
      return Progress.TIMESTAMP;
    }
    Gnmi.Path heartbeatPath =
        samplesSyncFlag && syncFlags.findLeaf("ipv4-unicast", List.of()) != null
            ? SYNC_FLAG_PATH
            : configuredHeartbeatPath;
    if (NotificationReader.updatesPath(notification, heartbeatPath)) {
      return Progress.HEARTBEAT;
    }
    return NotificationReader.overlapsPath(heartbeatPath.getElemList(), AFT_PATH)
            && !NotificationReader.updatesPath(notification, AFT_PATH)
        ? Progress.NONE
        : Progress.TIMESTAMP;
  }

  /** A switch may state that its AFT lags behind its forwarding table. */
  @Override
  public Optional<String> checkTable() {
    return "false".equals(syncFlags.findLeaf("ipv4-unicast", List.of()))
            || "false".equals(syncFlags.findLeaf("ipv6-unicast", List.of()))
        ? Optional.of("a leaf of afts/state-synced is false")
        : Optional.empty();
  }

  void putLeaf(List<String> path, String value) {
    lists.forEach(list -> list.putLeaf(path, value));
  }

  void deleteSubtree(List<String> path) {
    lists.forEach(list -> list.deleteSubtree(path));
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

  private List<String> createPath(String container, String list) {
    return List.of(
        "network-instances", "network-instance", networkInstance, "afts", container, list);
  }

  private static boolean isWithinAny(List<String> leaf, List<List<String>> subtrees) {
    return subtrees.stream().anyMatch(subtree -> KeyedList.startsWith(leaf, subtree));
  }
}
