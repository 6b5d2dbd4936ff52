package io.waveline.detector.volume;

import static io.waveline.detector.volume.PortFlows.SECOND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;

/**
 * The columns of {@link PortFlows} for a directed link and for its controls, in one window.
 *
 * @param usualCount reduced if a switch at the link exported less than usual, and 0 if routes may
 *     have moved its flows
 */
record DirectionWindow(
    int[] counts, int[] controlCounts, float usualCount, float usualControlCount) {
  int countControlFlows() {
    return sumSeconds(controlCounts);
  }

  int getAttemptCount() {
    return counts[SECOND_COUNT];
  }

  int getControlAttemptCount() {
    return controlCounts[SECOND_COUNT];
  }

  FlowShare computeShare() {
    return new FlowShare(sumSeconds(counts), countControlFlows(), usualCount, usualControlCount);
  }

  FlowShare computeShare(int second) {
    return new FlowShare(
        counts[second],
        controlCounts[second],
        usualCount / SECOND_COUNT,
        usualControlCount / SECOND_COUNT);
  }

  private static int sumSeconds(int[] columns) {
    int sum = 0;
    for (int second = 0; second < SECOND_COUNT; second++) {
      sum += columns[second];
    }
    return sum;
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeInts(writer, counts);
    Codecs.writeInts(writer, controlCounts);
    writer.writeFloat(usualCount).writeFloat(usualControlCount);
  }

  static DirectionWindow readFrom(BinaryReader reader) {
    return new DirectionWindow(
        Codecs.readInts(reader), Codecs.readInts(reader), reader.readFloat(), reader.readFloat());
  }
}
