package io.waveline.detector.deficit;

import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.deficit.SiteEvidence.Deficit;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Evidence;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects greedily the fewest sites that explain the deficits, and reports those that are links, or
 * switches above the racks.
 */
final class LossLocator {
  /** The score from which a site is selected, in nats. */
  private static final double MIN_SCORE = 12;

  /** An alternative is ruled out by this many nats and this share of the selected site's score. */
  private static final double MIN_MARGIN = 9;

  private static final double MIN_MARGIN_SHARE = 0.05;

  /** Slicing gives the later switch more packets as often as fewer, and loss never does. */
  private static final double MAX_SURPLUSES_PER_DEFICIT = 0.5;

  /** A lossy port of a switch has this share of the deficits of its worst port. */
  private static final double MIN_PORT_SHARE = 0.2;

  /** Two neighboring cables can fail together. More are a part of their switch. */
  private static final int MIN_PORT_COUNT = 3;

  private static final int MAX_SELECTED_COUNT = 128;

  /** The selected sites of all kinds, and the losses of links, strongest first. */
  record Result(List<Integer> sites, List<PacketLoss> losses) {}

  private LossLocator() {}

  /**
   * Selects among {@code sites}, which must be fitted, and are refitted. A site is only valid given
   * all stronger ones, so the selection ends at the first that {@code budget} defers.
   */
  static Result locateLosses(List<SiteEvidence> sites, Topology topology, WorkBudget budget) {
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
      explainDeficits(best, remaining, sharingSites, topology).ifPresent(result.losses::add);
      result.sites.add(best.site);
    }
    return result;
  }

  /**
   * Takes the deficits of {@code best} from {@code others}. A site with half of them is an
   * alternative.
   */
  private static Optional<PacketLoss> explainDeficits(
      SiteEvidence best, List<SiteEvidence> others, IntSet sharingSites, Topology topology) {
    List<Deficit> deficits = best.listDeficits();
    double independentShare = best.computeIndependentShare();
    Int2IntOpenHashMap sharedCounts = new Int2IntOpenHashMap();
    for (Deficit deficit : deficits) {
      deficit.passage.crossings().forEach(crossing -> sharedCounts.addTo(crossing.site(), 1));
    }
    best.explainDeficits();
    boolean isSwitch = Site.isCoreSwitch(best.site, topology);
    List<Integer> alternativeLinks = new ArrayList<>();
    double linkMargin = best.score;
    double widerMargin = best.score;
    double minMargin = Math.max(MIN_MARGIN / independentShare, MIN_MARGIN_SHARE * best.score);
    for (SiteEvidence other : others) {
      double margin = best.score - other.score;
      boolean isSameSwitch =
          isSwitch
              && Site.isCoreSwitch(other.site, topology)
              && Site.getIndex(other.site) == Site.getIndex(best.site);
      if (2 * sharedCounts.get(other.site) >= deficits.size() && !isSameSwitch) {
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
    List<Integer> ports =
        isSwitch && alternativeLinks.isEmpty()
            ? listLossyPorts(best.site, sharedCounts, topology)
            : List.of();
    if ((!Site.isLink(best.site) && ports.isEmpty())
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
            isSwitch ? ports.getFirst() : Site.getIndex(best.site),
            isSwitch ? Site.getIndex(best.site) : Topology.NONE,
            isSwitch ? ports.subList(1, ports.size()) : alternativeLinks,
            independentShare * best.score,
            linkMargin,
            counts,
            Math.min(1, missingCount / best.sumSinceOnset(window -> window.packetCount)),
            endsMs[skippedCount],
            startsMs[startsMs.length - 1 - skippedCount],
            best.isOngoing));
  }

  /**
   * Returns the directed links of a switch's site that have its deficits, or none if they are too
   * few to show the switch. Their order is fixed, so that one link carries the loss in all windows.
   */
  private static List<Integer> listLossyPorts(
      int site, Int2IntOpenHashMap deficitCounts, Topology topology) {
    List<Integer> ports = Site.listPorts(site, topology).boxed().toList();
    int maxCount =
        ports.stream().mapToInt(link -> deficitCounts.get(Site.LINK.encode(link))).max().orElse(0);
    List<Integer> lossyPorts =
        ports.stream()
            .filter(link -> deficitCounts.get(Site.LINK.encode(link)) > MIN_PORT_SHARE * maxCount)
            .toList();
    return lossyPorts.size() >= Math.min(MIN_PORT_COUNT, ports.size()) ? lossyPorts : List.of();
  }
}
