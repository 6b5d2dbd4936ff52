package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;

/**
 * All that the coverage of one exporter needs to know of the others in a window. It consists of
 * integer sums, so it does not depend on how the exporters are partitioned.
 */
public final class CoverageSums {
  /** The horizon may leave this share of the records in streams that are still open. */
  private static final double MAX_OPEN_SHARE = 0.02;

  /** Volumes have heavier tails than a normal distribution. */
  private static final double MIN_SHORTFALL_SCORE = 5;

  /** The least deviation of a source's volume from its forecast, besides that of counting. */
  static final double MIN_RELATIVE_DEVIATION = 0.05;

  /** The sample may miss this share of the busy racks. */
  private static final double MAX_MISSED_RACK_SHARE = 0.02;

  private static final double MAX_CHANCE_IDLE_SHARE = 0.45;
  private static final double MAX_LOSS_ODDS = 9;

  private static final int PERIOD_COUNT = ExportTimer.MAX_PAUSE_SECONDS + 1;

  /** The sums that have no class of their own. */
  enum Total {
    RECORDS,
    MESSAGES,
    SOURCES,
    // The seconds in the histories of the timers, and those of them without records.
    HISTORY_SECONDS,
    IDLE_SECONDS,
    // The sources that send flushes, and their jitter in ms.
    FLUSH_SOURCES,
    JITTER_MS,
    // Of the sources whose loss is measured; the lost ones in thousandths.
    MEASURED_MESSAGES,
    LOST_MESSAGES,
    // The expected and the emitted records of the sources that hide their loss.
    HIDDEN_SOURCES,
    HIDDEN_BASE_RECORDS,
    HIDDEN_RECORDS,
    HIDDEN_VARIANCE,
    // The busy racks that deliver records, and those of them that the other racks' sample misses.
    BUSY_RACKS,
    MISSED_RACKS,
    // Of the delivering racks into which a surge flows: the rise of their own and others' records.
    OWN_SURGE_RECORDS,
    REMOTE_SURGE_RECORDS
  }

  final LastSecondSums lastSecond = new LastSecondSums();

  private final Long2ObjectMap<PeerSums> groups = new Long2ObjectAVLTreeMap<>();
  private final PeerSums fabric = new PeerSums();
  private final long[] totals = new long[Total.values().length];

  /** A window's records by the period of their source in seconds; at 0 if that is not known yet. */
  private final long[] recordsByPeriod = new long[PERIOD_COUNT];

  /** The part of those whose sources need a horizon. Continuous ones that do are at 2. */
  private final long[] waitingRecordsByPeriod = new long[PERIOD_COUNT];

  CoverageSums() {}

  public static CoverageSums merge(List<CoverageSums> parts) {
    CoverageSums sum = new CoverageSums();
    for (CoverageSums part : parts) {
      part.groups.forEach((key, group) -> sum.getOrAddGroup(key).addAll(group));
      sum.fabric.addAll(part.fabric);
      sum.lastSecond.addAll(part.lastSecond);
      addArray(part.totals, sum.totals);
      addArray(part.recordsByPeriod, sum.recordsByPeriod);
      addArray(part.waitingRecordsByPeriod, sum.waitingRecordsByPeriod);
    }
    return sum;
  }

  /**
   * Adds a source of the switch {@code device}, after {@link SourceModel#observeWindow}. Only the
   * rate of a comparable one predicts that of others.
   */
  void addSource(SourceModel model, Topology topology, int device, boolean isComparable) {
    SourceObservation observation = model.observation;
    if (isComparable) {
      getOrAddGroup(getGroupKey(topology, device)).addSource(model);
      fabric.addSource(model);
    }
    lastSecond.addSource(model);
    add(Total.RECORDS, (double) observation.recordCount);
    add(Total.MESSAGES, observation.messageCount);
    add(Total.SOURCES, observation.recordCount > 0 ? 1 : 0);
    if (!observation.hidesLoss()) {
      add(Total.MEASURED_MESSAGES, observation.messageCount);
      add(Total.LOST_MESSAGES, 1000 * observation.lostMessages);
    } else if (model.hasBaseRate() && observation.rate > 0) {
      double expected = WINDOW_SECONDS * (double) model.baseRate;
      add(Total.HIDDEN_SOURCES, 1);
      add(Total.HIDDEN_BASE_RECORDS, expected);
      add(Total.HIDDEN_RECORDS, WINDOW_SECONDS * observation.rate);
      add(Total.HIDDEN_VARIANCE, computeVariance(expected));
    }
    ExportTimer timer = model.timer;
    add(Total.HISTORY_SECONDS, Math.max(0, timer.getHistorySeconds() - 2));
    add(Total.IDLE_SECONDS, timer.countIdleSeconds());
    if (timer.isKnown() && !timer.isContinuous()) {
      add(Total.FLUSH_SOURCES, 1);
      add(Total.JITTER_MS, 1000 * timer.getJitter());
    }
    double rate =
        model.isIdle() || (!observation.hadTimer && observation.rate > 0)
            ? observation.rate
            : model.baseRate;
    rate /= timer.isKnown() ? 1 : WINDOW_SECONDS;
    // No horizon closes a source that has stopped, or whose pauses are too long.
    if (timer.lastSecond >= -ExportTimer.MAX_PAUSE_SECONDS * WINDOW_SECONDS
        && timer.getHistorySeconds() > 0
        && timer.longPauseSeconds == 0) {
      boolean hasPaused = timer.lastSecond < WINDOW_SECONDS - 1;
      boolean isUnknown =
          timer.isShort() && (!timer.isKnown() || (timer.isContinuous() && hasPaused));
      int period = isUnknown ? 0 : (int) Math.min(PERIOD_COUNT - 1, Math.round(timer.getPeriod()));
      long records = Math.round(WINDOW_SECONDS * rate);
      recordsByPeriod[period] += records;
      if (isUnknown ? hasPaused : model.needsHorizon()) {
        waitingRecordsByPeriod[period == 1 ? 2 : period] += records;
      }
    }
  }

