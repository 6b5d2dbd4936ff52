package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LINK_VISIT_COST;

import io.waveline.drain.LinkStates.Proof;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assesses drains in one window, for advice and for grants alike. The routes and loads do not show
 * a granted drain until it is executed, so its link counts as no capacity, and its traffic as
 * moved.
 *
 * <p>All assessments share the projections and the paths of the whole fabric, which are computed on
 * first use. A result does not depend on earlier assessments, unless they have spent the budget.
 */
public final class DrainAssessor {
  private static final Advice DEFERRED_ADVICE =
      new Advice(
          Advice.Result.DEFERRED,
          "The window had too many faults, drains or links in maintenance to assess this link.");

  private final RoutingView routing;
  private final Topology topology;
  private final LinkLoads loads;
  private final LinkStates states;
  private final Reservations reservations;
  private final OperationBudget budget;
  private @Nullable SharedState sharedState;

  /**
   * Nested sets of the links that are no spare capacity.
   *
   * @param absentLinks those that are out of service
   * @param lostLinks those and the reserved ones
   * @param unavailableLinks those, and the ones that may be faulty or are scheduled for maintenance
   */
  private record Outages(BitSet absentLinks, BitSet lostLinks, BitSet unavailableLinks) {
    Outages addAbsentLinks(int[] links) {
      return links.length == 0
          ? this
          : new Outages(
              addLinks(absentLinks, links),
              addLinks(lostLinks, links),
              addLinks(unavailableLinks, links));
    }

    private static BitSet addLinks(BitSet links, int[] addedLinks) {
      BitSet union = (BitSet) links.clone();
      Arrays.stream(addedLinks).forEach(union::set);
      return union;
    }
  }

  private final class SharedState {
    final BitSet reservedLinks = (BitSet) reservations.drainedLinks().clone();
    final Outages outages;
    final UpDownPaths[] paths;
    private @Nullable LoadProjection unavailableProjection;
    private @Nullable LoadProjection absentProjection;

    SharedState() {
      // If a reserved link may be the last working member of its bundle, the bundle is reserved.
      reservations.drainedLinks().stream()
          .flatMap(DrainAssessor.this::listUnreportedSiblings)
          .forEach(reservedLinks::set);
      BitSet unavailableLinks = (BitSet) reservedLinks.clone();
      unavailableLinks.or(states.impairedLinks());
      unavailableLinks.or(states.unobservedLinks());
      unavailableLinks.or(reservations.scheduledLinks());
      BitSet absentLinks = findAbsentLinks(unavailableLinks);
      BitSet lostLinks = (BitSet) absentLinks.clone();
      lostLinks.or(reservedLinks);
      unavailableLinks.or(absentLinks);
      outages = new Outages(absentLinks, lostLinks, unavailableLinks);
      PathGraph graph = new PathGraph(topology, unavailableLinks, budget);
      paths =
          Arrays.stream(listExclusions(outages))
              .map(isExcluded -> new UpDownPaths(graph, isExcluded, budget))
              .toArray(UpDownPaths[]::new);
    }

    LoadProjection projectWithoutUnavailable(BitSet links) {
      if (unavailableProjection == null) {
        unavailableProjection =
            new LoadProjection(routing, loads, outages.unavailableLinks, reservedLinks);
      }
      return unavailableProjection.createVariant(links);
    }

    LoadProjection projectWithoutAbsent(BitSet links) {
      if (absentProjection == null) {
        absentProjection = new LoadProjection(routing, loads, outages.absentLinks, reservedLinks);
      }
      return absentProjection.createVariant(links);
    }
  }

  /** Creates an assessor without reservations. */
  public DrainAssessor(
      RoutingView routing, FabricLoads loads, LinkStates states, OperationBudget budget) {
    this(routing, new LinkLoads(routing, loads, budget), states, Reservations.createEmpty());
  }

  private DrainAssessor(
      RoutingView routing, LinkLoads loads, LinkStates states, Reservations reservations) {
    this.routing = routing;
    this.loads = loads;
    this.states = states;
    this.reservations = reservations;
    topology = routing.getTopology();
    budget = loads.budget;
  }

  /**
   * Builds the cached tables that the first assessment with {@code routing} would have to build.
   */
  public static void prepareTables(RoutingView routing) {
    RackClasses.of(routing.getTopology());
    var _ = routing.findUnroutedLinks().stream().anyMatch(routing::isDrained);
  }

  /** Returns an assessor that counts {@code newReservations}, and spends the same budget. */
  public DrainAssessor withReservations(Reservations newReservations) {
    return new DrainAssessor(routing, loads, states, newReservations);
  }

