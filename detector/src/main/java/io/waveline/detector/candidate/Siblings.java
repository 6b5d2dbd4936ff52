package io.waveline.detector.candidate;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.baseline.SampledLinks;
import io.waveline.detector.budget.FairOrder;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Links that a cause wider than the candidate would slow too. Groups 0 and 1 are the links of the
 * switch at that end of the candidate; group 2 is its {@link ParallelLinks}. Each sibling is tested
 * by itself, without the slow flows of the candidate and of causes outside the group, so that a few
 * siblings with faults of their own do not outweigh the healthy ones.
 */
public final class Siblings {
  public static final int PARALLEL_GROUP = 2;
  static final int GROUP_COUNT = 3;

  /** The two hypotheses for a sibling, as shares of the candidate's excess rate. */
  private static final double HEALTHY_RATE_SHARE = 0.07;

  private static final double SLOW_RATE_SHARE = 0.5;

  /** Links to one tier that share a cause differ by up to this factor in their outlier rates. */
  private static final double MAX_ALIKE_RATE_RATIO = 1.25;

  /** The share of a sibling's explained outliers that counts as its background, for their noise. */
  private static final double EXPLAINED_NOISE_SHARE = 0.3;

  /**
   * The flows that a sibling shares with a cause are estimated from outliers, so with this reserve.
   */
  private static final double COVERED_FACTOR = 1.3;

  /**
   * A sibling is a cause itself if its own excess is this share of what its group's causes explain.
   */
  private static final double MIN_OWN_SHARE = 0.3;

  /**
   * A sibling with another kind of impairment opposes a common cause by these nats in each window.
   */
  private static final float OTHER_IMPAIRMENT_EVIDENCE = 8;

  private static final double MIN_RATE_BOUND = 0.4;
  private static final double MIN_COMPARED_GAIN = 1;
  private static final double MIN_RESPONSIBILITY = 0.05;

  private static final int MAX_SAMPLED_HOST_COUNT = 2000;

  /** A sample of this many links decides the vote of a larger group, which bounds its cost. */
  static final int MAX_GROUP_SIZE = 1024;

  // The operations of testing one sibling, and of reading one of its overlaps.
  private static final int SIBLING_COST = 100;
  private static final int OVERLAP_COST = 4;

  /** It is never modified. */
  private static final float[] NO_COUNTS = new float[Cells.COUNT];

  private final Watchlist watchlist;
  private final Observation observation;
  private final Topology topology;
  private final BitSet failingSwitches = new BitSet();
  private final BitSet faultyLinks = new BitSet();

  /** The candidates whose siblings are tested in this window. */
  private final BitSet admittedLinks = new BitSet();

  private final Map<SwitchSide, SwitchCounts> countsBySide = new ConcurrentHashMap<>();

  /** By band: this window's share of outliers, those of all causes included. */
  private final double[] fabricRates = new double[BAND_COUNT];

  private final Int2ObjectOpenHashMap<WindowEvidence> evidenceByLink =
      new Int2ObjectOpenHashMap<>();

  /**
   * By {@link #getOverlapKey}: what each selected cause without an alarm explains on a candidate.
   */
  private final Long2ObjectOpenHashMap<Overlaps> overlaps = new Long2ObjectOpenHashMap<>();

  /** The causes of {@link #overlaps}, by their indexes there. */
  private final List<SelectedCause> selectedCauses = new ArrayList<>();

  private final Int2IntOpenHashMap causeIndexByLink = new Int2IntOpenHashMap();

  /** Of the selected causes on core links that have no alarm. */
  private final Int2ObjectOpenHashMap<ImpairmentProfile> profileByLink =
      new Int2ObjectOpenHashMap<>();

  /** {@code highestRates} has the result of {@link #getHighestRate} for each first band. */
  @SuppressWarnings("ArrayRecordComponent") // Causes are never compared.
  private record SelectedCause(int link, double[] highestRates) {}

  /** The links of a switch, in the directions that {@link #listSiblings} gives them. */
  private record SwitchSide(int device, int end, int neighborTier) {}

  /** By cell: the sums over {@code links}, which are those of a switch that have no alarm. */
  private record SwitchCounts(IntSet links, double[] outlierCounts, double[] exposures) {}

