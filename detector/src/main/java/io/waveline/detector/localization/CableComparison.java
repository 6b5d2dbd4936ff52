package io.waveline.detector.localization;

import static io.waveline.detector.rounds.CableStatistic.DEEP_OUTLIERS;
import static io.waveline.detector.rounds.CableStatistic.OUTLIERS;
import static io.waveline.detector.rounds.CableStatistic.TESTED;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CableStatistic;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * An episode's comparison of a cable with its siblings: the other members of its bundle, or the
 * other links of its host. A hash assigns flows to them at random, so a cause in the host, in the
 * traffic or on another link slows all alike. Evidence is in nats. See
 * journal/decisions/bundles-and-multihomed-hosts.md.
 */
public final class CableComparison {
  /** A week has about e^13 events at hosts, and each is tested in several windows. */
  private static final double MIN_ISOLATION_EVIDENCE = 14;

  /**
   * The margin is against equally slow cables, so a faulty sibling is far less probable than that.
   */
  private static final double MIN_SIBLING_MARGIN = LocationEvidence.MARGIN;

  /**
   * The cables' other hops differ, so one cause may give a flow this many times the odds of being
   * slow on one.
   */
  private static final double RATE_TOLERANCE = 1.25;

  /** The two directions carry different traffic, so a fault may show this much less in one. */
  private static final double MAX_DIRECTION_RATIO = 3;

  private static final int FIRST_VERSION_WITH_METERING_SIDES = 11;
  private static final double CONFIDENCE_DEVIATIONS = 3;
  private static final double DOUBT_DEVIATIONS = 1.5;
  private static final List<CableStatistic> OUTLIER_STATISTICS = List.of(OUTLIERS, DEEP_OUTLIERS);

  private CableCounts sums = CableCounts.NONE;

  /** The part of {@link #sums} that was measured alike. Only that part is compared. */
  private CableCounts likeSums = sums;

  private int ownMember;

  /** By direction and statistic: the counts that the cables would have without an impairment. */
  private final float[] expectedCounts = new float[2 * CableStatistic.COUNT];

  /**
   * By member and direction: the records that it lacks against its baseline, and its siblings have
   * not gained.
   */
  private float[] missingCounts = {};

  // By direction, of all flows that may cross the candidate.
  private final float[] stallCounts = new float[2];
  private final float[] expectedStallCounts = new float[2];

  /** By direction: whether the records come from the switch that receives on the cables. */
  private final boolean[] isMeteredBehind = new boolean[2];

  void addWindow(WindowEvidence evidence, Observation observation) {
    CableCounts window = evidence.cables;
    if (!Arrays.equals(window.links, sums.links)) {
      clearSums();
      sums = new CableCounts(window.links);
      missingCounts = new float[2 * window.links.length];
      if (evidence.siblingComparison != null) {
        copySums(evidence.siblingComparison);
      }
    }
    if (sums.links.length == 0) {
      return;
    }
    int link = evidence.link;
    ownMember = sums.findMember(link);
    double weight =
        computeDistinctShare(evidence) / observation.model().getDispersion(link, Severity.MEDIUM);
    addSums(window, weight);
    for (int direction = 0; direction < 2; direction++) {
      double testedCount = weight * window.sumCounts(direction, TESTED);
      if (testedCount > 0) {
        // The cable toward a host is also known from the record of the flow's first switch.
        isMeteredBehind[direction] =
            observation.getTopology().isHostLink(link)
                ? direction == 0
                : !window.isReportedBySender[direction];
      }
      if (window.hasOuterRecords[direction]) {
        // Outer records have no healthy rate, so any share of them may be slow.
        expectedCounts[getIndex(direction, OUTLIERS)] += (float) testedCount;
        expectedCounts[getIndex(direction, DEEP_OUTLIERS)] += (float) testedCount;
      }
      for (int band = 0; band < Severity.BAND_COUNT; band++) {
        float count = (float) (testedCount * observation.model().getRate(link, direction, band));
        expectedCounts[getIndex(direction, OUTLIERS)] += count;
        expectedCounts[getIndex(direction, DEEP_OUTLIERS)] += band > Severity.MILD ? count : 0;
      }
      stallCounts[direction] +=
          observation.counts().getOutlierCount(link, direction, Severity.STALLED);
      expectedStallCounts[direction] +=
          (float)
              (observation.counts().getExposure(link, direction, Severity.STALLED)
                  * observation.model().getRate(link, direction, Severity.STALLED));
      addMissingRecords(direction, weight, testedCount > 0, observation);
    }
  }

