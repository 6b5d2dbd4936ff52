package io.waveline.detector.localization;

import static io.waveline.detector.rounds.CableStatistic.TESTED;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CableStatistic;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The {@link CableStatistic}s of all members of one bundle, or of all links of one host, in one
 * window or summed over several. A member is an index of {@link #links}.
 */
final class CableCounts {
  static final CableCounts NONE = new CableCounts(new int[0]);

  /** An idle member has less than this share of the others' mean. */
  private static final double MAX_IDLE_SHARE = 0.05;

  /** With this mean, a member that is in use has no records in one window of 20. */
  private static final double MIN_ACTIVE_COUNT = 3;

  final int[] links;

  /** By direction, in one window: whether the counts are those of {@link TunnelScores}. */
  final boolean[] hasOuterRecords = new boolean[2];

  /** By direction, in one window: whether the sending switches have reported the counts. */
  private final boolean[] isReportedBySender = new boolean[2];

  private final float[] counts;

  CableCounts(int[] links) {
    this.links = links;
    counts = new float[2 * links.length * CableStatistic.COUNT];
  }

  /** Takes each direction from the observer that has more of its records. */
  CableCounts(int[] links, CounterMap reports) {
    this(links);
    for (int direction = 0; direction < 2; direction++) {
      int observer =
          countRecords(reports, direction, 1) > countRecords(reports, direction, 0) ? 1 : 0;
      isReportedBySender[direction] = observer == 0;
      for (int member = 0; member < links.length; member++) {
        for (CableStatistic statistic : CableStatistic.values()) {
          counts[getIndex(member, direction, statistic)] =
              (float)
                  reports.get(
                      ReportKeys.getCableKey(2 * links[member] + direction, observer, statistic));
        }
      }
    }
  }

  /** Replaces {@code direction} by the statistics of outer records, if those are more. */
  void preferOuterRecords(int direction, double[][] countsByMember) {
    if (Arrays.stream(countsByMember).mapToDouble(row -> row[TESTED.index]).reduce(0, Double::sum)
        <= sumCounts(direction, TESTED)) {
      return;
    }
    hasOuterRecords[direction] = true;
    for (int member = 0; member < links.length; member++) {
      for (CableStatistic statistic : CableStatistic.values()) {
        counts[getIndex(member, direction, statistic)] =
            (float) countsByMember[member][statistic.index];
      }
    }
  }

  boolean containsLink(int link) {
    return Arrays.binarySearch(links, link) >= 0;
  }

  int findMember(int link) {
    return Arrays.binarySearch(links, link);
  }

  double getCount(int member, int direction, CableStatistic statistic) {
    return counts[getIndex(member, direction, statistic)];
  }

  double sumCounts(int direction, CableStatistic statistic) {
    double sum = 0;
    for (int member = 0; member < links.length; member++) {
      sum += getCount(member, direction, statistic);
    }
    return sum;
  }

  /** Returns the member's share of the flows of {@code direction}; an equal one without records. */
  double estimateShare(int member, int direction) {
    return (getCount(member, direction, TESTED) + 1)
        / (sumCounts(direction, TESTED) + links.length);
  }

  /** Returns whether the other members have records, and this one has hardly any. */
  boolean isIdle(int member) {
    double ownCount = getCount(member, 0, TESTED) + getCount(member, 1, TESTED);
    double meanCount =
        (sumCounts(0, TESTED) + sumCounts(1, TESTED) - ownCount) / (links.length - 1);
    return meanCount >= MIN_ACTIVE_COUNT && ownCount < MAX_IDLE_SHARE * meanCount;
  }

  boolean hasOnlySiblingRecords(int member) {
    return getCount(member, 0, TESTED) + getCount(member, 1, TESTED) == 0
        && sumCounts(0, TESTED) + sumCounts(1, TESTED) > 0;
  }

  /** Returns whether one switch sends on all members, and reports which of them it selects. */
  boolean hasSenderRecords(Topology topology) {
    return IntStream.range(0, 2)
        .filter(direction -> isReportedBySender[direction] && sumCounts(direction, TESTED) > 0)
        .anyMatch(
            direction ->
                Arrays.stream(links)
                        .map(link -> topology.getSourceDevice(2 * link + direction))
                        .distinct()
                        .count()
                    == 1);
  }

  /** Adds {@code factor} times the counts of {@code other}, which has the same links. */
  void addCounts(CableCounts other, double factor) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] += (float) (factor * other.counts[index]);
    }
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeInts(writer, links);
    Codecs.writeFloats(writer, counts);
  }

  static CableCounts readFrom(BinaryReader reader) {
    CableCounts cables = new CableCounts(Codecs.readInts(reader));
    Codecs.readFloats(reader, cables.counts);
    return cables;
  }

  private long countRecords(CounterMap reports, int direction, int observer) {
    return Arrays.stream(links)
        .mapToLong(
            link -> reports.get(ReportKeys.getCableKey(2 * link + direction, observer, TESTED)))
        .sum();
  }

  private static int getIndex(int member, int direction, CableStatistic statistic) {
    return (2 * member + direction) * CableStatistic.COUNT + statistic.index;
  }
}