  /**
   * A sibling's outliers by cell.
   *
   * @param unexplained the excess that counts against its health
   * @param shared those that the candidate explains
   * @param coveredByOthers those that it would have, at the candidate's rate, among the flows that
   *     cross another cause of the group
   */
  private record SiblingExcess(float[] unexplained, float[] shared, float[] coveredByOthers) {}

  /** The counts and the null model's rates of one sibling at a time, by cell. */
  private final class SiblingRow {
    final float[] exposures = new float[Cells.COUNT];
    final float[] outlierCounts = new float[Cells.COUNT];
    final double[] rates = new double[Cells.COUNT];

    void readLink(int link) {
      observation.counts().readCells(link, exposures, outlierCounts);
      observation.model().readRates(link, rates);
    }
  }

  Siblings(Watchlist watchlist, List<WindowEvidence> evidences, Observation observation) {
    this.watchlist = watchlist;
    this.observation = observation;
    topology = observation.getTopology();
    watchlist.advisories.listAdvisedSwitches(topology).forEach(failingSwitches::set);
    Arrays.setAll(fabricRates, this::estimateFabricRate);
    BitSet candidateLinks = new BitSet();
    for (WindowEvidence evidence : evidences) {
      evidenceByLink.put(evidence.link, evidence);
      candidateLinks.set(evidence.link);
      faultyLinks.set(evidence.link, watchlist.getCandidate(evidence.link).hasOwnFault());
    }
    List<WindowEvidence> causes =
        evidences.stream()
            .filter(evidence -> evidence.isSelected() && !evidence.candidate.hasAlarm())
            .toList();
    addProfiles(causes);
    addOverlaps(causes, candidateLinks);
    admitCandidates(
        evidences.stream()
            .filter(evidence -> evidence.conditionalEvidence >= MIN_COMPARED_GAIN)
            .toList());
  }

  private void addProfiles(List<WindowEvidence> causes) {
    List<Optional<ImpairmentProfile>> profiles =
        observation
            .parallelism()
            .mapElements(
                causes,
                cause ->
                    Optional.ofNullable(watchlist.getCandidate(cause.link).getSample())
                        .filter(_ -> hasSelectedPeer(cause.link))
                        .map(sample -> ImpairmentProfile.create(sample, observation)));
    for (int index = 0; index < causes.size(); index++) {
      int link = causes.get(index).link;
      profiles.get(index).ifPresent(profile -> profileByLink.put(link, profile));
    }
  }

  private void addOverlaps(List<WindowEvidence> causes, BitSet candidateLinks) {
    List<Int2ObjectOpenHashMap<float[]>> countsByCause =
        observation
            .parallelism()
            .mapElements(causes, cause -> countOverlaps(cause, candidateLinks::get));
    for (int index = 0; index < causes.size(); index++) {
      WindowEvidence cause = causes.get(index);
      double[] highestRates = new double[BAND_COUNT];
      Arrays.setAll(highestRates, band -> getHighestRate(cause, band));
      int causeIndex = index;
      selectedCauses.add(new SelectedCause(cause.link, highestRates));
      causeIndexByLink.put(cause.link, causeIndex);
      countsByCause
          .get(index)
          .forEach(
              (link, counts) ->
                  overlaps
                      .computeIfAbsent(getOverlapKey(link, cause.link), _ -> new Overlaps())
                      .addCause(causeIndex, counts));
    }
  }

  /** A deferred candidate keeps its sums, and gets no conclusion in this window. */
  private void admitCandidates(List<WindowEvidence> evidences) {
    List<Map.Entry<Integer, Long>> costs =
        observation
            .parallelism()
            .mapElements(
                FairOrder.interleaveByDevice(evidences, evidence -> evidence.link, topology),
                evidence -> Map.entry(evidence.link, estimateCost(evidence.link)));
    observation
        .budget()
        .admitTasks(Stage.SIBLINGS, costs, Map.Entry::getValue)
        .forEach(entry -> admittedLinks.set(entry.getKey()));
    evidences.stream()
        .filter(evidence -> !admittedLinks.get(evidence.link))
        .forEach(WindowEvidence::deferDecision);
  }