  /** Ignores a reservation of {@code link} itself. */
  public Advice assessDrain(int link) {
    if (topology.isHostLink(link) && !topology.isMultihomedLink(link)) {
      return new DrainSafety(routing, link, _ -> false).assessRoutes().orElseThrow();
    }
    try {
      return assessWithUnreportedSiblings(link)
          .mentionReservations(link, reservations.scheduledLinks(), reservations.drainedLinks());
    } catch (OperationBudget.ExhaustedException _) {
      return DEFERRED_ADVICE;
    }
  }

  private SharedState getSharedState() {
    if (sharedState == null) {
      sharedState = new SharedState();
    }
    return sharedState;
  }

  /** Hosts are many, so only the siblings of their {@code unavailableLinks} are examined. */
  private BitSet findAbsentLinks(BitSet unavailableLinks) {
    budget.spendOperations(
        2L * LINK_VISIT_COST * (topology.getLinkCount() - topology.getHostLinkCount())
            + (long) OperationBudget.LOAD_UPDATE_COST * unavailableLinks.cardinality());
    BitSet links = routing.findUnroutedLinks();
    if (!topology.getBundles().isEmpty()) {
      IntStream.range(topology.getHostLinkCount(), topology.getLinkCount())
          .filter(states.isOutOfService())
          .forEach(links::set);
    }
    unavailableLinks.stream()
        .takeWhile(topology::isHostLink)
        .flatMap(link -> Arrays.stream(topology.listRedundantLinks(link)))
        .filter(states.isOutOfService())
        .forEach(links::set);
    return links;
  }

  /**
   * Any sibling that nothing shows may be down. The drain must be safe if they all are, and if the
   * slowest one alone carries the bundle's traffic.
   */
  private Advice assessWithUnreportedSiblings(int link) {
    Outages outages =
        getSharedState()
            .outages
            .addAbsentLinks(
                Arrays.stream(topology.listRedundantLinks(link))
                    .filter(cable -> topology.isHostLink(cable))
                    .filter(states.isOutOfService())
                    .toArray());
    int[] siblings =
        listUnreportedSiblings(link)
            .filter(cable -> !outages.lostLinks.get(cable))
            .boxed()
            .sorted(Comparator.comparingDouble(cable -> loads.getSpeedGbps(2 * cable)))
            .mapToInt(Integer::intValue)
            .toArray();
    Advice advice =
        assessWithout(link, outages.addAbsentLinks(Arrays.stream(siblings).skip(1).toArray()));
    if (siblings.length > 0 && (advice.isSafe() || siblings.length > 1)) {
      advice = advice.isSafe() ? assessWithout(link, outages.addAbsentLinks(siblings)) : advice;
      if (!advice.isSafe()) {
        return Advice.createUnknown(
            "No record or port counter shows that its sibling %s works, so that does not count. %s"
                .formatted(topology.getLinkId(siblings[siblings.length - 1]), advice.reason()));
      }
    }
    return advice.isSafe()
        ? findFaultyRemainder(link, outages).or(() -> findAwaitedExport(link)).orElse(advice)
        : advice;
  }

  /** The other cables of a multihomed host lead to other exporters. */
  private Optional<Advice> findAwaitedExport(int link) {
    return routing.isRoutedEitherWay(link)
            && IntStream.concat(
                    IntStream.of(link), Arrays.stream(topology.listRedundantLinks(link)))
                .anyMatch(loads.measurements::isAwaitingExport)
        ? Optional.of(
            new Advice(
                Advice.Result.AWAITING_EXPORT,
                "Its load is not known yet, because the exporters have not been observed for a whole active timeout."))
        : Optional.empty();
  }

  private IntStream listUnreportedSiblings(int link) {
    return Arrays.stream(topology.listRedundantLinks(link))
        .filter(cable -> cable != link && isUnreported(cable));
  }

  private boolean isUnreported(int cable) {
    return states.findProof().apply(cable) == Proof.BUNDLE;
  }

  private Advice assessWithout(int link, Outages outages) {
    budget.spendOperations(outages.unavailableLinks.size() / 256);
    Optional<Advice> routeAdvice = createRouteCheck(link, outages.unavailableLinks).assessRoutes();
    if (routeAdvice.isPresent()) {
      return routeAdvice.get();
    }
    Advice advice =
        checkCapacity(link, getSharedState().projectWithoutUnavailable(outages.unavailableLinks));
    return !advice.isSafe()
        ? advice
        : findLostPath(link, outages)
            .or(() -> findRemainingOverload(link, outages))
            .or(() -> findUnseenSibling(link, outages.unavailableLinks))
            .orElse(advice);
  }

  private DrainSafety createRouteCheck(int link, BitSet unavailableLinks) {
    budget.spendOperations(DrainSafety.estimateOperationCount(routing, link));
    return new DrainSafety(
        routing,
        link,
        other -> {
          budget.spendOperations(4 * LINK_VISIT_COST);
          return unavailableLinks.get(other);
        });
  }

  private Advice checkCapacity(int link, LoadProjection projection) {
    return new CapacityCheck(projection, link, this::isUnreported)
        .assessRemoval(createRouteCheck(link, projection.unavailableLinks).describeRemainder());
  }

