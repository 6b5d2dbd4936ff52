package io.waveline.connectors.routes.gnmi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.waveline.connectors.routes.feed.Egress;
import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import io.waveline.fabric.Prefix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Mirrors the routes that SONiC's fpmsyncd has written to APPL_DB, from its gNMI server. */
final class SonicMirror implements RouteMirror {
  static final String TARGET = "APPL_DB";
  static final String ROUTE_TABLE = "ROUTE_TABLE";
  static final String GROUP_TABLE = "NEXTHOP_GROUP_TABLE";
  static final String LAG_MEMBER_TABLE = "LAG_MEMBER_TABLE";

  /** It is sampled as an empty string while the database is unreachable or has been flushed. */
  static final Gnmi.Path HEARTBEAT_PATH =
      SonicTable.createPath("PORT_TABLE", "PortConfigDone", "count");

  /**
   * The server dates a change when it has read it from the database. Changes with shorter pauses
   * than this may have waited for each other.
   */
  private static final long MAX_BACKLOG_PAUSE_MS = 200;

  /** The default of the cluster's {@code convergence_bound_ms}. */
  private static final long MAX_BACKLOG_MS = 1_000;

  private static final List<String> ENCAPSULATION_FIELDS =
      List.of("mpls_nh", "vni_label", "segment", "pic_context_id");

  private final ForwardingTable table;
  private final String networkInstance;
  private final List<SonicTable> tables;
  private final Set<String> interfaceNames = new HashSet<>();
  private final Map<String, SortedSet<String>> membersByLag = new HashMap<>();
  private boolean hasHadRoute;
  private long latestMs;
  private long backlogStartMs;
  private long latestChangeMs;
  private boolean hasBacklog;

  SonicMirror(ForwardingTable table, String networkInstance, SonicTable.Subscriber subscriber) {
    this.table = table;
    this.networkInstance = networkInstance;
    tables =
        List.of(
            new SonicTable(ROUTE_TABLE, new RouteListener(), subscriber),
            new SonicTable(GROUP_TABLE, new GroupListener(), subscriber),
            new SonicTable(LAG_MEMBER_TABLE, new LagMemberListener(), subscriber));
  }

  /**
   * Returns the tables to subscribe to after {@code refusalCount} refusals. Releases before 202405
   * refuse an empty table. The routes that need an omitted one are unknown.
   */
  static List<String> listTables(int refusalCount) {
    return switch (refusalCount % 4) {
      case 0 -> List.of(ROUTE_TABLE, GROUP_TABLE, LAG_MEMBER_TABLE);
      case 1 -> List.of(ROUTE_TABLE, LAG_MEMBER_TABLE);
      case 2 -> List.of(ROUTE_TABLE, GROUP_TABLE);
      default -> List.of(ROUTE_TABLE);
    };
  }

  @Override
  public Progress applyNotification(Gnmi.Notification notification) {
    latestMs = Math.max(latestMs, TimeUnit.NANOSECONDS.toMillis(notification.getTimestamp()));
    for (Gnmi.Update update : notification.getUpdateList()) {
      if (update.getPath().equals(HEARTBEAT_PATH) && update.getVal().getStringVal().isEmpty()) {
        throw new IllegalArgumentException(
            "APPL_DB has no PORT_TABLE:PortConfigDone, as during a restart of swss or the database");
      }
      for (SonicTable source : tables) {
        if (update.getPath().getElemCount() == 1
            && update.getPath().getElem(0).getName().equals(source.getName())) {
          source.applyValue(update.getVal());
          recordChange();
        }
      }
    }
    return Progress.TIMESTAMP;
  }

  @Override
  public Optional<String> checkTable() {
    tables.forEach(source -> source.updateWatches(System.currentTimeMillis()));
    boolean hadBacklog = hasBacklog;
    hasBacklog &= latestMs - latestChangeMs <= MAX_BACKLOG_PAUSE_MS;
    if (hadBacklog) {
      return Optional.of(
          "its routes changed without a pause for over 1 s, so their times are late");
    }
    return hasHadRoute
        ? Optional.empty()
        : Optional.of("ROUTE_TABLE has no route of network_instance " + networkInstance);
  }

  @Override
  public void close() {
    tables.forEach(SonicTable::closeWatches);
  }

