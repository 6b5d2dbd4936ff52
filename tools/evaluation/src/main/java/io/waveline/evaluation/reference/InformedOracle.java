package io.waveline.evaluation.reference;

import static io.waveline.evaluation.reference.LinkScorer.THRESHOLD;

import io.waveline.evaluation.reference.LinkScorer.Evidence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Names the link with the highest score if it also beats every link that shares most of its
 * outliers, removes its outliers from all links, and repeats.
 */
final class InformedOracle implements Oracle {
  /** A rival link must be a thousand times less likely. */
  private static final double MARGIN = Math.log(1000);

  private final LinkScorer scorer;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();

  /** Links that were named; the flows that cross them are evidence for no other link. */
  private final BitSet explainedLinks = new BitSet();

  private record Window(LinkCounts counts, ScoredRecords outliers, BitSet removed) {}

  InformedOracle(LinkScorer scorer) {
    this.scorer = scorer;
  }

  @Override
  public List<Integer> addWindow(ScoredRecords records, long[] unharmedTotals) {
    Window window = new Window(new LinkCounts(scorer.linkCount), new ScoredRecords(), new BitSet());
    scorer.addWindow(window.counts, window.counts, unharmedTotals);
    for (int record = 0; record < records.getEnd(); record = records.getNext(record)) {
      if (records.isForOracle(record) && !records.crossesAny(record, explainedLinks)) {
        window.counts.addRecord(records, record, 1);
        if (records.getLevel(record) > 0) {
          window.outliers.addCopy(records, record);
        }
      }
    }
    windows.addFirst(window);
    if (windows.size() > LinkScorer.MAX_HORIZON_WINDOWS) {
      windows.removeLast();
    }
    return nameLinks();
  }

  private List<Integer> nameLinks() {
    List<Integer> candidates = new ArrayList<>();
    for (int link = 0; link < scorer.linkCount; link++) {
      if (scorer.measureEvidence(link).score() > THRESHOLD - MARGIN) {
        candidates.add(link);
      }
    }
    List<Integer> named = new ArrayList<>();
    while (true) {
      List<Evidence> ranking =
          candidates.stream()
              .map(scorer::measureEvidence)
              .sorted((first, second) -> Double.compare(second.score(), first.score()))
              .toList();
      if (ranking.isEmpty() || ranking.getFirst().score() <= THRESHOLD) {
        return removeRedundantLinks(named);
      }
      Evidence best = ranking.getFirst();
      List<Integer> rivals =
          ranking.stream()
              .skip(1)
              .takeWhile(rival -> rival.score() > best.score() - MARGIN)
              .map(Evidence::link)
              .filter(rival -> sharesMostOutliers(best, rival))
              .toList();
      candidates.remove(Integer.valueOf(best.link()));
      if (rivals.isEmpty()) {
        named.add(best.link());
        explainedLinks.set(best.link());
        updateOutliers();
      } else {
        // Undecided: nothing that shares these outliers can be named in this window.
        candidates.removeIf(
            other ->
                sharesMostOutliers(scorer.measureEvidence(other), best.link())
                    || rivals.contains(other));
      }
    }
  }

  /** A link next to two faults can be selected first; it is dropped once they are selected too. */
  private List<Integer> removeRedundantLinks(List<Integer> selected) {
    List<Integer> needed = new ArrayList<>();
    for (int link : selected) {
      explainedLinks.clear(link);
      updateOutliers();
      if (scorer.measureEvidence(link).score() > THRESHOLD) {
        needed.add(link);
        explainedLinks.set(link);
        updateOutliers();
      }
    }
    return needed;
  }

  private boolean sharesMostOutliers(Evidence evidence, int otherLink) {
    int balance = 0;
    for (Window window : windows.stream().limit(evidence.windowCount()).toList()) {
      ScoredRecords outliers = window.outliers;
      for (int record = 0; record < outliers.getEnd(); record = outliers.getNext(record)) {
        if (outliers.getLevel(record) >= evidence.level()
            && !window.removed.get(record)
            && outliers.crossesLink(record, evidence.link())) {
          balance += outliers.crossesLink(record, otherLink) ? 1 : -1;
        }
      }
    }
    return balance > 0;
  }

  /** Takes the outliers that cross a named link out of the counts, and puts the others back. */
  private void updateOutliers() {
    for (Window window : windows) {
      ScoredRecords outliers = window.outliers;
      for (int record = 0; record < outliers.getEnd(); record = outliers.getNext(record)) {
        if (window.removed.get(record) != outliers.crossesAny(record, explainedLinks)) {
          window.removed.flip(record);
          window.counts.addRecord(outliers, record, window.removed.get(record) ? -1 : 1);
        }
      }
    }
  }
}
