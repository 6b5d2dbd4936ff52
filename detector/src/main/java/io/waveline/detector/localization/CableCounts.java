package io.waveline.detector.localization;

import static io.waveline.detector.rounds.CableStatistic.TESTED;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CableStatistic;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.MeteringMode;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The {@link CableStatistic}s of all members of one bundle, or of all links of one host, in one
 * window or summed over several. A member is an index of {@link #links}.
 */
final class CableCounts {
  static final CableCounts NONE = new CableCounts(new int[0]);

  private static final int FIRST_VERSION_WITH_MODES = 8;

  /** An idle member has less than this share of the others' mean. */
  private static final double MAX_IDLE_SHARE = 0.05;

  /** With this mean, a member that is in use has no records in one window of 20. */
  private static final double MIN_ACTIVE_COUNT = 3;

  final int[] links;

  /** By direction, in one window: whether the counts are those of {@link TunnelScores}. */
  final boolean[] hasOuterRecords = new boolean[2];

  /** By direction, in one window: whether the sending switches have reported the counts. */
  final boolean[] isReportedBySender = new boolean[2];

  private final float[] counts;

  /** The parts of {@link #counts} by {@link MeteringMode}. Their own maps are empty. */
  private final SortedMap<Integer, CableCounts> partsByMode = new TreeMap<>();

  CableCounts(int[] links) {
    this.links = links;
    counts = new float[2 * links.length * CableStatistic.COUNT];
  }

  /** Takes each direction from the observer that has more comparable records, or else more. */
  CableCounts(int[] links, int[] modes, CounterMap reports) {
    this(links);
    CableCounts sent = readObserver(links, 0, modes, reports);
    CableCounts received = readObserver(links, 1, modes, reports);
    CableCounts likeSent = sent.selectLikeRecords();
    CableCounts likeReceived = received.selectLikeRecords();
    for (int direction = 0; direction < 2; direction++) {
      double lead =
          likeSent.sumCounts(direction, TESTED) - likeReceived.sumCounts(direction, TESTED);
      isReportedBySender[direction] =
          lead == 0
              ? sent.sumCounts(direction, TESTED) >= received.sumCounts(direction, TESTED)
              : lead > 0;
      addDirection(isReportedBySender[direction] ? sent : received, direction, 1);
    }
  }

  private static CableCounts readObserver(
      int[] links, int observer, int[] modes, CounterMap reports) {
    CableCounts cables = new CableCounts(links);
    for (int mode : modes) {
      for (int index = 0; index < 2 * links.length; index++) {
        int directedLink = 2 * links[index / 2] + index % 2;
        for (CableStatistic statistic : CableStatistic.values()) {
          cables.addCount(
              mode,
              getIndex(index / 2, index % 2, statistic),
              (double)
                  reports.get(ReportKeys.getCableKey(directedLink, observer, mode, statistic)));
        }
      }
    }
    return cables;
  }

  /**
   * Returns the counts with the same mix of modes for all members that have records. A member's
   * records count only as far as the others have records that were measured alike.
   */
  CableCounts selectLikeRecords() {
    if (partsByMode.size() <= 1) {
      return this;
    }
    CableCounts like = new CableCounts(links);
    for (CableCounts part : partsByMode.values()) {
      for (int direction = 0; direction < 2; direction++) {
        double[] shares = computeShares(part, direction);
        double commonShare = Arrays.stream(shares).min().orElseThrow();
        for (int member = 0; member < links.length && commonShare > 0; member++) {
          for (CableStatistic statistic : CableStatistic.values()) {
            int index = getIndex(member, direction, statistic);
            like.counts[index] += (float) (part.counts[index] * commonShare / shares[member]);
          }
        }
      }
    }
    return like;
  }

  /** Returns the share of each member's records that {@code part} has; 1 without records. */
  private double[] computeShares(CableCounts part, int direction) {
    return IntStream.range(0, links.length)
        .map(member -> getIndex(member, direction, TESTED))
        .mapToDouble(index -> counts[index] > 0 ? part.counts[index] / counts[index] : 1)
        .toArray();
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
        int index = getIndex(member, direction, statistic);
        counts[index] = 0;
        partsByMode.values().forEach(part -> part.counts[index] = 0);
        addCount(MeteringMode.UNKNOWN, index, countsByMember[member][statistic.index]);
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
    addDirection(other, 0, factor);
    addDirection(other, 1, factor);
  }

  private void addDirection(CableCounts other, int direction, double factor) {
    other.partsByMode.forEach(
        (mode, part) -> {
          for (int member = 0; member < links.length; member++) {
            for (CableStatistic statistic : CableStatistic.values()) {
              int index = getIndex(member, direction, statistic);
              addCount(mode, index, factor * part.counts[index]);
            }
          }
        });
  }

  private void addCount(int mode, int index, double count) {
    if (count != 0) {
      counts[index] += (float) count;
      partsByMode.computeIfAbsent(mode, _ -> new CableCounts(links)).counts[index] += (float) count;
    }
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeInts(writer, links);
    Codecs.writeFloats(writer, counts);
    writer.writeList(
        partsByMode.entrySet(),
        (entry, _) ->
            Codecs.writeFloats(writer.writeVarLong(entry.getKey()), entry.getValue().counts));
  }

  /** {@code version} is that of the watchlist's section. */
  static CableCounts readFrom(BinaryReader reader, int version) {
    CableCounts cables = new CableCounts(Codecs.readInts(reader));
    Codecs.readFloats(reader, cables.counts);
    if (version < FIRST_VERSION_WITH_MODES) {
      CableCounts part = new CableCounts(cables.links);
      System.arraycopy(cables.counts, 0, part.counts, 0, part.counts.length);
      cables.partsByMode.put(MeteringMode.UNKNOWN, part);
      return cables;
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      CableCounts part = new CableCounts(cables.links);
      cables.partsByMode.put(reader.readVarInt(), part);
      Codecs.readFloats(reader, part.counts);
    }
    return cables;
  }

  private static int getIndex(int member, int direction, CableStatistic statistic) {
    return (2 * member + direction) * CableStatistic.COUNT + statistic.index;
  }
}
