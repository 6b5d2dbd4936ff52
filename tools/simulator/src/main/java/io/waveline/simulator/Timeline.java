package io.waveline.simulator;

import io.waveline.common.InvalidInputException;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.network.RouteChange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.operations.EcmpTableOverflow;
import io.waveline.simulator.operations.Operation;
import io.waveline.simulator.operations.Site;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Effect.Scope;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.Scenario;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;
import io.waveline.simulator.traffic.Disturbances;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.TrafficModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a scenario's events into their effects on traffic, routes, the inventory and export. */
final class Timeline {
  /** One or two failing ports are faults of their links. */
  private static final int MIN_FAILING_PORT_COUNT = 3;

  private static final int[] ALL_UPLINKS = {};

  /** The part of the faults that no port counter reports. */
  private static final double SILENT_FAULT_SHARE = 0.5;

  private static final double MIN_REWEIGHT_US = 5e6;
  private static final double MAX_REWEIGHT_US = 60e6;

  /** The position of a fault in this list is its index everywhere. */
  final List<PlacedEvent> faults = new ArrayList<>();

  final List<PlacedEvent> switchFailures = new ArrayList<>();
  final List<PlacedEvent> otherEvents = new ArrayList<>();
  final List<RouteChange> routeChanges = new ArrayList<>();
  final List<Outage> outages = new ArrayList<>();
  final BitSet wrongSeedSwitches = new BitSet();
  final Disturbances disturbances;

  private final Scenario scenario;
  private final ClosNetwork network;
  private final TrafficModel traffic;
  private final List<Reservation> reservations = new ArrayList<>();

  /** Datagrams of these exporters are lost at {@code lossRate}; they may reboot at the end. */
  record Outage(Interval interval, BitSet exporters, double lossRate, boolean endsInReboot) {}

  /** Switches that route churn leaves alone, because another event depends on their routes. */
  private record Reservation(Interval interval, IntSet switches) {}

  Timeline(Scenario scenario, ClosNetwork network, TrafficModel traffic) {
    this.scenario = scenario;
    this.network = network;
    this.traffic = traffic;
    disturbances = new Disturbances(traffic);
    TargetSelector targets = new TargetSelector(network, traffic.getLoads());
    long eventSeed = SeededRandom.deriveSeed(scenario.seed(), "events");
    long startUs = 1000 * scenario.startMs();
    List<Runnable> deferredEvents = new ArrayList<>();
    List<Consumer<Forwarding>> elephantEvents = new ArrayList<>();
    for (int index = 0; index < scenario.events().size(); index++) {
      Event event = scenario.events().get(index);
      SeededRandom random = new SeededRandom(SeededRandom.deriveSeed(eventSeed, index));
      long eventStartUs = startUs + 1000 * Math.round(1000 * event.startS());
      Interval interval =
          new Interval(eventStartUs, eventStartUs + 1000 * Math.round(1000 * event.durationS()));
      int link = targets.selectLink(event, random);
      PlacedEvent placed = new PlacedEvent(event, link, network.getTier(link), interval);
      if (!placed.isFault()) {
        otherEvents.add(placed);
      }
      int eventIndex = index;
      if (event.effect() instanceof Effect.Elephants elephants) {
        elephantEvents.add(routes -> addElephants(placed, eventIndex, elephants, routes, random));
      }
      if (event.effect() instanceof EcmpTableOverflow) {
        reservations.add(new Reservation(interval, IntSet.of(network.getLowerSwitch(link).index)));
      }
      if (event.effect() instanceof Operation operation) {
        operation.applyTo(
            new Site(
                network,
                traffic,
                disturbances,
                routeChanges,
                index,
                network.getLogicalLink(link),
                interval,
                random));
      } else {
        deferredEvents.add(() -> addEvent(placed, eventIndex, random));
      }
    }
    // Incasts and elephants choose hosts that no operation affects, so they come afterwards.
    deferredEvents.forEach(Runnable::run);
    Forwarding withoutChurn =
        new Forwarding(network, routeChanges, scenario.routing().convergenceMs(), scenario.seed());
    elephantEvents.forEach(placement -> placement.accept(withoutChurn));
    SeededRandom random = new SeededRandom(scenario.seed(), "route churn");
    addChurn(
        new Interval(startUs, startUs + 1_000_000L * scenario.durationS()),
        new RackRange(0, network.rackCount),
        scenario.routing().changesPerMinute(),
        random);
    for (PlacedEvent placed : otherEvents) {
      if (placed.event().effect() instanceof Effect.RouteChurn churn) {
        addChurn(
            placed.interval(), getRacks(placed, churn.scope()), churn.changesPerMinute(), random);
      }
    }
  }

