package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.rounds.Codecs;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * What a candidate's distinct slow flows have in common besides the link: for the most frequent
 * host pairs, how many of them each could account for, by severity band.
 */
final class Rivals {
  /** The weight of a band when rivals are ranked; deep outliers carry more evidence. */
  private static final double[] BAND_WEIGHTS = {0.25, 1, 2, 2};

  private static final int MIN_RETAINED_COUNT = 6;

  /** The candidate's outliers that no other link explains, and the number expected by chance. */
  final float[] totals = new float[BAND_COUNT];

  final float[] expected = new float[BAND_COUNT];

  final Table hostPairs = new Table();

  /** Of a host link: see {@link Pauses}. */
  final Table timeSlots = new Table();

  static double weighBands(float[] counts) {
    double weight = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      weight += BAND_WEIGHTS[band] * counts[band];
    }
    return weight;
  }

  void truncateTables() {
    hostPairs.retainLargest(MIN_RETAINED_COUNT);
    timeSlots.retainLargest(Pauses.MAX_SLOT_COUNT);
  }

  void halveCounts() {
    halveBands(totals);
    halveBands(expected);
    getTables().forEach(table -> table.entries.values().forEach(entry -> halveBands(entry.counts)));
  }

  private static void halveBands(float[] counts) {
    for (int band = 0; band < BAND_COUNT; band++) {
      counts[band] /= 2;
    }
  }

  private List<Table> getTables() {
    return List.of(hostPairs, timeSlots);
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, totals);
    Codecs.writeFloats(writer, expected);
    for (Table table : getTables()) {
      writer.writeList(
          table.rankEntries(),
          (entry, _) -> Codecs.writeFloats(writer.writeVarLong(entry.id), entry.counts));
    }
  }

  static Rivals readFrom(BinaryReader reader) {
    Rivals rivals = new Rivals();
    Codecs.readFloats(reader, rivals.totals);
    Codecs.readFloats(reader, rivals.expected);
    for (Table table : rivals.getTables()) {
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        Codecs.readFloats(reader, table.getOrCreateCounts(reader.readVarInt()));
      }
    }
    return rivals;
  }

  /** The hash of a host pair with its counts by band. */
  record Entry(int id, float[] counts) {}

  /** The rivals of one kind. */
  static final class Table {
    private static final Comparator<Entry> LARGEST_FIRST =
        Comparator.comparingDouble((Entry entry) -> -weighBands(entry.counts))
            .thenComparingInt(Entry::id);

    private final Int2ObjectOpenHashMap<Entry> entries = new Int2ObjectOpenHashMap<>(4);

    float[] getOrCreateCounts(int id) {
      return entries.computeIfAbsent(id, _ -> new Entry(id, new float[BAND_COUNT])).counts;
    }

    List<Entry> rankEntries() {
      Entry[] ranked = entries.values().toArray(new Entry[0]);
      Arrays.sort(ranked, LARGEST_FIRST);
      return Arrays.asList(ranked);
    }

    private void retainLargest(int count) {
      if (entries.size() > count) {
        List<Entry> largest = rankEntries().subList(0, count);
        entries.clear();
        entries.trim();
        largest.forEach(entry -> entries.put(entry.id, entry));
      }
    }
  }
}
