package io.waveline.flow;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A section of a normalized message with reports on ports: a count u16, then the entries. */
record CounterSection<T>(
    int entryLength, Function<BinaryReader, T> decoder, BiConsumer<T, BinaryWriter> encoder) {
  static final int COUNT_LENGTH = Short.BYTES;
  static final CounterSection<InterfaceCounters> COUNTERS =
      new CounterSection<>(57, InterfaceCounters::decode, InterfaceCounters::encode);
  static final CounterSection<DropNotification> DROPS =
      new CounterSection<>(12, DropNotification::decode, DropNotification::encode);
  static final CounterSection<InterfaceName> NAMES =
      new CounterSection<>(
          Integer.BYTES + InterfaceName.MAX_LENGTH, InterfaceName::decode, InterfaceName::encode);

  int getLength(int entryCount) {
    return COUNT_LENGTH + entryCount * entryLength;
  }

  int readLength(byte[] data, int offset) {
    return getLength(LittleEndian.getUnsignedShort(data, offset));
  }

  List<T> readEntries(byte[] data, int offset) {
    BinaryReader reader =
        new BinaryReader(data, offset + COUNT_LENGTH, readLength(data, offset) - COUNT_LENGTH);
    return Stream.generate(() -> decoder.apply(reader))
        .limit(LittleEndian.getUnsignedShort(data, offset))
        .toList();
  }

  /** Returns the offset after the section. */
  int writeEntries(List<T> entries, byte[] data, int offset) {
    BinaryWriter writer = new BinaryWriter(getLength(entries.size()));
    entries.forEach(entry -> encoder.accept(entry, writer));
    LittleEndian.putShort(data, offset, entries.size());
    System.arraycopy(writer.getBuffer(), 0, data, offset + COUNT_LENGTH, writer.size());
    return offset + getLength(entries.size());
  }
}