  private void recordChange() {
    backlogStartMs = latestMs - latestChangeMs > MAX_BACKLOG_PAUSE_MS ? latestMs : backlogStartMs;
    latestChangeMs = latestMs;
    hasBacklog |= latestMs - backlogStartMs > MAX_BACKLOG_MS;
  }

  /** Returns no members for an entry that discards or encapsulates. */
  private List<Member> readMembers(JsonNode fields) {
    String names = readField(fields, "ifname");
    if (names.isEmpty()
        || readField(fields, "blackhole").equals("true")
        || isEncapsulating(fields)) {
      return List.of();
    }
    String[] interfaces = names.split(",", -1);
    String weightList = readField(fields, "weight");
    String[] weights = weightList.split(",", -1);
    if (!weightList.isEmpty() && weights.length != interfaces.length) {
      return List.of();
    }
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < interfaces.length; index++) {
      // A subinterface is named after its port or bundle.
      String name = interfaces[index].split("\\.", -1)[0];
      if (interfaceNames.add(name)) {
        defineNextHop(name);
      }
      long weight = weightList.isEmpty() ? 1 : Math.max(1, Long.parseLong(weights[index]));
      members.add(new Member(computeId(name), weight));
    }
    return members;
  }

  private void defineNextHop(String name) {
    SortedSet<String> lagMembers = membersByLag.get(name);
    table.putNextHop(
        computeId(name),
        lagMembers == null ? new Egress(name, null) : Egress.ofBundle(lagMembers.first()));
  }

  private static boolean isEncapsulating(JsonNode fields) {
    return ENCAPSULATION_FIELDS.stream().anyMatch(name -> !readField(fields, name).isEmpty());
  }

  private static String readField(JsonNode fields, String name) {
    return fields.path(name).asString("");
  }

  private static long computeId(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }

  /** The chip's order of a group's members is not that of the database. */
  private final class RouteListener implements SonicTable.Listener {
    @Override
    public void putEntry(String key, JsonNode fields) {
      String group = readField(fields, "nexthop_group");
      for (Prefix prefix : parseKey(key)) {
        hasHadRoute = true;
        if (group.isEmpty() || isEncapsulating(fields)) {
          table.putRoute(prefix, readMembers(fields), /* isUnordered= */ true);
        } else {
          table.putRoute(prefix, computeId(group), /* isUnordered= */ true);
        }
      }
    }

    @Override
    public void removeEntry(String key) {
      parseKey(key).forEach(table::removeRoute);
    }

    @Override
    public void markDoubtful(String key) {
      parseKey(key).forEach(prefix -> table.putRoute(prefix, List.of()));
    }

    /** A key is {@code [VRF:]PREFIX}, without the length of a host route. */
    private List<Prefix> parseKey(String key) {
      int vrfEnd = Stream.of("Vrf", "Vnet").anyMatch(key::startsWith) ? key.indexOf(':') : -1;
      if (!networkInstance.equals(vrfEnd < 0 ? "default" : key.substring(0, vrfEnd))) {
        return List.of();
      }
      String text = key.substring(vrfEnd + 1);
      return text.startsWith("::ffff:") ? List.of() : List.of(Prefix.parseCompactForm(text));
    }
  }

  private final class GroupListener implements SonicTable.Listener {
    @Override
    public void putEntry(String key, JsonNode fields) {
      table.putGroup(computeId(key), readMembers(fields));
    }

    @Override
    public void removeEntry(String key) {
      table.putGroup(computeId(key), List.of());
    }
  }

  /** A key is {@code BUNDLE:PORT}. The inventory has the names of ports only. */
  private final class LagMemberListener implements SonicTable.Listener {
    @Override
    public void putEntry(String key, JsonNode fields) {
      updateMember(key, /* isMember= */ true);
    }

    @Override
    public void removeEntry(String key) {
      updateMember(key, /* isMember= */ false);
    }

    private void updateMember(String key, boolean isMember) {
      String[] names = key.split(":", 2);
      if (names.length < 2) {
        throw new IllegalArgumentException("the key '" + key + "' is not BUNDLE:PORT");
      }
      SortedSet<String> members = membersByLag.computeIfAbsent(names[0], _ -> new TreeSet<>());
      var _ = isMember ? members.add(names[1]) : members.remove(names[1]);
      if (members.isEmpty()) {
        membersByLag.remove(names[0]);
      }
      defineNextHop(names[0]);
    }
  }
}
