package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.observation.Observation;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the links that could carry most of a candidate's slow flows. Any thread may call it. */
final class AlternativeSearch {
  /** A link that could carry this share of a cause's slow flows is tried in its place. */
  private static final double ALTERNATIVE_SHARE = 0.5;

  /** An unwatched link with this share of the slow flows leaves no margin. */
  private static final double UNWATCHED_SHARE = 0.75;

  // The operations for each hop of a member, for each link found, and for a search of the routes.
  private static final int HOP_COST = 3;
  private static final int LINK_COST = 100;
  private static final int PATH_SEARCH_COST = 200_000;

  private final Int2ObjectMap<WindowEvidence> evidenceByLink;
  private final Observation observation;
  private final PossiblePaths paths;

  /**
   * A candidate that could carry {@code share} of another one's slow flows.
   *
   * @param sharedFlows the other candidate's members that may cross it
   */
  record Alternative(WindowEvidence evidence, double share, Crossings sharedFlows) {}

  /**
   * @param unwatchedLinks the links that have no fit, because they are not on the watchlist
   * @param hopCount the sum of the hop counts of the candidate's members
   */
  record Result(List<Alternative> alternatives, List<Integer> unwatchedLinks, long hopCount) {}

  private static final class WeightSum {
    double weight;
    int lastMember = -1;
  }

  AlternativeSearch(Int2ObjectMap<WindowEvidence> evidenceByLink, Observation observation) {
    this.evidenceByLink = evidenceByLink;
    this.observation = observation;
    paths = createPaths(observation);
  }

  /** Returns the operations of {@link #findAlternatives}, and of storing a comparison with each. */
  long estimateCost(WindowEvidence evidence) {
    IntSummaryStatistics hopCounts =
        evidence.members.stream()
            .mapToInt(member -> member.flow.record.hops().length)
            .summaryStatistics();
    long maxLinkCount =
        (long) (Math.max(0, hopCounts.getMax()) / ALTERNATIVE_SHARE)
            + evidence.candidate.getLocation().getComparedCount();
    return HOP_COST * hopCounts.getSum()
        + LINK_COST * maxLinkCount
        + (searchesPaths(evidence) ? PATH_SEARCH_COST : 0);
  }

  /** The members of {@code evidence} must have their responsibilities. */
  Result findAlternatives(WindowEvidence evidence) {
    List<Integer> tiedLinks = evidence.candidate.getLocation().findTiedLinks();
    Int2DoubleMap shares = computeShares(evidence, tiedLinks);
    List<Alternative> alternatives =
        IntStream.concat(
                shares
                    .keySet()
                    .intStream()
                    .filter(link -> link != evidence.link && shares.get(link) >= ALTERNATIVE_SHARE),
                tiedLinks.stream().mapToInt(Integer::intValue))
            .distinct()
            .filter(evidenceByLink::containsKey)
            .sorted()
            .mapToObj(
                link ->
                    new Alternative(evidenceByLink.get(link), shares.get(link), new Crossings()))
            .toList();
    addSharedFlows(evidence, alternatives);
    return new Result(alternatives, findUnwatchedLinks(evidence, shares), evidence.countHops());
  }

  /**
   * Returns, by link, the share of the slow flows of {@code evidence} that may cross it. Only
   * possible alternatives and {@code tiedLinks} are listed.
   */
  private static Int2DoubleMap computeShares(WindowEvidence evidence, List<Integer> tiedLinks) {
    Int2ObjectOpenHashMap<WeightSum> sums = new Int2ObjectOpenHashMap<>();
    double total = 0;
    for (int index = 0; index < evidence.members.size(); index++) {
      Member member = evidence.members.get(index);
      double weight = member.responsibility * member.responsibility;
      total += weight;
      int[] hops = member.flow.record.hops();
      for (int hopIndex = 0; hopIndex < hops.length && weight > 0; hopIndex++) {
        WeightSum sum = sums.computeIfAbsent(hops[hopIndex] >> 2, _ -> new WeightSum());
        if (sum.lastMember != index) {
          sum.lastMember = index;
          sum.weight += weight;
        }
      }
    }
    Int2DoubleOpenHashMap shares = new Int2DoubleOpenHashMap();
    for (int link : tiedLinks) {
      if (sums.containsKey(link)) {
        shares.put(link, sums.get(link).weight / total);
      }
    }
    for (Int2ObjectMap.Entry<WeightSum> entry : sums.int2ObjectEntrySet()) {
      if (entry.getValue().weight / total >= ALTERNATIVE_SHARE) {
        shares.put(entry.getIntKey(), entry.getValue().weight / total);
      }
    }
    return shares;
  }

  private boolean searchesPaths(WindowEvidence evidence) {
    return evidence.isSelected()
        && observation.counts().hasOpaqueFlows()
        && !observation.getTopology().isHostLink(evidence.link);
  }

  /**
   * If a link that is not on the watchlist may carry most of a core link's slow flows, the window
   * does not tell the two apart, and the link joins the watchlist.
   */
  private List<Integer> findUnwatchedLinks(WindowEvidence evidence, Int2DoubleMap shares) {
    if (observation.getTopology().isHostLink(evidence.link)) {
      return List.of();
    }
    return IntStream.concat(
            shares.keySet().intStream().filter(link -> shares.get(link) >= UNWATCHED_SHARE),
            searchesPaths(evidence)
                ? paths.findUncertainLinks(
                    PossiblePaths.sampleSlowMembers(evidence),
                    PossiblePaths::listKnownHops,
                    UNWATCHED_SHARE)
                : IntStream.empty())
        .filter(link -> !evidenceByLink.containsKey(link))
        .sorted()
        .boxed()
        .toList();
  }

  /** The unknown switch of a multihomed host leaves one path from each, if the hashes are known. */
  private static PossiblePaths createPaths(Observation observation) {
    RoutingView routing = observation.context().routing();
    return observation.getTopology().hasMultihomedHosts()
        ? PossiblePaths.createWithHashes(routing, observation.distrustedSwitches())
        : new PossiblePaths(routing, observation.distrustedSwitches());
  }

  private static void addSharedFlows(WindowEvidence evidence, List<Alternative> alternatives) {
    if (alternatives.isEmpty()) {
      return;
    }
    Int2ObjectMap<Crossings> flowsByLink = new Int2ObjectOpenHashMap<>();
    alternatives.forEach(other -> flowsByLink.put(other.evidence.link, other.sharedFlows));
    SlowFlow previous = null;
    for (Member member : evidence.members) {
      // The members of one flow are adjacent.
      if (member.flow != previous) {
        int[] hops = member.flow.record.hops();
        for (int index = 0; index < hops.length; index++) {
          Crossings crossings = flowsByLink.get(hops[index] >> 2);
          if (crossings != null) {
            crossings.addCrossing(member.flow, index);
          }
        }
      }
      previous = member.flow;
    }
    flowsByLink.values().forEach(Crossings::trimCapacity);
  }
}
