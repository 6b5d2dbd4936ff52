package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Learns whether the step from each sequence number of a stream to the next is a linear function of
 * the message's size, as where the numbers count bytes. Loss adds to a step whatever the size is,
 * so a slope other than that of the stream's {@link SequenceRule} shows that the steps are no loss.
 */
final class StepModel {
  /** The steps of heavy loss fit a line this many times more than they miss it only rarely. */
  private static final int MIN_EVIDENCE = 3;

  /** Bounds the messages after which a replaced exporter's numbering is learned. */
  private static final int MAX_EVIDENCE = 8;

  /** Smaller steps take so few values that those of loss can fit a line by chance. */
  private static final int MIN_STEP_PER_RECORD = 8;

  private record Point(int size, int step) {
    static Point readFrom(BinaryReader reader) {
      return new Point(reader.readVarInt(), (int) reader.readSignedVarLong());
    }

    void writeTo(BinaryWriter writer) {
      writer.writeVarLong(size).writeSignedVarLong(step);
    }
  }

  // The line passes through both. Their sizes differ, unless both are the initial ones.
  private Point earlier = new Point(0, 0);
  private Point later = earlier;

  /** The steps that lay on the line, less those that did not. */
  private int evidence;

  /** Adds the {@code step} that follows a message of {@code size} records. */
  void addStep(int size, int step) {
    if (size == 0) {
      return;
    }
    Point point = new Point(size, step);
    if (point.equals(earlier) || point.equals(later)) {
      // Any line through a point fits its repetition.
      return;
    }
    if (earlier.size > 0
        && step >= (long) MIN_STEP_PER_RECORD * size
        && ((long) step - earlier.step) * (later.size - earlier.size)
            == ((long) later.step - earlier.step) * (size - earlier.size)) {
      evidence = Math.min(MAX_EVIDENCE, evidence + 1);
    } else if (evidence > 0) {
      evidence--;
    } else {
      earlier = size == later.size ? earlier : later;
      later = point;
    }
  }

  /** Returns whether the steps follow the sizes in a way that loss under {@code rule} does not. */
  boolean excludesLoss(SequenceRule rule) {
    int lossRise = rule.getEnd(0, later.size) - rule.getEnd(0, earlier.size);
    return evidence >= MIN_EVIDENCE && later.step - earlier.step != lossRise;
  }

  void writeTo(BinaryWriter writer) {
    earlier.writeTo(writer);
    later.writeTo(writer);
    writer.writeByte(evidence);
  }

  void readState(BinaryReader reader) {
    earlier = Point.readFrom(reader);
    later = Point.readFrom(reader);
    evidence = reader.readByte();
  }
}
