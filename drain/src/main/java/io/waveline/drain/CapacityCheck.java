package io.waveline.drain;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Checks that a projection leaves room for the traffic of one more link. Expected loads must stay
 * within {@link #MAX_UTILIZATION}, and no link may fill even if the moved flows all have the same
 * far end.
 */
final class CapacityCheck {
  /** Leaves headroom for bursts and for the imbalance of ECMP hashing. */
  private static final double MAX_UTILIZATION = 0.8;

  /** Exceeds the rounding error at a switch that gains as much traffic as it loses. */
  private static final double MIN_GAIN_GBPS = 1e-6;

  private static final String UNREPORTED_POSITION = "in a bundle whose members are not reported";

  private final LoadProjection projection;
  private final Topology topology;
  private final LinkLoads loads;
  private final int link;
  private final IntPredicate isUnreported;

  /** {@code isUnreported} selects the members of bundles that may be down unnoticed. */
  CapacityCheck(LoadProjection projection, int link, IntPredicate isUnreported) {
    this.projection = projection;
    this.link = link;
    this.isUnreported = isUnreported;
    topology = projection.routing.getTopology();
    loads = projection.loads;
  }

  /**
   * Requires that other links can replace the link.
   *
   * @param remainder the start of a sentence that says which links remain
   */
  Advice assessRemoval(String remainder) {
    FabricLoads measurements = loads.measurements;
    double own =
        Math.max(
            measurements.getLatestUtilization(2 * link),
            measurements.getLatestUtilization(2 * link + 1));
    if (own > MAX_UTILIZATION) {
      return new Advice(
          false,
          "It is at %s load, and a drain would move the congestion to other links."
              .formatted(formatPercent(Math.min(1, own))));
    }
    if (measurements.isCongested(link)) {
      return new Advice(
          false, "It is congested, and a drain would move the congestion to other links.");
    }
    TrafficShift.Fabric fabric = projection.createFabric(link, /* isWorstCase= */ false);
    List<TrafficShift> shifts = TrafficShift.listShifts(fabric, link);
    Int2DoubleMap allGains = TrafficShift.sumAllGains(shifts);
    IntToDoubleFunction utilizations = projectUtilizations(fabric, allGains);
    Int2DoubleMap replacementGains =
        TrafficShift.sumGains(shifts, shift -> List.of(shift.replacementGains));
    Int2DoubleMap upperGains = TrafficShift.sumGains(shifts, shift -> List.of(shift.upperGains));
    Int2DoubleMap farGains = TrafficShift.sumGains(shifts, shift -> List.of(shift.farGains));
    upperGains.values().removeIf((double gbps) -> gbps < MIN_GAIN_GBPS);
    if (listLinks(replacementGains).map(other -> other >> 1).anyMatch(measurements::isCongested)) {
      return new Advice(false, "A link that would take its traffic is congested already.");
    }
    IntPredicate isUnknown = other -> !measurements.isKnown(other);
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
            .or(() -> findOverloadOnTheWay(fabric, shifts, bundles))
            .or(() -> unknownLoad)
            .or(
                () ->
                    findOverload(
                        allGains,
                        other ->
                            utilizations.applyAsDouble(other)
                                * bundles.computeOutageFactor(other >> 1, /* minDownCount= */ 1),
                        1,
                        UNREPORTED_POSITION))
            .orElse(advice);
  }

  private static Advice describeUnknownLoad(String subject) {
    return Advice.createUnknown(
        subject
            + " is not known, because records are missing or unreliable; 'waveline doctor' says why.");
  }

  private IntToDoubleFunction projectUtilizations(TrafficShift.Fabric fabric, Int2DoubleMap gains) {
    return other ->
        (fabric.loadGbps().applyAsDouble(other) + gains.get(other)) / loads.getSpeedGbps(other);
  }

  private Optional<Advice> findOverload(
      Int2DoubleMap gains, IntToDoubleFunction utilizations, double limit, String position) {
    for (Int2DoubleMap.Entry gain : Int2DoubleMaps.fastIterable(gains)) {
      int other = gain.getIntKey();
      if (gain.getDoubleValue() > MIN_GAIN_GBPS && utilizations.applyAsDouble(other) > limit) {
        return Optional.of(
            new Advice(
                false,
                "With its traffic, %s %s could reach %s load (limit %s)."
                    .formatted(
                        topology.getLinkId(other >> 1),
                        position,
                        formatPercent(utilizations.applyAsDouble(other)),
                        formatPercent(limit))));
      }
    }
    return Optional.empty();
  }

  /** Checks the worst case. Its shifts differ from the expected ones only for multihomed hosts. */
  private Optional<Advice> findOverloadOnTheWay(
      TrafficShift.Fabric expectedFabric,
      List<TrafficShift> expectedShifts,
      UnreportedBundles bundles) {
    boolean mayDiffer =
        topology.hasMultihomedHosts() && topology.getTier(topology.getSourceDevice(2 * link)) <= 1;
    TrafficShift.Fabric fabric =
        mayDiffer ? projection.createFabric(link, /* isWorstCase= */ true) : expectedFabric;
    List<TrafficShift> shifts = mayDiffer ? TrafficShift.listShifts(fabric, link) : expectedShifts;
    Int2DoubleMap gains = TrafficShift.sumAllGains(shifts);
    return findOverload(gains, projectUtilizations(fabric, gains), 1, "on its way")
        .or(() -> findConcentration(shifts, bundles))
        .or(
            () ->
                projection
                    .getSharedUplinks()
                    .describeOverload(link, projection.unavailableLinks::get)
                    .map(reason -> new Advice(false, reason)));
  }

  /**
   * Finds a link that the flows of {@code shifts} and of the granted drains can fill. A large
   * fabric always has some link with a high sample, so only the baselines count.
   */
  private Optional<Advice> findConcentration(List<TrafficShift> shifts, UnreportedBundles bundles) {
    List<TrafficShift> reservedShifts = projection.listReservedShifts(link);
    double factor = (1 + findMaxGrowth(shifts)) * (1 + findMaxGrowth(reservedShifts));
    return loads
        .listBusyLinks(1 / factor)
        .filter(other -> other >> 1 != link && !projection.unavailableLinks.get(other >> 1))
        .filter(
            other -> {
              double bound = loads.measurements.boundBaselineUtilization(other);
              double limit = 1 / bundles.computeOutageFactor(other >> 1, /* minDownCount= */ 0);
              double gainGbps =
                  loads.getBaselineUtilization(other) <= limit && bound * factor > limit
                      ? boundGainGbps(shifts, other)
                      : 0;
              return gainGbps > MIN_GAIN_GBPS
                  && gainGbps + boundGainGbps(reservedShifts, other)
                      > (limit - bound) * loads.getSpeedGbps(other);
            })
        .mapToObj(
            other ->
                new Advice(
                    false,
                    "Its traffic could fill %s, which is at %s load%s, if enough of it goes that way."
                        .formatted(
                            topology.getLinkId(other >> 1),
                            formatPercent(loads.measurements.boundBaselineUtilization(other)),
                            bundles.computeOutageFactor(other >> 1, /* minDownCount= */ 0) > 1
                                ? " " + UNREPORTED_POSITION
                                : "")))
        .findFirst();
  }

  private static double findMaxGrowth(List<TrafficShift> shifts) {
    return shifts.stream().mapToDouble(TrafficShift::getGrowth).max().orElse(0);
  }

  private static double boundGainGbps(List<TrafficShift> shifts, int directedLink) {
    return shifts.stream()
        .mapToDouble(shift -> shift.boundGainGbps(directedLink))
        .reduce(0, Double::sum);
  }

  private static IntStream listLinks(Int2DoubleMap gbpsByLink) {
    return gbpsByLink.keySet().intStream();
  }

  private static String formatPercent(double ratio) {
    return Math.round(100 * ratio) + "%";
  }
}
