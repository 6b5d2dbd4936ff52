package io.waveline.detector.sampling;

import io.waveline.detector.scoring.FastLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the causes that may only repeat the loss of a link in series with them.
 *
 * <p>The probabilities of a flow's unknown hops assume that switches choose independently. Switches
 * with one hash polynomial do not, so nearly all flows of a faulty link can come from one healthy
 * link, and the fit then selects both. A cause is <em>independent</em> only if it is significant on
 * the flows that cannot cross another independent cause, which holds for any hashes.
 */
final class CauseOverlap {
  private final LossExplainer explainer;
  private final List<LossCause> dependentCauses = new ArrayList<>();

  /** By entry: the number of independent causes whose link the flow may cross. */
  private final int[] causeCounts;

  CauseOverlap(LossExplainer explainer) {
    this.explainer = explainer;
    causeCounts = new int[explainer.flows.entries.size()];
    explainer.causes.forEach(cause -> countCrossings(cause, 1));
    for (LossCause cause :
        explainer.causes.stream()
            .sorted(Comparator.comparingDouble(LossCause::logRatio))
            .toList()) {
      if (!hasExclusiveEvidence(cause)) {
        dependentCauses.add(cause);
        countCrossings(cause, -1);
      }
    }
  }

  boolean isIndependent(LossCause cause) {
    return !dependentCauses.contains(cause);
  }

  /** Returns the operations of {@link #listAlternativeLinks}, which makes a few passes a test. */
  long estimateSearchCost(LossCause cause) {
    return isIndependent(cause)
        ? dependentCauses.stream()
            .mapToLong(
                other ->
                    explainer.estimateFitCost(cause.directedLink()) / 4
                        + explainer.estimateFitCost(other.directedLink()) / 20)
            .sum()
        : 0;
  }

  /** Returns the links of the dependent causes that may account for all of {@code cause}. */
  List<Integer> listAlternativeLinks(LossCause cause) {
    List<Integer> links = new ArrayList<>();
    for (LossCause other : isIndependent(cause) ? dependentCauses : List.<LossCause>of()) {
      countCrossings(other, 1);
      if (!hasExclusiveEvidence(cause)) {
        links.add(other.directedLink());
      }
      countCrossings(other, -1);
    }
    return links;
  }

  /** The fitted span is ignored, because two causes can divide the windows of one fault. */
  private void countCrossings(LossCause cause, int increment) {
    explainer
        .flows
        .getCrossings(cause.directedLink())
        .indexes()
        .forEach((int index) -> causeCounts[index] += increment);
  }

  /** {@code cause} must be counted in {@link #causeCounts}. */
  private boolean hasExclusiveEvidence(LossCause cause) {
    TracedFlows flows = explainer.flows;
    double exclusiveFraction =
        flows.sumCrossings(
                cause,
                (index, entry, probability) ->
                    causeCounts[index] == 1 ? probability * entry.weight() : 0)
            / flows.sumCrossings(cause, (_, entry, probability) -> probability * entry.weight());
    if (exclusiveFraction == 1) {
      return true;
    }
    double share = exclusiveFraction * cause.sackShare();
    double gain =
        flows.sumCrossings(
            cause,
            (index, entry, probability) ->
                causeCounts[index] == 1
                    ? entry.weight()
                        * FastLog.log(1 + share * probability / explainer.getBackgroundShare(entry))
                    : 0);
    return explainer.isSignificant(
        new LossCause(
            cause.directedLink(),
            cause.firstWindow(),
            cause.lastWindow(),
            share,
            gain - share * explainer.getExposure(cause.directedLink()) * cause.countWindows()));
  }
}
