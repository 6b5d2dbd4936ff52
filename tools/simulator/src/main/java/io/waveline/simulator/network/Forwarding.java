package io.waveline.simulator.network;

import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.simulator.scenario.Scenario.RoutingSpec;
import io.waveline.simulator.scenario.SeededRandom;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the switches really do over time, and what the route feed says about it. The two differ by
 * the convergence error of each change and by the changes that are not reported. Immutable.
 */
public final class Forwarding {
  private static final int[] INITIAL = {};

  private final ClosNetwork network;
  private final CableChoice cables;
  private final List<ReportedEntry> reportedEntries = new ArrayList<>();

  /** For each switch, the entries that ever change, most specific first. */
  private final EntryHistory[][] histories;

  /** The first and the end of each of those entries' racks, so that a search reads one array. */
  private final int[][] rackBounds;

  /** A connection's samples are generated together, so one route for each direction suffices. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Route[]> cachedRoutes =
      ThreadLocal.withInitial(() -> new Route[] {new Route(), new Route()});

  private record EntryHistory(RackRange destination, LongArrayList timesUs, List<int[]> ports) {}

  /** {@code appliedMs} is the time at which the switch applies the change of {@code timeMs}. */
  private record ReportedEntry(long timeMs, long appliedMs, RoutePlanner.Entry entry) {}

  public Forwarding(
      ClosNetwork network, List<RouteChange> changes, double convergenceMs, long seed) {
    this.network = network;
    cables = new CableChoice(network, seed);
    histories = new EntryHistory[network.getSwitches().size()][0];
    rackBounds = new int[histories.length][0];
    RoutePlanner planner = new RoutePlanner(network);
    List<RouteChange> sorted =
        changes.stream().sorted(Comparator.comparingLong(RouteChange::timeMs)).toList();
    for (int index = 0; index < sorted.size(); index++) {
      RouteChange change = sorted.get(index);
      if (change instanceof RouteChange.MemberState state) {
        cables.addState(state);
      }
      // The links of a whole switch converge together.
      if (change instanceof RouteChange.Drain drain
          && index + 1 < sorted.size()
          && sorted.get(index + 1) instanceof RouteChange.Drain next
          && next.timeMs() == drain.timeMs()) {
        planner.recordDrain(drain);
        continue;
      }
      long changeSeed = SeededRandom.deriveSeed(seed, change.timeMs());
      for (RoutePlanner.Entry entry : planner.applyChange(change)) {
        double error = 2 * SeededRandom.deriveFraction(changeSeed, entry.device().index) - 1;
        long appliedUs =
            addVersion(entry, 1000 * change.timeMs() + Math.round(1000 * convergenceMs * error));
        if (!(change instanceof RouteChange.Reweight reweight) || reweight.isReported()) {
          reportedEntries.add(new ReportedEntry(change.timeMs(), appliedUs / 1000, entry));
        }
      }
    }
  }

  /** Returns full tables dated {@code tableTimeMs} and then the reported changes, in time order. */
  public List<RouteUpdate> createFeed(long tableTimeMs, RoutingSpec routing) {
    RoutePlanner planner = new RoutePlanner(network);
    RouteReporter reporter = new RouteReporter(network, routing.prefixPerRack());
    for (Switch device : network.getSwitches()) {
      reporter.addTable(tableTimeMs, planner.createInitialEntries(device));
    }
    ToLongFunction<ReportedEntry> reportTimeMs =
        routing.switchTimes() ? ReportedEntry::appliedMs : ReportedEntry::timeMs;
    reportedEntries.stream()
        .sorted(Comparator.comparingLong(reportTimeMs))
        .forEach(change -> reporter.addChange(reportTimeMs.applyAsLong(change), change.entry()));
    return reporter.getUpdates();
  }

  /** Fills {@code route} with the links that its packets take at {@code timeUs}. */
  public void traceRoute(Route route, long timeUs) {
    Route cached = cachedRoutes.get()[route.source < route.destination ? 0 : 1];
    if (cached.isValidFor(route, timeUs)) {
      route.copyFrom(cached);
    } else {
      traceLinks(route, timeUs, Route.MAX_LINK_COUNT);
      cached.copyFrom(route);
    }
  }