  /**
   * Returns whether the cable is so much slower than its siblings that no host or service is the
   * cause.
   */
  public boolean isIsolated() {
    return sums.links.length > 0
        && computeContrast(ownMember) >= MIN_ISOLATION_EVIDENCE
        && findTiedLinks().findAny().isEmpty();
  }

  /** Returns whether the cable is slower than its siblings, and none of them can have its fault. */
  public boolean isSlowerThanSiblings() {
    return hasContrast() && findTiedLinks().findAny().isEmpty();
  }

  /** Returns whether the cable has had more slow flows than its siblings, if only by chance. */
  public boolean hasContrast() {
    return sums.links.length > 0 && computeContrast(ownMember) > 0;
  }

  /**
   * Returns the evidence that the cable is slower than its siblings, in the direction with less.
   */
  public double computeDirectionEvidence() {
    return sums.links.length == 0
        ? 0
        : Math.min(computeContrast(ownMember, 0), computeContrast(ownMember, 1));
  }

  /**
   * Returns whether the cables of the flows are known in both directions, and a sibling is as slow.
   */
  public boolean hasSlowSibling() {
    return findTiedLinks().findAny().isPresent()
        && sums.sumCounts(0, TESTED) > 0
        && sums.sumCounts(1, TESTED) > 0;
  }

  /**
   * Returns whether the cable is isolated, and a sibling also ends at switch {@code device}, which
   * is then healthy.
   */
  public boolean hasHealthySiblingAt(int device, Topology topology) {
    return isIsolated()
        && Arrays.stream(sums.links)
                .filter(
                    link ->
                        topology.getSourceDevice(2 * link) == device
                            || topology.getTargetDevice(2 * link) == device)
                .count()
            > 1;
  }

  /** Returns whether the fault is on a sibling, whose replies may slow this cable's flows too. */
  boolean isRuledOut() {
    return IntStream.range(0, sums.links.length)
        .anyMatch(member -> member != ownMember && rulesOut(member, ownMember));
  }

  /**
   * Returns whether the flows that the host sends show the isolation, which no receive queue can
   * cause.
   */
  public boolean isIsolatedUpward() {
    return isIsolated() && computeContrast(ownMember, 0) >= MIN_ISOLATION_EVIDENCE;
  }

  /** Returns the siblings on which the fault could be instead. */
  IntStream findTiedLinks() {
    return IntStream.range(0, sums.links.length)
        .filter(member -> member != ownMember && !rulesOut(ownMember, member))
        .map(member -> sums.links[member]);
  }

  void clearSums() {
    sums = CableCounts.NONE;
    likeSums = sums;
    listArrays().forEach(counts -> Arrays.fill(counts, 0));
    Arrays.fill(isMeteredBehind, false);
  }

  void halveSums() {
    addSums(sums, -0.5);
    for (float[] counts : listArrays()) {
      for (int index = 0; index < counts.length; index++) {
        counts[index] /= 2;
      }
    }
  }

  /** Returns a copy that later windows do not change. */
  CableComparison createSnapshot() {
    CableComparison snapshot = new CableComparison();
    snapshot.sums = new CableCounts(sums.links);
    snapshot.missingCounts = new float[missingCounts.length];
    snapshot.copySums(this);
    return snapshot;
  }

  /** Replaces empty sums by those of {@code source}, if it has the same links. */
  private void copySums(CableComparison source) {
    if (sums.links.length > 0 && Arrays.equals(sums.links, source.sums.links)) {
      addSums(source.sums, 1);
      System.arraycopy(source.isMeteredBehind, 0, isMeteredBehind, 0, isMeteredBehind.length);
      for (int index = 0; index < listArrays().size(); index++) {
        float[] counts = source.listArrays().get(index);
        System.arraycopy(counts, 0, listArrays().get(index), 0, counts.length);
      }
    }
  }

