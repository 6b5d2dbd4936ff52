package io.waveline.detector;

import io.waveline.detector.DrainSafety.Advice;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The loads once the traffic of all unavailable links has moved, and the check that they leave room
 * for the traffic of one more link. Expected loads must stay within {@link #MAX_UTILIZATION}, and
 * no link may fill even if the moved flows all have the same far end.
 */
final class LoadProjection {
  /** Leaves headroom for bursts and for the imbalance of ECMP hashing. */
  private static final double MAX_UTILIZATION = 0.8;

  /** Exceeds the rounding error at a switch that gains as much traffic as it loses. */
  private static final double MIN_GAIN_GBPS = 1e-6;

  private static final String UNREPORTED_POSITION = "in a bundle whose members are not reported";

  private final RoutingView routing;
  private final Topology topology;
  private final LinkLoads loads;
  private final BitSet unavailableLinks;
  private final Int2DoubleLinkedOpenHashMap gains = new Int2DoubleLinkedOpenHashMap();

  /** The unavailable links whose traffic has moved to others. */
  private final BitSet replacedLinks;

  /** By unavailable link: the shifts that {@link #gains} includes. */
  private final Map<Integer, List<TrafficShift>> shiftsByLink = new HashMap<>();

  private final BitSet reservedLinks;
  private final SharedUplinks sharedUplinks;

  /** Those {@code reservedLinks} count that are among {@code unavailableLinks}. */
  LoadProjection(
      RoutingView routing, LinkLoads loads, BitSet unavailableLinks, BitSet reservedLinks) {
    this.routing = routing;
    this.loads = loads;
    this.unavailableLinks = unavailableLinks;
    this.reservedLinks = reservedLinks;
    topology = routing.getTopology();
    sharedUplinks = new SharedUplinks(routing, loads, unavailableLinks);
    replacedLinks = new BitSet();
    unavailableLinks.stream().filter(this::hasReplacement).forEach(replacedLinks::set);
    TrafficShift.Fabric fabric = createFabric(Topology.NONE, /* isWorstCase= */ true);
    for (int link : replacedLinks.stream().toArray()) {
      if (loads.getLoadGbps(2 * link) + loads.getLoadGbps(2 * link + 1) == 0) {
        continue;
      }
      List<TrafficShift> shifts = TrafficShift.listShifts(fabric, link);
      sumAllGains(shifts).forEach(gains::addTo);
      shiftsByLink.put(link, shifts);
    }
  }

  /** A switch in maintenance or with unknown routes may well keep its traffic. */
  private boolean hasReplacement(int link) {
    int device = topology.getSourceDevice(2 * link);
    int tierStep = topology.getTier(topology.getTargetDevice(2 * link)) - topology.getTier(device);
    return Arrays.stream(loads.listLinks(device, tierStep))
        .anyMatch(other -> !unavailableLinks.get(other >> 1));
  }

  private TrafficShift.Fabric createFabric(int removedLink, boolean isWorstCase) {
    Int2DoubleMap ownGains = sumAllGains(listShifts(removedLink));
    return new TrafficShift.Fabric(
        routing,
        loads,
        link -> loads.getLoadGbps(link) + gains.get(link) - ownGains.get(link),
        link -> link != removedLink && !unavailableLinks.get(link),
        link -> link != removedLink && !replacedLinks.get(link),
        isWorstCase);
  }

  /**
   * Requires that other links can replace it.
   *
   * @param remainder the start of a sentence that says which links remain
   * @param isUnreported selects the members of bundles that may be down although nothing shows it
   */
  Advice assessRemoval(int link, String remainder, IntPredicate isUnreported) {
    LinkLoads.Measurements measurements = loads.measurements;
    double own =
        Math.max(
            measurements.latest().applyAsDouble(2 * link),
            measurements.latest().applyAsDouble(2 * link + 1));
    if (own > MAX_UTILIZATION) {
      return new Advice(
          false,
          "It is at %s load, and a drain would move the congestion to other links."
              .formatted(formatPercent(Math.min(1, own))));
    }
    if (measurements.isCongested().test(link)) {
      return new Advice(
          false, "It is congested, and a drain would move the congestion to other links.");
    }
    TrafficShift.Fabric fabric = createFabric(link, /* isWorstCase= */ false);
    List<TrafficShift> shifts = TrafficShift.listShifts(fabric, link);
    IntToDoubleFunction utilizations = projectUtilizations(fabric, shifts);
    Int2DoubleMap replacementGains = sumGains(shifts, shift -> shift.replacementGains);
    Int2DoubleMap upperGains = sumGains(shifts, shift -> shift.upperGains);
    Int2DoubleMap farGains = sumGains(shifts, shift -> shift.farGains);
    upperGains.values().removeIf((double gbps) -> gbps < MIN_GAIN_GBPS);
    if (listLinks(replacementGains).map(other -> other >> 1).anyMatch(measurements.isCongested())) {
      return new Advice(false, "A link that would take its traffic is congested already.");
    }
    IntPredicate isUnknown = measurements.isKnown().negate();
    if (isUnknown.test(link)) {
      return describeUnknownLoad("Its load");
    }
    Optional<Advice> unknownLoad =
        IntStream.concat(listLinks(replacementGains), listLinks(upperGains))
            .map(other -> other >> 1)
            .filter(isUnknown)
            .mapToObj(
                other ->
                    describeUnknownLoad(
                        "The load of %s, which would take its traffic,"
                            .formatted(topology.getLinkId(other))))
            .findFirst();
    double projected = listLinks(replacementGains).mapToDouble(utilizations).max().orElse(0);
    Advice advice =
        new Advice(
            projected <= MAX_UTILIZATION,
            "%s, at about %s load (limit %s)."
                .formatted(remainder, formatPercent(projected), formatPercent(MAX_UTILIZATION)));
    UnreportedBundles bundles =
        new UnreportedBundles(topology, loads, fabric.isAvailable(), isUnreported);
    return !advice.isSafe()
        ? advice
        : findOverload(upperGains, utilizations, MAX_UTILIZATION, "further along its way")
            .or(() -> findOverload(farGains, utilizations, MAX_UTILIZATION, "at the far end"))
            .or(() -> assessWorstCase(link, bundles))
            .or(() -> unknownLoad)
            .or(
                () ->
                    findOverload(
                        sumAllGains(shifts),
                        other ->
                            utilizations.applyAsDouble(other)
                                * bundles.computeOutageFactor(other >> 1, /* minDownCount= */ 1),
                        1,
                        UNREPORTED_POSITION))
            .orElse(advice);
  }

  private static Advice describeUnknownLoad(String subject) {
    return Advice.createInconclusive(
        subject
            + " is not known, because records are missing or unreliable; 'waveline doctor' says why.");
  }

  private IntToDoubleFunction projectUtilizations(
      TrafficShift.Fabric fabric, List<TrafficShift> shifts) {
    Int2DoubleMap addedGbps = sumAllGains(shifts);
    return link ->
        (fabric.loadGbps().applyAsDouble(link) + addedGbps.get(link)) / loads.getSpeedGbps(link);
  }

  private Optional<Advice> findOverload(
      Int2DoubleMap links, IntToDoubleFunction utilizations, double limit, String position) {
    return listLinks(links)
        .filter(link -> links.get(link) > MIN_GAIN_GBPS && utilizations.applyAsDouble(link) > limit)
        .mapToObj(
            link ->
                new Advice(
                    false,
                    "With its traffic, %s %s could reach %s load (limit %s)."
                        .formatted(
                            topology.getLinkId(link >> 1),
                            position,
                            formatPercent(utilizations.applyAsDouble(link)),
                            formatPercent(limit))))
        .findFirst();
  }

  private Optional<Advice> assessWorstCase(int link, UnreportedBundles bundles) {
    TrafficShift.Fabric fabric = createFabric(link, /* isWorstCase= */ true);
    List<TrafficShift> shifts = TrafficShift.listShifts(fabric, link);
    return findOverload(sumAllGains(shifts), projectUtilizations(fabric, shifts), 1, "on its way")
        .or(() -> findConcentration(link, shifts, bundles))
        .or(() -> sharedUplinks.describeOverload(link).map(reason -> new Advice(false, reason)));
  }

  /**
   * Finds a link that the flows of {@code shifts} and of the granted drains can fill. A large
   * fabric always has some link with a high sample, so only the usual loads count.
   */
  private Optional<Advice> findConcentration(
      int removedLink, List<TrafficShift> shifts, UnreportedBundles bundles) {
    List<TrafficShift> reservedShifts =
        reservedLinks.stream()
            .filter(link -> link != removedLink)
            .boxed()
            .flatMap(link -> listShifts(link).stream())
            .toList();
    double factor = (1 + findMaxGrowth(shifts)) * (1 + findMaxGrowth(reservedShifts));
    return loads
        .listBusyLinks(1 / factor)
        .filter(link -> link >> 1 != removedLink && !unavailableLinks.get(link >> 1))
        .filter(
            link -> {
              double usual = loads.getUsualUtilization(link);
              double limit = 1 / bundles.computeOutageFactor(link >> 1, /* minDownCount= */ 0);
              double gainGbps =
                  usual <= limit && usual * factor > limit ? boundGainGbps(shifts, link) : 0;
              return gainGbps > MIN_GAIN_GBPS
                  && gainGbps + boundGainGbps(reservedShifts, link)
                      > (limit - usual) * loads.getSpeedGbps(link);
            })
        .mapToObj(
            link ->
                new Advice(
                    false,
                    "Its traffic could fill %s, which is at %s load%s, if enough of it goes that way."
                        .formatted(
                            topology.getLinkId(link >> 1),
                            formatPercent(loads.getUsualUtilization(link)),
                            bundles.computeOutageFactor(link >> 1, /* minDownCount= */ 0) > 1
                                ? " " + UNREPORTED_POSITION
                                : "")))
        .findFirst();
  }

  private List<TrafficShift> listShifts(int link) {
    return shiftsByLink.getOrDefault(link, List.of());
  }

  private static double findMaxGrowth(List<TrafficShift> shifts) {
    return shifts.stream().mapToDouble(TrafficShift::getGrowth).max().orElse(0);
  }

  private static double boundGainGbps(List<TrafficShift> shifts, int directedLink) {
    return shifts.stream()
        .mapToDouble(shift -> shift.boundGainGbps(directedLink))
        .reduce(0, Double::sum);
  }

  private static Int2DoubleMap sumAllGains(List<TrafficShift> shifts) {
    Int2DoubleLinkedOpenHashMap sums = sumGains(shifts, shift -> shift.replacementGains);
    sumGains(shifts, shift -> shift.upperGains).forEach(sums::addTo);
    sumGains(shifts, shift -> shift.farGains).forEach(sums::addTo);
    return sums;
  }

  private static Int2DoubleLinkedOpenHashMap sumGains(
      List<TrafficShift> shifts, Function<TrafficShift, Int2DoubleMap> selector) {
    Int2DoubleLinkedOpenHashMap sums = new Int2DoubleLinkedOpenHashMap();
    shifts.forEach(shift -> selector.apply(shift).forEach(sums::addTo));
    return sums;
  }

  private static IntStream listLinks(Int2DoubleMap gbpsByLink) {
    return gbpsByLink.keySet().intStream();
  }

  private static String formatPercent(double ratio) {
    return Math.round(100 * ratio) + "%";
  }
}
