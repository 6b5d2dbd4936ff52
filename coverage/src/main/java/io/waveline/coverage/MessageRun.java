package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Consecutive messages of a stream, described by the first and the last, so that the localizer can
 * apply any {@link SequenceRule} to the gaps between runs. Seconds count from the window's start.
 */
record MessageRun(
    int firstSequence,
    int firstSize,
    int firstSecond,
    int lastSequence,
    int lastSize,
    int lastSecond) {
  static MessageRun readFrom(BinaryReader reader) {
    int firstSequence = reader.readInt();
    int lastSequence = firstSequence + (int) reader.readVarLong();
    int seconds = reader.readByte();
    return new MessageRun(
        firstSequence,
        reader.readVarInt(),
        seconds >> 4,
        lastSequence,
        reader.readVarInt(),
        seconds & 15);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeInt(firstSequence)
        .writeVarLong(Integer.toUnsignedLong(lastSequence - firstSequence))
        .writeByte(firstSecond << 4 | lastSecond)
        .writeVarLong(firstSize)
        .writeVarLong(lastSize);
  }

  SequenceRun applyRule(SequenceRule rule) {
    return new SequenceRun(
        rule.getStart(firstSequence, firstSize),
        rule.getEnd(lastSequence, lastSize),
        firstSecond,
        lastSecond);
  }
}
