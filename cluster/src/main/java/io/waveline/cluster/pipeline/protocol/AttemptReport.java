package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * What a participant tells the leader on each tick: the localizer always, others after a failure.
 *
 * @param nextWindowMs with {@code routingWatermarkMs}, shows how far the reporter applied the log
 * @param countRoundMs how long both of the latest two steps waited for the owners' counts, or the
 *     present one from {@link #LONG_COUNT_ROUND_MS} on
 * @param shardLoads one for each shard, or none until they are measured
 */
public record AttemptReport(
    long attempt,
    long nextWindowMs,
    long routingWatermarkMs,
    int frozenWindowCount,
    long countRoundMs,
    List<Suspicion> suspicions,
    List<ShardLoad> shardLoads,
    List<SenderDelay> senderDelays) {
  /** In a longer count round, some owner takes more time than a new attempt would. */
  public static final long LONG_COUNT_ROUND_MS = 2_500;

  /** Why a member keeps an attempt from making progress. The order defines the codes. */
  public enum Cause {
    /** A request to it failed, which a single connection reset explains as well. */
    REQUEST_FAILED,
    /** It is far slower than its peers, or cannot fulfil its own role. */
    STALLED,
    /** A sender gets no answer from it. */
    UNREACHABLE_FOR_SENDER
  }

  public record Suspicion(int memberId, Cause cause) {}

  @SuppressWarnings("EnumOrdinal")
  BinaryWriter writeTo(BinaryWriter writer) {
    return writer
        .writeVarLong(attempt)
        .writeLong(nextWindowMs)
        .writeLong(routingWatermarkMs)
        .writeVarLong(frozenWindowCount)
        .writeVarLong(countRoundMs)
        .writeList(
            suspicions,
            (suspicion, _) ->
                writer.writeVarLong(suspicion.memberId()).writeByte(suspicion.cause().ordinal()))
        .writeList(shardLoads, ShardLoad::writeTo)
        .writeList(senderDelays, SenderDelay::writeTo);
  }

  @SuppressWarnings("EnumOrdinal")
  static AttemptReport readFrom(BinaryReader reader) {
    return new AttemptReport(
        reader.readVarLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readList(_ -> new Suspicion(reader.readVarInt(), Cause.values()[reader.readByte()])),
        reader.readList(ShardLoad::readFrom),
        reader.readList(SenderDelay::readFrom));
  }
}
