package io.waveline.detector.scoring;

import static io.waveline.detector.scoring.Densities.CENTER_BIN;
import static io.waveline.detector.scoring.LogThroughput.BIN_COUNT;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_BIN;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_OCTAVE;
import static io.waveline.detector.scoring.LogThroughput.addShifted;
import static io.waveline.detector.scoring.LogThroughput.findMedian;
import static io.waveline.detector.scoring.LogThroughput.findValueAtRank;
import static io.waveline.detector.scoring.LogThroughput.sumCounts;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The healthy throughput distribution of each peer group, pooled over earlier windows. */
public final class PeerModel {
  private static final int MAX_GROUP_COUNT = 8192;
  private static final float MIN_BIN_COUNT = 0.02f;

  /** A group with fewer records, neighboring size classes included, is scored against a pool. */
  private static final int MIN_RECORD_COUNT = 16;

  /** A group borrows from neighboring size classes until it has this many records. */
  private static final int PREFERRED_RECORD_COUNT = 96;

  private static final double MIN_REUSED_SHARE = 0.02;

  private static final double FLOOD_FACTOR = 1.8;
  private static final double FLOOD_SLACK = 6;

  /** The first windows, which have a lower retention, are learned in full. */
  private static final float MIN_LIMITED_RETENTION = 0.85f;

  private static final double SIGN_TEST_DEVIATIONS = 4;
  private static final int MAX_BORROW_DISTANCE = 3;
  private static final int GROUPS_PER_TASK = 256;

  private TreeMap<Long, float[]> groups = new TreeMap<>();

  /** The healthy density of a group or a pool, and its levels. */
  private record Ranking(long key, float[] density, LevelSteps steps) {}

  /** By group: the fall of its median in the latest window, if there was one. */
  private TreeMap<Long, Integer> shifts = new TreeMap<>();

  /** The densities of the latest thresholds, by group and pool, and the distributions in use. */
  private final Map<Long, float[]> densitiesByKey = new HashMap<>();

  private final Map<Long, ThroughputDistribution> distributions = new ConcurrentHashMap<>();

  /** Ranks the pooled windows, with lower thresholds where the latest had a general slowdown. */
  public ThresholdTable createThresholds() {
    return createThresholds(Parallelism.NONE);
  }

  public ThresholdTable createThresholds(Parallelism parallelism) {
    Densities densities = new Densities();
    TreeMap<Long, float[]> pools = new TreeMap<>();
    groups.forEach(
        (key, histogram) -> {
          if (sumCounts(histogram) >= MIN_RECORD_COUNT) {
            densities.addGroup(key, histogram);
          }
          for (long pool : new long[] {GroupKey.getSizePool(key), GroupKey.getPathPool(key)}) {
            addShifted(histogram, 0, pools.computeIfAbsent(pool, _ -> new float[BIN_COUNT]));
          }
        });
    List<Ranking> rankings = new ArrayList<>();
    List<Map.Entry<Long, float[]>> entries = List.copyOf(groups.entrySet());
    parallelism
        .mapRanges(
            entries.size(),
            GROUPS_PER_TASK,
            (start, end) -> rankGroups(entries.subList(start, end), densities))
        .forEach(rankings::addAll);
    pools.forEach(
        (key, histogram) -> {
          if (sumCounts(histogram) >= PREFERRED_RECORD_COUNT) {
            rankings.add(rankGroup(key, Densities.estimateDensity(histogram), histogram));
          }
        });
    ThresholdTable table = new ThresholdTable();
    densitiesByKey.clear();
    distributions.clear();
    for (Ranking ranking : rankings) {
      table.putEntry(ranking.key, ranking.steps);
      densitiesByKey.put(ranking.key, ranking.density);
    }
    return table;
  }

  /**
   * Where a service hardly reuses connections, its records without a SYN may all be of stalled
   * ones, which must not become their own peers.
   */
  private float[] addNewConnections(long key, float[] histogram) {
    float[] others = GroupKey.isReusedTcp(key) ? groups.get(GroupKey.getNewConnections(key)) : null;
    if (others == null || sumCounts(histogram) >= MIN_REUSED_SHARE * sumCounts(others)) {
      return histogram;
    }
    float[] merged = histogram.clone();
    addShifted(others, 0, merged);
    return merged;
  }

  private List<Ranking> rankGroups(List<Map.Entry<Long, float[]>> entries, Densities densities) {
    List<Ranking> rankings = new ArrayList<>();
    for (Map.Entry<Long, float[]> entry : entries) {
      long key = entry.getKey();
      float[] widened = borrowFromNeighbors(key, addNewConnections(key, entry.getValue()));
      if (sumCounts(widened) >= MIN_RECORD_COUNT) {
        rankings.add(rankGroup(key, densities.estimateDensity(key, widened), widened));
      }
    }
    return rankings;
  }

  private Ranking rankGroup(long key, float[] density, float[] histogram) {
    return new Ranking(
        key,
        density,
        LevelSteps.rankThroughputs(
            density, (int) findMedian(histogram), shifts.getOrDefault(key, 0)));
  }

