package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;

/**
 * The labels that workers return in the evidence round.
 *
 * @param priorityLimits by stratum: labels with a lower {@link #getPriority} are returned
 */
public record LabelRequest(CounterMap priorityLimits) {
  static final int PRIORITY_RANGE = 1 << 20;

  /** Returns a value below {@link #PRIORITY_RANGE} that is independent of the label stride. */
  static int getPriority(long flowHash) {
    return (int) flowHash & (PRIORITY_RANGE - 1);
  }

  public void writeTo(BinaryWriter writer) {
    priorityLimits.writeTo(writer);
  }

  public static LabelRequest readFrom(BinaryReader reader) {
    CounterMap priorityLimits = new CounterMap();
    priorityLimits.addFrom(reader);
    return new LabelRequest(priorityLimits);
  }
}
