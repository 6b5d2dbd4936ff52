package io.waveline.evaluation.reference;

import static io.waveline.evaluation.reference.LinkScorer.LINK_COST;
import static io.waveline.evaluation.reference.LinkScorer.THRESHOLD;

import io.waveline.evaluation.reference.LinkScorer.Evidence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares whole explanations. An explanation is a list of links, each scored on the records that
 * cross none before it, less a prior cost for each. A link is named when it passes the threshold
 * apart from the others' records, and the best explanation without it is much less likely.
 */
final class BudgetedOracle implements Oracle {
  private static final double MARGIN = Math.log(1000);

  /**
   * Two links with the same flows differ by this part of a score, as healthy rates are estimates.
   */
  private static final double MODEL_ERROR = 0.1;

  private final LinkScorer scorer;
  private final ArrayDeque<RecordIndex> windows = new ArrayDeque<>();

  /** The links that were named, and during a search those of the present explanation. */
  private final BitSet removedLinks = new BitSet();

  private record Explanation(List<Evidence> causes) {
    double getScore() {
      return causes.stream().mapToDouble(cause -> cause.score() - LINK_COST).sum();
    }

    Stream<Evidence> getCausesNotIn(Explanation other) {
      return causes.stream()
          .filter(cause -> other.causes.stream().noneMatch(entry -> entry.link() == cause.link()));
    }
  }

  BudgetedOracle(LinkScorer scorer) {
    this.scorer = scorer;
  }

  @Override
  public List<Integer> addWindow(ScoredRecords records, long[] unharmedTotals) {
    RecordIndex window = new RecordIndex(records, removedLinks, scorer.linkCount);
    windows.addFirst(window);
    scorer.addWindow(window.counts, window.allCounts, unharmedTotals);
    if (windows.size() > LinkScorer.MAX_HORIZON_WINDOWS) {
      windows.removeLast();
    }
    List<Evidence> candidates = rankLinks(IntStream.range(0, scorer.linkCount));
    if (candidates.isEmpty() || candidates.getFirst().score() <= THRESHOLD) {
      return List.of();
    }
    List<Integer> named = nameLinks(candidates, findExplanation(candidates, Set.of()));
    named.forEach(this::removeLink);
    return named;
  }

  private List<Integer> nameLinks(List<Evidence> candidates, Explanation best) {
    List<Integer> decided = new ArrayList<>();
    Map<Integer, Set<Integer>> substitutes = new TreeMap<>();
    for (Evidence cause : best.causes) {
      if (cause.score() > THRESHOLD) {
        Explanation rival = findExplanation(candidates, Set.of(cause.link()));
        if (rival.getScore() > best.getScore() + 1) {
          // The greedy search took a link next to several faults first.
          return nameLinks(candidates, rival);
        }
        substitutes.put(
            cause.link(), Set.copyOf(rival.getCausesNotIn(best).map(Evidence::link).toList()));
        if (isBetter(best, rival)) {
          decided.add(cause.link());
        }
      }
    }
    // Two neighbors can stand in for two faults, so that neither is replaceable alone.
    return decided.stream()
        .filter(link -> measureApart(link, best) > THRESHOLD)
        .filter(
            link ->
                substitutes.keySet().stream()
                    .filter(
                        other ->
                            !other.equals(link)
                                && !Collections.disjoint(
                                    substitutes.get(link), substitutes.get(other)))
                    .allMatch(
                        other -> isBetter(best, findExplanation(candidates, Set.of(link, other)))))
        .toList();
  }

  /** Where two links together carry the flows of one, the prior cost alone decides for the one. */
  private static boolean isBetter(Explanation best, Explanation rival) {
    double contestedScore =
        rival.causes.size() > best.causes.size()
            ? 0
            : best.getCausesNotIn(rival).mapToDouble(Evidence::score).sum();
    return best.getScore() - rival.getScore() > MARGIN + MODEL_ERROR * contestedScore;
  }

  private Explanation findExplanation(List<Evidence> candidates, Set<Integer> excludedLinks) {
    List<Evidence> causes = new ArrayList<>();
    List<Evidence> ranking =
        candidates.stream().filter(entry -> !excludedLinks.contains(entry.link())).toList();
    while (!ranking.isEmpty()) {
      causes.add(ranking.getFirst());
      removeLink(ranking.getFirst().link());
      ranking = rankLinks(ranking.stream().skip(1).mapToInt(Evidence::link));
    }
    causes.forEach(cause -> restoreLink(cause.link()));
    return new Explanation(causes);
  }

  /** Returns the score of {@code link} on the records that no other cause explains. */
  private double measureApart(int link, Explanation explanation) {
    List<Integer> others =
        explanation.causes.stream().map(Evidence::link).filter(other -> other != link).toList();
    others.forEach(this::removeLink);
    double score = scorer.measureEvidence(link).score();
    others.forEach(this::restoreLink);
    return score;
  }

  private List<Evidence> rankLinks(IntStream links) {
    return links
        .mapToObj(scorer::measureEvidence)
        .filter(evidence -> evidence.score() > LINK_COST)
        .sorted(Comparator.comparingDouble(Evidence::score).reversed())
        .toList();
  }

  private void removeLink(int link) {
    windows.forEach(window -> window.updateCounts(link, removedLinks, -1));
    removedLinks.set(link);
  }

  private void restoreLink(int link) {
    removedLinks.clear(link);
    windows.forEach(window -> window.updateCounts(link, removedLinks, 1));
  }
}