  /**
   * Returns the distribution behind a group's latest thresholds with the latest shift, or a flat
   * one if it has none. Any thread may call it.
   */
  public ThroughputDistribution findDistribution(long groupKey) {
    return distributions.computeIfAbsent(
        groupKey,
        key -> {
          float[] density = GroupKey.findNarrowest(densitiesByKey, key);
          if (density == null) {
            density = new float[BIN_COUNT];
            Arrays.fill(density, 1);
          }
          return new ThroughputDistribution(density, shifts.getOrDefault(key, 0));
        });
  }

  /** A healthy record: its peer group and its {@link LogThroughput}. */
  public record Sample(long groupKey, int value) {}

  /** Returns a systematic sample of about {@code count} of the pooled records. */
  public List<Sample> drawSamples(int count) {
    double spacing = groups.values().stream().mapToDouble(LogThroughput::sumCounts).sum() / count;
    List<Sample> samples = new ArrayList<>();
    double remaining = spacing / 2;
    for (Map.Entry<Long, float[]> group : groups.entrySet()) {
      for (int bin = 0; bin < BIN_COUNT; bin++) {
        for (remaining -= group.getValue()[bin]; remaining < 0; remaining += spacing) {
          samples.add(new Sample(group.getKey(), bin * UNITS_PER_BIN + UNITS_PER_BIN / 2));
        }
      }
    }
    return samples;
  }

  /** Finds the groups and services that are slower as a whole in {@code window}. */
  public void measureShifts(GroupHistograms window) {
    prepareShifts(window).run();
  }

  /** Does the work of {@link #measureShifts} without any change, and returns what applies it. */
  public Runnable prepareShifts(GroupHistograms window) {
    Map<Long, float[]> current = window.convertToFloats();
    double scale = computeScale(current);
    current
        .entrySet()
        .removeIf(entry -> sumCounts(entry.getValue()) > getUsualLimit(entry.getKey(), scale));
    Map<Long, Integer> serviceShifts = computeServiceShifts(current);
    TreeMap<Long, Integer> newShifts = new TreeMap<>();
    groups.forEach(
        (key, histogram) -> {
          int shift = serviceShifts.getOrDefault(GroupKey.getService(key), 0);
          float[] observed = current.get(key);
          if (observed != null && sumCounts(histogram) >= PREFERRED_RECORD_COUNT) {
            shift += measureShift(observed, findMedian(histogram) + shift);
          }
          if (shift != 0) {
            newShifts.put(key, shift);
          }
        });
    return () -> {
      shifts = newShifts;
      distributions.clear();
    };
  }

  /** Multiplies the pooled counts by {@code retention} and adds one window without its shifts. */
  public void learnWindow(GroupHistograms window, float retention) {
    prepareLearning(window, retention).run();
  }

  /** Does the work of {@link #learnWindow} without any change, and returns what applies it. */
  public Runnable prepareLearning(GroupHistograms window, float retention) {
    Map<Long, float[]> current = window.convertToFloats();
    double scale = computeScale(current);
    current.forEach(
        (key, counts) -> {
          float weight =
              retention < MIN_LIMITED_RETENTION
                  ? 1
                  : (float) Math.min(1, getUsualLimit(key, scale) / sumCounts(counts));
          for (int bin = 0; bin < BIN_COUNT; bin++) {
            counts[bin] *= weight;
          }
        });
    TreeMap<Long, float[]> learned = new TreeMap<>(groups);
    learned.replaceAll((_, histogram) -> decayCounts(histogram, retention));
    current.forEach(
        (key, counts) -> {
          float[] pooled = learned.computeIfAbsent(key, _ -> new float[BIN_COUNT]);
          addShifted(counts, countShiftBins(key, counts, pooled), pooled);
        });
    learned.values().removeIf(histogram -> sumCounts(histogram) == 0);
    if (learned.size() > MAX_GROUP_COUNT) {
      learned.entrySet().stream()
          .map(entry -> Map.entry(entry.getKey(), sumCounts(entry.getValue())))
          .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
          .skip(MAX_GROUP_COUNT)
          .toList()
          .forEach(entry -> learned.remove(entry.getKey()));
    }
    return () -> groups = learned;
  }

