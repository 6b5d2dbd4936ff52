package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The sequence numbers of one window's messages with one counter id, under the protocol's standard
 * rule. See {@link SeparateCounters}.
 *
 * @param id the template of the first data set, the source port of sFlow, or {@link #NO_ID}
 * @param endSequence the number after the last message
 * @param hasReset whether messages from before a reset are left out; it is not encoded
 */
record CounterTally(
    int id,
    int startSequence,
    int endSequence,
    long receivedUnits,
    int lastSecond,
    boolean hasReset) {
  static final int NO_ID = 0;

  /**
   * A higher number with an earlier time, and all that follow it, were sent before a reset. A
   * delayed datagram has a later capture time too, so if {@code isUntimed}, the lower numbers must
   * also be nearer to 0 than to the higher one.
   */
  CounterTally merge(CounterTally other, boolean isUntimed) {
    long maxGap = isUntimed ? Integer.toUnsignedLong(startSequence) : 0;
    if (other.startSequence - endSequence > maxGap && (hasReset || other.lastSecond < lastSecond)) {
      return new CounterTally(id, startSequence, endSequence, receivedUnits, lastSecond, true);
    }
    return new CounterTally(
        id,
        other.startSequence - startSequence < 0 ? other.startSequence : startSequence,
        other.endSequence - endSequence > 0 ? other.endSequence : endSequence,
        receivedUnits + other.receivedUnits,
        Math.max(lastSecond, other.lastSecond),
        hasReset);
  }

  long countMissingUnits() {
    return Math.max(0, Integer.toUnsignedLong(endSequence - startSequence) - receivedUnits);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(id)
        .writeInt(startSequence)
        .writeVarLong(Integer.toUnsignedLong(endSequence - startSequence))
        .writeVarLong(receivedUnits)
        .writeByte(lastSecond);
  }

  static CounterTally readFrom(BinaryReader reader) {
    int id = reader.readVarInt();
    int startSequence = reader.readInt();
    return new CounterTally(
        id,
        startSequence,
        startSequence + (int) reader.readVarLong(),
        reader.readVarLong(),
        reader.readByte(),
        false);
  }
}
