package io.waveline.simulator.network;

import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.simulator.scenario.SeededRandom;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the switches really do over time, and what the route feed says about it. The two differ by
 * the convergence error of each change and by the changes that are not reported. Immutable.
 */
public final class Forwarding {
  private static final int[] INITIAL = {};

  private final ClosNetwork network;
  private final CableChoice cables;
  private final List<RouteUpdate> reportedUpdates = new ArrayList<>();

  /** For each switch, the entries that ever change, most specific first. */
  private final EntryHistory[][] histories;

  /** A connection's samples are generated together, so one route for each direction suffices. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Route[]> cachedRoutes =
      ThreadLocal.withInitial(() -> new Route[] {new Route(), new Route()});

  private record EntryHistory(RackRange destination, LongArrayList timesUs, List<int[]> ports) {}

  public Forwarding(
      ClosNetwork network, List<RouteChange> changes, double convergenceMs, long seed) {
    this.network = network;
    cables = new CableChoice(network, seed);
    histories = new EntryHistory[network.getSwitches().size()][0];
    RoutePlanner planner = new RoutePlanner(network);
    for (RouteChange change :
        changes.stream().sorted(Comparator.comparingLong(RouteChange::timeMs)).toList()) {
      if (change instanceof RouteChange.MemberState state) {
        cables.addState(state);
      }
      long changeSeed = SeededRandom.deriveSeed(seed, change.timeMs());
      for (RoutePlanner.Entry entry : planner.applyChange(change)) {
        double error = 2 * SeededRandom.deriveFraction(changeSeed, entry.device().index) - 1;
        addVersion(entry, 1000 * change.timeMs() + Math.round(1000 * convergenceMs * error));
        if (!(change instanceof RouteChange.Reweight reweight) || reweight.isReported()) {
          reportedUpdates.addAll(createUpdates(change.timeMs(), entry));
        }
      }
    }
  }

  /** Returns the changes that the route feed reports, in time order. */
  public List<RouteUpdate> getReportedUpdates() {
    return Collections.unmodifiableList(reportedUpdates);
  }

  /** Returns full tables dated {@code tableTimeMs} and then the reported changes, in time order. */
  public List<RouteUpdate> createFeed(long tableTimeMs) {
    RoutePlanner planner = new RoutePlanner(network);
    List<RouteUpdate> feed = new ArrayList<>();
    for (Switch device : network.getSwitches()) {
      planner
          .createInitialEntries(device)
          .forEach(entry -> feed.addAll(createUpdates(tableTimeMs, entry)));
    }
    feed.addAll(reportedUpdates);
    return feed;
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
    for (EntryHistory history : histories[device.index]) {
      boolean isDefault = history.destination.size() == network.rackCount;
      if (isDefault ? device.racks.contains(rack) : !history.destination.contains(rack)) {
        continue;
      }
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

  private void addVersion(RoutePlanner.Entry entry, long timeUs) {
    EntryHistory history = findOrAddHistory(entry.device().index, entry.destination());
    // A switch applies the changes of one entry in order, whatever their convergence errors.
    history.timesUs.add(
        history.timesUs.isEmpty() ? timeUs : Math.max(timeUs, history.timesUs.topLong() + 1));
    history.ports.add(entry.ports());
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
    return added;
  }

  private List<RouteUpdate> createUpdates(long timeMs, RoutePlanner.Entry entry) {
    int[] ifindexes =
        Arrays.stream(entry.ports())
            .map(entry.device()::getEgressLink)
            .map(network::getLogicalIfindex)
            .toArray();
    return network
        .listPrefixes(entry.destination())
        .map(prefix -> new RouteUpdate(timeMs, entry.device().name, prefix, ifindexes))
        .toList();
  }
}