  /**
   * A link that is no spare capacity may still stay in service, and a hash then gives it its share
   * whatever its speed. A bundle even keeps its whole traffic while one member works. The drain
   * must therefore also be safe if any one parallel link stays, and if all such links do.
   */
  private Optional<Advice> findRemainingOverload(int link, Outages outages) {
    BitSet uncertainLinks = (BitSet) outages.unavailableLinks.clone();
    uncertainLinks.andNot(outages.absentLinks);
    uncertainLinks.clear(link);
    if (uncertainLinks.isEmpty()) {
      return Optional.empty();
    }
    for (int egress : loads.listParallelLinks(link)) {
      if (uncertainLinks.get(egress >> 1)) {
        BitSet otherLinks = (BitSet) outages.unavailableLinks.clone();
        otherLinks.clear(egress >> 1);
        Optional<Advice> overload =
            findOverload(
                link,
                getSharedState().projectWithoutUnavailable(otherLinks),
                topology.getLinkId(egress >> 1));
        if (overload.isPresent()) {
          return overload;
        }
      }
    }
    return findOverload(
        link,
        getSharedState().projectWithoutAbsent(outages.absentLinks),
        "The links that are no spare capacity");
  }

  /** {@code subject} names the links that stay in service. */
  private Optional<Advice> findOverload(int link, LoadProjection projection, String subject) {
    return Optional.of(checkCapacity(link, projection))
        .filter(advice -> advice.result() == Advice.Result.UNSAFE)
        .map(advice -> new Advice(false, subject + " may stay in service. " + advice.reason()));
  }

  /**
   * A bundle keeps its traffic while any member is in service, so a drain must not leave it to
   * members that may be faulty. In the worst case, those stay and all other unavailable ones go. An
   * impaired link may leave its traffic to another, or neither could ever be drained.
   */
  private Optional<Advice> findFaultyRemainder(int link, Outages outages) {
    int[] siblings =
        Arrays.stream(topology.listRedundantLinks(link))
            .filter(cable -> cable != link && !outages.absentLinks.get(cable))
            .filter(cable -> !outages.unavailableLinks.get(cable) || states.mayBeFaulty(cable))
            .toArray();
    if (!Arrays.stream(siblings).allMatch(states::mayBeFaulty)) {
      return Optional.empty();
    }
    OptionalInt impairedSibling =
        Arrays.stream(siblings).filter(states.impairedLinks()::get).findFirst();
    if (impairedSibling.isPresent() && !states.impairedLinks().get(link)) {
      return Optional.of(
          new Advice(
              false,
              "Its traffic would move to its impaired sibling %s. Drain that first."
                  .formatted(topology.getLinkId(impairedSibling.getAsInt()))));
    }
    return Arrays.stream(siblings)
        .filter(states.unobservedLinks()::get)
        .mapToObj(
            cable ->
                new Advice(
                    false,
                    "Its traffic would move to its sibling %s, which is not monitored and whose port is not reported down."
                        .formatted(topology.getLinkId(cable))))
        .findFirst();
  }

  /**
   * Returns the sets of links that a path must be able to avoid. A rack that only uncertain links
   * reach may still have traffic, so the second and third sets leave it those links.
   */
  private IntPredicate[] listExclusions(Outages outages) {
    IntPredicate isAvoidable =
        other ->
            outages.lostLinks.get(other)
                || (outages.unavailableLinks.get(other)
                    && Arrays.stream(loads.listLinks(topology.getSourceDevice(2 * other), 1))
                        .anyMatch(uplink -> !outages.unavailableLinks.get(uplink >> 1)));
    return new IntPredicate[] {outages.unavailableLinks::get, isAvoidable, outages.lostLinks::get};
  }

  private Optional<Advice> findLostPath(int link, Outages outages) {
    IntPredicate[] exclusions = listExclusions(outages);
    return IntStream.range(0, exclusions.length)
        .flatMap(
            index -> getSharedState().paths[index].findLostRack(link, exclusions[index]).stream())
        .mapToObj(
            rack ->
                new Advice(
                    false,
                    "%s would keep no healthy path to %s, given the other drains and faults."
                        .formatted(
                            topology.getDeviceName(topology.getSourceDevice(2 * link)),
                            topology.getDeviceName(rack))))
        .findFirst();
  }

  private Optional<Advice> findUnseenSibling(int link, BitSet unavailableLinks) {
    return Arrays.stream(topology.listRedundantLinks(link))
        .filter(cable -> cable != link && !unavailableLinks.get(cable))
        .filter(cable -> states.findProof().apply(cable) == Proof.NONE)
        .mapToObj(
            cable ->
                Advice.createUnknown(
                    "No record or port counter of the latest window shows that its sibling %s works."
                        .formatted(topology.getLinkId(cable))))
        .findFirst();
  }
}
