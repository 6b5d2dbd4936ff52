package io.waveline.detector.deficit;

import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.deficit.SiteEvidence.Deficit;
import io.waveline.window.verdict.Evidence;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects greedily the fewest sites that explain the deficits, and reports those that are links.
 */
final class LossLocator {
  /** The score from which a site is selected, in nats. */
  private static final double MIN_SCORE = 12;

  /** An alternative is ruled out by this many nats and this share of the selected site's score. */
  private static final double MIN_MARGIN = 9;

  private static final double MIN_MARGIN_SHARE = 0.05;

  /** Slicing gives the later switch more packets as often as fewer, and loss never does. */
  private static final double MAX_SURPLUSES_PER_DEFICIT = 0.5;

  private static final int MAX_SELECTED_COUNT = 128;

  /** The selected sites of all kinds, and the losses of links, strongest first. */
  record Result(List<Integer> sites, List<PacketLoss> losses) {}

  private LossLocator() {}

  /**
   * Selects among {@code sites}, which must be fitted, and are refitted. A site is only valid given
   * all stronger ones, so the selection ends at the first that {@code budget} defers.
   */
  static Result locateLosses(List<SiteEvidence> sites, WorkBudget budget) {
    List<SiteEvidence> remaining = new ArrayList<>(sites);
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (int count = 0; count < MAX_SELECTED_COUNT && !remaining.isEmpty(); count++) {
      SiteEvidence best =
          Collections.max(remaining, Comparator.comparingDouble(site -> site.score));
      if (best.score < MIN_SCORE) {
        break;
      }
      remaining.remove(best);
      IntSet sharingSites = best.findSharingSites();
      long cost =
          remaining.stream()
              .mapToLong(site -> sharingSites.contains(site.site) ? site.estimateFitCost() : 1)
              .sum();
      if (!budget.admitTask(Stage.DEFICITS, cost)) {
        break;
      }
      explainDeficits(best, remaining, sharingSites).ifPresent(result.losses::add);
      result.sites.add(best.site);
    }
    return result;
  }

  /**
   * Takes the deficits of {@code best} from {@code others}. A site with half of them is an
   * alternative.
   */
  private static Optional<PacketLoss> explainDeficits(
      SiteEvidence best, List<SiteEvidence> others, IntSet sharingSites) {
    List<Deficit> deficits = best.listDeficits();
    double independentShare = best.computeIndependentShare();
    Int2IntOpenHashMap sharedCounts = new Int2IntOpenHashMap();
    for (Deficit deficit : deficits) {
      deficit.passage.crossings().forEach(crossing -> sharedCounts.addTo(crossing.site(), 1));
    }
    best.explainDeficits();
    List<Integer> alternativeLinks = new ArrayList<>();
    double linkMargin = best.score;
    double widerMargin = best.score;
    double minMargin = Math.max(MIN_MARGIN / independentShare, MIN_MARGIN_SHARE * best.score);
    for (SiteEvidence other : others) {
      double margin = best.score - other.score;
      if (2 * sharedCounts.get(other.site) >= deficits.size()) {
        if (!Site.isLink(other.site)) {
          widerMargin = Math.min(widerMargin, margin);
        } else {
          linkMargin = Math.min(linkMargin, margin);
          if (margin < minMargin) {
            alternativeLinks.add(Site.getIndex(other.site));
          }
        }
      }
      if (sharingSites.contains(other.site)) {
        other.fitDeficits();
      }
    }
    // A switch between links that carry the same flows is tied with them, and in their set.
    if (!Site.isLink(best.site)
        || independentShare == 0
        || (widerMargin * independentShare < MIN_MARGIN && alternativeLinks.isEmpty())
        || best.sumSinceOnset(window -> window.surplusCount)
            > MAX_SURPLUSES_PER_DEFICIT * deficits.size()) {
      return Optional.empty();
    }
    double missingCount =
        (double) deficits.stream().mapToLong(deficit -> deficit.passage.missingPackets()).sum();
    long[] startsMs =
        deficits.stream().mapToLong(deficit -> deficit.passage.startMs()).sorted().toArray();
    long[] endsMs =
        deficits.stream().mapToLong(deficit -> deficit.passage.endMs()).sorted().toArray();
    Evidence counts = best.countPassages();
    // The first and the last deficits may be healthy ones.
    int skippedCount = Math.min(1 + (int) counts.expectedOutlierFlows(), deficits.size() / 4);
    return Optional.of(
        new PacketLoss(
            Site.getIndex(best.site),
            alternativeLinks,
            independentShare * best.score,
            linkMargin,
            counts,
            Math.min(1, missingCount / best.sumSinceOnset(window -> window.packetCount)),
            endsMs[skippedCount],
            startsMs[startsMs.length - 1 - skippedCount],
            best.isOngoing));
  }
}
