package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.RivalLinks.Comparison;
import io.waveline.analysis.detection.inference.WindowEvidence.Member;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.fabric.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fits, in each candidate's place, the links that could carry most of its slow flows. The
 * candidate's margin is the gain that remains when the rival is the cause, which comes from slow
 * flows that avoid the rival or from a rate that the rival's other flows do not have. The flows
 * that both links carry add nothing to it, however many they are.
 */
final class RivalFits {
  /** A link that could carry this share of a cause's slow flows is tried in its place. */
  private static final double RIVAL_SHARE = 0.5;

  private static final double MIN_TESTED_GAIN = 1;
  private static final int MAX_COMPARISON_COUNT = 8192;

  /** Chance leaves a small margin in most windows; this much of it is not accumulated. */
  private static final double MAX_CHANCE_MARGIN = 1;

  private static final double CHANCE_MARGIN_SHARE = 0.15;

  /** A rival that has gained this much more than a selected cause takes its place. */
  private static final double REPLACEMENT_ADVANTAGE = 6;

  private final Int2ObjectMap<WindowEvidence> evidenceByLink;
  private final Observation observation;

  RivalFits(Int2ObjectMap<WindowEvidence> evidenceByLink, Observation observation) {
    this.observation = observation;
    this.evidenceByLink = evidenceByLink;
  }

  /** Sets the comparisons of {@code evidences}, which are ordered strongest first. */
  void compareCandidates(List<WindowEvidence> evidences) {
    int comparisonCount = 0;
    for (WindowEvidence evidence : evidences) {
      if (evidence.candidate.alarm == null && comparisonCount < MAX_COMPARISON_COUNT) {
        compareRivals(evidence);
        comparisonCount += evidence.comparisons.size();
        if (evidence.isSelected()) {
          replaceByBetterRival(evidence);
        }
      }
    }
  }

  private void compareRivals(WindowEvidence evidence) {
    evidence.removeRates();
    double gain = evidence.fitRates();
    if (gain >= MIN_TESTED_GAIN) {
      evidence.assignResponsibilities();
      double hurtCount = evidence.hurtCount;
      // A withdrawn direction stays a possible hop of only the slow flows, since they last longer.
      RoutingView routing = observation.context().routing();
      int link = evidence.candidate.link;
      boolean isWithdrawn =
          evidence.isOpaque() && !(routing.isRouted(2 * link) && routing.isRouted(2 * link + 1));
      for (WindowEvidence rival : findRivals(evidence)) {
        evidence.comparisons.add(
            isWithdrawn
                ? new Comparison(rival.candidate.link, (float) gain, 0)
                : compareRival(evidence, gain, hurtCount, rival));
      }
    }
    evidence.restoreRates();
  }

  /** {@code gain} and {@code hurtCount} are those of {@code evidence} given all other causes. */
  private static Comparison compareRival(
      WindowEvidence evidence, double gain, double hurtCount, WindowEvidence rival) {
    rival.removeRates();
    double ownGain = rival.isSelected() ? evidence.fitRates() : gain;
    double advantage = rival.fitRates() - ownGain;
    rival.applyRates(rival.rates, 1);
    double remainingGain = evidence.fitRates();
    rival.applyRates(rival.rates, -1);
    rival.restoreRates();
    // The rival's fitted rate ignores its normal flows, which the difference of the gains counts.
    double tolerantDifference =
        -advantage - hurtCount * FastLog.log(WindowEvidence.CAUSE_RATE_FACTOR);
    double margin =
        Math.min(gain, Math.max(remainingGain, tolerantDifference))
            - Math.min(MAX_CHANCE_MARGIN, CHANCE_MARGIN_SHARE * gain);
    return new Comparison(rival.candidate.link, (float) (gain - margin), (float) advantage);
  }

  /**
   * Refitting one cause at a time cannot move the slow flows from a cause that was selected first
   * to a better one, and the order persists through the priorities. So the two are exchanged here.
   */
  private void replaceByBetterRival(WindowEvidence evidence) {
    RivalLinks earlier = evidence.candidate.episode.rivalLinks;
    evidence.comparisons.stream()
        .filter(
            comparison ->
                comparison.advantage() > 0
                    && comparison.advantage() + earlier.getAdvantage(comparison.link())
                        >= REPLACEMENT_ADVANTAGE)
        .max(Comparator.comparingDouble(Comparison::advantage))
        .map(comparison -> evidenceByLink.get(comparison.link()))
        .ifPresent(rival -> exchangeCauses(evidence, rival));
  }

  private static void exchangeCauses(WindowEvidence evidence, WindowEvidence rival) {
    evidence.removeRates();
    rival.removeRates();
    rival.fitRates();
    rival.addRates();
    evidence.fitRates();
    evidence.addRates();
    float priority = evidence.candidate.priority;
    if (priority > rival.candidate.priority) {
      evidence.candidate.priority = rival.candidate.priority;
      rival.candidate.priority = priority;
    }
  }

  private List<WindowEvidence> findRivals(WindowEvidence evidence) {
    Int2DoubleOpenHashMap shares = new Int2DoubleOpenHashMap();
    Int2IntOpenHashMap lastMembers = new Int2IntOpenHashMap();
    double total = 0;
    for (int index = 0; index < evidence.members.size(); index++) {
      Member member = evidence.members.get(index);
      double weight = member.responsibility * member.responsibility;
      total += weight;
      for (int hop : member.flow.record.hops()) {
        if (weight > 0 && lastMembers.put(hop >> 2, index + 1) != index + 1) {
          shares.addTo(hop >> 2, weight);
        }
      }
    }
    double minShare = RIVAL_SHARE * total;
    return IntStream.concat(
            shares
                .keySet()
                .intStream()
                .filter(link -> link != evidence.candidate.link && shares.get(link) >= minShare),
            evidence.candidate.findTiedLinks().stream().mapToInt(Integer::intValue))
        .distinct()
        .filter(evidenceByLink::containsKey)
        .sorted()
        .mapToObj(evidenceByLink::get)
        .toList();
  }
}
