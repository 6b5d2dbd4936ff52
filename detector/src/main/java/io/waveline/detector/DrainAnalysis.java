package io.waveline.detector;

import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.drains.AssessmentInputs;
import io.waveline.detector.drains.CableUse;
import io.waveline.detector.drains.DrainAdvisor;
import io.waveline.detector.drains.DrainLoads;
import io.waveline.detector.drains.DrainObserver;
import io.waveline.detector.drains.OutsideLoad;
import io.waveline.detector.drains.RecentLoads;
import io.waveline.detector.drains.RequestAssessor;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.OutsideFlows;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.LinkExplanation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of one window's step that concerns drains: load history, advice and observations. */
public final class DrainAnalysis {
  private final OutsideLoad outsideLoad;
  private final RecentLoads recentLoads;

  /** Absent for an incomplete window, and during the warm-up. */
  private @Nullable ConcludedWindow concluded;

  private record ConcludedWindow(
      Topology topology, Detection detection, RequestAssessor requests, DrainObserver observer) {}

  DrainAnalysis(Checkpoint previous, WindowContext context) {
    outsideLoad = OutsideLoad.readFrom(previous);
    recentLoads = RecentLoads.readFrom(previous, context);
  }

  void writeTo(Checkpoint checkpoint) {
    outsideLoad.writeTo(checkpoint);
    recentLoads.writeTo(checkpoint);
  }

  /** Adds the count round's flows with an address outside the inventory, and returns their load. */
  OutsideFlows addOutsideFlows(WindowContext context, CounterMap statistics, boolean isComplete) {
    outsideLoad.addWindow(statistics, context.topology(), isComplete);
    return new OutsideFlows(
        context.routing(),
        statistics,
        new PathlessLoad(
            context.routing(),
            outsideLoad.estimateBytes(context.topology(), false, false),
            outsideLoad.estimateBytes(context.topology(), true, false)));
  }

  /**
   * Learns the window's loads, and returns {@code detection} with drain advice.
   *
   * @param upLinks the links whose port counters of this window show a working port
   */
  Detection annotateDetection(
      Detection detection,
      Observation observation,
      CounterMap statistics,
      Lifecycle lifecycle,
      Watchlist watchlist,
      BitSet upLinks) {
    Topology topology = observation.getTopology();
    CableUse cables = new CableUse(observation, statistics, upLinks);
    BitSet impairedLinks =
        AssessmentInputs.findImpairedLinks(
            topology, lifecycle, watchlist, detection.advisoryChanges());
    AssessmentInputs inputs =
        new AssessmentInputs(
            observation.context().routing(),
            new DrainLoads(
                observation,
                statistics,
                outsideLoad,
                recentLoads,
                lifecycle.listImpairedLinks(),
                AssessmentInputs.findCongestedLinks(
                    topology, detection.findings(), detection.details())),
            AssessmentInputs.describeStates(
                observation, lifecycle, watchlist, cables, impairedLinks));
    DrainAdvisor advisor =
        new DrainAdvisor(
            observation.context(),
            inputs,
            detection.alarmChanges(),
            detection.details().links(),
            observation.budget());
    Detection result =
        new Detection(
            advisor.annotateAlarms(detection.alarmChanges()),
            detection.advisoryChanges(),
            detection.findings(),
            detection
                .details()
                .withLinks(advisor.getExplanations())
                .withWork(observation.budget().listWork()));
    if (observation.coverage().isComplete() && !observation.isWarmingUp()) {
      concluded =
          new ConcludedWindow(
              topology,
              result,
              new RequestAssessor(inputs, lifecycle::isPositionUnverified),
              new DrainObserver(
                  observation,
                  lifecycle,
                  inputs,
                  cables,
                  link -> getOnsetMs(watchlist, link),
                  result.details().links(),
                  findConfirmedLinks(result)));
    }
    return result;
  }

  /**
   * Returns, by new alarm that the verdict calls safe to drain, why it is not once {@code queries}
   * and {@code scheduled} are counted. It follows the last round.
   */
  public Map<String, String> findAlarmObjections(
      List<DrainQuery> queries, WindowMaintenance scheduled) {
    return concluded == null || (queries.isEmpty() && scheduled.isEmpty())
        ? Map.of()
        : selectReasons(
            concluded.requests.assessNewAlarms(
                queries, scheduled, listSafeAlarms().stream().map(DrainTarget::link).toList()),
            false);
  }

  /**
   * Decides the requests and observes the drains, after the last round. An incomplete window, or
   * one of the warm-up, observes nothing.
   *
   * @param scheduled the maintenance that begins while a new grant would be valid
   */
  public DrainReport observeDrains(List<DrainQuery> queries, WindowMaintenance scheduled) {
    if (concluded == null || (queries.isEmpty() && scheduled.isEmpty())) {
      return DrainReport.EMPTY;
    }
    List<String> advisedLinks =
        Stream.concat(
                listSafeAlarms().stream().map(DrainTarget::link),
                concluded.detection.details().links().stream()
                    .filter(explanation -> Boolean.TRUE.equals(explanation.safeToDrain()))
                    .map(LinkExplanation::link))
            .distinct()
            .toList();
    RequestAssessor.Decisions decisions =
        concluded.requests.decideRequests(queries, scheduled, advisedLinks);
    List<DrainObservation> observations =
        new ArrayList<>(
            queries.isEmpty()
                ? List.of(DrainObservation.NO_DRAIN)
                : concluded.observer.observeDrains(queries, decisions.safetyById()));
    observations.set(
        0, observations.getFirst().withObjections(selectReasons(decisions.adviceByLink(), false)));
    return new DrainReport(observations, selectReasons(decisions.adviceByLink(), true));
  }

  /** Returns the cables of the new alarms that the verdict calls safe to drain. */
  public List<DrainTarget> listSafeAlarms() {
    if (concluded == null) {
      return List.of();
    }
    Topology topology = concluded.topology;
    return concluded.detection.alarmChanges().stream()
        .filter(change -> Boolean.TRUE.equals(change.safeToDrain()))
        .map(change -> DrainTarget.of(topology, topology.findLink(change.link())))
        .toList();
  }

  private static Map<String, String> selectReasons(
      Map<String, Safety> safetyByLink, boolean isSafe) {
    Map<String, String> reasonByLink = new TreeMap<>();
    safetyByLink.forEach(
        (link, safety) -> {
          if (safety.isSafe() == isSafe) {
            reasonByLink.put(link, safety.reason());
          }
        });
    return reasonByLink;
  }

  private static Set<String> findConfirmedLinks(Detection detection) {
    Set<String> links = new HashSet<>(detection.findings().confirmedAlarms());
    detection.alarmChanges().stream()
        .filter(change -> change.reason() == null)
        .forEach(change -> links.add(change.link()));
    return links;
  }

  private static long getOnsetMs(Watchlist watchlist, int link) {
    return watchlist.containsLink(link)
        ? watchlist.getCandidate(link).getEpisode().getOnsetMs()
        : Episode.NO_TIME;
  }
}
