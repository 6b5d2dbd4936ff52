package io.waveline.cluster.pipeline.node;

import java.util.Collection;

/**
 * How long a participant may lag behind the faster half of those with the same request, unless it
 * is busy. It applies to owners and to reducers.
 */
public record StragglerTimeout(long durationMs) {
  private static final long BASE_DURATION_MS = 12_000;

  /** Added for each level below a node, so that the straggler's own parent notices it first. */
  private static final long DURATION_PER_LEVEL_MS = 5_000;

  /**
   * Returns the timeout of one attempt.
   *
   * @param failedAttemptCount attempts since the last commit. They extend the timeout, so that an
   *     overloaded cluster finishes its window instead of restarting it forever.
   * @param height the number of levels below the node that waits
   */
  public static StragglerTimeout of(NodeServices services, int failedAttemptCount, int height) {
    return new StragglerTimeout(
        services.messenger().scaleTimeout(BASE_DURATION_MS)
            + BASE_DURATION_MS * failedAttemptCount / 2
            + DURATION_PER_LEVEL_MS * height);
  }

  /** Returns whether the faster half of {@code participantCount} has answered. */
  public static boolean isLagging(Collection<Integer> pendingIds, int participantCount) {
    return participantCount - pendingIds.size() >= Math.max(1, participantCount / 2);
  }
}
