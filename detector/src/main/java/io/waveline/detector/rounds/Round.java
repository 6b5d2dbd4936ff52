package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/** The rounds of a window, in order. The ordinal is the first byte of each query and summary. */
public enum Round {
  /** Every record scored, traced and counted per link. */
  COUNT,
  /** The outlier flows of the candidate links, and the histograms of the flows they slow. */
  EVIDENCE;

  public BinaryWriter createWriter() {
    return writeTo(new BinaryWriter());
  }

  @SuppressWarnings("EnumOrdinal")
  BinaryWriter writeTo(BinaryWriter writer) {
    return writer.writeByte(ordinal());
  }

  /** Reads the round of {@code summaries}, which must be this one. */
  public void requireSummaries(List<BinaryReader> summaries) {
    Round round = readFrom(summaries);
    if (round != this) {
      throw new IllegalArgumentException(
          "expected summaries of the round " + this + ", got " + round);
    }
  }

  /** Reads the round of one or more summaries, which must all have the same. */
  public static Round readFrom(List<BinaryReader> readers) {
    List<Round> rounds = readers.stream().map(Round::readFrom).distinct().toList();
    if (rounds.size() != 1) {
      throw new IllegalArgumentException("expected summaries of one round, got " + rounds);
    }
    return rounds.getFirst();
  }

  @SuppressWarnings("EnumOrdinal")
  public static Round readFrom(BinaryReader reader) {
    return values()[reader.readByte()];
  }
}