  private void addSums(CableCounts counts, double factor) {
    sums.addCounts(counts, factor);
    likeSums = sums.selectLikeRecords();
  }

  private List<float[]> listArrays() {
    return List.of(expectedCounts, missingCounts, stallCounts, expectedStallCounts);
  }

  /**
   * @param hasKnownMembers whether any record of {@code direction} names its member. Otherwise all
   *     members have equal shares of the counted flows, and only their baselines differ
   */
  private void addMissingRecords(
      int direction, double weight, boolean hasKnownMembers, Observation observation) {
    double[] counts =
        Arrays.stream(sums.links)
            .mapToDouble(
                link -> observation.counts().getExposure(link, direction, Severity.STALLED))
            .toArray();
    double[] usualCounts =
        Arrays.stream(sums.links)
            .mapToDouble(
                link ->
                    observation.baselines().getMeanExposure(2 * link + direction, Severity.STALLED))
            .toArray();
    double total = Arrays.stream(counts).reduce(0, Double::sum);
    if (total > 0 && !hasKnownMembers) {
      return;
    }
    double usualTotal = Arrays.stream(usualCounts).reduce(0, Double::sum);
    for (int member = 0; member < counts.length; member++) {
      double siblingRatio = (total - counts[member] + 1) / (usualTotal - usualCounts[member] + 1);
      if (observation.coverage().isCovered(sums.links[member])) {
        missingCounts[2 * member + direction] +=
            (float)
                (weight
                    * Math.min(
                        siblingRatio * usualCounts[member] - counts[member], usualTotal - total));
      }
    }
  }

  /**
   * A blackhole on a host's uplink drops flows before any switch meters them. If flows of the other
   * direction stall, the missing ones therefore count as stalled too.
   */
  private double getCount(int member, int direction, CableStatistic statistic) {
    return likeSums.getCount(member, direction, statistic) + countDroppedFlows(member, direction);
  }

  /** Returns a lower bound of the flows that {@code member} dropped before they were metered. */
  private double countDroppedFlows(int member, int direction) {
    double missingCount =
        missingCounts[2 * member + direction]
            - CONFIDENCE_DEVIATIONS * Math.sqrt(sums.sumCounts(direction, TESTED) + 1);
    return (missingCount > 0 && hasStalls(1 - direction)) ? missingCount : 0;
  }

  private double sumCounts(int direction, CableStatistic statistic) {
    double sum = 0;
    for (int member = 0; member < sums.links.length; member++) {
      sum += getCount(member, direction, statistic);
    }
    return sum;
  }

  private boolean hasStalls(int direction) {
    return stallCounts[direction]
        > computeUpperBound(RATE_TOLERANCE * expectedStallCounts[direction]);
  }

  /** A deficit that is too small to count against {@code member} still keeps it a suspect. */
  private boolean mayDropUnmeteredFlows(int member) {
    return hasStalls(1)
        && missingCounts[2 * member] > DOUBT_DEVIATIONS * Math.sqrt(sums.sumCounts(0, TESTED) + 1);
  }

  private boolean rulesOut(
      int member,
      int sibling) { // Only the bound that favors the sibling gets an allowance for noise.
    double siblingMargin = computeMargin(sibling, member, DoubleUnaryOperator.identity());
    return siblingMargin < MIN_SIBLING_MARGIN
        && !mayDropUnmeteredFlows(sibling)
        && computeMargin(member, sibling, CableComparison::computeUpperBound) - siblingMargin
            >= MIN_SIBLING_MARGIN;
  }