  static List<RouteChange> createDrain(ClosNetwork network, int link, long startMs, long endMs) {
    if (network.getBundleSize(link) > 1) {
      return List.of(
          new RouteChange.MemberState(startMs, link, true),
          new RouteChange.MemberState(endMs, link, false));
    }
    return List.of(
        new RouteChange.Drain(startMs, link, true), new RouteChange.Drain(endMs, link, false));
  }

  private void addEvent(PlacedEvent placed, int index, SeededRandom random) {
    Interval interval = placed.interval();
    int link = placed.link();
    switch (placed.event().effect()) {
      case Effect.Fault fault -> addFault(placed, fault);
      case Effect.Incast incast ->
          disturbances.addIncast(
              index,
              requireHost(placed),
              findService(incast.service(), requireHost(placed)),
              interval,
              incast,
              random);
      case Effect.SlowService slow -> addSlowService(placed, slow);
      case Effect.Surge surge -> disturbances.addSurge(interval, surge);
      case Effect.Drain _ -> {
        if (network.getBundleSize(link) > 1) {
          disturbances.addMemberShutdown(index, link, interval);
        } else if (network.isHostLink(link)) {
          throw new InvalidInputException(
              "drain: " + placed.getLinkId() + " is a host's only link to its switch");
        }
        routeChanges.addAll(createDrain(network, link, placed.getStartMs(), placed.getEndMs()));
      }
      case Effect.MissedRouteUpdate _ -> {
        Switch device = network.getLowerSwitch(link);
        addReweight(device, interval, false, random);
        reservations.add(new Reservation(interval, IntSet.of(device.index)));
      }
      case Effect.WrongSeed wrong -> {
        wrongSeedSwitches.set(network.getLowerSwitch(link).index);
        wrongSeedSwitches.or(
            drawSwitches(new RackRange(0, network.rackCount), wrong.switchFraction(), random));
      }
      case Effect.ExportLoss loss ->
          outages.add(
              new Outage(
                  interval,
                  drawSwitches(getRacks(placed, loss.scope()), loss.exporterFraction(), random),
                  loss.lossRate(),
                  loss.reboot()));
      case Effect.Extension extension ->
          throw new IllegalStateException(extension.getClass() + " does not implement Operation");
      // Added after all drains, and then all reservations, are known.
      case Effect.Elephants _, Effect.RouteChurn _ -> {}
    }
  }

  private void addElephants(
      PlacedEvent placed,
      int index,
      Effect.Elephants elephants,
      Forwarding routes,
      SeededRandom random) {
    int service = findService(elephants.service(), random.nextIndex(network.hostCount));
    IntSet switches =
        disturbances.addElephants(
            index, placed.link(), service, placed.interval(), elephants, routes, random);
    reservations.add(new Reservation(placed.interval(), switches));
  }

  private void addFault(PlacedEvent placed, Effect.Fault fault) {
    if (fault.wholeSwitch()) {
      switchFailures.add(placed);
    }
    int[] links =
        fault.wholeSwitch()
            ? selectFailingLinks(placed.link(), fault.portFraction())
            : new int[] {placed.link()};
    boolean isSilent =
        SeededRandom.deriveFraction(
                SeededRandom.deriveSeed(scenario.seed(), "silent faults"), faults.size())
            < SILENT_FAULT_SHARE;
    for (int link : links) {
      // A host link slows down by renegotiating, which its port reports.
      boolean isRenegotiated = network.isHostLink(link) && fault.rateFactor() < 1;
      disturbances.addFault(
          faults.size(), link, placed.interval(), fault, isSilent && !isRenegotiated);
      faults.add(new PlacedEvent(placed.event(), link, network.getTier(link), placed.interval()));
    }
  }

