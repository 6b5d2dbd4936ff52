package io.waveline.detector.volume;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.fabric.Topology;
import java.util.function.IntUnaryOperator;

/** The moving averages of counts per window, as 16-bit floats. */
final class UsualCounts {
  private static final int MEMORY_WINDOWS = 24;

  /** A burst counts as at most twice the average plus this, so that its end is no deficit. */
  private static final int MAX_EXCESS_COUNT = 8;

  private final short[] averages;

  UsualCounts(int length) {
    averages = new short[length];
  }

  int size() {
    return averages.length;
  }

  float getCount(int index) {
    return Float.float16ToFloat(averages[index]);
  }

  /** {@code age} is the number of earlier windows; those of {@code isWarmUp} are not limited. */
  void learnCount(int index, float count, int age, boolean isWarmUp) {
    float average = getCount(index);
    float limit = Math.min(Short.MAX_VALUE, isWarmUp ? count : 2 * average + MAX_EXCESS_COUNT);
    averages[index] =
        Float.floatToFloat16(
            average + (Math.min(count, limit) - average) / Math.min(age + 1, MEMORY_WINDOWS));
  }

  UsualCounts mapIndexes(int length, IntUnaryOperator mapIndex) {
    UsualCounts mapped = new UsualCounts(length);
    for (int index = 0; index < averages.length; index++) {
      int target = mapIndex.applyAsInt(index);
      if (target != Topology.NONE) {
        mapped.averages[target] = averages[index];
      }
    }
    return mapped;
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeShorts(writer.writeVarLong(averages.length), averages);
  }

  static UsualCounts readFrom(BinaryReader reader) {
    UsualCounts counts = new UsualCounts(reader.readVarInt());
    Codecs.readShorts(reader, counts.averages);
    return counts;
  }
}
