package io.waveline.detector.localization;

import io.waveline.detector.budget.Stage;
import io.waveline.detector.localization.LocationEvidence.Comparison;
import io.waveline.detector.observation.Observation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Compares the candidates with their alternatives, and exchanges a cause that has a better one.
 * Refitting one cause at a time cannot move the slow flows from a cause that was selected first to
 * a better one, and the order persists through the priorities.
 *
 * <p>All causes are compared at once, so an exchange can outdate the comparisons of others. Those
 * are compared again in the next round, and only then exchanged.
 */
final class CauseExchange {
  private static final int MAX_ROUND_COUNT = 3;

  /** Each round can use this share of what remains of {@link Stage#ALTERNATIVES}. */
  private static final double ROUND_BUDGET_SHARE = 0.65;

  private final List<WindowEvidence> evidences;
  private final Int2ObjectMap<WindowEvidence> evidenceByLink;
  private final Observation observation;

  /** The causes that have been replaced, which keep the comparisons that led to that. */
  private final BitSet replacedLinks = new BitSet();

  /** The links that have replaced a cause. They are not exchanged again in this window. */
  private final BitSet promotedLinks = new BitSet();

  /** {@code evidences} are ordered strongest first. */
  CauseExchange(
      List<WindowEvidence> evidences,
      Int2ObjectMap<WindowEvidence> evidenceByLink,
      Observation observation) {
    this.evidences = evidences;
    this.evidenceByLink = evidenceByLink;
    this.observation = observation;
  }

  /** Sets the comparisons of all candidates, and returns the fits given the final causes. */
  AlternativeFits compareCandidates() {
    Comparisons comparisons = new Comparisons(evidenceByLink, observation);
    AlternativeFits fits = new AlternativeFits(evidences, observation);
    List<WindowEvidence> pending = listUnalarmed().filter(WindowEvidence::isSelected).toList();
    for (int round = 0; round < MAX_ROUND_COUNT && !pending.isEmpty(); round++) {
      comparisons.compareCandidates(pending, fits, ROUND_BUDGET_SHARE);
      BitSet changedLinks = exchangeCauses(pending);
      if (!changedLinks.isEmpty()) {
        fits = new AlternativeFits(evidences, observation);
      }
      pending = listOutdatedCauses(changedLinks, fits);
    }
    comparisons.compareCandidates(
        Stream.concat(pending.stream(), listUnalarmed().filter(evidence -> !evidence.isSelected()))
            .toList(),
        fits,
        1);
    return fits;
  }

  private Stream<WindowEvidence> listUnalarmed() {
    return evidences.stream().filter(evidence -> !evidence.candidate.hasAlarm());
  }

  private List<WindowEvidence> listOutdatedCauses(BitSet changedLinks, AlternativeFits fits) {
    return listUnalarmed()
        .filter(cause -> cause.isSelected() && !replacedLinks.get(cause.link))
        .filter(
            cause ->
                dependsOnLinks(cause, changedLinks)
                    || Math.abs(fits.getGain(cause) - cause.comparedGain)
                        >= LocationEvidence.MARGIN)
        .toList();
  }

  private static boolean dependsOnLinks(WindowEvidence cause, BitSet links) {
    return links.get(cause.link)
        || cause.comparisons.stream().anyMatch(comparison -> links.get(comparison.link()));
  }

  /** Returns the links whose rates have changed. */
  private BitSet exchangeCauses(List<WindowEvidence> causes) {
    BitSet changedLinks = new BitSet();
    for (WindowEvidence cause : causes) {
      if (cause.isPresumedCause
          || promotedLinks.get(cause.link)
          || dependsOnLinks(cause, changedLinks)) {
        continue;
      }
      findBetterAlternative(cause)
          .filter(alternative -> admitExchange(cause, alternative))
          .ifPresent(
              alternative -> {
                exchangeCause(cause, alternative);
                replacedLinks.set(cause.link);
                replacedLinks.clear(alternative.link);
                promotedLinks.set(alternative.link);
                changedLinks.set(cause.link);
                changedLinks.set(alternative.link);
              });
    }
    return changedLinks;
  }

  private boolean admitExchange(WindowEvidence cause, WindowEvidence alternative) {
    return observation
        .budget()
        .admitTask(
            Stage.SELECTION,
            CauseSelection.estimateRefitCost(cause)
                + CauseSelection.estimateRefitCost(alternative));
  }

  private Optional<WindowEvidence> findBetterAlternative(WindowEvidence cause) {
    LocationEvidence earlier = cause.candidate.getLocation();
    return cause.comparisons.stream()
        .filter(
            comparison ->
                comparison.advantage() > 0
                    && comparison.advantage() + earlier.getAdvantage(comparison.link())
                        >= LocationEvidence.MARGIN)
        .max(Comparator.comparingDouble(Comparison::advantage))
        .map(comparison -> evidenceByLink.get(comparison.link()));
  }

  private static void exchangeCause(WindowEvidence cause, WindowEvidence alternative) {
    cause.removeRates();
    alternative.removeRates();
    alternative.fitRates();
    alternative.addRates();
    cause.fitRates();
    cause.addRates();
    float priority = cause.candidate.getPriority();
    if (priority > alternative.candidate.getPriority()) {
      cause.candidate.getCauseHistory().priority = alternative.candidate.getPriority();
      alternative.candidate.getCauseHistory().priority = priority;
    }
  }
}