  /**
   * A fault of {@code sibling} reaches the flows of {@code member} only by their replies. So it
   * slows them no more often than its own flows, and no more often than replies cross it.
   */
  private double computeMargin(int member, int sibling, DoubleUnaryOperator boundShare) {
    double upReplyEvidence = compareWithReplies(member, sibling, 0, boundShare);
    double downReplyEvidence = compareWithReplies(member, sibling, 1, boundShare);
    double margin = Double.POSITIVE_INFINITY;
    for (int upReference : listReferenceDirections(member, 0)) {
      double upEvidence =
          Math.max(upReplyEvidence, compareWithSibling(member, 0, sibling, upReference));
      for (int downReference : listReferenceDirections(member, 1)) {
        double downEvidence =
            Math.max(downReplyEvidence, compareWithSibling(member, 1, sibling, downReference));
        // Two comparisons with the same records of the sibling are not independent, so one counts.
        margin =
            Math.min(
                margin,
                upReference == downReference
                    ? Math.max(upEvidence + downReplyEvidence, upReplyEvidence + downEvidence)
                    : upEvidence + downEvidence);
      }
    }
    return margin;
  }

  /**
   * Returns the directions of a sibling that may show its rate, for a comparison with {@code
   * direction} of {@code member}. A switch that meters flows behind a blocking cable has only the
   * survivors, which are healthy. Stalls of either direction can be the first sign of that fault.
   */
  private int[] listReferenceDirections(int member, int direction) {
    return isMeteredBehind[direction]
            && (hasStalls(0) || hasStalls(1))
            && countDroppedFlows(member, direction) == 0
        ? new int[] {direction, 1 - direction}
        : new int[] {direction};
  }

  /**
   * Returns the evidence that the flows of {@code member} in {@code direction} are slow more often
   * than those of {@code sibling} in {@code siblingDirection}.
   */
  private double compareWithSibling(int member, int direction, int sibling, int siblingDirection) {
    double evidence = 0;
    for (CableStatistic statistic : OUTLIER_STATISTICS) {
      evidence =
          Math.max(
              evidence,
              compareRates(
                  getCount(member, direction, statistic),
                  getCount(member, direction, TESTED),
                  getCount(sibling, siblingDirection, statistic),
                  getCount(sibling, siblingDirection, TESTED),
                  1));
    }
    return evidence;
  }

  /**
   * Returns the evidence that the flows of {@code member} in {@code direction} are slow more often
   * than a fault of {@code sibling} can slow their replies.
   */
  private double compareWithReplies(
      int member, int sibling, int direction, DoubleUnaryOperator boundShare) {
    double ownCount = getCount(member, direction, TESTED);
    double maxReplyRate = estimateMaxReplyRate(sibling, 1 - direction, boundShare);
    double evidence = 0;
    for (CableStatistic statistic : OUTLIER_STATISTICS) {
      double slowCount = getCount(member, direction, statistic);
      double maxCount = ownCount * (getHealthyRate(direction, statistic) + maxReplyRate);
      if (slowCount > maxCount) {
        evidence = Math.max(evidence, computeDeviance(slowCount, ownCount, maxCount / ownCount));
      }
    }
    return evidence;
  }

  /**
   * Returns an upper bound of the share of the replies in {@code direction} that a fault of {@code
   * member} slows.
   */
  private double estimateMaxReplyRate(int member, int direction, DoubleUnaryOperator boundShare) {
    double totalCount = sumCounts(direction, TESTED);
    // The flows of a blackhole that began before the baseline are not known to be missing. No
    // switch
    // meters those that a host's uplink drops, so its outliers bound nothing if it has any deficit.
    int minDeficitFactor = direction == 0 ? 1 : 2;
    if (totalCount == 0
        || (hasStalls(1 - direction)
            && minDeficitFactor * sums.links.length * getCount(member, direction, TESTED)
                < totalCount)) {
      // A member that alone has the other direction may be the only active one.
      return RATE_TOLERANCE
          * Math.max(1.0 / sums.links.length, sums.estimateShare(member, 1 - direction));
    }
    double testedCount = getCount(member, direction, TESTED);
    double healthyCount = testedCount * getHealthyRate(1 - direction, OUTLIERS);
    double maxSlowCount =
        Math.max(
            computeUpperBound(getCount(member, direction, OUTLIERS)) - healthyCount,
            computeUpperBound(getCount(member, direction, DEEP_OUTLIERS)));
    return Math.min(
            RATE_TOLERANCE * boundShare.applyAsDouble(testedCount + 1),
            MAX_DIRECTION_RATIO * maxSlowCount)
        / totalCount;
  }

