package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * What the records show about the fabric's export: whether several switches export the same flow,
 * and which switches forward differently from their routes.
 */
public final class ExportProfile {
  /** The earlier versions, from {@link #OLDEST_VERSION} on, end with the exporter models. */
  public static final Section SECTION = new Section("export_profile", 7);

  public static final int OLDEST_VERSION = 2;

  private static final float RETENTION = 0.9f;

  private static final double MAX_INDEPENDENT_DUPLICATION = 1.25;
  private static final double MIN_FIRST_EXPORTER_SHARE = 0.05;
  private static final double MAX_LONE_PACKET_SHARE = 0.001;
  private static final double DISTRUST_SHARE = 0.02;
  private static final double MIN_CONTRADICTION_COUNT = 3;

  private static final int SKETCH_RECORDS = 0;
  private static final int SKETCH_FLOWS = 1;
  private static final int FIRST_RECORDS = 2;
  private static final int ALL_RECORDS = 3;
  private static final int RARE_LONE_PACKET_WINDOWS = 4;

  private final float[] sums = new float[RARE_LONE_PACKET_WINDOWS + 1];

  /** By switch: decayed counts of contradicted and of checked records. */
  private final TreeMap<Integer, float[]> contradictions = new TreeMap<>();

  /**
   * Returns whether records from later switches on a path are mostly of flows not exported before.
   */
  public boolean usesLaterEvidence() {
    return usesLaterLoad()
        || sums[SKETCH_RECORDS] < MAX_INDEPENDENT_DUPLICATION * sums[SKETCH_FLOWS];
  }

  /**
   * Returns whether the switches that the inventory puts first on the paths export next to nothing.
   */
  public boolean usesLaterLoad() {
    return sums[FIRST_RECORDS] < MIN_FIRST_EXPORTER_SHARE * sums[ALL_RECORDS];
  }

  /** Returns whether records of one header-only packet were rare in some recent windows. */
  public boolean isLonePacketStalled() {
    return sums[RARE_LONE_PACKET_WINDOWS] > 0;
  }

  /** Returns the share of contradicted records of each distrusted switch. */
  public NavigableMap<Integer, Double> getContradictionShares() {
    TreeMap<Integer, Double> shares = new TreeMap<>();
    contradictions.forEach(
        (device, counts) -> {
          if (counts[0] >= Math.max(MIN_CONTRADICTION_COUNT, DISTRUST_SHARE * counts[1])) {
            shares.put(device, (double) counts[0] / counts[1]);
          }
        });
    return Collections.unmodifiableNavigableMap(shares);
  }

  public BitSet findDistrustedSwitches() {
    BitSet switches = new BitSet();
    getContradictionShares().keySet().forEach(switches::set);
    return switches;
  }

  public void learnWindow(CounterMap statistics, long windowRecordCount) {

    applyDecay(sums);

    contradictions.values().forEach(ExportProfile::applyDecay);
    statistics.forEachCounter(
        Statistic.FLOW_SKETCH,
        (_, count) -> {
          sums[SKETCH_RECORDS] += (float) count;
          sums[SKETCH_FLOWS]++;
        });
    statistics.forEachCounter(
        Statistic.CONTRADICTED,
        (device, count) ->
            contradictions.computeIfAbsent(device, _ -> new float[2])[0] += (float) count);
    contradictions.forEach(
        (device, counts) -> counts[1] += (float) statistics.get(Statistic.CHECKED.getKey(device)));
    contradictions.values().removeIf(counts -> counts[0] < 0.5);
    sums[RARE_LONE_PACKET_WINDOWS] +=
        statistics.get(Statistic.LONE_PACKETS.getKey()) < MAX_LONE_PACKET_SHARE * windowRecordCount
            ? 1
            : 0;
    sums[FIRST_RECORDS] += (float) statistics.get(Statistic.FIRST_EXPORTER.getKey());
    sums[ALL_RECORDS] +=
        (float) (windowRecordCount - statistics.get(Statistic.UNKNOWN_HOST.getKey()));
  }

  /** Renumbers the switches, and forgets those that {@code mapping} gives a negative index. */
  public void renumberSwitches(IntUnaryOperator mapping) {
    TreeMap<Integer, float[]> previous = new TreeMap<>(contradictions);
    contradictions.clear();
    previous.forEach((device, counts) -> contradictions.put(mapping.applyAsInt(device), counts));
    contradictions.headMap(0).clear();
  }

  private static void applyDecay(float[] counts) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] = counts[index] < 0.01f ? 0 : counts[index] * RETENTION;
    }
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(SECTION, this::writeTo);
  }

  private void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, sums);

    writer.writeList(
        contradictions.entrySet(),
        (entry, _) -> Codecs.writeFloats(writer.writeVarLong(entry.getKey()), entry.getValue()));
  }

  public static ExportProfile readFrom(Checkpoint checkpoint) {
    return checkpoint
        .readAnyVersion(
            SECTION,
            (reader, version) -> version < OLDEST_VERSION ? new ExportProfile() : readFrom(reader))
        .orElseGet(ExportProfile::new);
  }

  /** Leaves {@code reader} at the exporter models, if the section has them. */
  public static ExportProfile readFrom(BinaryReader reader) {
    ExportProfile profile = new ExportProfile();

    Codecs.readFloats(reader, profile.sums);

    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      float[] counts = new float[2];
      profile.contradictions.put(reader.readVarInt(), counts);
      Codecs.readFloats(reader, counts);
    }
    return profile;
  }
}
