package io.waveline.detector;

import io.waveline.detector.CableUse.Proof;
import io.waveline.detector.DrainSafety.Advice;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Assesses a drain, for advice and for grants alike, together with those that are granted. The
 * routes and loads do not show a granted drain until it is executed, so its link counts as no
 * capacity, and its traffic as moved.
 */
final class ReservedLinks {
  /**
   * Why links are no spare capacity.
   *
   * @param isDown selects the cables that are out of service although routes include them
   * @param isDoubted selects the links that may work, but have an alarm or an advisory, are in
   *     maintenance or have unknown routes
   * @param isNamed selects those of them that have an alarm or an advisory
   * @param isHarmUnknown selects the named links whose harm maintenance keeps from being counted,
   *     so that one that seems to be down may be a blackhole
   * @param findProof gives, for a redundant cable, what shows that it works
   */
  record LinkStates(
      IntPredicate isDown,
      IntPredicate isDoubted,
      IntPredicate isNamed,
      IntPredicate isHarmUnknown,
      IntFunction<Proof> findProof) {}

  /** Bounds the memory of the cached projections. */
  private static final int MAX_PROJECTION_COUNT = 16;

  private final RoutingView routing;
  private final Topology topology;
  private final LinkLoads loads;
  private final LinkStates states;
  private final BitSet downLinks = new BitSet();
  private final BitSet doubtedLinks = new BitSet();
  private final BitSet links = new BitSet();

  /** The links whose maintenance begins while a new grant is valid. */
  private final BitSet scheduledLinks = new BitSet();

  /** By the unavailable links, which most assessments share. */
  private final Map<BitSet, LoadProjection> projections = new HashMap<>();

  ReservedLinks(RoutingView routing, LinkLoads.Measurements measurements, LinkStates states) {
    this.routing = routing;
    this.states = states;
    topology = routing.getTopology();
    loads = new LinkLoads(routing, measurements);
    for (int link = 0; link < topology.getLinkCount(); link++) {
      doubtedLinks.set(link, states.isDoubted.test(link));
      if (!topology.isHostLink(link)
          && (!routing.isRouted(2 * link)
              || !routing.isRouted(2 * link + 1)
              || states.isDown.test(link))) {
        downLinks.set(link);
      }
    }
    doubtedLinks.stream().filter(topology::isHostLink).forEach(this::addDownSiblings);
  }

  /** Hosts are many, so the cables of one are examined only when they matter. */
  private void addDownSiblings(int link) {
    for (int cable : topology.listRedundantLinks(link)) {
      if (!downLinks.get(cable) && states.isDown.test(cable)) {
        downLinks.set(cable);
      }
    }
  }

  /** If {@code link} may be the last working member of its bundle, the bundle is reserved. */
  void reserveLink(int link) {
    addDownSiblings(link);
    links.set(link);
    listUnreportedSiblings(link).forEach(links::set);
    projections.clear();
  }

  /** Replaces the reservations with the links of a maintenance that has not begun. */
  void resetReservations(IntStream newScheduledLinks) {
    links.clear();
    scheduledLinks.clear();
    newScheduledLinks.forEach(scheduledLinks::set);
    scheduledLinks.stream().filter(topology::isHostLink).forEach(this::addDownSiblings);
    projections.clear();
  }

  /** Ignores a reservation of {@code link} itself. */
  Advice assessDrain(int link) {
    addDownSiblings(link);
    return assessWithUnreportedSiblings(link).mentionReservations(link, scheduledLinks, links);
  }

  /**
   * Any sibling that nothing shows may be down. The drain must be safe if they all are, and if the
   * slowest one alone carries the bundle's traffic.
   */
  private Advice assessWithUnreportedSiblings(int link) {
    int[] siblings =
        listUnreportedSiblings(link)
            .filter(cable -> !downLinks.get(cable) && !links.get(cable))
            .boxed()
            .sorted(Comparator.comparingDouble(cable -> loads.getSpeedGbps(2 * cable)))
            .mapToInt(Integer::intValue)
            .toArray();
    Advice advice = assessWithout(link, Arrays.stream(siblings).skip(1));
    if (siblings.length == 0 || (!advice.isSafe() && siblings.length == 1)) {
      return advice;
    }
    if (advice.isSafe()) {
      advice = assessWithout(link, Arrays.stream(siblings));
    }
    return advice.isSafe()
        ? advice
        : new Advice(
            false,
            "No record or port counter shows that its sibling %s works, so that does not count. %s"
                .formatted(topology.getLinkId(siblings[siblings.length - 1]), advice.reason()),
            /* isConclusive= */ false);
  }

  private IntStream listUnreportedSiblings(int link) {
    return Arrays.stream(topology.listRedundantLinks(link))
        .filter(cable -> cable != link && isUnreported(cable));
  }

  private boolean isUnreported(int cable) {
    return states.findProof.apply(cable) == Proof.BUNDLE;
  }

