package io.waveline.detector;

import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.LinkExplanation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Adds drain advice to a detection, and copies into each new alarm the explanation of its link. */
final class AlarmAnnotator {
  private final RoutingView routing;
  private final DrainSafety.Loads loads;
  private final IntPredicate isNamed;
  private final IntPredicate isImpaired;
  private final Set<String> newlyAdvisedLinks = new HashSet<>();
  private final Set<String> congestedLinks = new HashSet<>();

  AlarmAnnotator(Observation observation, DrainLoads drainLoads, Lifecycle lifecycle) {
    routing = observation.context().routing();
    isNamed =
        link ->
            lifecycle.isImpaired(link)
                || (!newlyAdvisedLinks.isEmpty()
                    && newlyAdvisedLinks.contains(routing.getTopology().getLinkId(link)));
    isImpaired = isNamed.or(lifecycle::isOutOfService).or(observation::isUnobserved);
    loads =
        new DrainSafety.Loads(
            drainLoads::getLatestUtilization,
            drainLoads::getUsualUtilization,
            link -> congestedLinks.contains(routing.getTopology().getLinkId(link)),
            drainLoads::isKnown);
  }

  /** Returns whether {@code link} has an open alarm or advisory. */
  boolean isNamed(int link) {
    return isNamed.test(link);
  }

  /** Returns whether {@code link} is no remaining capacity. */
  boolean isImpaired(int link) {
    return isImpaired.test(link);
  }

  DrainSafety.Loads getLoads() {
    return loads;
  }

  Detection annotateDetection(Detection detection) {
    detection.advisoryChanges().stream()
        .filter(change -> change.reason() == null)
        .forEach(change -> newlyAdvisedLinks.addAll(change.links()));
    Details details = detection.details();
    Objects.requireNonNullElse(details.findings(), detection.findings())
        .congestion()
        .forEach(finding -> congestedLinks.add(finding.link()));
    details.links().stream()
        .filter(link -> link.status() == LinkExplanation.Status.CONGESTED)
        .forEach(link -> congestedLinks.add(link.link()));
    List<LinkExplanation> explanations = details.links().stream().map(this::annotateLink).toList();
    Map<String, LinkExplanation> explanationByLink =
        explanations.stream()
            .collect(
                Collectors.toMap(
                    LinkExplanation::link, explanation -> explanation, (first, _) -> first));
    return new Detection(
        detection.alarmChanges().stream()
            .map(
                change ->
                    change.reason() == null ? annotateAlarm(change, explanationByLink) : change)
            .toList(),
        detection.advisoryChanges(),
        detection.findings(),
        new Details(
            explanations,
            details.alarmThreshold(),
            details.maxUnexplainedScore(),
            details.diagnostics(),
            details.findings(),
            details.slowHostLinks()));
  }

  /** Spare capacity does not lift an objection that the explanation already has. */
  private LinkExplanation annotateLink(LinkExplanation explanation) {
    DrainSafety.Advice advice = adviseDrain(explanation.link());
    return (advice.isSafe() && explanation.drainReason() != null)
        ? explanation
        : explanation.withDrainSafety(advice.isSafe(), advice.reason());
  }

  private AlarmChange annotateAlarm(
      AlarmChange change, Map<String, LinkExplanation> explanationByLink) {
    LinkExplanation explanation = explanationByLink.get(change.link());
    if (explanation != null) {
      return change
          .withDrainSafety(
              Boolean.TRUE.equals(explanation.safeToDrain()),
              Objects.requireNonNull(explanation.drainReason()))
          .withExplanation(explanation);
    }
    DrainSafety.Advice advice = adviseDrain(change.link());
    return (advice.isSafe() && change.caveat() != null)
        ? change.withDrainSafety(false, change.caveat())
        : change.withDrainSafety(advice.isSafe(), advice.reason());
  }

  private DrainSafety.Advice adviseDrain(String linkId) {
    return new DrainSafety(routing, routing.getTopology().findLink(linkId), isImpaired)
        .assessLoad(loads);
  }
}
