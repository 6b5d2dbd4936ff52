package io.waveline.server.http;

import io.waveline.cluster.state.DrainReservations;
import io.waveline.drain.DrainSafety;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.LinkExplanation;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The present drain advice for one link. {@code isSafe} is null if that is not known. */
record DrainStatus(@Nullable Boolean isSafe, String reason) {
  /** Only the detector knows the loads, so its advice applies unless the routes alone decide. */
  static DrainStatus assessLink(
      RoutingView routing,
      String id,
      Predicate<String> isImpaired,
      Optional<LinkExplanation> explanation,
      DrainReservations reservations) {
    Topology topology = routing.getTopology();
    int link = topology.findLink(id);
    BitSet reservedLinks = reservations.findLinks(topology);
    BitSet scheduledLinks = reservations.findScheduledLinks(topology);
    return new DrainSafety(
            routing,
            link,
            other ->
                reservedLinks.get(other)
                    || scheduledLinks.get(other)
                    || isImpaired.test(topology.getLinkId(other)))
        .assessRoutes()
        .map(
            advice ->
                new DrainStatus(
                    advice.isSafe(),
                    advice.mentionReservations(link, scheduledLinks, reservedLinks).reason()))
        .or(() -> explanation.flatMap(present -> readAdvice(present, reservations)))
        .orElse(
            new DrainStatus(
                null,
                "The latest window gives no load or state of the links that would take its traffic. A request for a drain checks both."));
  }

  private static Optional<DrainStatus> readAdvice(
      LinkExplanation explanation, DrainReservations reservations) {
    String reason = explanation.drainReason();
    boolean isSafe = Boolean.TRUE.equals(explanation.safeToDrain());
    if (reason == null || !isSafe || reservations.isEmpty()) {
      return Optional.ofNullable(reason).map(present -> new DrainStatus(isSafe, present));
    }
    String link = explanation.link();
    Map<String, String> objections = reservations.objections();
    if (objections != null && objections.containsKey(link)) {
      return Optional.of(new DrainStatus(false, objections.get(link)));
    }
    Map<String, String> safeReasons = reservations.safeReasons();
    String safeReason = safeReasons == null ? reason : safeReasons.get(link);
    return Optional.of(
        objections == null || safeReason == null
            ? new DrainStatus(
                null,
                "The latest window does not count all granted drains and scheduled maintenance.")
            : new DrainStatus(true, safeReason));
  }

  /** Returns this status, unless it is safe and a request would get {@code budgetObjection}. */
  DrainStatus countBudget(Optional<String> budgetObjection) {
    return budgetObjection
        .filter(_ -> Boolean.TRUE.equals(isSafe))
        .map(objection -> new DrainStatus(false, objection))
        .orElse(this);
  }

  /** Returns {@code explanation} without an advice to drain that this status does not share. */
  LinkExplanation restrictAdvice(LinkExplanation explanation) {
    return Boolean.TRUE.equals(explanation.safeToDrain()) && !Boolean.TRUE.equals(isSafe)
        ? explanation.withDrainSafety(false, reason)
        : explanation;
  }
}
