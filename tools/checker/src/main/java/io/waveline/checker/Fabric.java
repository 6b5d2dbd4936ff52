package io.waveline.checker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * A Clos fabric whose racks export all flows of their hosts. Each pod of racks has its own spines,
 * and with several pods, cores connect the spines of equal index. Link indexes below {@link
 * #getHostCount} are host links; uplinks follow, ordered by rack and spine, and then core links.
 */
record Fabric(int rackCount, int regionCount) {
  static final int HOSTS_PER_RACK = 8;
  static final int SPINE_COUNT = 4;
  static final int FIRST_UPLINK_IFINDEX = 101;
  private static final int RACKS_PER_POD = 64;
  private static final int CORES_PER_SPINE = 3;
  private static final long ROUTE_CHANGE_INTERVAL_MS = 7000;
  private static final long TABLE_AGE_MS = 600_000;

  Fabric {
    if (rackCount < 32 || rackCount > 60_000 || regionCount < 1 || regionCount > rackCount) {
      throw new IllegalArgumentException(
          "--racks must be 32 to 60000 and --regions 1 to --racks, not %d and %d"
              .formatted(rackCount, regionCount));
    }
  }

  int getHostCount() {
    return rackCount * HOSTS_PER_RACK;
  }

  private int getRegion(int rack) {
    return (int) ((long) rack * regionCount / rackCount);
  }

  private int getPodCount() {
    return Math.ceilDiv(rackCount, RACKS_PER_POD);
  }

  private int getCoreCount() {
    return getPodCount() == 1 ? 0 : SPINE_COUNT * CORES_PER_SPINE;
  }

  private static String getSpineName(int pod, int spine) {
    return "spine" + (pod * SPINE_COUNT + spine);
  }

  /** Returns whether the rack of a host link or uplink, or its spines, are in {@code region}. */
  boolean isRoutedIn(int link, int region) {
    int rack =
        link < getHostCount() ? link / HOSTS_PER_RACK : (link - getHostCount()) / SPINE_COUNT;
    return getRegion(rack) == region || getRegion(rack - rack % RACKS_PER_POD) == region;
  }

  /** Returns a filter for the racks in {@code region}. */
  IntPredicate createRegionFilter(int region) {
    if (region < 0 || region >= regionCount) {
      throw new IllegalArgumentException(
          "--region must be 0 to %d, not %d".formatted(regionCount - 1, region));
    }
    return rack -> getRegion(rack) == region;
  }

  static int getHostAddress(int host) {
    return 10 << 24 | (host / HOSTS_PER_RACK) << 8 | (host % HOSTS_PER_RACK + 1);
  }

  /** Returns a loopback address, which a process on a relay's machine can use as its source. */
  static int getRackAddress(int rack) {
    // Even, because Java refuses to bind a loopback address that ends in 255.
    return 127 << 24 | 64 << 16 | 2 * (rack + 1);
  }

  static String formatAddress(int address) {
    return (address >>> 24)
        + "."
        + (address >> 16 & 255)
        + "."
        + (address >> 8 & 255)
        + "."
        + (address & 255);
  }

  int getUplink(int rack, int spine) {
    return getHostCount() + rack * SPINE_COUNT + spine;
  }

  static String getLinkId(int link) {
    return "L" + link;
  }

  /** Returns the spine that ECMP selects for a TCP flow, {@code elapsedMs} into the run. */
  int selectSpine(int source, int destination, int sourcePort, int port, long elapsedMs) {
    int rack = source / HOSTS_PER_RACK;
    CRC32 hash = new CRC32();
    hash.update(
        ByteBuffer.allocate(17)
            .putInt(getHostAddress(source))
            .putInt(getHostAddress(destination))
            .putShort((short) sourcePort)
            .putShort((short) port)
            .put((byte) 6)
            .putInt(rack)
            .array());
    return (int) ((hash.getValue() + countRouteChanges(rack, elapsedMs)) % SPINE_COUNT);
  }

  /** Change k, from 1, rotates the ECMP members of rack (k - 1) mod {@code rackCount}. */
  private long countRouteChanges(int rack, long elapsedMs) {
    long changeCount = Math.max(0, elapsedMs) / ROUTE_CHANGE_INTERVAL_MS;
    return (changeCount + rackCount - 1 - rack) / rackCount;
  }

  /** Returns the route lines after {@code afterMs} up to a final watermark at {@code untilMs}. */
  String formatRoutes(long startMs, long afterMs, long untilMs) {
    return formatRoutes(startMs, afterMs, untilMs, _ -> true);
  }

  /**
   * The same for the racks that pass {@code filter}. A spine belongs to its pod's first rack, and a
   * core to rack 0.
   */
  String formatRoutes(long startMs, long afterMs, long untilMs, IntPredicate filter) {
    StringBuilder lines = new StringBuilder();
    long tableMs = startMs - TABLE_AGE_MS;
    if (afterMs < tableMs) {
      appendTables(lines, tableMs, filter);
    }
    for (int change = 1; startMs + change * ROUTE_CHANGE_INTERVAL_MS <= untilMs; change++) {
      long timeMs = startMs + change * ROUTE_CHANGE_INTERVAL_MS;
      int rack = (change - 1) % rackCount;
      if (timeMs > afterMs && filter.test(rack)) {
        lines.append(
            formatUplinkRoute(
                timeMs, "rack" + rack, SPINE_COUNT, countRouteChanges(rack, timeMs - startMs)));
      }
    }
    return lines + "{\"time_ms\":" + untilMs + ",\"watermark\":true}\n";
  }

  /** Like {@link #formatRoutes} from the beginning, with each table as a marked snapshot. */
  String formatSnapshots(long startMs, long untilMs, IntPredicate filter) {
    long tableMs = startMs - TABLE_AGE_MS;
    StringBuilder tables = new StringBuilder();
    appendTables(tables, tableMs, filter);
    List<String> heads =
        tables
            .toString()
            .lines()
            .map(line -> line.substring(0, line.indexOf("\"prefix\"")))
            .distinct()
            .toList();
    return formatSnapshotBounds(heads, "begin")
        + tables
        + formatSnapshotBounds(heads, "end")
        + formatRoutes(startMs, tableMs, untilMs, filter);
  }

  private static String formatSnapshotBounds(List<String> heads, String bound) {
    return heads.stream()
        .map(head -> head + "\"snapshot\":\"" + bound + "\"}\n")
        .collect(Collectors.joining());
  }

  private void appendTables(StringBuilder lines, long timeMs, IntPredicate filter) {
    for (int rack = 0; rack < rackCount; rack++) {
      int pod = rack / RACKS_PER_POD;
      if (filter.test(rack)) {
        lines.append(formatUplinkRoute(timeMs, "rack" + rack, SPINE_COUNT, 0));
      }
      for (int spine = 0; spine < SPINE_COUNT && filter.test(pod * RACKS_PER_POD); spine++) {
        String name = getSpineName(pod, spine);
        lines.append(
            formatRoute(timeMs, name, formatPrefix(rack, 24), "" + (rack % RACKS_PER_POD + 1)));
        if (rack % RACKS_PER_POD == 0 && getCoreCount() > 0) {
          lines.append(formatUplinkRoute(timeMs, name, CORES_PER_SPINE, 0));
        }
      }
    }
    for (int core = 0; core < getCoreCount() && filter.test(0); core++) {
      for (int pod = 0; pod < getPodCount(); pod++) {
        lines.append(
            formatRoute(
                timeMs, "core" + core, formatPrefix(pod * RACKS_PER_POD, 18), "" + (pod + 1)));
      }
    }
  }

  private static String formatPrefix(int firstRack, int length) {
    return formatAddress(getHostAddress(firstRack * HOSTS_PER_RACK) - 1) + "/" + length;
  }

  private static String formatUplinkRoute(
      long timeMs, String device, int uplinkCount, long rotation) {
    String nextHops =
        IntStream.range(0, uplinkCount)
            .mapToObj(index -> "" + (FIRST_UPLINK_IFINDEX + (index + rotation) % uplinkCount))
            .collect(Collectors.joining(","));
    return formatRoute(timeMs, device, "10.0.0.0/8", nextHops);
  }

  private static String formatRoute(long timeMs, String device, String prefix, String nextHops) {
    return "{\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":[%s]}\n"
        .formatted(timeMs, device, prefix, nextHops);
  }

  void writeTopology(Path directory) throws IOException {
    StringBuilder devices =
        new StringBuilder(
            "name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval\n");
    StringBuilder links =
        new StringBuilder("id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps\n");
    for (int spine = 0; spine < getPodCount() * SPINE_COUNT; spine++) {
      int region = getRegion(spine / SPINE_COUNT * RACKS_PER_POD);
      devices.append("spine%d,spine,region%d,,crc32,0,,\n".formatted(spine, region));
    }
    for (int core = 0; core < getCoreCount(); core++) {
      devices.append("core%d,core,region0,,crc32,0,,\n".formatted(core));
      for (int pod = 0; pod < getPodCount(); pod++) {
        String id = getLinkId(getUplink(rackCount, 0) + core * getPodCount() + pod);
        String spine = getSpineName(pod, core / CORES_PER_SPINE);
        int ifindex = FIRST_UPLINK_IFINDEX + core % CORES_PER_SPINE;
        links.append("%s,%s,%d,core%d,%d,400\n".formatted(id, spine, ifindex, core, pod + 1));
      }
    }
    for (int rack = 0; rack < rackCount; rack++) {
      devices.append(
          "rack%d,tor,region%d,%s,crc32,%d,flow,1\n"
              .formatted(rack, getRegion(rack), formatAddress(getRackAddress(rack)), rack));
      for (int port = 1; port <= HOSTS_PER_RACK; port++) {
        int host = rack * HOSTS_PER_RACK + port - 1;
        devices.append(
            "host%d,host,region%d,%s,,,,\n"
                .formatted(host, getRegion(rack), formatAddress(getHostAddress(host))));
        links.append("%s,host%d,1,rack%d,%d,100\n".formatted(getLinkId(host), host, rack, port));
      }
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        String id = getLinkId(getUplink(rack, spine));
        links.append(
            "%s,rack%d,%d,%s,%d,400\n"
                .formatted(
                    id,
                    rack,
                    FIRST_UPLINK_IFINDEX + spine,
                    getSpineName(rack / RACKS_PER_POD, spine),
                    rack % RACKS_PER_POD + 1));
      }
    }
    Files.createDirectories(directory);
    Files.writeString(directory.resolve("devices.csv"), devices);
    Files.writeString(directory.resolve("links.csv"), links);
  }
}