  private long estimateCost(int link) {
    long cost = 0;
    for (int group : listGroups(topology, link).toArray()) {
      for (int sibling : listSiblings(topology, link, group)) {
        cost +=
            SIBLING_COST + (long) OVERLAP_COST * getOverlaps(sibling >> 1, link).getCauseCount();
      }
    }
    return cost;
  }

  /** Returns what the causes between the tiers of {@code causeLink} explain on {@code link}. */
  private Overlaps getOverlaps(int link, int causeLink) {
    return evidenceByLink.containsKey(link)
        ? overlaps.getOrDefault(getOverlapKey(link, causeLink), Overlaps.NONE)
        : Overlaps.NONE;
  }

  /** Returns the indexes of the causes among {@code links}. */
  private BitSet findCauses(IntSet links) {
    BitSet indexes = new BitSet();
    for (int link : links.toIntArray()) {
      if (causeIndexByLink.containsKey(link)) {
        indexes.set(causeIndexByLink.get(link));
      }
    }
    return indexes;
  }

  /** Returns whether a switch of the core link {@code link} has another cause in the same tier. */
  private boolean hasSelectedPeer(int link) {
    return !topology.isHostLink(link)
        && IntStream.range(0, 2)
            .flatMap(end -> IntStream.of(listSiblings(topology, link, end)))
            .map(directedLink -> directedLink >> 1)
            .filter(other -> other != link && sumTiers(other) == sumTiers(link))
            .mapToObj(evidenceByLink::get)
            .anyMatch(other -> other != null && other.isSelected());
  }

  private double estimateFabricRate(int band) {
    double outlierCount = 0;
    double exposure = 1;
    int step = SampledLinks.ofHostLinks(topology).thinTo(MAX_SAMPLED_HOST_COUNT).step();
    for (int link = 0; link < topology.getHostLinkCount(); link += step) {
      outlierCount += observation.counts().getOutlierCount(link, 0, band);
      exposure += observation.counts().getExposure(link, 0, band);
    }
    return outlierCount / exposure;
  }

  /** Returns the device at {@code end} 0 or 1 of {@code link}. */
  public static int getEndDevice(Topology topology, int link, int end) {
    return topology.getSourceDevice(2 * link + end);
  }

  public static boolean isInterRegion(Topology topology, int link) {
    return topology.getRegionIndex(getEndDevice(topology, link, 0))
        != topology.getRegionIndex(getEndDevice(topology, link, 1));
  }

  /** Returns the groups that {@code link} has. */
  public static IntStream listGroups(Topology topology, int link) {
    return topology.isHostLink(link) ? IntStream.of(1) : IntStream.range(0, GROUP_COUNT);
  }

  /**
   * Returns the direction of each link of the group that corresponds to the candidate's direction
   * 0: the parallel one on the same side of the switch, and the one that continues it on the other
   * side.
   */
  static int[] listSiblings(Topology topology, int link, int group) {
    if (group == PARALLEL_GROUP) {
      int[] parallel = ParallelLinks.of(topology).getSet(2 * link);
      int[] siblings = sampleIndexes(parallel.length);
      Arrays.setAll(siblings, index -> parallel[siblings[index]]);
      return siblings;
    }
    int device = getEndDevice(topology, link, group);
    int neighborTier = topology.getTier(getEndDevice(topology, link, 1 - group));
    int[] siblings = sampleIndexes(topology.getPortCount(device));
    for (int index = 0; index < siblings.length; index++) {
      int egress = topology.getEgressLink(device, siblings[index]);
      siblings[index] =
          egress
              ^ group
              ^ (topology.getTier(topology.getTargetDevice(egress)) == neighborTier ? 0 : 1);
    }
    return siblings;
  }

