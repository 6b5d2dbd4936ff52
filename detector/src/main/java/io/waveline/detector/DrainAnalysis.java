package io.waveline.detector;

import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.drains.AssessmentInputs;
import io.waveline.detector.drains.CableUse;
import io.waveline.detector.drains.DrainAdvisor;
import io.waveline.detector.drains.DrainObserver;
import io.waveline.detector.drains.DrainWindow;
import io.waveline.detector.drains.LoadPass;
import io.waveline.detector.drains.LoadRequests;
import io.waveline.detector.drains.RequestAssessor;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.links.FetchedLinks;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.LinkExplanation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of one window's step that concerns drains: the advice of its verdict, and afterwards the
 * requests and the open drains. One thread at a time.
 */
public final class DrainAnalysis {
  private List<DrainQuery> expectedQueries = List.of();
  private WindowMaintenance expectedMaintenance = WindowMaintenance.NONE;

  /** Absent for an incomplete window, and during the warm-up. */
  private @Nullable ConcludedWindow concluded;

  private record ConcludedWindow(
      Topology topology,
      Detection detection,
      FetchedLinks rows,
      RequestAssessor requests,
      DrainObserver observer) {}

  /**
   * Makes the partitions send the rows of these links, if it precedes the evidence round. The
   * verdict does not depend on it.
   */
  public void expectDrains(List<DrainQuery> queries, WindowMaintenance scheduled) {
    expectedQueries = queries;
    expectedMaintenance = scheduled;
  }

  /** Returns the links whose counts {@link #observeDrains} will read. */
  IntStream listObservedLinks(Topology topology) {
    return expectedQueries.stream().flatMapToInt(query -> listObservedLinks(query, topology));
  }

  private static IntStream listObservedLinks(DrainQuery query, Topology topology) {
    int link = query.target().findLink(topology);
    return link == Topology.NONE
        ? IntStream.empty()
        : topology.listLinks(topology.getSourceDevice(2 * link));
  }

  /** Returns the request to the {@link LoadPass} of each partition. */
  List<byte[]> createLoadRequests(
      WindowScope scope, Observation observation, CounterMap statistics, BitSet candidateLinks) {
    Topology topology = observation.getTopology();
    Watchlist watchlist = scope.getState().watchlist();
    BitSet impairedLinks = watchlist.getAdvisories().findNamedLinks(topology);
    watchlist.listOpenAlarms().alarms().forEach(alarm -> impairedLinks.set(alarm.link()));
    BitSet requestedLinks = new BitSet();
    IntStream.concat(
            expectedQueries.stream().mapToInt(query -> query.target().findLink(topology)),
            expectedMaintenance.resolveLinks(topology).listLinks())
        .filter(link -> link != Topology.NONE)
        .forEach(requestedLinks::set);
    return new LoadRequests(observation, statistics, scope.getState().outsideLoad())
        .encodeRequests(scope.getLayout(), impairedLinks, candidateLinks, requestedLinks);
  }

  /** Returns {@code detection} with drain advice. */
  Detection annotateDetection(Detection detection, DrainWindow window, FetchedLinks rows) {
    Observation observation = window.observation();
    Lifecycle lifecycle = window.lifecycle();
    Watchlist watchlist = window.watchlist();
    Topology topology = observation.getTopology();
    CableUse cables = new CableUse(observation, window.statistics(), window.upLinks());
    AssessmentInputs inputs =
        new AssessmentInputs(
            window, cables, detection.advisoryChanges(), detection.findings(), detection.details());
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
              rows,
              new RequestAssessor(inputs.withRequestedRows(), lifecycle::isPositionUnverified),
              new DrainObserver(
                  observation,
                  lifecycle,
                  inputs,
                  window.statistics(),
                  watchlist.switches,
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
    ConcludedWindow window = concluded;
    List<DrainQuery> observedQueries =
        queries.stream().filter(query -> hasRows(query, window)).toList();
    List<String> advisedLinks =
        Stream.concat(
                listSafeAlarms().stream().map(DrainTarget::link),
                concluded.detection.details().links().stream()
                    .filter(explanation -> Boolean.TRUE.equals(explanation.safeToDrain()))
                    .map(LinkExplanation::link))
            .distinct()
            .toList();
    RequestAssessor.Decisions decisions =
        concluded.requests.decideRequests(
            queries.stream().filter(query -> !query.isPending() || hasRows(query, window)).toList(),
            scheduled,
            advisedLinks);
    List<DrainObservation> observations =
        new ArrayList<>(
            observedQueries.isEmpty()
                ? List.of(DrainObservation.NO_DRAIN)
                : concluded.observer.observeDrains(observedQueries, decisions.safetyById()));
    observations.set(
        0, observations.getFirst().withObjections(selectReasons(decisions.adviceByLink(), false)));
    return new DrainReport(observations, selectReasons(decisions.adviceByLink(), true));
  }

  /** A drain that {@link #expectDrains} did not have is left to the next window. */
  private static boolean hasRows(DrainQuery query, ConcludedWindow window) {
    BitSet links = new BitSet();
    listObservedLinks(query, window.topology).forEach(links::set);
    return window.rows.findAbsentLinks(links).isEmpty();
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
