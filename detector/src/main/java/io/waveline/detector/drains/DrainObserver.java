package io.waveline.detector.drains;

import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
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
  /** With the three windows of a drain's transition, these are the six that end an alarm. */
  static final int MIN_QUIET_WINDOW_COUNT = 4;

  private final Observation observation;
  private final Topology topology;
  private final Lifecycle lifecycle;
  private final AssessmentInputs inputs;
  private final CableUse cables;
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
      CableUse cables,
      IntToLongFunction getOnsetMs,
      List<LinkExplanation> explanations,
      Set<String> confirmedLinks) {
    this.getOnsetMs = getOnsetMs;
    this.cables = cables;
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
    DrainObservation result =
        new DrainObservation(
                query.id(),
                observeService(query, link),
                inputs.isNamed(link),
                confirmedLinks.contains(topology.getLinkId(link)),
                traffic,
                ignoredLinks,
                safety)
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
                    && explanation.status() != LinkExplanation.Status.EXPLAINED);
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

  private Service observeService(DrainQuery query, int link) {
    if (observation.unknownRoutes().containsLink(link)) {
      return Service.UNKNOWN;
    }
    if (observation.context().routing().isDrained(link)) {
      return Service.OUT_OF_SERVICE;
    }
    if (!topology.isRedundantLink(link)) {
      return Service.IN_SERVICE;
    }
    Service service =
        lifecycle.isOutOfService(link) ? Service.OUT_OF_SERVICE : cables.observeService(link);
    if (service == Service.IN_SERVICE || query.isPending()) {
      return service;
    }
    // A blackhole in one direction leaves the records of the other, and a shutdown leaves none.
    if (cables.isSelectedMember(link) && hasBlockedFlows(link)) {
      return Service.IN_SERVICE;
    }
    // A blackhole leaves a cable without records too, so only its harm shows that it is in use.
    if (query.wasUnseenInService()
        && lifecycle.hasRecentlyHarmedFlows(link, MIN_QUIET_WINDOW_COUNT)) {
      return query.state() != Drain.State.GRANTED
              || confirmedLinks.contains(topology.getLinkId(link))
          ? Service.IN_SERVICE
          : Service.UNKNOWN;
    }
    if (query.mayBeStandby() && topology.isHostLink(link)) {
      return Service.UNKNOWN;
    }
    // A host that refuses connections has blocked flows too, so they do not prove a return.
    return cables.exceedsIdleShare(link, lifecycle.countBlockedFlows(link))
        ? Service.UNKNOWN
        : service;
  }

  /** Includes the siblings of {@code link}, to which the detector may attribute its flows. */
  private boolean hasBlockedFlows(int link) {
    return cables.exceedsIdleShare(
        link,
        Arrays.stream(topology.listRedundantLinks(link))
            .mapToDouble(lifecycle::countBlockedFlows)
            .reduce(0, Double::sum));
  }
}
