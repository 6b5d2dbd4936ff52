package io.waveline.detector.drains;

import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.drain.state.CableRecords;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainObservation.Safety;
import io.waveline.drain.state.DrainObservation.Service;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainTraffic;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.LinkExplanation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Observes the open drains in a concluded window. It changes nothing of the detector's state. */
public final class DrainObserver {
  private final Observation observation;
  private final Topology topology;
  private final Lifecycle lifecycle;
  private final AssessmentInputs inputs;
  private final CounterMap statistics;
  private final SwitchEvidence switches;
  private final IntToLongFunction getOnsetMs;
  private final List<LinkExplanation> explanations;
  private final Set<String> confirmedLinks;

  /**
   * @param getOnsetMs takes any link
   * @param confirmedLinks those whose alarm the window raises or confirms
   */
  public DrainObserver(
      Observation observation,
      Lifecycle lifecycle,
      AssessmentInputs inputs,
      CounterMap statistics,
      SwitchEvidence switches,
      IntToLongFunction getOnsetMs,
      List<LinkExplanation> explanations,
      Set<String> confirmedLinks) {
    this.getOnsetMs = getOnsetMs;
    this.statistics = statistics;
    this.switches = switches;
    this.observation = observation;
    this.lifecycle = lifecycle;
    this.inputs = inputs;
    this.explanations = explanations;
    this.confirmedLinks = confirmedLinks;
    topology = observation.getTopology();
  }

  /** {@code safetyById} has the assessments of the pending drains. */
  public List<DrainObservation> observeDrains(
      List<DrainQuery> queries, Map<String, Safety> safetyById) {
    int[] links = queries.stream().mapToInt(query -> query.target().findLink(topology)).toArray();
    DrainTrafficCounter counter =
        new DrainTrafficCounter(observation, lifecycle.listEvidence(), inputs::isNamed, links);
    List<DrainObservation> observations = new ArrayList<>();
    for (int index = 0; index < links.length; index++) {
      DrainQuery query = queries.get(index);
      Safety safety = safetyById.get(query.id());
      observations.add(
          links[index] == Topology.NONE
              ? observeRemovedLink(query, safety)
              : observeLink(query, links[index], counter, safety));
    }
    return observations;
  }

  private DrainObservation observeLink(
      DrainQuery query, int link, DrainTrafficCounter counter, @Nullable Safety safety) {
    List<String> knownFaults = counter.listKnownFaults(link).mapToObj(topology::getLinkId).toList();
    // A return is compared with healthy links, and not with the time of the request.
    List<String> ignoredLinks =
        query.state() == Drain.State.RETURNED
            ? knownFaults
            : Objects.requireNonNullElse(query.ignoredLinks(), knownFaults);
    long grantedMs = Objects.requireNonNullElse(query.grantedMs(), Long.MAX_VALUE);
    DrainTraffic traffic = counter.countTraffic(link, ignoredLinks);
    if (isDisturbed(query.state(), link, grantedMs, counter, traffic)) {
      traffic = DrainTraffic.UNCOUNTED_WINDOW;
    }
    CableRecords records = countCableRecords(link);
    DrainObservation result =
        new DrainObservation(
                query.id(),
                observeService(link, grantedMs, records),
                inputs.isNamed(link),
                confirmedLinks.contains(topology.getLinkId(link)),
                traffic,
                ignoredLinks,
                safety)
            .withCableRecords(records)
            .withLocation(lifecycle.isLocated(link, counter.listReplacements(link)));
    boolean hasLaterFault =
        lifecycle.listEvidence().stream()
            .filter(evidence -> getOnsetMs.applyAsLong(evidence.link) > grantedMs)
            .map(evidence -> topology.getLinkId(evidence.link))
            .anyMatch(fault -> knownFaults.contains(fault) && !ignoredLinks.contains(fault));
    return hasLaterFault ? result.withLaterFault(true) : result;
  }