  @SuppressWarnings("EnumOrdinal")
  void add(Total total, double value) {
    totals[total.ordinal()] += Math.round(value);
  }

  @SuppressWarnings("EnumOrdinal")
  double get(Total total) {
    return (double) totals[total.ordinal()];
  }

  /** Returns the sources of the region and tier of {@code device}, or all if those are too few. */
  PeerSums getPeers(Topology topology, int device) {
    PeerSums group = groups.get(getGroupKey(topology, device));
    return group != null && group.hasEnoughPeers() ? group : fabric;
  }

  /**
   * Returns the least whole number of windows within which the sources of nearly all records send
   * again, or need no horizon.
   */
  int computeHorizonMs() {
    double total = (double) Arrays.stream(recordsByPeriod).sum();
    int typicalPeriod = getTypicalPeriod();
    // A source whose timer is unknown needs a horizon unless its typical peers need none.
    boolean areUnknownWaiting =
        typicalPeriod == ExportTimer.DEFAULT_PERIOD_SECONDS
            || (typicalPeriod > 1 && waitingRecordsByPeriod[typicalPeriod] > 0);
    for (int seconds = 0; ; seconds += WINDOW_SECONDS) {
      double open = 0;
      for (int index = areUnknownWaiting ? 0 : 2; index < PERIOD_COUNT; index++) {
        int period = index == 0 ? typicalPeriod : index;
        open += (double) waitingRecordsByPeriod[index] * Math.max(0, period - seconds) / period;
      }
      if (open <= MAX_OPEN_SHARE * total) {
        return 1000 * seconds;
      }
    }
  }

  /** Returns the median period, in which unknown ones count as the longest. */
  int getTypicalPeriod() {
    long remaining = Arrays.stream(recordsByPeriod).sum() / 2;
    for (int period = 1; period < PERIOD_COUNT; period++) {
      remaining -= recordsByPeriod[period];
      if (remaining <= 0 && recordsByPeriod[period] > 0) {
        return period;
      }
    }
    return ExportTimer.DEFAULT_PERIOD_SECONDS;
  }

  /** Returns the share of seconds without records, or 0 unless the sources are continuous. */
  double getChanceIdleShare() {
    double share = get(Total.IDLE_SECONDS) / (get(Total.HISTORY_SECONDS) + 1);
    return share < MAX_CHANCE_IDLE_SHARE ? share : 0;
  }

  double getMeanJitter() {
    return get(Total.JITTER_MS) / 1000 / Math.max(1, get(Total.FLUSH_SOURCES));
  }

  /** Returns the lost messages for each delivered one, where that is measured. */
  double getLossOdds() {
    return Math.min(
        MAX_LOSS_ODDS, get(Total.LOST_MESSAGES) / 1000 / (get(Total.MEASURED_MESSAGES) + 1));
  }

  /** Returns whether the sources that hide their loss have too few records together. */
  boolean hasHiddenShortfall() {
    double count = Math.max(1, get(Total.HIDDEN_SOURCES)) * WINDOW_SECONDS;
    return isShortfall(
        count * fabric.predictRate(get(Total.HIDDEN_BASE_RECORDS) / count)
            - get(Total.HIDDEN_RECORDS) * (1 + getLossOdds()),
        get(Total.HIDDEN_VARIANCE));
  }

  static boolean isShortfall(double records, double variance) {
    return records > MIN_SHORTFALL_SCORE * Math.sqrt(variance);
  }

  static double computeVariance(double expectedRecords) {
    return expectedRecords
        * (1 + expectedRecords * MIN_RELATIVE_DEVIATION * MIN_RELATIVE_DEVIATION);
  }

  /** An incast, or the order of an exporter's records, can keep busy racks out of the sample. */
  boolean isSampleRepresentative() {
    return get(Total.MISSED_RACKS) <= MAX_MISSED_RACK_SHARE * get(Total.BUSY_RACKS);
  }

  private PeerSums getOrAddGroup(long key) {
    return groups.computeIfAbsent(key, (long _) -> new PeerSums());
  }

  /** The tier of a switch without a path to any host is {@link Integer#MAX_VALUE}. */
  private static long getGroupKey(Topology topology, int device) {
    return (long) topology.getTier(device) * topology.getRegionCount()
        + topology.getRegionIndex(device);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        groups.long2ObjectEntrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeVarLong(entry.getLongKey())));
    fabric.writeTo(writer);
    lastSecond.writeTo(writer);
    writeArray(totals, writer);
    writeArray(recordsByPeriod, writer);
    writeArray(waitingRecordsByPeriod, writer);
  }

  public static CoverageSums readFrom(BinaryReader reader) {
    CoverageSums sums = new CoverageSums();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      sums.getOrAddGroup(reader.readVarLong()).readSums(reader);
    }
    sums.fabric.readSums(reader);
    sums.lastSecond.readSums(reader);
    readArray(reader, sums.totals);
    readArray(reader, sums.recordsByPeriod);
    readArray(reader, sums.waitingRecordsByPeriod);
    return sums;
  }

  static void addArray(long[] addends, long[] sums) {
    Arrays.setAll(sums, index -> sums[index] + addends[index]);
  }

  static void writeArray(long[] sums, BinaryWriter writer) {
    Arrays.stream(sums).forEach(writer::writeSignedVarLong);
  }

  static void readArray(BinaryReader reader, long[] sums) {
    Arrays.setAll(sums, _ -> reader.readSignedVarLong());
  }
}
