package io.waveline.detector;

import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.drain.Drain;
import io.waveline.window.drain.DrainObservation;
import io.waveline.window.drain.DrainObservation.Safety;
import io.waveline.window.drain.DrainObservation.Service;
import io.waveline.window.drain.DrainQuery;
import io.waveline.window.drain.DrainTraffic;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.LinkExplanation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Observes the open drains in a concluded window. It changes nothing of the detector's state. */
final class DrainObserver {
  /** With the three windows of a drain's transition, these are the six that end an alarm. */
  static final int MIN_QUIET_WINDOW_COUNT = 4;

  private final Observation observation;
  private final Topology topology;
  private final Lifecycle lifecycle;
  private final AlarmAnnotator annotator;
  private final CableUse cables;
  private final IntToLongFunction getOnsetMs;
  private final Detection detection;

  /** {@code detection} is the result of {@code annotator}. {@code getOnsetMs} takes any link. */
  DrainObserver(
      Observation observation,
      Lifecycle lifecycle,
      AlarmAnnotator annotator,
      CableUse cables,
      IntToLongFunction getOnsetMs,
      Detection detection) {
    this.getOnsetMs = getOnsetMs;
    this.cables = cables;
    this.observation = observation;
    this.lifecycle = lifecycle;
    this.annotator = annotator;
    this.detection = detection;
    topology = observation.getTopology();
  }

  /** {@code scheduled} is the maintenance that begins while a new grant would be valid. */
  List<DrainObservation> observeDrains(List<DrainQuery> queries, WindowMaintenance scheduled) {
    int[] links = queries.stream().mapToInt(query -> query.target().findLink(topology)).toArray();
    ReservedLinks reservedLinks = annotator.getReservedLinks();
    reservedLinks.resetReservations(scheduled.resolveLinks(topology).listLinks());
    BitSet openLinks = new BitSet();
    Optional<Safety> objection = Optional.empty();
    for (int index = 0; index < links.length; index++) {
      DrainQuery query = queries.get(index);
      if (!query.isPending() && links[index] != Topology.NONE) {
        reservedLinks.reserveLink(links[index]);
        openLinks.set(links[index], query.state().isOpen() || openLinks.get(links[index]));
      } else if (!query.isPending()) {
        objection =
            Optional.of(
                new Safety(
                    false,
                    "The link of drain %s has left the inventory, so it cannot be counted. Release that drain first."
                        .formatted(query.id())));
      }
    }
    List<@Nullable Safety> safeties = new ArrayList<>();
    for (int index = 0; index < links.length; index++) {
      int link = links[index];
      Safety safety =
          queries.get(index).isPending() && link != Topology.NONE
              ? objection.orElseGet(() -> assessRequest(link, openLinks))
              : null;
      if (safety != null && safety.isSafe()) {
        reservedLinks.reserveLink(link);
        openLinks.set(link);
      }
      safeties.add(safety);
    }

    DrainTrafficCounter counter =
        new DrainTrafficCounter(observation, lifecycle.listEvidence(), annotator::isNamed, links);
    List<DrainObservation> observations = new ArrayList<>();
    for (int index = 0; index < links.length; index++) {
      DrainQuery query = queries.get(index);
      observations.add(
          links[index] == Topology.NONE
              ? observeRemovedLink(query)
              : observeLink(query, links[index], counter, safeties.get(index)));
    }
    if (observations.isEmpty()) {
      observations.add(DrainObservation.NO_DRAIN);
    }
    observations.set(0, observations.getFirst().withObjections(findObjections(objection)));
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
                annotator.isNamed(link),
                isFaultConfirmed(topology.getLinkId(link)),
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
            .filter(event -> !annotator.isNamed(event.link))
            .filter(
                event ->
                    (annotator.isCongested(event.link)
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
    return detection.details().links().stream()
        .anyMatch(
            explanation ->
                explanation.link().equals(topology.getLinkId(link))
                    && explanation.status() != LinkExplanation.Status.EXPLAINED);
  }

  /** Assesses again, with the reservations, each link that the verdict calls safe to drain. */
  private Map<String, String> findObjections(Optional<Safety> commonObjection) {
    Map<String, String> reasonByLink = new TreeMap<>();
    Stream.concat(
            detection.details().links().stream()
                .filter(explanation -> Boolean.TRUE.equals(explanation.safeToDrain()))
                .map(LinkExplanation::link),
            detection.alarmChanges().stream()
                .filter(change -> Boolean.TRUE.equals(change.safeToDrain()))
                .map(AlarmChange::link))
        .distinct()
        .forEach(
            linkId -> {
              Safety safety =
                  commonObjection.orElseGet(() -> assessSafety(topology.findLink(linkId)));
              if (!safety.isSafe()) {
                reasonByLink.put(linkId, safety.reason());
              }
            });
    return reasonByLink;
  }

  private static DrainObservation observeRemovedLink(DrainQuery query) {
    return new DrainObservation(
        query.id(),
        Service.NOT_IN_INVENTORY,
        /* isNamed= */ false,
        /* isFaultConfirmed= */ false,
        DrainTraffic.ZERO,
        List.of(),
        query.isPending() ? new Safety(false, "The link is no longer in the inventory.") : null);
  }

  private Safety assessRequest(int link, BitSet openLinks) {
    return openLinks.get(link)
        ? new Safety(false, "Another drain of this cable is open.")
        : assessSafety(link);
  }

  private Safety assessSafety(int link) {
    DrainSafety.Advice advice = annotator.getReservedLinks().assessDrain(link);
    if (advice.isSafe()
        && annotator.isNamed(link)
        && observation.isRouted(link)
        && lifecycle.isPositionUnverified(link)) {
      return new Safety(
          false,
          "The fault may be on a parallel link. Check the order of next hops, and set ecmp_verified.");
    }
    return new Safety(
        advice.isSafe(), advice.reason(), advice.isConclusive() && annotator.isLoadKnown(link));
  }

  private boolean isFaultConfirmed(String linkId) {
    return detection.findings().confirmedAlarms().contains(linkId)
        || detection.alarmChanges().stream()
            .anyMatch(change -> change.reason() == null && change.link().equals(linkId));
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
      return query.state() != Drain.State.GRANTED || isFaultConfirmed(topology.getLinkId(link))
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
