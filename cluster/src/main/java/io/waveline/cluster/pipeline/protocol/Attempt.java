package io.waveline.cluster.pipeline.protocol;

import io.waveline.protocol.Placement;
import java.util.stream.IntStream;

/**
 * An attempt as one process sees it.
 *
 * @param localIndex this process's index in the assignment's nodes, or -1 if it is not among them,
 *     as after a restart
 */
public record Attempt(Assignment assignment, Placement placement, int localIndex) {
  public long getNumber() {
    return assignment.attempt();
  }

  public boolean isLocalizer() {
    return localIndex == assignment.localizerIndex();
  }

  /** Returns whether the shard has been this process's, unchanged, since {@code batchAttempt}. */
  public boolean ownsShard(int shardIndex, long batchAttempt) {
    if (shardIndex < 0 || shardIndex >= assignment.shards().size() || batchAttempt > getNumber()) {
      return false;
    }
    Assignment.Shard shard = assignment.shards().get(shardIndex);
    return shard.ownerIndex() == localIndex && shard.sinceAttempt() <= batchAttempt;
  }

  public int countOwnedShards() {
    return (int)
        IntStream.range(0, assignment.shards().size())
            .filter(shardIndex -> ownsShard(shardIndex, getNumber()))
            .count();
  }
}
