package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.rounds.Codecs;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;

/**
 * For each of a candidate's {@link Siblings}: the evidence, in nats over the episode, that its
 * flows are healthy rather than as slow as the candidate's.
 */
final class SiblingEvidence {
  /** Bounded, so that one window of clear evidence can outweigh the earlier ones. */
  private static final float MAX_SUM = 24;

  private final float[][] sums = new float[Siblings.GROUP_COUNT][0];

  /** {@code index} is that of the sibling in {@link Siblings#listSiblings}. */
  float getEvidence(int group, int index) {
    return index < sums[group].length ? sums[group][index] : 0;
  }

  void addEvidence(int group, float[] increments) {
    sums[group] = Arrays.copyOf(sums[group], increments.length);
    for (int index = 0; index < increments.length; index++) {
      sums[group][index] = Math.clamp(sums[group][index] + increments[index], -MAX_SUM, MAX_SUM);
    }
  }

  void halveSums() {
    for (float[] groupSums : sums) {
      for (int index = 0; index < groupSums.length; index++) {
        groupSums[index] /= 2;
      }
    }
  }

  void writeTo(BinaryWriter writer) {
    for (float[] groupSums : sums) {
      Codecs.writeFloats(writer.writeVarLong(groupSums.length), groupSums);
    }
  }

  void addFrom(BinaryReader reader) {
    for (int group = 0; group < sums.length; group++) {
      sums[group] = new float[reader.readVarInt()];
      Codecs.readFloats(reader, sums[group]);
    }
  }
}
