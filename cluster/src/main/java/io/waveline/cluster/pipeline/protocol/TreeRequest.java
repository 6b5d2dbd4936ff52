package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/** A request that the localizer sends down the tree to every owner. */
@SuppressWarnings("ArrayRecordComponent")
public record TreeRequest(Type type, long attempt, long windowStartMs, byte[] query) {
  /** The declaration order defines the codes. */
  public enum Type {
    /** Answered, with nothing, by an owner that has applied all commits before the window. */
    PROBE,
    /** Answered with the owners' manifest parts once their frozen messages are stored. */
    FREEZE,
    /** Answered with the merged summary of the owners' workers, or nothing if all are empty. */
    QUERY,
    /** Answered by each owner with the first window from this one on in which it has a batch. */
    FIND_MESSAGES,
    /** Answered by each owner with the {@link OwnerLoad} of the window. */
    LOAD,
    /** Carries the model with which owners work on a window before its freeze. */
    MODEL,
    /** Answered with what owners have counted before the freeze. The first query gets the rest. */
    PARTIAL_COUNTS,
    /** Answered by each participant with its {@code SpeedProbes}. */
    BENCHMARK,
    /** Answered by each owner with its {@code OwnerTimings} of a window whose step has ended. */
    TIMINGS,
    /** Answered by each participant as {@link HeaderRequests} describes. */
    CLOSING_HEADERS
  }

  public static TreeRequest withoutQuery(Type type, long attempt, long windowStartMs) {
    return new TreeRequest(type, attempt, windowStartMs, new byte[0]);
  }

  /** Writes everything up to the bytes of {@link #query}, which must follow. */
  @SuppressWarnings("EnumOrdinal")
  BinaryWriter writeHeader(BinaryWriter writer) {
    return writer
        .writeByte(type.ordinal())
        .writeVarLong(attempt)
        .writeLong(windowStartMs)
        .writeVarLong(query.length);
  }

  @SuppressWarnings("EnumOrdinal")
  static TreeRequest readFrom(BinaryReader reader) {
    return new TreeRequest(
        Type.values()[reader.readByte()],
        reader.readVarLong(),
        reader.readLong(),
        reader.readBytes());
  }
}
