package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Received messages with contiguous sequence numbers.
 *
 * @param endSequence the sequence number after the run; numbers wrap at 2^32
 * @param firstSecond export second of the first message, relative to the window's start
 */
record SequenceRun(int startSequence, int endSequence, int firstSecond, int lastSecond) {
  static SequenceRun readFrom(BinaryReader reader) {
    int start = reader.readInt();
    int end = start + (int) reader.readVarLong();
    int seconds = reader.readByte();
    return new SequenceRun(start, end, seconds >> 4, seconds & 15);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeInt(startSequence)
        .writeVarLong(Integer.toUnsignedLong(endSequence - startSequence))
        .writeByte(firstSecond << 4 | lastSecond);
  }

  boolean contains(int sequence) {
    return Integer.compareUnsigned(sequence - startSequence, endSequence - startSequence) < 0;
  }
}