  /** Returns consecutive ports of the switch above {@code link}, that of {@code link} included. */
  private int[] selectFailingLinks(int link, double portFraction) {
    IntList links =
        IntArrayList.toList(network.getUpperSwitch(link).listCables().map(cable -> cable / 2));
    int count =
        Math.min(
            links.size(),
            Math.max(MIN_FAILING_PORT_COUNT, (int) Math.round(portFraction * links.size())));
    int fromIndex = Math.min(links.indexOf(link), links.size() - count);
    return links.subList(fromIndex, fromIndex + count).toIntArray();
  }

  private void addSlowService(PlacedEvent placed, Effect.SlowService slow) {
    int host = requireHost(placed);
    RackRange racks = getRacks(placed, slow.scope());
    boolean isOneHost = slow.scope() == Scope.HOST;
    disturbances.addSlowdown(
        placed.interval(),
        isOneHost ? host : racks.first() * network.hostsPerRack,
        isOneHost ? host + 1 : racks.end() * network.hostsPerRack,
        "all".equals(slow.service())
            ? Disturbances.ALL_SERVICES
            : findService(slow.service(), host),
        slow.factor());
  }

  /** Each reweighting and its reversal count as two changes. */
  private void addChurn(
      Interval interval, RackRange racks, double changesPerMinute, SeededRandom random) {
    List<Switch> candidates =
        network.getSwitches().stream()
            .filter(device -> racks.contains(device.racks) && device.hasDefaultGroup())
            .toList();
    if (changesPerMinute == 0 || candidates.isEmpty()) {
      return;
    }
    double meanGapUs = 2 * 60e6 / changesPerMinute;
    long timeUs = interval.startUs() + (long) (meanGapUs * random.nextExponential());
    for (; timeUs < interval.endUs(); timeUs += (long) (meanGapUs * random.nextExponential())) {
      Switch device = candidates.get(random.nextIndex(candidates.size()));
      Interval span =
          new Interval(timeUs, timeUs + (long) random.nextDouble(MIN_REWEIGHT_US, MAX_REWEIGHT_US));
      if (reservations.stream()
          .noneMatch(
              reserved ->
                  reserved.switches.contains(device.index)
                      && reserved.interval.overlaps(span.startUs(), span.endUs()))) {
        addReweight(device, span, true, random);
      }
    }
  }

  /** Removes one member of the default route, doubles its weight, or rotates the members. */
  private void addReweight(Switch device, Interval span, boolean isReported, SeededRandom random) {
    if (!device.hasDefaultGroup()) {
      return;
    }
    int count = device.getUpPortCount();
    int chosen = random.nextIndex(count);
    IntStream members = IntStream.range(0, count);
    int[] uplinks =
        switch (random.nextIndex(3)) {
          case 0 -> members.filter(member -> member != chosen).toArray();
          case 1 -> IntStream.concat(members, IntStream.of(chosen)).sorted().toArray();
          default -> members.map(member -> (member + 1) % count).toArray();
        };
    routeChanges.add(
        new RouteChange.Reweight(span.startUs() / 1000, device.index, uplinks, isReported));
    routeChanges.add(
        new RouteChange.Reweight(span.endUs() / 1000, device.index, ALL_UPLINKS, isReported));
  }

  private BitSet drawSwitches(RackRange racks, double fraction, SeededRandom random) {
    BitSet drawn = new BitSet();
    for (Switch device : network.getSwitches()) {
      drawn.set(device.index, racks.contains(device.racks) && random.nextDouble() < fraction);
    }
    return drawn;
  }

  private RackRange getRacks(PlacedEvent placed, Scope scope) {
    return network.getRacks(scope, network.getLowerSwitch(placed.link()).racks.first());
  }

  private int requireHost(PlacedEvent placed) {
    if (!network.isHostLink(placed.link())) {
      throw new InvalidInputException(placed.event().type() + ": the target must be a host link");
    }
    return network.getLogicalLink(placed.link());
  }

  private int findService(@Nullable String name, int host) {
    if (name == null) {
      return traffic.findMainService(host);
    }
    List<String> names = scenario.traffic().services().stream().map(ServiceSpec::name).toList();
    if (!names.contains(name)) {
      throw new InvalidInputException("service '" + name + "' is not one of " + names);
    }
    return names.indexOf(name);
  }
}