  private Advice assessWithout(int link, IntStream assumedDownLinks) {
    BitSet absentLinks = (BitSet) downLinks.clone();
    assumedDownLinks.forEach(absentLinks::set);
    BitSet lostLinks = (BitSet) absentLinks.clone();
    lostLinks.or(links);
    BitSet unavailableLinks = (BitSet) lostLinks.clone();
    unavailableLinks.or(doubtedLinks);
    unavailableLinks.or(scheduledLinks);
    DrainSafety safety = new DrainSafety(routing, link, unavailableLinks::get);
    Optional<Advice> routeAdvice = safety.assessRoutes();
    if (routeAdvice.isPresent()) {
      return routeAdvice.get();
    }
    Advice advice =
        getProjection(unavailableLinks)
            .assessRemoval(link, safety.describeRemainder(), this::isUnreported);
    return !advice.isSafe()
        ? advice
        : findLostPath(link, lostLinks, unavailableLinks)
            .or(() -> findRemainingOverload(link, absentLinks, unavailableLinks))
            .or(() -> findImpairedRemainder(link, absentLinks, unavailableLinks))
            .or(() -> findUnseenSibling(link, unavailableLinks))
            .orElse(advice);
  }

  /**
   * A link that is no spare capacity may still stay in service, and a hash then gives it its share
   * whatever its speed. A bundle even keeps its whole traffic while one member works. The drain
   * must therefore also be safe if any one parallel link stays, and if all such links do.
   */
  private Optional<Advice> findRemainingOverload(
      int link, BitSet absentLinks, BitSet unavailableLinks) {
    BitSet uncertainLinks = (BitSet) unavailableLinks.clone();
    uncertainLinks.andNot(absentLinks);
    uncertainLinks.clear(link);
    if (uncertainLinks.isEmpty()) {
      return Optional.empty();
    }
    int device = topology.getSourceDevice(2 * link);
    int tierStep = topology.getTier(topology.getTargetDevice(2 * link)) - topology.getTier(device);
    return Arrays.stream(loads.listLinks(device, tierStep))
        .map(other -> other >> 1)
        .filter(uncertainLinks::get)
        .mapToObj(
            other -> {
              BitSet otherLinks = (BitSet) unavailableLinks.clone();
              otherLinks.clear(other);
              return findOverload(link, otherLinks, topology.getLinkId(other));
            })
        .flatMap(Optional::stream)
        .findFirst()
        .or(() -> findOverload(link, absentLinks, "The links that are no spare capacity"));
  }

  /**
   * A bundle keeps its traffic, so a healthy member must not leave it to impaired ones. In the
   * worst case, those stay in service and all other {@code unavailableLinks} do not.
   */
  private Optional<Advice> findImpairedRemainder(
      int link, BitSet absentLinks, BitSet unavailableLinks) {
    int[] siblings =
        Arrays.stream(topology.listRedundantLinks(link))
            .filter(cable -> cable != link)
            .filter(cable -> !absentLinks.get(cable) || states.isHarmUnknown.test(cable))
            .filter(cable -> !unavailableLinks.get(cable) || states.isNamed.test(cable))
            .toArray();
    return siblings.length > 0
            && !states.isNamed.test(link)
            && Arrays.stream(siblings).allMatch(states.isNamed)
        ? Optional.of(
            new Advice(
                false,
                "Its traffic would move to its impaired sibling %s. Drain that first."
                    .formatted(topology.getLinkId(siblings[0]))))
        : Optional.empty();
  }

  /** {@code subject} names the links that stay in service. */
  private Optional<Advice> findOverload(int link, BitSet unavailableLinks, String subject) {
    String remainder = new DrainSafety(routing, link, unavailableLinks::get).describeRemainder();
    return Optional.of(
            getProjection(unavailableLinks).assessRemoval(link, remainder, this::isUnreported))
        .filter(advice -> !advice.isSafe() && advice.isConclusive())
        .map(advice -> new Advice(false, subject + " may stay in service. " + advice.reason()));
  }

  private LoadProjection getProjection(BitSet unavailableLinks) {
    if (projections.size() >= MAX_PROJECTION_COUNT) {
      projections.clear();
    }
    return projections.computeIfAbsent(
        unavailableLinks, _ -> new LoadProjection(routing, loads, unavailableLinks, links));
  }

  /** A rack that only doubted links reach may still have traffic, so it must keep them. */
  private Optional<Advice> findLostPath(int link, BitSet lostLinks, BitSet unavailableLinks) {
    IntPredicate isAvoidable =
        other ->
            lostLinks.get(other)
                || (unavailableLinks.get(other)
                    && IntStream.of(loads.listLinks(topology.getSourceDevice(2 * other), 1))
                        .anyMatch(uplink -> !unavailableLinks.get(uplink >> 1)));
    return UpDownPaths.describeLostPath(
            topology, link, List.of(unavailableLinks::get, isAvoidable, lostLinks::get))
        .map(reason -> new Advice(false, reason));
  }

  private Optional<Advice> findUnseenSibling(int link, BitSet unavailableLinks) {
    return Arrays.stream(topology.listRedundantLinks(link))
        .filter(cable -> cable != link && !unavailableLinks.get(cable))
        .filter(cable -> states.findProof.apply(cable) == Proof.NONE)
        .mapToObj(
            cable ->
                Advice.createInconclusive(
                    "No record or port counter of the latest window shows that its sibling %s works."
                        .formatted(topology.getLinkId(cable))))
        .findFirst();
  }
}
