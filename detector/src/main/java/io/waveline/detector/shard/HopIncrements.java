package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.detector.scoring.Severity;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What each record or flow of a chunk adds to a count word and a load word of its hops. */
final class HopIncrements {
  // The fields of a count word.
  static final PackedField RECORDS = new PackedField(0, 16);
  static final PackedField UNSCORED = RECORDS.createNext(11);
  static final PackedField NON_ARRIVALS = UNSCORED.createNext(11);
  private static final PackedField MILD = NON_ARRIVALS.createNext(10);
  private static final PackedField MEDIUM = MILD.createNext(6);
  private static final PackedField SEVERE = MEDIUM.createNext(5);
  private static final PackedField STALLED = SEVERE.createNext(5);

  /** By band. */
  static final List<PackedField> OUTLIERS = List.of(MILD, MEDIUM, SEVERE, STALLED);

  /** The bits that the count word of one unweighted record can have. */
  static final long SINGLE_RECORD_BITS =
      Stream.concat(Stream.of(RECORDS, UNSCORED, NON_ARRIVALS), OUTLIERS.stream())
          .mapToLong(field -> field.packValue(1))
          .sum();

  // The fields of a load word, in KiB and in square MiB.
  static final PackedField LOAD = new PackedField(0, 32);
  static final PackedField VARIANCE = LOAD.createNext(32);

  /** The bits of a load or a variance that its field takes. */
  static final long PACKED_LOAD_MASK = LOAD.getCarryValue() - 1;

  private static final long[] OUTLIER_WORDS_BY_LEVEL =
      IntStream.range(0, Severity.LEVEL_COUNT)
          .mapToLong(level -> level == 0 ? 0 : OUTLIERS.get(Severity.getBand(level)).packValue(1))
          .toArray();

  final long[] countWords = new long[CAPACITY];
  final long[] loads = new long[CAPACITY];
  final long[] variances = new long[CAPACITY];

  // The results of packLoads.
  final long[] loadWords = new long[CAPACITY];

  /** Whether a load or a variance has bits outside {@link #PACKED_LOAD_MASK}. */
  boolean hasExcessLoad;

  /** Returns the count word of one outlier, or 0 for level 0. */
  static long getOutlierWord(int level) {
    return OUTLIER_WORDS_BY_LEVEL[level];
  }

  void packLoads(int count) {
    for (int index = 0; index < count; index++) {
      loadWords[index] =
          LOAD.packValue(loads[index] & PACKED_LOAD_MASK)
              | VARIANCE.packValue(variances[index] & PACKED_LOAD_MASK);
    }
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= loads[index] | variances[index];
    }
    hasExcessLoad = (bits & ~PACKED_LOAD_MASK) != 0;
  }
}
