package io.waveline.detector.scoring;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Map;
import java.util.TreeMap;

/** One window's integer histograms of log throughput, by peer group key. */
public final class GroupHistograms {
  private final TreeMap<Long, int[]> histograms = new TreeMap<>();

  /** Adds the {@link LogThroughput#BIN_COUNT} counts at {@code offset} to group {@code key}. */
  public void addCounts(long key, int[] counts, int offset) {
    int[] histogram = null;
    for (int bin = 0; bin < LogThroughput.BIN_COUNT; bin++) {
      if (counts[offset + bin] != 0) {
        if (histogram == null) {
          histogram = getOrCreateHistogram(key);
        }
        histogram[bin] += counts[offset + bin];
      }
    }
  }

  /** Returns a copy without the records of {@code subset}, all of which must be in this. */
  public GroupHistograms subtractRecords(GroupHistograms subset) {
    GroupHistograms remainder = new GroupHistograms();
    histograms.forEach((key, histogram) -> remainder.addCounts(key, histogram, 0));
    subset.histograms.forEach(
        (key, removed) -> {
          int[] histogram = remainder.getOrCreateHistogram(key);
          int remainingBits = 0;
          for (int bin = 0; bin < histogram.length; bin++) {
            histogram[bin] -= removed[bin];
            remainingBits |= histogram[bin];
          }
          if (remainingBits == 0) {
            remainder.histograms.remove(key);
          }
        });
    return remainder;
  }

  public boolean isEmpty() {
    return histograms.isEmpty();
  }

  /** Adds the histograms that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    long key = 0;
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      key += reader.readVarLong();
      int[] histogram = getOrCreateHistogram(key);
      int firstBin = reader.readByte();
      int lastBin = reader.readByte();
      for (int bin = firstBin; bin <= lastBin; bin++) {
        histogram[bin] += reader.readVarInt();
      }
    }
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(histograms.size());
    long previousKey = 0;
    for (Map.Entry<Long, int[]> entry : histograms.entrySet()) {
      int[] histogram = entry.getValue();
      int firstBin = 0;
      int lastBin = histogram.length - 1;
      while (histogram[firstBin] == 0) {
        firstBin++;
      }
      while (histogram[lastBin] == 0) {
        lastBin--;
      }
      writer.writeVarLong(entry.getKey() - previousKey).writeByte(firstBin).writeByte(lastBin);
      for (int bin = firstBin; bin <= lastBin; bin++) {
        writer.writeVarLong(histogram[bin]);
      }
      previousKey = entry.getKey();
    }
  }

  Map<Long, float[]> convertToFloats() {
    TreeMap<Long, float[]> converted = new TreeMap<>();
    histograms.forEach(
        (key, counts) -> {
          float[] histogram = new float[counts.length];
          for (int bin = 0; bin < counts.length; bin++) {
            histogram[bin] = counts[bin];
          }
          converted.put(key, histogram);
        });
    return converted;
  }

  private int[] getOrCreateHistogram(long key) {
    return histograms.computeIfAbsent(key, _ -> new int[LogThroughput.BIN_COUNT]);
  }
}
