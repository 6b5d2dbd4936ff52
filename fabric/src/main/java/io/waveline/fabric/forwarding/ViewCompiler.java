package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.DestinationClasses.Range;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles views for one topology, and keeps each switch's table from one view to the next. What it
 * keeps affects only speed: traces and digests depend on the routes in the span alone.
 */
final class ViewCompiler {
  private static final int MAX_CACHED_RANGE_COUNT = 1 << 18;
  private static final long MIN_GARBAGE_BYTES = 1 << 20;

  private final Topology topology;
  private final BiFunction<RouteSlot, String, TimeSpans> findUnknownSpans;
  private final String[] regions;
  private final CompiledSwitch[] switches;
  private final boolean hasCrc32Switch;
  private final EcmpHash[] usableHashes;
  private final boolean isParallel;
  private final MemberSet[] lagMembers;
  private final Map<Prefix, Range> rangeByPrefix = new ConcurrentHashMap<>();
  private DestinationClasses classes;
  private FlatTablesBuilder flatBuilder;
  private @Nullable UsedLinks usedLinks;

  /** The size at which the flat tables are rebuilt without garbage; 0 until they are filled. */
  private long maxFlatSizeBytes;

  private static final class CompiledSwitch {
    final RouteSlot slot;

    // The routes and the positions of the span's bounds in them, for which the digest is current.
    DeviceHistory routes = DeviceHistory.EMPTY;
    long fromVersion;
    long toVersion;
    long unknownSpansDigest;

    long digest = DeviceRoutes.EMPTY.computeDigest();
    DeviceTable table = DeviceTable.EMPTY;

    CompiledSwitch(RouteSlot slot) {
      this.slot = slot;
    }
  }

  ViewCompiler(
      Topology topology,
      Function<String, RouteSlot> getSlot,
      BiFunction<RouteSlot, String, TimeSpans> findUnknownSpans,
      boolean isParallel) {
    this.isParallel = isParallel;
    this.topology = topology;
    this.findUnknownSpans = findUnknownSpans;
    regions = new String[topology.getSwitchCount()];
    switches = new CompiledSwitch[topology.getSwitchCount()];
    boolean hasCrc32 = false;
    for (int device = 0; device < switches.length; device++) {
      switches[device] = new CompiledSwitch(getSlot.apply(topology.getDeviceName(device)));
      regions[device] = topology.getDevice(device).routeFeed();
      hasCrc32 |= topology.getDevice(device).ecmpHash() == EcmpHash.CRC32;
    }
    hasCrc32Switch = hasCrc32;
    usableHashes = UsableHashes.listHashes(topology);
    lagMembers = new MemberSet[topology.getBundles().size()];
    Arrays.setAll(
        lagMembers, lag -> new MemberSet(topology, topology.getBundles().getMembers(lag)));
    classes = new DestinationClasses(topology, /* isPerHost= */ false, Set.of());
    flatBuilder = FlatTablesBuilder.createEmpty(topology, usableHashes, classes.size());
  }

  Topology getTopology() {
    return topology;
  }