  /**
   * Returns whether an event that is no fault, such as an incast or a slow service, slows the flows
   * by which a drain or a return is judged. A drain cannot cause one at a host, but it can congest
   * other links, so only their congestion after the return counts as such an event.
   */
  private boolean isDisturbed(
      Drain.State state,
      int link,
      long grantedMs,
      DrainTrafficCounter counter,
      DrainTraffic traffic) {
    boolean isReturned = state == Drain.State.RETURNED;
    if (!isReturned && state != Drain.State.DRAINED) {
      return false;
    }
    BitSet judgedLinks = new BitSet();
    (isReturned ? IntStream.of(link) : counter.listReplacements(link)).forEach(judgedLinks::set);
    Stream<WindowEvidence> events =
        lifecycle.listEvidence().stream()
            .filter(event -> !inputs.isNamed(event.link))
            .filter(
                event ->
                    (inputs.isCongested(event.link)
                            && (isReturned || topology.isHostLink(event.link)))
                        || (topology.isHostLink(event.link)
                            && event.link != link
                            && isOwnCause(event.link)
                            && getOnsetMs.applyAsLong(event.link) > grantedMs));
    return DrainTrafficCounter.countSlowFlows(events, judgedLinks)
        > DrainTrafficCounter.MAX_AMBIGUOUS_SHARE
            * (isReturned ? traffic.link() : traffic.replacements()).recordCount();
  }

  /**
   * Returns whether the verdict reports {@code link}, and no other link explains its slow flows.
   */
  private boolean isOwnCause(int link) {
    return explanations.stream()
        .anyMatch(
            explanation ->
                explanation.link().equals(topology.getLinkId(link))
                    && explanation.status() != LinkExplanation.Status.EXPLAINED
                    && explanation.status() != LinkExplanation.Status.WATCHED);
  }

  private static DrainObservation observeRemovedLink(DrainQuery query, @Nullable Safety safety) {
    return new DrainObservation(
        query.id(),
        Service.NOT_IN_INVENTORY,
        /* isNamed= */ false,
        /* isFaultConfirmed= */ false,
        DrainTraffic.ZERO,
        List.of(),
        safety);
  }

  /**
   * Returns the records that name {@code link} and its siblings. A switch of a multihomed host can
   * send toward a cable that the host does not use, so only what the host sends counts there.
   */
  private CableRecords countCableRecords(int link) {
    int[] cables = topology.isRedundantLink(link) ? topology.listRedundantLinks(link) : new int[0];
    if (cables.length == 0
        || Arrays.stream(cables)
            .anyMatch(
                cable ->
                    !observation.coverage().isCovered(cable)
                        || observation.unknownRoutes().containsLink(cable))) {
      return CableRecords.NONE;
    }
    boolean isBundle =
        Arrays.stream(cables).map(cable -> topology.getTargetDevice(2 * cable)).distinct().count()
            == 1;
    List<CableRecords.Direction> directions = new ArrayList<>();
    for (int direction = 0; direction < (isBundle ? 2 : 1); direction++) {
      long ownCount = statistics.get(Statistic.NAMED_CABLE.getKey(2 * link + direction));
      long totalCount = 0;
      for (int cable : cables) {
        totalCount += statistics.get(Statistic.NAMED_CABLE.getKey(2 * cable + direction));
      }
      directions.add(
          new CableRecords.Direction((double) ownCount, (double) (totalCount - ownCount)));
    }
    return new CableRecords(directions);
  }

  /** Each source can only add a statement, so the loss of one never changes a drain's state. */
  private Service observeService(int link, long grantedMs, CableRecords records) {
    boolean hasKnownRoutes = !observation.unknownRoutes().containsLink(link);
    if (hasKnownRoutes && observation.context().routing().isDrained(link)) {
      return Service.OUT_OF_SERVICE;
    }
    if (!topology.isRedundantLink(link)) {
      return hasKnownRoutes ? Service.IN_SERVICE : Service.UNKNOWN;
    }
    if (switches.hasPortOutOfService(link, topology)) {
      return Service.OUT_OF_SERVICE;
    }
    // A port that is up says nothing about routes that avoid its bundle.
    return records.showsTraffic()
            || (hasKnownRoutes && switches.hasPortReturnedSince(link, topology, grantedMs))
        ? Service.IN_SERVICE
        : Service.UNKNOWN;
  }
}
