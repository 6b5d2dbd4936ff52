package io.waveline.coverage;

/**
 * How an exporter numbers its messages. A message's size is the number of records in it. Each
 * protocol prescribes one rule, and exporters are known to follow each of the others.
 */
enum SequenceRule {
  MESSAGES(0),
  /** The number of records before the message. */
  EARLIER_RECORDS(1),
  /** The number of records including the message's, or the index of its last record. */
  INCLUDED_RECORDS(2),
  CONSTANT(3);

  static final int COUNT = 4;

  private static final SequenceRule[] RULES = values();

  final int code;

  SequenceRule(int code) {
    this.code = code;
  }

  static SequenceRule fromCode(int code) {
    return RULES[code];
  }

  /** Returns the first number that a message occupies. */
  int getStart(int sequence, int size) {
    return this == INCLUDED_RECORDS ? sequence - size : sequence;
  }

  /** Returns the {@link #getStart} of the message that follows if none is lost. */
  int getEnd(int sequence, int size) {
    return sequence + (this == MESSAGES ? 1 : this == EARLIER_RECORDS ? size : 0);
  }

  /** Increments the count of each rule under which two messages are consecutive. */
  static void countMatches(int sequence, int size, int nextSequence, int nextSize, int[] counts) {
    int step = nextSequence - sequence;
    counts[MESSAGES.code] += step == 1 ? 1 : 0;
    counts[EARLIER_RECORDS.code] += step == size ? 1 : 0;
    counts[INCLUDED_RECORDS.code] += step == nextSize ? 1 : 0;
    counts[CONSTANT.code] += step == 0 && size > 0 && nextSize > 0 ? 1 : 0;
  }

  /**
   * Returns the rule with the most matches; this one unless another leads by over {@code margin}.
   */
  SequenceRule selectBest(int[] counts, int margin) {
    SequenceRule best = this;
    int bestCount = counts[code] + margin;
    for (SequenceRule rule : RULES) {
      if (counts[rule.code] > bestCount) {
        best = rule;
        bestCount = counts[rule.code];
      }
    }
    return best;
  }
}
