package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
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
  private static final int MIN_PARALLEL_SWITCH_COUNT = 1_000;
  private static final long MIN_GARBAGE_BYTES = 1 << 20;
  private static final long EMPTY_DIGEST = RouteDigest.computeDigest(new PrefixMap<>(), List.of());

  private final Topology topology;
  private final BiFunction<RouteSlot, String, TimeSpans> findUnknownSpans;
  private final String[] regions;
  private final CompiledSwitch[] switches;
  private final boolean hasCrc32Switch;
  private final EcmpHash[] usableHashes;
  private final MemberSet[] lagMembers;

  /** The next hops of all present tables. A switch sets only its own links. */
  private final BitSet routedLinks = new BitSet();

  private DestinationClasses classes;
  private CoverageIndex coverages;
  private TableTemplates templates = new TableTemplates();
  private FlatTablesBuilder flatBuilder;
  private @Nullable UsedLinks usedLinks;

  /** The size at which the flat tables are rebuilt without garbage; 0 until they are filled. */
  private long maxFlatSizeBytes;

  private static final class CompiledSwitch {
    final RouteSlot slot;

    // The history and the span for which the digests and the tables are current.
    DeviceHistory routes = DeviceHistory.EMPTY;
    long fromMs;
    long toMs;

    long routesDigest = EMPTY_DIGEST;
    DeviceTable knownTable = DeviceTable.EMPTY;

    // Like the previous two, with the spans in which all routes are unknown.
    long digest = EMPTY_DIGEST;
    DeviceTable table = DeviceTable.EMPTY;

    /** Whether the groups at the end of the span may differ from those of the previous view. */
    boolean hasNewLatestGroups;

    CompiledSwitch(RouteSlot slot) {
      this.slot = slot;
    }

    /**
     * Takes the new span and returns true if the history is the same, and has no change in either
     * span.
     */
    boolean moveSpanIfUnchanged(long newFromMs, long newToMs) {
      if (!slot.routes.equals(routes) || routes.hasChangeAfter(Math.min(fromMs, newFromMs))) {
        return false;
      }
      fromMs = newFromMs;
      toMs = newToMs;
      return true;
    }
  }

  ViewCompiler(
      Topology topology,
      Function<String, RouteSlot> getSlot,
      BiFunction<RouteSlot, String, TimeSpans> findUnknownSpans) {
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
    coverages = new CoverageIndex(classes);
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
      coverages = new CoverageIndex(classes);
      templates = new TableTemplates();
      usedLinks = null;
      routedLinks.clear();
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
    boolean hasNewLatestGroups = false;
    BitSet verifiedSwitches = new BitSet();
    BinaryWriter digests = new BinaryWriter(Long.BYTES * switches.length);
    for (int device = 0; device < switches.length; device++) {
      tables[device] = switches[device].table;
      hasNewLatestGroups |= switches[device].hasNewLatestGroups;
      switches[device].hasNewLatestGroups = false;
      latestFirstRouteMs = Math.max(latestFirstRouteMs, tables[device].firstRouteMs);
      verifiedSwitches.set(device, switches[device].slot.verifiedSpans.contains(toMs));
      digests.writeLong(switches[device].digest + (verifiedSwitches.get(device) ? 1 : 0));
    }
    if (usedLinks == null || hasNewLatestGroups) {
      usedLinks = new UsedLinks(topology, classes, tables, (BitSet) routedLinks.clone());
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
    PrefixSet prefixes = PrefixSet.EMPTY;
    for (CompiledSwitch compiled : switches) {
      prefixes = prefixes.unite(compiled.slot.routes.getTable(toMs).getPrefixes());
      for (RouteChange change : compiled.slot.routes.listChanges(fromMs, toMs)) {
        prefixes = prefixes.unite(change.prefixes());
      }
    }
    return prefixes.toList().stream()
        .filter(prefix -> HostRange.dividesHost(topology, prefix))
        .collect(Collectors.toSet());
  }

  /** Returns false if a prefix divides a destination class. */
  private boolean updateTables(long fromMs, long toMs) {
    int[] devices =
        IntStream.range(0, switches.length)
            .filter(device -> !switches[device].moveSpanIfUnchanged(fromMs, toMs))
            .toArray();
    // Switches share only the coverage index and the templates.
    IntStream stream = Arrays.stream(devices);
    if (!(devices.length >= MIN_PARALLEL_SWITCH_COUNT ? stream.parallel() : stream)
        .allMatch(device -> updateKnownTable(device, fromMs, toMs))) {
      return false;
    }
    for (int device = 0; device < switches.length; device++) {
      maskUnknownSpans(device, fromMs, toMs);
    }
    return true;
  }

  private void maskUnknownSpans(int device, long fromMs, long toMs) {
    CompiledSwitch compiled = switches[device];
    TimeSpans unknownSpans =
        findUnknownSpans.apply(compiled.slot, regions[device]).slice(fromMs, toMs);
    long digest = unknownSpans.mixIntoDigest(compiled.routesDigest);
    if (digest != compiled.digest) {
      DeviceTable table = compiled.knownTable.maskSpans(unknownSpans);
      compiled.hasNewLatestGroups |= table.unknownUntilMs != compiled.table.unknownUntilMs;
      compiled.table.setRoutedLinks(routedLinks, /* isRouted= */ false);
      table.setRoutedLinks(routedLinks, /* isRouted= */ true);
      compiled.digest = digest;
      compiled.table = table;
      if (flatBuilder.getSizeBytes() < maxFlatSizeBytes) {
        flatBuilder.setTable(device, table);
      }
    }
  }

  private boolean updateKnownTable(int device, long fromMs, long toMs) {
    CompiledSwitch compiled = switches[device];
    DeviceHistory routes = compiled.slot.routes;
    boolean isPatchable =
        routes.sharesOriginWith(compiled.routes)
            && Math.max(fromMs, compiled.fromMs) <= Math.min(toMs, compiled.toMs);
    List<RouteChange> movedAtStart = List.of();
    List<RouteChange> movedAtEnd = List.of();
    if (isPatchable) {
      // Each history retains the changes of its own span.
      movedAtStart =
          fromMs >= compiled.fromMs
              ? compiled.routes.listChanges(compiled.fromMs, fromMs)
              : routes.listChanges(fromMs, compiled.fromMs);
      movedAtEnd =
          toMs >= compiled.toMs
              ? routes.listChanges(compiled.toMs, toMs)
              : compiled.routes.listChanges(toMs, compiled.toMs);
    }
    compiled.routes = routes;
    compiled.fromMs = fromMs;
    compiled.toMs = toMs;
    if (isPatchable && movedAtStart.isEmpty() && movedAtEnd.isEmpty()) {
      return true;
    }
    PrefixMap<NextHops> finalTable = routes.getTable(toMs);
    List<RouteChange> changes = routes.listChanges(fromMs, toMs);
    long digest = RouteDigest.computeDigest(finalTable, changes);
    if (digest == compiled.routesDigest) {
      return true;
    }
    var compiler = new DeviceTableCompiler(topology, coverages, device, finalTable, changes);
    List<RouteChange> movedChanges = new ArrayList<>(movedAtStart);
    movedChanges.addAll(movedAtEnd);
    DeviceTable table =
        isPatchable
            ? compiler.patchTable(compiled.knownTable, movedChanges)
            : compiler.compileTable(templates);
    if (table == null) {
      return false;
    }
    compiled.routesDigest = digest;
    compiled.knownTable = table;
    compiled.hasNewLatestGroups |= !isPatchable || !movedAtEnd.isEmpty();
    return true;
  }
}