  /** Returns up to {@link #MAX_GROUP_SIZE} evenly spaced indexes below {@code count}. */
  private static int[] sampleIndexes(int count) {
    int[] indexes = new int[Math.min(count, MAX_GROUP_SIZE)];
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] =
          count == indexes.length ? index : (int) ((long) index * count / indexes.length);
    }
    return indexes;
  }

  /** Returns whether {@code sibling} takes part in the tests of {@code link}. */
  private boolean isCompared(int link, int sibling) {
    return sibling != link && !faultyLinks.get(sibling);
  }

  /** Returns the end of {@code sibling} at a failing switch that {@code link} does not have. */
  private OptionalInt findOtherSwitchEnd(int link, int sibling) {
    for (int end = 0; end < 2; end++) {
      int device = getEndDevice(topology, sibling, end);
      if (failingSwitches.get(device)
          && device != getEndDevice(topology, link, 0)
          && device != getEndDevice(topology, link, 1)) {
        return OptionalInt.of(end);
      }
    }
    return OptionalInt.empty();
  }

  /** Adds this window's evidence on each sibling to the candidate's episode. */
  void compareSiblings(WindowEvidence evidence) {
    int link = evidence.link;
    if (admittedLinks.get(link)) {
      IntSet siblingLinks =
          IntOpenHashSet.toSet(
              listGroups(topology, link)
                  .flatMap(group -> IntStream.of(listSiblings(topology, link, group)))
                  .map(directedLink -> directedLink >> 1));
      Int2ObjectOpenHashMap<float[]> shared = countOverlaps(evidence, siblingLinks::contains);
      listGroups(topology, link).forEach(group -> compareGroup(evidence, group, shared));
    }
  }

  private void compareGroup(
      WindowEvidence evidence, int group, Int2ObjectOpenHashMap<float[]> shared) {
    Candidate candidate = watchlist.getCandidate(evidence.link);
    int[] directedLinks = listSiblings(topology, candidate.getLink(), group);
    // A cause between other tiers explains the candidate's flows as it does those of its peers.
    IntSet links =
        IntOpenHashSet.toSet(
            IntStream.of(directedLinks)
                .map(link -> link >> 1)
                .filter(link -> sumTiers(link) == sumTiers(candidate.getLink())));
    links.remove(candidate.getLink());
    int pattern = candidate.getPattern();
    int firstBand = findFirstBand(candidate.getEpisode(), pattern);
    float[] increments = new float[directedLinks.length];

    SiblingRow row = new SiblingRow();
    BitSet testedIndexes = new BitSet();
    for (int index = 0; index < increments.length; index++) {
      int link = directedLinks[index] >> 1;
      OptionalInt end = findOtherSwitchEnd(candidate.getLink(), link);
      if (end.isPresent() && isCompared(candidate.getLink(), link)) {
        row.readLink(link);
        SiblingExcess excess =
            subtractSwitchRate(link, end.getAsInt(), shared.getOrDefault(link, NO_COUNTS));
        float sum = candidate.getEpisode().siblings.getSum(group, index);
        // The switch's rate can include a cause of the group, so the sum never favors health.
        increments[index] =
            Math.min(
                -sum, testSibling(evidence, pattern, firstBand, directedLinks[index], row, excess));
        testedIndexes.set(index);
        // Unless the sibling is slower than its switch, it is no cause within the group.
        if (sum + increments[index] > -SiblingEvidence.SLOW_SIBLING_EVIDENCE) {
          links.remove(link);
        }
      }
    }
    BitSet groupCauses = findCauses(links);
    for (int index = 0; index < increments.length; index++) {
      if (testedIndexes.get(index)) {
        continue;
      }
      int link = directedLinks[index] >> 1;
      if (isCompared(candidate.getLink(), link)
          && links.contains(link)
          && hasOtherImpairment(candidate.getLink(), link)) {
        increments[index] = OTHER_IMPAIRMENT_EVIDENCE;
      } else if (isCompared(candidate.getLink(), link)) {
        row.readLink(link);
        SiblingExcess excess =
            splitExcess(
                evidence, link, row, groupCauses, shared.getOrDefault(link, NO_COUNTS), firstBand);
        increments[index] =
            testSibling(evidence, pattern, firstBand, directedLinks[index], row, excess);
        if (links.contains(link)) {
          increments[index] =
              (float)
                  Math.min(
                      increments[index],
                      computeMaxEvidence(evidence, pattern, firstBand, directedLinks[index]));
        }
      } else {
        increments[index] = SiblingEvidence.NOT_COMPARED;
      }
    }
    candidate
        .getEpisode()
        .siblings
        .addEvidence(
            group,
            increments,
            index ->
                sharesMostOutliers(
                    directedLinks[index] >> 1,
                    shared.getOrDefault(directedLinks[index] >> 1, NO_COUNTS),
                    firstBand));
  }

  /**
   * Returns the most evidence in nats that a sibling of a core link can have for its health. The
   * tolerances of several causes can explain all its outliers, although the flows whose data is
   * known to cross it are slow as often as the candidate's.
   */
  private double computeMaxEvidence(
      WindowEvidence evidence, int pattern, int firstBand, int directedLink) {
    WindowEvidence sibling = evidenceByLink.get(directedLink >> 1);
    if (sibling == null || !sibling.isExplainedByOthers() || topology.isHostLink(evidence.link)) {
      return Double.POSITIVE_INFINITY;
    }
    double outlierCount = 0;
    double expectedCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      int otherDirection = direction ^ (directedLink & 1);
      if (Hypotheses.getChannelWeight(pattern, direction) > 0
          && evidence.hasKnownPaths(direction)
          && sibling.hasKnownPaths(otherDirection)) {
        for (int band = firstBand; band < BAND_COUNT; band++) {
          int cell = Cells.getCell(direction, band);
          int otherCell = Cells.getCell(otherDirection, band);
          outlierCount += evidence.getOutlierCount(cell);
          expectedCount +=
              evidence.getTestedCount(cell)
                  * sibling.getOutlierCount(otherCell)
                  / Math.max(1, sibling.getTestedCount(otherCell));
        }
      }
    }
    // Both counts are noisy, which halves the evidence.
    return expectedCount == 0
        ? Double.POSITIVE_INFINITY
        : FastLog.computeExcessEvidence(outlierCount, MAX_ALIKE_RATE_RATIO * expectedCount) / 2;
  }

  private boolean hasOtherImpairment(int link, int sibling) {
    ImpairmentProfile own = profileByLink.get(link);
    ImpairmentProfile other = profileByLink.get(sibling);
    return own != null
        && other != null
        && own.differsFrom(
            other,
            getEndDevice(topology, link, 0) == getEndDevice(topology, sibling, 0)
                && !isInterRegion(topology, link));
  }

  private boolean sharesMostOutliers(int link, float[] shared, int firstBand) {
    double balance = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      for (int band = firstBand; band < BAND_COUNT; band++) {
        balance +=
            2 * shared[Cells.getCell(channel, band)]
                - observation.counts().getOutlierCount(link, channel, band);
      }
    }
    return balance > 0;
  }

  /**
   * Returns the Poisson log-likelihood ratio of a healthy over a slow sibling, for the outliers
   * from {@code firstBand} on.
   */
  private float testSibling(
      WindowEvidence evidence,
      int pattern,
      int firstBand,
      int directedLink,
      SiblingRow row,
      SiblingExcess excess) {
    int link = directedLink >> 1;
    double count = 0;
    double background = 0;
    double fullExcess = 0;
    double otherCount = 0;
    for (int ownChannel = 0; ownChannel < CHANNEL_COUNT; ownChannel++) {
      double weight = Hypotheses.getChannelWeight(pattern, ownChannel);
      int channel = ownChannel ^ (directedLink & 1);
      for (int band = firstBand; band < BAND_COUNT && weight > 0; band++) {
        int cell = Cells.getCell(channel, band);
        double exposure =
            band == Severity.STALLED
                ? WindowEvidence.estimateTestedCount(observation, link, channel, band)
                : row.exposures[cell];
        double outlierCount = row.outlierCounts[cell];
        double expected = exposure * row.rates[cell];
        double explained = Math.max(0, outlierCount - expected - excess.unexplained[cell]);
        count += weight * (outlierCount - (1 - EXPLAINED_NOISE_SHARE) * explained);
        background += weight * (expected + EXPLAINED_NOISE_SHARE * explained);
        otherCount += weight * excess.coveredByOthers[cell];
        double covered = excess.shared[cell] + excess.coveredByOthers[cell];
        double otherExposure = Math.max(0, exposure - Math.max(0, explained - covered));
        fullExcess +=
            weight * (evidence.rates[Cells.getCell(ownChannel, band)] * otherExposure - covered);
      }
    }
    if (fullExcess <= 0) {
      // Without this, noise would make a sibling look healthy whose flows all cross other causes.
      return (float) ((SLOW_RATE_SHARE - HEALTHY_RATE_SHARE) * Math.max(fullExcess, -otherCount));
    }
    // The candidate was selected for its high count, so its rate is taken at a lower bound.
    fullExcess *= Math.max(MIN_RATE_BOUND, 1 - 1 / Math.sqrt(evidence.affectedCount));
    double healthyCount = background + HEALTHY_RATE_SHARE * fullExcess;
    double slowCount = background + SLOW_RATE_SHARE * fullExcess;
    return (float)
        ((slowCount - healthyCount - Math.max(0, count) * FastLog.log(slowCount / healthyCount))
            / observation.model().getDispersion(link, firstBand));
  }

  /**
   * Splits the outliers of the sibling {@code link}. If it is a cause itself, the flows that it
   * shares with the other causes in {@code groupCauses} count as slow; otherwise they say nothing
   * about it.
   *
   * @param shared by cell: the sibling's outliers that the candidate explains
   */
  private SiblingExcess splitExcess(
      WindowEvidence evidence,
      int link,
      SiblingRow row,
      BitSet groupCauses,
      float[] shared,
      int firstBand) {
    float[] own = countOwnExcess(link, row, shared, firstBand);
    Overlaps linkOverlaps = getOverlaps(link, evidence.link);
    if (linkOverlaps.getCauseCount() == 0) {
      return new SiblingExcess(own, shared, NO_COUNTS);
    }
    float[] others = new float[Cells.COUNT];
    float[] covered = new float[Cells.COUNT];
    double rate = getHighestRate(evidence, firstBand);
    linkOverlaps.forEachCount(
        groupCauses,
        firstBand,
        (causeIndex, cell, count) -> {
          SelectedCause cause = selectedCauses.get(causeIndex);
          if (cause.link != link) {
            double rateRatio = Math.min(1, rate / Math.max(1e-9, cause.highestRates[firstBand]));
            others[cell] += count;
            covered[cell] += (float) (COVERED_FACTOR * rateRatio * count);
          }
        });
    double balance = 0;
    for (int cell = 0; cell < own.length; cell++) {
      balance += cell % BAND_COUNT < firstBand ? 0 : own[cell] - MIN_OWN_SHARE * others[cell];
    }
    if (balance < 0) {
      return new SiblingExcess(own, shared, covered);
    }
    for (int cell = 0; cell < own.length; cell++) {
      own[cell] += others[cell];
    }
    return new SiblingExcess(own, shared, NO_COUNTS);
  }

  /**
   * Returns the outliers of the sibling {@code link} beyond the rate on the other links of the
   * failing switch at its {@code end}.
   *
   * @param shared by cell: the sibling's outliers that the candidate explains
   */
  private SiblingExcess subtractSwitchRate(int link, int end, float[] shared) {
    LinkCounts counts = observation.counts();
    SwitchCounts sums =
        countsBySide.computeIfAbsent(
            new SwitchSide(
                getEndDevice(topology, link, end),
                end,
                topology.getTier(getEndDevice(topology, link, 1 - end))),
            _ -> sumCounts(listSiblings(topology, link, end)));
    int ownShare = sums.links.contains(link) ? 1 : 0;
    float[] own = new float[Cells.COUNT];
    for (int cell = 0; cell < own.length; cell++) {
      double outlierCount = counts.getOutlierCount(link, cell / BAND_COUNT, cell % BAND_COUNT);
      double exposure = counts.getExposure(link, cell / BAND_COUNT, cell % BAND_COUNT);
      double switchRate =
          (sums.outlierCounts[cell] - ownShare * outlierCount)
              / Math.max(1, sums.exposures[cell] - ownShare * exposure);
      own[cell] = (float) (outlierCount - exposure * switchRate - shared[cell]);
    }
    return new SiblingExcess(own, shared, NO_COUNTS);
  }

  private SwitchCounts sumCounts(int[] directedLinks) {
    LinkCounts counts = observation.counts();
    SwitchCounts sums =
        new SwitchCounts(new IntOpenHashSet(), new double[Cells.COUNT], new double[Cells.COUNT]);
    for (int directedLink : directedLinks) {
      int link = directedLink >> 1;
      if (faultyLinks.get(link)) {
        continue;
      }
      sums.links.add(link);
      for (int cell = 0; cell < Cells.COUNT; cell++) {
        int channel = (cell / BAND_COUNT) ^ (directedLink & 1);
        sums.outlierCounts[cell] += counts.getOutlierCount(link, channel, cell % BAND_COUNT);
        sums.exposures[cell] += counts.getExposure(link, channel, cell % BAND_COUNT);
      }
    }
    return sums;
  }

  /** Only causes between the same tiers are ever read together. */
  private long getOverlapKey(int link, int causeLink) {
    return (long) sumTiers(causeLink) << Integer.SIZE | link;
  }

  private int sumTiers(int link) {
    return topology.getTier(getEndDevice(topology, link, 0))
        + topology.getTier(getEndDevice(topology, link, 1));
  }

  /** Returns the strongest band, or a lower deep one with much of the excess. */
  private static int findFirstBand(Episode episode, int pattern) {
    int band = episode.findStrongestBand(pattern);
    while (band > Severity.MEDIUM
        && episode.sumCounts(Episode.EXCESS, pattern, band - 1)
            > Math.max(
                episode.sumCounts(Episode.EXPECTED, pattern, band - 1),
                episode.sumCounts(Episode.EXCESS, pattern, band) / 2)) {
      band--;
    }
    return band;
  }

  /** Returns the fitted rate from {@code firstBand} on, in the channel where it is highest. */
  private static double getHighestRate(WindowEvidence evidence, int firstBand) {
    double highestRate = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      double rate = 0;
      for (int band = firstBand; band < BAND_COUNT; band++) {
        rate += evidence.rates[Cells.getCell(channel, band)];
      }
      highestRate = Math.max(highestRate, rate);
    }
    return highestRate;
  }

  /**
   * Returns, by cell from {@code firstBand} on, the excess of {@code link} that no other cause
   * explains. A link that is not on the watchlist has no fit; it passed the candidate filter, which
   * expects the fabric's rates.
   */
  private float[] countOwnExcess(int link, SiblingRow row, float[] shared, int firstBand) {
    float[] counts = new float[Cells.COUNT];
    WindowEvidence sibling = evidenceByLink.get(link);
    for (int cell = 0; cell < counts.length; cell++) {
      int band = cell % BAND_COUNT;
      if (band < firstBand) {
        continue;
      }
      counts[cell] =
          (float)
              (sibling != null
                  ? sibling.rates[cell] * sibling.getTestedCount(cell)
                  : row.outlierCounts[cell]
                      - row.exposures[cell] * Math.max(fabricRates[band], row.rates[cell])
                      - shared[cell]);
    }
    return counts;
  }

  /**
   * Returns, by link and cell, the counted outliers of the included links that {@code cause}
   * explains.
   */
  private Int2ObjectOpenHashMap<float[]> countOverlaps(
      WindowEvidence cause, IntPredicate isIncluded) {
    Int2ObjectOpenHashMap<float[]> counts = new Int2ObjectOpenHashMap<>();
    List<Member> members = cause.members;
    for (int next = 0; next < members.size(); ) {
      // A flow that crosses the cause in two channels is two adjacent members.
      Member first = members.get(next);
      double count = 0;
      for (; next < members.size() && members.get(next).flow == first.flow; next++) {
        Member member = members.get(next);
        if (member.responsibility >= MIN_RESPONSIBILITY) {
          count = Math.max(count, cause.getScale(member) * member.responsibility);
        }
      }
      OutlierFlow record = first.flow.record;
      for (int index = 0; index < record.hops().length && count > 0; index++) {
        int hop = record.hops()[index];
        if (isIncluded.test(hop >> 2)
            && (!record.isMasked() || observation.maskedLinks().get(hop >> 2))) {
          counts
                  .computeIfAbsent(hop >> 2, _ -> new float[Cells.COUNT])[
                  Cells.getCell(hop & 3, record.getBand())] +=
              (float) (count * record.weights()[index] / LinkRows.FULL_WEIGHT);
        }
      }
    }
    return counts;
  }
}