  /** Like {@link #traceRoute}, but stops after {@code maxLinkCount} links. */
  public void traceLinks(Route route, long timeUs, int maxLinkCount) {
    int destinationRack = network.getRack(route.destination);
    route.clear();
    int link = cables.selectUplink(route, timeUs);
    route.addLink(link);
    while (route.getLinkCount() < maxLinkCount
        && network.getSourceSwitch(link ^ 1) != ClosNetwork.HOST) {
      Switch device = network.getSwitch(network.getSourceSwitch(link ^ 1));
      link =
          device.isRackSwitch() && device.racks.contains(destinationRack)
              ? cables.selectDownlink(device, route, timeUs)
              : cables.selectMember(
                  selectLink(device, destinationRack, timeUs, route), route, timeUs);
      route.addLink(link);
    }
  }

  private int selectLink(Switch device, int rack, long timeUs, Route route) {
    int[] ports = findChangedPorts(device, rack, timeUs, route);
    int memberCount = ports == null ? device.getGroupSize(rack) : ports.length;
    int member = memberCount == 1 ? 0 : selectMember(device, route, memberCount);
    return device.getEgressLink(ports == null ? device.getFirstPort(rack) + member : ports[member]);
  }

  private int selectMember(Switch device, Route route, int memberCount) {
    if (device.vendorHash != null) {
      return device.vendorHash.selectMember(
          route.createKey(network, device), route.getIngressIfindex(network), memberCount);
    }
    // The key is created where it is hashed, so that the compiler can avoid allocating it.
    return Ecmp.selectMember(
        Ecmp.computeHash(device.hashFunction, device.hashSeed, route.createKey(network, device)),
        memberCount);
  }

  private int @Nullable [] findChangedPorts(Switch device, int rack, long timeUs, Route route) {
    int[] bounds = rackBounds[device.index];
    for (int index = 0; index < bounds.length; index += 2) {
      boolean isDefault = bounds[index + 1] - bounds[index] == network.rackCount;
      if (isDefault
          ? device.racks.contains(rack)
          : rack < bounds[index] || rack >= bounds[index + 1]) {
        continue;
      }
      EntryHistory history = histories[device.index][index / 2];
      LongArrayList timesUs = history.timesUs;
      int position = Arrays.binarySearch(timesUs.elements(), 0, timesUs.size(), timeUs);
      int next = position >= 0 ? position + 1 : ~position;
      if (next < timesUs.size()) {
        route.validUntilUs = Math.min(route.validUntilUs, timesUs.getLong(next));
      }
      if (next > 0) {
        route.validFromUs = Math.max(route.validFromUs, timesUs.getLong(next - 1));
      }
      int[] ports = next == 0 ? INITIAL : history.ports.get(next - 1);
      if (ports.length > 0) {
        return ports;
      }
    }
    return null;
  }

  /** Returns the time at which the switch applies the entry. */
  private long addVersion(RoutePlanner.Entry entry, long timeUs) {
    EntryHistory history = findOrAddHistory(entry.device().index, entry.destination());
    // A switch applies the changes of one entry in order, whatever their convergence errors.
    history.timesUs.add(
        history.timesUs.isEmpty() ? timeUs : Math.max(timeUs, history.timesUs.topLong() + 1));
    history.ports.add(entry.ports());
    return history.timesUs.topLong();
  }

  private EntryHistory findOrAddHistory(int switchIndex, RackRange destination) {
    EntryHistory[] existing = histories[switchIndex];
    for (EntryHistory history : existing) {
      if (history.destination.equals(destination)) {
        return history;
      }
    }
    EntryHistory added = new EntryHistory(destination, new LongArrayList(2), new ArrayList<>(2));
    EntryHistory[] extended = Arrays.copyOf(existing, existing.length + 1);
    extended[existing.length] = added;
    Arrays.sort(extended, Comparator.comparingInt(history -> history.destination.size()));
    histories[switchIndex] = extended;
    rackBounds[switchIndex] =
        Arrays.stream(extended)
            .flatMapToInt(
                history -> IntStream.of(history.destination.first(), history.destination.end()))
            .toArray();
    return added;
  }
}
