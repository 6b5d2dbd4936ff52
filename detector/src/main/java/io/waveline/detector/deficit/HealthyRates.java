package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * The null model: how often a passage over healthy links lacks no packet, one, or several. It is
 * learned by size and duration, because large flows meet more background loss, and two switches
 * seldom slice a busy flow at the same packet.
 */
final class HealthyRates {
  private static final int OUTCOME_COUNT = 3;
  private static final int SIZE_CLASS_COUNT = 8;
  private static final int DURATION_CLASS_COUNT = 4;
  private static final float RETENTION = 0.97f;

  /** Bounds the evidence of one deficit at about 7 nats. */
  private static final double MIN_PROBABILITY = 0.001;

  private final float[] counts = new float[DURATION_CLASS_COUNT * SIZE_CLASS_COUNT * OUTCOME_COUNT];

  /**
   * Size classes are a factor of 4 apart. A whole connection is no slice, whatever its duration.
   */
  static int classifyRecord(MeteredFlow record) {
    long durationMs = record.durationMs();
    int durationClass =
        record.isWholeConnection() ? 0 : durationMs < 1000 ? 1 : durationMs < 8000 ? 2 : 3;
    int sizeClass = (Long.SIZE - 1 - Long.numberOfLeadingZeros(record.packets())) / 2;
    return durationClass * SIZE_CLASS_COUNT + Math.min(sizeClass, SIZE_CLASS_COUNT - 1);
  }

  void learnWindow(List<PathSegment> passages) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] *= RETENTION;
    }
    for (PathSegment passage : passages) {
      counts[
          passage.rateClass() * OUTCOME_COUNT
              + Math.clamp(passage.missingPackets(), 0, OUTCOME_COUNT - 1)]++;
    }
  }

  /** Returns the probability of {@code missingCount} missing packets; 2 stands for 2 or more. */
  double getProbability(int rateClass, int missingCount) {
    int offset = rateClass * OUTCOME_COUNT;
    double total = counts[offset] + counts[offset + 1] + counts[offset + 2];
    return Math.max(
        MIN_PROBABILITY, (counts[offset + missingCount] + 1.0 / OUTCOME_COUNT) / (total + 1));
  }

  void writeTo(BinaryWriter writer) {
    for (float count : counts) {
      writer.writeFloat(count);
    }
  }

  void readFrom(BinaryReader reader) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] = reader.readFloat();
    }
  }
}