  private double computeContrast(int member) {
    return computeContrast(member, 0) + computeContrast(member, 1);
  }

  /** Returns the evidence that {@code member} has more slow flows than the others together. */
  private double computeContrast(int member, int direction) {
    double ownCount = getCount(member, direction, TESTED);
    double evidence = 0;
    for (CableStatistic statistic : OUTLIER_STATISTICS) {
      double slowCount = getCount(member, direction, statistic);
      evidence =
          Math.max(
              evidence,
              compareRates(
                  slowCount,
                  ownCount,
                  sumCounts(direction, statistic) - slowCount,
                  sumCounts(direction, TESTED) - ownCount,
                  RATE_TOLERANCE));
    }
    return evidence;
  }

  /** Further slices of a flow, and many flows of one pair of hosts, take the same cable. */
  private static double computeDistinctShare(WindowEvidence evidence) {
    double distinctCount = 1;
    double count = 1;
    for (WindowEvidence.Member member : evidence.members) {
      count += member.responsibility;
      distinctCount += member.isRepeat ? 0 : member.responsibility;
    }
    return distinctCount / count;
  }

  private double getHealthyRate(int direction, CableStatistic statistic) {
    return expectedCounts[getIndex(direction, statistic)]
        / Math.max(1, sums.sumCounts(direction, TESTED));
  }

  /**
   * Returns the log-likelihood ratio of two binomial samples against the null model that the first
   * has at most {@code ratio} times the odds of the second. The first count under that constraint
   * is the lower root of a quadratic.
   */
  static double compareRates(
      double firstSlowCount,
      double firstCount,
      double secondSlowCount,
      double secondCount,
      double ratio) {
    if (firstSlowCount * (secondCount - secondSlowCount)
        <= ratio * secondSlowCount * (firstCount - firstSlowCount)) {
      return 0;
    }
    double slowCount = firstSlowCount + secondSlowCount;
    double linear = ratio * (firstCount + slowCount) + secondCount - slowCount;
    double constant = ratio * firstCount * slowCount;
    double fittedCount =
        2
            * constant
            / (linear + Math.sqrt(Math.max(0, linear * linear - 4 * (ratio - 1) * constant)));
    return computeDeviance(firstSlowCount, firstCount, fittedCount / firstCount)
        + computeDeviance(secondSlowCount, secondCount, (slowCount - fittedCount) / secondCount);
  }

  /** Returns the binomial log-likelihood ratio of the observed rate against {@code rate}. */
  private static double computeDeviance(double slowCount, double count, double rate) {
    return computeLogRatio(slowCount, count * rate)
        + computeLogRatio(count - slowCount, count * (1 - rate));
  }

  private static double computeLogRatio(double observed, double expected) {
    return observed > 0 ? observed * FastLog.log(observed / Math.max(1e-3, expected)) : 0;
  }

  /** Returns an upper bound of a Poisson mean. */
  private static double computeUpperBound(double count) {
    return count + CONFIDENCE_DEVIATIONS * Math.sqrt(count + 1);
  }

  private static int getIndex(int direction, CableStatistic statistic) {
    return direction * CableStatistic.COUNT + statistic.index;
  }

  void writeTo(BinaryWriter writer) {
    sums.writeTo(writer);
    if (sums.links.length > 0) {
      writer.writeVarLong(ownMember);
      listArrays().forEach(counts -> Codecs.writeFloats(writer, counts));
      writer.writeBoolean(isMeteredBehind[0]).writeBoolean(isMeteredBehind[1]);
    }
  }

  void readFrom(BinaryReader reader, int version) {
    sums = CableCounts.readFrom(reader, version);
    likeSums = sums.selectLikeRecords();
    if (sums.links.length > 0) {
      ownMember = reader.readVarInt();
      missingCounts = new float[2 * sums.links.length];
      listArrays().forEach(counts -> Codecs.readFloats(reader, counts));
      for (int direction = 0; direction < 2; direction++) {
        isMeteredBehind[direction] =
            version < FIRST_VERSION_WITH_METERING_SIDES || reader.readBoolean();
      }
    }
  }
}
