package io.waveline.flow;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The data source and the sequence number of each flow sample of an sFlow message, in 30 bits. An
 * entry among the message's drop notifications holds three of them and has a reserved reason, so
 * analyzers that know no sample numbers accept the message and ignore the entry.
 */
public final class SampleNumbers {
  /** Sequence numbers are stated modulo this. */
  public static final int SEQUENCE_RANGE = 1 << 14;

  private static final int NUMBER_BITS = 30;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  /** The two high bits of the entry's reason. sFlow assigns no such reason. */
  private static final int RESERVED_PREFIX = 0b10;

  private static final int NUMBERS_PER_ENTRY = 3;

  private SampleNumbers() {}

  /** {@code sourceId} is folded to 16 bits, which keeps ids below 65,536 distinct. */
  public static int encodeNumber(long sourceId, int sequence) {
    int folded = Long.hashCode(sourceId);
    return ((folded ^ folded >>> Short.SIZE) & 0xffff) * SEQUENCE_RANGE + getSequence(sequence);
  }

  public static int getSource(int number) {
    return number / SEQUENCE_RANGE;
  }

  public static int getSequence(int number) {
    return number & (SEQUENCE_RANGE - 1);
  }

  static boolean areStatedBy(DropNotification entry) {
    return entry.reason() >>> NUMBER_BITS == RESERVED_PREFIX;
  }

  static void addEntries(IntList numbers, List<DropNotification> entries) {
    int lastIndex = numbers.size() - 1;
    for (int index = 0; index <= lastIndex; index += NUMBERS_PER_ENTRY) {
      entries.add(
          new DropNotification(
              numbers.getInt(index),
              numbers.getInt(Math.min(index + 1, lastIndex)),
              numbers.getInt(Math.min(index + 2, lastIndex)) | RESERVED_PREFIX << NUMBER_BITS));
    }
  }

  /** Returns an empty array unless {@code entries} have the numbers of {@code sampleCount}. */
  static int[] readEntries(List<DropNotification> entries, int sampleCount) {
    List<DropNotification> stating = entries.stream().filter(SampleNumbers::areStatedBy).toList();
    if (stating.size() != Math.ceilDiv(sampleCount, NUMBERS_PER_ENTRY)) {
      return new int[0];
    }
    return IntStream.range(0, sampleCount)
        .map(index -> getNumber(stating.get(index / NUMBERS_PER_ENTRY), index % NUMBERS_PER_ENTRY))
        .toArray();
  }

  private static int getNumber(DropNotification entry, int position) {
    return NUMBER_MASK
        & switch (position) {
          case 0 -> entry.ingressIfindex();
          case 1 -> entry.egressIfindex();
          default -> entry.reason();
        };
  }
}
