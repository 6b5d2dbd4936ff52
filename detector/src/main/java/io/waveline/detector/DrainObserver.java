package io.waveline.detector;

import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.forwarding.TransitSearch;
import io.waveline.window.drain.DrainObservation;
import io.waveline.window.drain.DrainObservation.Safety;
import io.waveline.window.drain.DrainObservation.Service;
import io.waveline.window.drain.DrainQuery;
import io.waveline.window.drain.DrainTraffic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Observes the open drains in a concluded window. It changes nothing of the detector's state. */
final class DrainObserver {
  /** An idle cable has less than this share of the records of its busiest sibling. */
  private static final double MAX_IDLE_SHARE = 0.05;

  /** The records of that sibling from which the lack of any is no chance. */
  private static final double MIN_ACTIVE_COUNT = 8;

  private final Observation observation;
  private final RoutingView routing;
  private final Topology topology;
  private final Lifecycle lifecycle;
  private final AlarmAnnotator annotator;
  private final Detection detection;
  private final TransitSearch transitSearch;

  /** {@code detection} is the result of {@code annotator}. */
  DrainObserver(
      Observation observation, Lifecycle lifecycle, AlarmAnnotator annotator, Detection detection) {
    this.observation = observation;
    this.lifecycle = lifecycle;
    this.annotator = annotator;
    this.detection = detection;
    routing = observation.context().routing();
    topology = observation.getTopology();
    transitSearch = new TransitSearch(routing);
  }

  List<DrainObservation> observeDrains(List<DrainQuery> queries) {
    int[] links = queries.stream().mapToInt(query -> query.target().findLink(topology)).toArray();
    ReservedLinks reservedLinks =
        new ReservedLinks(routing, annotator.getLoads(), this::isUnavailable);
    Optional<Safety> objection = Optional.empty();
    for (int index = 0; index < links.length; index++) {
      DrainQuery query = queries.get(index);
      if (!query.isPending() && links[index] != Topology.NONE) {
        reservedLinks.reserveLink(links[index]);
      } else if (!query.isPending()) {
        objection =
            Optional.of(
                new Safety(
                    false,
                    "The link of drain %s has left the inventory, so it cannot be counted. Release that drain first."
                        .formatted(query.id())));
      }
    }

    DrainTrafficCounter counter =
        new DrainTrafficCounter(observation, lifecycle.listEvidence(), annotator::isNamed, links);
    List<DrainObservation> observations = new ArrayList<>();
    for (int index = 0; index < links.length; index++) {
      DrainQuery query = queries.get(index);
      int link = links[index];
      if (link == Topology.NONE) {
        observations.add(observeRemovedLink(query));
        continue;
      }
      Safety safety =
          query.isPending() ? objection.orElseGet(() -> assessSafety(link, reservedLinks)) : null;
      if (safety != null && safety.isSafe()) {
        reservedLinks.reserveLink(link);
      }
      List<String> ignoredLinks =
          Objects.requireNonNullElseGet(
              query.ignoredLinks(),
              () -> counter.listKnownFaults(link).mapToObj(topology::getLinkId).toList());
      observations.add(
          new DrainObservation(
              query.id(),
              observeService(link),
              annotator.isNamed(link),
              isFaultConfirmed(topology.getLinkId(link)),
              counter.countTraffic(link, ignoredLinks),
              ignoredLinks,
              safety));
    }
    return observations;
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

  private Safety assessSafety(int link, ReservedLinks reservedLinks) {
    DrainSafety.Advice advice = reservedLinks.assessDrain(link);
    if (advice.isSafe()
        && annotator.isNamed(link)
        && observation.isRouted(link)
        && lifecycle.isPositionUnverified(link)) {
      return new Safety(
          false,
          "The fault may be on a parallel link. Check the order of next hops, and set ecmp_verified.");
    }
    return new Safety(advice.isSafe(), advice.reason(), annotator.getLoads().isKnown().test(link));
  }

  private boolean isUnavailable(int link) {
    return annotator.isImpaired(link)
        || !routing.isRouted(2 * link)
        || !routing.isRouted(2 * link + 1)
        || (topology.isRedundantLink(link) && observeCable(link) == Service.OUT_OF_SERVICE);
  }

  private boolean isFaultConfirmed(String linkId) {
    return detection.findings().confirmedAlarms().contains(linkId)
        || detection.alarmChanges().stream()
            .anyMatch(change -> change.reason() == null && change.link().equals(linkId));
  }

  private Service observeService(int link) {
    if (observation.unknownRoutes().containsLink(link)) {
      return Service.UNKNOWN;
    }
    if (transitSearch.isDrained(link)) {
      return Service.OUT_OF_SERVICE;
    }
    return topology.isRedundantLink(link) ? observeCable(link) : Service.IN_SERVICE;
  }

  /**
   * No route shows the drain of a bundle's member or of a host's link. Records that do not name the
   * cable count on all siblings alike, so only a difference between the counts shows its use.
   */
  private Service observeCable(int link) {
    if (lifecycle.isOutOfService(link)) {
      return Service.OUT_OF_SERVICE;
    }
    boolean isUsed = false;
    for (int direction = 0; direction < 2; direction++) {
      int channel = direction;
      DoubleSummaryStatistics counts =
          Arrays.stream(topology.listRedundantLinks(link))
              .mapToDouble(
                  cable -> observation.counts().getExposure(cable, channel, Severity.STALLED))
              .summaryStatistics();
      if (observation.counts().getExposure(link, channel, Severity.STALLED)
          < MAX_IDLE_SHARE * counts.getMax()) {
        return counts.getMax() >= MIN_ACTIVE_COUNT ? Service.OUT_OF_SERVICE : Service.UNKNOWN;
      }
      isUsed |= counts.getMin() < counts.getMax();
    }
    return isUsed ? Service.IN_SERVICE : Service.UNKNOWN;
  }
}
