package io.waveline.protocol.sender;

/**
 * Concatenated flow messages of one window and one shard.
 *
 * @param attempt the attempt whose placement defines {@code shardIndex}, or 0 if there was none and
 *     the messages are of any shards
 */
public record MessageBatch(
    long windowStartMs,
    long attempt,
    int shardIndex,
    byte[] messages,
    int messageCount,
    long recordCount) {
  MessageBatch withAttempt(long newAttempt) {
    return withShard(newAttempt, shardIndex);
  }

  MessageBatch withShard(long newAttempt, int newShardIndex) {
    return new MessageBatch(
        windowStartMs, newAttempt, newShardIndex, messages, messageCount, recordCount);
  }
}
