package io.waveline.cluster.pipeline.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;

/** A request that the localizer sends down the tree to every owner, or one to a single reducer. */
@SuppressWarnings("ArrayRecordComponent")
public record TreeRequest(
    Type type, long attempt, long windowStartMs, RequestControl control, byte[] query) {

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
    CLOSING_HEADERS,
    /** Carries a sender's summary parts for the partitions of one reducer. */
    SUMMARY_PARTS,
    /**
     * Answered by any participant at once, so that a sender reports a cut connection before it
     * needs it.
     */
    REDUCER_PROBE,
    /** Makes a reducer load the state of its partitions before the window. */
    LOAD_PARTITIONS,
    /**
     * Carries the localizer's requests to a reducer's partitions, and is answered with their
     * replies.
     */
    PARTITION_ROUND,
    /** Makes a reducer store the state after the window, and is answered with its hashes. */
    EXPORT_STATE,
    /** Answered by a reducer once that state is stored. */
    STATE_RECEIPT;

    public boolean isForReducer() {
      return compareTo(SUMMARY_PARTS) >= 0;
    }
  }

  public TreeRequest(Type type, long attempt, long windowStartMs, byte[] query) {
    this(type, attempt, windowStartMs, RequestControl.getDefaultInstance(), query);
  }

  public TreeRequest withQuery(byte[] newQuery) {
    return new TreeRequest(type, attempt, windowStartMs, control, newQuery);
  }

  /** Returns a request for counts whose summaries are split, and sent to the reducers. */
  public TreeRequest withExchange(long exchangeId) {
    return new TreeRequest(
        type,
        attempt,
        windowStartMs,
        control.toBuilder().addExchangeIds(exchangeId).build(),
        query);
  }

  public static TreeRequest withoutQuery(Type type, long attempt, long windowStartMs) {
    return new TreeRequest(type, attempt, windowStartMs, new byte[0]);
  }

  /**
   * Writes everything up to the bytes of {@link #query}, which must follow, and then those of
   * {@link #control}. A request of e9d04f72, which reaches a node that has just been upgraded, has
   * none.
   */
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
    Type type = Type.values()[reader.readByte()];
    long attempt = reader.readVarLong();
    long windowStartMs = reader.readLong();
    byte[] query = reader.readBytes();
    return new TreeRequest(type, attempt, windowStartMs, parseControl(reader), query);
  }

  private static RequestControl parseControl(BinaryReader reader) {
    try {
      return RequestControl.parser()
          .parseFrom(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    } catch (InvalidProtocolBufferException failure) {
      throw new InvalidInputException(
          "invalid control fields of a request: " + failure.getMessage());
    }
  }
}
