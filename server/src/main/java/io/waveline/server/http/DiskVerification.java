package io.waveline.server.http;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Gives each request a pass over this node's files that starts after the request first arrived. One
 * pass runs at a time. It is used on the event loop.
 */
final class DiskVerification {
  private static final int MAX_REQUEST_COUNT = 64;

  private final SequencedMap<Long, Long> passNumberByRequestId = new LinkedHashMap<>();
  private long startedPassCount;
  private long finishedPassCount;

  /**
   * Returns whether the pass of {@code requestId} has ended. {@code runPass} starts a pass, and
   * runs its argument at the end.
   */
  boolean pollRequest(long requestId, Consumer<Runnable> runPass) {
    long passNumber = passNumberByRequestId.computeIfAbsent(requestId, _ -> startedPassCount + 1);
    if (passNumberByRequestId.size() > MAX_REQUEST_COUNT) {
      passNumberByRequestId.pollFirstEntry();
    }
    if (passNumber > startedPassCount && finishedPassCount == startedPassCount) {
      startedPassCount++;
      runPass.accept(() -> finishedPassCount++);
    }
    return finishedPassCount >= passNumber;
  }
}
