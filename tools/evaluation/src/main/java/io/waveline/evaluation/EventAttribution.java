package io.waveline.evaluation;

import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.network.Switch;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.traffic.Footprint;
import io.waveline.simulator.traffic.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the events behind an alarm or advisory that no fault on its link explains. */
final class EventAttribution {
  private final Simulation simulation;
  private final ClosNetwork network;
  private final List<Influence> influences = new ArrayList<>();

  /** How an event relates to a link, from the closest relation on. */
  private enum Proximity {
    SAME_LINK,
    FAULT_AT_SAME_SWITCH,
    SAME_SWITCH,
    IN_SCOPE,
    ABOVE_OR_BELOW,
    UNRELATED
  }

  private record Influence(PlacedEvent source, int link, Interval interval) {}

  EventAttribution(Simulation simulation) {
    this.simulation = simulation;
    network = simulation.getNetwork();
    IdentityHashMap<Event, PlacedEvent> placements = new IdentityHashMap<>();
    Stream.concat(simulation.getFaults().stream(), simulation.getOtherEvents().stream())
        .forEach(
            placed -> {
              placements.put(placed.event(), placed);
              influences.add(new Influence(placed, placed.link(), placed.interval()));
            });
    for (Footprint footprint : simulation.getFootprints()) {
      Event event = simulation.getScenario().events().get(footprint.eventIndex());
      influences.add(
          new Influence(
              Objects.requireNonNull(placements.get(event)),
              footprint.link(),
              footprint.interval()));
    }
  }

  /**
   * Returns up to three events of the two minutes before {@code timeMs}, the likeliest cause first:
   * the closest, then one that is still under way, then the one that began last.
   */
  List<PlacedEvent> findCauses(List<Integer> links, long timeMs) {
    return influences.stream()
        .filter(
            influence ->
                influence.interval.overlaps(
                    1000 * (timeMs - GroundTruth.DEADLINE_MS), 1000 * timeMs))
        .filter(influence -> getProximity(influence, links) != Proximity.UNRELATED)
        .sorted(
            Comparator.<Influence, Proximity>comparing(influence -> getProximity(influence, links))
                .thenComparingLong(
                    influence -> Math.max(0, 1000 * timeMs - influence.interval.endUs()))
                .thenComparingLong(influence -> -influence.interval.startUs()))
        .map(Influence::source)
        .distinct()
        .limit(3)
        .toList();
  }

  /** The text begins with the event's type and a space. */
  String describeEvent(PlacedEvent event) {
    return "%s at %s %s from %.0f s"
        .formatted(
            event.event().type(),
            event.tier().getLabel(),
            event.getLinkId(),
            (event.getStartMs() - simulation.getStartMs()) / 1000.0);
  }

  private Proximity getProximity(Influence influence, List<Integer> links) {
    return Collections.min(links.stream().map(link -> getProximity(influence, link)).toList());
  }

  private Proximity getProximity(Influence influence, int link) {
    RackRange below = network.getLowerSwitch(link).racks;
    RackRange other = network.getLowerSwitch(influence.link).racks;
    Effect.Scope scope =
        switch (influence.source.event().effect()) {
          case Effect.Surge _ -> Effect.Scope.FABRIC;
          case Effect.SlowService slow -> slow.scope();
          case Effect.RouteChurn churn -> churn.scope();
          case Effect.ExportLoss loss -> loss.scope();
          default -> Effect.Scope.HOST;
        };
    if (scope != Effect.Scope.HOST) {
      return network.getRacks(scope, other.first()).contains(below)
          ? Proximity.IN_SCOPE
          : Proximity.UNRELATED;
    }
    if (network.getLogicalLink(influence.link) == network.getLogicalLink(link)) {
      return Proximity.SAME_LINK;
    }
    if (network.isHostLink(link) && network.isHostLink(influence.link)) {
      // Two hosts of one rack have almost no flows in common.
      return Proximity.UNRELATED;
    }
    if (!Collections.disjoint(getSwitches(link), getSwitches(influence.link))) {
      return influence.source.isFault() ? Proximity.FAULT_AT_SAME_SWITCH : Proximity.SAME_SWITCH;
    }
    return other.contains(below) || below.contains(other)
        ? Proximity.ABOVE_OR_BELOW
        : Proximity.UNRELATED;
  }

  private List<Switch> getSwitches(int link) {
    return List.of(network.getLowerSwitch(link), network.getUpperSwitch(link));
  }
}
