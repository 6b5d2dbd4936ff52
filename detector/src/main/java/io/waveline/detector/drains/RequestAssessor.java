package io.waveline.detector.drains;

import io.waveline.detector.budget.Stage;
import io.waveline.drain.Advice;
import io.waveline.drain.DrainAssessor;
import io.waveline.drain.OperationBudget;
import io.waveline.drain.Reservations;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainQuery;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Assesses links with the granted drains and the scheduled maintenance counted. */
public final class RequestAssessor {
  /** Requests are assessed after the window's commit, and each grant renews the projections. */
  private static final long MAX_REQUEST_OPERATION_COUNT = 400_000_000;

  private final AssessmentInputs inputs;
  private final Topology topology;
  private final IntPredicate isPositionUnverified;

  /**
   * The assessments of one window.
   *
   * @param safetyById for each pending drain. It counts the earlier ones that are safe
   * @param adviceByLink counts all of those
   */
  public record Decisions(Map<String, Safety> safetyById, Map<String, Safety> adviceByLink) {}

  /** {@code isPositionUnverified} selects the links whose fault may be that of a parallel link. */
  public RequestAssessor(AssessmentInputs inputs, IntPredicate isPositionUnverified) {
    this.inputs = inputs;
    this.isPositionUnverified = isPositionUnverified;
    topology = inputs.getRouting().getTopology();
  }

  /** The drains that are counted so far. */
  private final class CountedDrains {
    private final BitSet openLinks = new BitSet();
    private Reservations reservations = Reservations.createEmpty();
    private DrainAssessor assessor;
    private @Nullable Safety commonRefusal;

    CountedDrains(List<DrainQuery> queries, WindowMaintenance scheduled, long maxOperationCount) {
      scheduled.resolveLinks(topology).listLinks().forEach(reservations.scheduledLinks()::set);
      assessor =
          inputs
              .createAssessor(new OperationBudget(maxOperationCount))
              .withReservations(reservations);
      for (DrainQuery query : queries) {
        int link = query.target().findLink(topology);
        if (!query.isPending() && link != Topology.NONE) {
          addDrain(link, query.state().isOpen());
        } else if (!query.isPending()) {
          commonRefusal =
              new Safety(
                  false,
                  "The link of drain %s has left the inventory, so it cannot be counted. Release that drain first."
                      .formatted(query.id()));
        }
      }
    }

    void addDrain(int link, boolean isOpen) {
      reservations = reservations.addDrainedLink(link);
      assessor = assessor.withReservations(reservations);
      openLinks.set(link, isOpen || openLinks.get(link));
    }

    Safety assessRequest(int link) {
      if (link == Topology.NONE) {
        return new Safety(false, "The link is no longer in the inventory.");
      }
      return commonRefusal == null && openLinks.get(link)
          ? new Safety(false, "Another drain of this cable is open.")
          : assessLink(link);
    }

    Safety assessLink(int link) {
      if (commonRefusal != null) {
        return commonRefusal;
      }
      Advice advice = assessor.assessDrain(link);
      boolean isAwaitingExport = advice.result() == Advice.Result.AWAITING_EXPORT;
      if ((advice.isSafe() || isAwaitingExport)
          && inputs.isNamed(link)
          && inputs.getRouting().isRoutedEitherWay(link)
          && isPositionUnverified.test(link)) {
        return new Safety(
            false,
            "The fault may be on a parallel link. Check the order of next hops, and set ecmp_verified.");
      }
      return new Safety(
          advice.isSafe(),
          advice.reason(),
          advice.isConclusive() && inputs.getLoads().isKnown(link),
          isAwaitingExport ? true : null);
    }

    Map<String, Safety> assessLinks(List<String> linkIds) {
      Map<String, Safety> safetyByLink = new TreeMap<>();
      linkIds.forEach(id -> safetyByLink.put(id, assessLink(topology.findLink(id))));
      return safetyByLink;
    }
  }

  /** Decides the pending drains in their order, and then assesses {@code advisedLinks} again. */
  public Decisions decideRequests(
      List<DrainQuery> queries, WindowMaintenance scheduled, List<String> advisedLinks) {
    CountedDrains drains = new CountedDrains(queries, scheduled, MAX_REQUEST_OPERATION_COUNT);
    Map<String, Safety> safetyById = new HashMap<>();
    for (DrainQuery query : queries.stream().filter(DrainQuery::isPending).toList()) {
      int link = query.target().findLink(topology);
      Safety safety = drains.assessRequest(link);
      if (safety.isSafe()) {
        drains.addDrain(link, true);
      }
      safetyById.put(query.id(), safety);
    }
    return new Decisions(safetyById, drains.assessLinks(advisedLinks));
  }

  /** Decides no request, so every pending drain counts as granted. */
  public Map<String, Safety> assessNewAlarms(
      List<DrainQuery> queries, WindowMaintenance scheduled, List<String> alarmedLinks) {
    CountedDrains drains =
        new CountedDrains(queries, scheduled, Stage.DRAIN_ADVICE.maxOperationCount);
    queries.stream()
        .filter(DrainQuery::isPending)
        .mapToInt(query -> query.target().findLink(topology))
        .filter(link -> link != Topology.NONE)
        .forEach(link -> drains.addDrain(link, true));
    return drains.assessLinks(alarmedLinks);
  }
}