  RoutingView compileView(long fromMs, long toMs) {
    while (!updateTables(fromMs, toMs)) {
      // Host routes are rare, and a class for each host makes the tables 20 times larger.
      classes =
          new DestinationClasses(
              topology, /* isPerHost= */ true, findDividingPrefixes(fromMs, toMs));
      rangeByPrefix.clear();
      Arrays.setAll(switches, device -> new CompiledSwitch(switches[device].slot));
      maxFlatSizeBytes = 0;
    }
    if (flatBuilder.getSizeBytes() >= maxFlatSizeBytes) {
      flatBuilder = FlatTablesBuilder.createEmpty(topology, usableHashes, classes.size());
      for (int device = 0; device < switches.length; device++) {
        flatBuilder.setTable(device, switches[device].table);
      }
      maxFlatSizeBytes = 2 * flatBuilder.getSizeBytes() + MIN_GARBAGE_BYTES;
    }
    DeviceTable[] tables = new DeviceTable[switches.length];
    long latestFirstRouteMs = Long.MIN_VALUE;
    BitSet verifiedSwitches = new BitSet();
    BinaryWriter digests = new BinaryWriter(Long.BYTES * switches.length);
    for (int device = 0; device < switches.length; device++) {
      tables[device] = switches[device].table;
      latestFirstRouteMs = Math.max(latestFirstRouteMs, tables[device].firstRouteMs);
      verifiedSwitches.set(device, switches[device].slot.verifiedSpans.contains(toMs));
      digests.writeLong(switches[device].digest + (verifiedSwitches.get(device) ? 1 : 0));
    }
    if (usedLinks == null || !usedLinks.hasTables(classes, tables)) {
      usedLinks = new UsedLinks(topology, classes, tables);
    }
    return new RoutingView(
        topology,
        fromMs,
        toMs,
        ContentHash.of(digests.getBuffer(), 0, digests.size()),
        new Forwarding(
            classes, tables, flatBuilder.build(), hasCrc32Switch, latestFirstRouteMs, lagMembers),
        verifiedSwitches,
        MemberPredictor.NONE,
        usedLinks);
  }

  private Set<Prefix> findDividingPrefixes(long fromMs, long toMs) {
    if (!topology.hasHostPrefixes()) {
      return Set.of();
    }
    return Arrays.stream(switches)
        .map(compiled -> compiled.slot.routes.sliceRoutes(fromMs, toMs))
        .flatMap(routes -> Arrays.stream(routes.prefixes, 0, routes.size()))
        .distinct()
        .filter(prefix -> HostRange.dividesHost(topology, prefix))
        .collect(Collectors.toSet());
  }

  /** Returns false if a prefix divides a destination class. */
  private boolean updateTables(long fromMs, long toMs) {
    IntStream devices = IntStream.range(0, switches.length);
    // Until the flat tables are filled, switches share only the ranges.
    return (isParallel && maxFlatSizeBytes == 0 ? devices.parallel() : devices)
        .allMatch(device -> updateSwitch(device, fromMs, toMs));
  }

  private boolean updateSwitch(int device, long fromMs, long toMs) {
    CompiledSwitch compiled = switches[device];
    DeviceHistory routes = compiled.slot.routes;
    long fromVersion = routes.findVersion(fromMs);
    long toVersion = routes.findVersion(toMs);
    TimeSpans unknownSpans =
        findUnknownSpans.apply(compiled.slot, regions[device]).slice(fromMs, toMs);
    long unknownSpansDigest = unknownSpans.mixIntoDigest(0);
    if (routes.equals(compiled.routes)
        && unknownSpansDigest == compiled.unknownSpansDigest
        && fromVersion == compiled.fromVersion
        && toVersion == compiled.toVersion) {
      return true;
    }
    compiled.routes = routes;
    compiled.unknownSpansDigest = unknownSpansDigest;
    compiled.fromVersion = fromVersion;
    compiled.toVersion = toVersion;
    return updateTable(device, routes.sliceRoutes(fromMs, toMs), unknownSpans);
  }

  private boolean updateTable(int device, DeviceRoutes visibleRoutes, TimeSpans unknownSpans) {
    CompiledSwitch compiled = switches[device];
    long digest = unknownSpans.mixIntoDigest(visibleRoutes.computeDigest());
    if (digest == compiled.digest) {
      return true;
    }
    DeviceTable table =
        new DeviceTableCompiler(topology, classes, device)
            .compileTable(visibleRoutes, this::findRange);
    if (table == null) {
      return false;
    }
    compiled.digest = digest;
    compiled.table = table.maskSpans(unknownSpans);
    if (flatBuilder.getSizeBytes() < maxFlatSizeBytes) {
      flatBuilder.setTable(device, compiled.table);
    }
    return true;
  }

  private Range findRange(Prefix prefix) {
    if (rangeByPrefix.size() >= MAX_CACHED_RANGE_COUNT) {
      rangeByPrefix.clear();
    }
    return rangeByPrefix.computeIfAbsent(prefix, classes::findRange);
  }
}