  private static float[] decayCounts(float[] histogram, float retention) {
    float[] decayed = new float[BIN_COUNT];
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      decayed[bin] = histogram[bin] < MIN_BIN_COUNT ? 0 : histogram[bin] * retention;
    }
    return decayed;
  }

  /**
   * Returns the part of a group's shift that the learned records have. The shift is measured with
   * records that are never learned, and removing more would raise the next shift.
   */
  private int countShiftBins(long key, float[] window, float[] pooled) {
    int shift = shifts.getOrDefault(key, 0);
    return shift == 0
        ? 0
        : (int)
            Math.round(
                Math.clamp(findMedian(pooled) - findMedian(window), 0, -shift) / UNITS_PER_BIN);
  }

  /** Returns the records of {@code current} per pooled record of their time resolutions. */
  private double computeScale(Map<Long, float[]> current) {
    double currentCount =
        current.values().stream().map(LogThroughput::sumCounts).reduce(0f, Float::sum);
    Set<Long> resolutions =
        current.keySet().stream()
            .map(key -> key & GroupKey.COARSE_TIMES)
            .collect(Collectors.toSet());
    return currentCount
        / Math.max(
            1,
            groups.entrySet().stream()
                .filter(entry -> resolutions.contains(entry.getKey() & GroupKey.COARSE_TIMES))
                .map(entry -> sumCounts(entry.getValue()))
                .reduce(0f, Float::sum));
  }

  /**
   * A group with more records than this is flooded by one event, which must not move its
   * thresholds.
   */
  private double getUsualLimit(long key, double scale) {
    float[] pooled = groups.get(key);
    return FLOOD_SLACK + (pooled == null ? 0 : FLOOD_FACTOR * scale * sumCounts(pooled));
  }

  /**
   * Pools the distances from the group medians by service, for groups too small to show a shift.
   */
  private Map<Long, Integer> computeServiceShifts(Map<Long, float[]> current) {

    Map<Long, float[]> residuals = new HashMap<>();
    current.forEach(
        (key, observed) -> {
          float[] pooled = groups.get(key);
          if (pooled != null && sumCounts(pooled) >= MIN_RECORD_COUNT) {
            int medianBin = Densities.findMedianBin(pooled);
            addShifted(
                observed,
                CENTER_BIN - medianBin,
                residuals.computeIfAbsent(GroupKey.getService(key), _ -> new float[BIN_COUNT]));
          }
        });
    Map<Long, Integer> serviceShifts = new HashMap<>();
    residuals.forEach(
        (service, histogram) ->
            serviceShifts.put(service, measureShift(histogram, CENTER_BIN * UNITS_PER_BIN)));
    return serviceShifts;
  }

  /** Returns the fall of the median as a negative value, or 0 unless a sign test confirms it. */
  private static int measureShift(float[] observed, double pooledMedian) {
    double total = sumCounts(observed);
    double upperRank = 0.55 * total + SIGN_TEST_DEVIATIONS * Math.sqrt(total) / 2;
    return upperRank < total && findValueAtRank(observed, upperRank) < pooledMedian
        ? (int) (findMedian(observed) - pooledMedian)
        : 0;
  }

  /**
   * Throughput grows with size by a factor between 1 (bandwidth-bound) and 2 (latency-bound) per
   * size class. Each neighbor is aligned by the factor that gives the lower thresholds.
   */
  private float[] borrowFromNeighbors(long key, float[] histogram) {
    int sizeClass = GroupKey.getSizeClass(key);
    if (sizeClass == GroupKey.LONG_RECORD_CLASS || sumCounts(histogram) >= PREFERRED_RECORD_COUNT) {
      return histogram;
    }
    float[] widened = histogram.clone();
    for (int distance = 1;
        distance <= MAX_BORROW_DISTANCE && sumCounts(widened) < PREFERRED_RECORD_COUNT;
        distance++) {
      float[] smaller = sizeClass >= distance ? groups.get(key - distance) : null;
      float[] larger =
          sizeClass + distance < GroupKey.LONG_RECORD_CLASS ? groups.get(key + distance) : null;
      if (smaller != null) {
        addShifted(smaller, 0, widened);
      }
      if (larger != null) {
        addShifted(larger, -distance * UNITS_PER_OCTAVE / UNITS_PER_BIN, widened);
      }
    }
    return widened;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        shifts.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeSignedVarLong(entry.getValue()));
    writer.writeVarLong(groups.size());
    groups.forEach(
        (key, histogram) -> {
          writer.writeVarLong(key);
          for (int bin = 0; bin < BIN_COUNT; bin++) {
            if (histogram[bin] != 0) {
              writer.writeByte(bin).writeFloat(histogram[bin]);
            }
          }
          writer.writeByte(BIN_COUNT);
        });
  }

  public static PeerModel readFrom(BinaryReader reader) {
    PeerModel model = new PeerModel();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      model.shifts.put(reader.readVarLong(), (int) reader.readSignedVarLong());
    }
    return readGroups(reader, model);
  }

  /**
   * Reads version 1 of the encoding, which has a float in place of the shifts. Its groups do not
   * separate {@link GroupKey#COARSE_TIMES}, so each is the start for both resolutions.
   */
  public static PeerModel readFirstVersion(BinaryReader reader) {
    reader.skipBytes(Float.BYTES);
    PeerModel model = readGroups(reader, new PeerModel());
    Map.copyOf(model.groups)
        .forEach(
            (key, histogram) ->
                model.groups.putIfAbsent(key | GroupKey.COARSE_TIMES, histogram.clone()));
    return model;
  }

  private static PeerModel readGroups(BinaryReader reader, PeerModel model) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      float[] histogram = new float[BIN_COUNT];
      model.groups.put(reader.readVarLong(), histogram);
      for (int bin = reader.readByte(); bin < BIN_COUNT; bin = reader.readByte()) {
        histogram[bin] = reader.readFloat();
      }
    }
    return model;
  }
}
