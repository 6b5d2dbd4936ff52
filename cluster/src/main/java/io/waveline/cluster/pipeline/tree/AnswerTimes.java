package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.timing.Timing.OwnerTiming;
import io.waveline.cluster.timing.Timing.OwnerTimings;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How long this owner's workers took for the queries of the latest windows of one attempt. */
final class AnswerTimes {
  /** The localizer asks when the step has ended, so at most the next one can have begun. */
  private static final int MAX_WINDOW_COUNT = 2;

  private final int memberId;
  private final NavigableMap<Long, OwnerTiming.Builder> timingsByWindow = new TreeMap<>();

  AnswerTimes(int memberId) {
    this.memberId = memberId;
  }

  /** {@code workMs} is the latest estimate of the time for all of the window's records. */
  void recordAnswer(long windowStartMs, long answerMs, long workMs) {
    timingsByWindow
        .computeIfAbsent(windowStartMs, _ -> OwnerTiming.newBuilder().setMemberId(memberId))
        .addAnswerMs(answerMs)
        .setWorkMs(workMs);
    if (timingsByWindow.size() > MAX_WINDOW_COUNT) {
      timingsByWindow.pollFirstEntry();
    }
  }

  /** Returns encoded {@link OwnerTimings}, or no bytes for a window without a recorded answer. */
  byte[] encodeTimings(long windowStartMs) {
    OwnerTiming.Builder timing = timingsByWindow.get(windowStartMs);
    return timing == null
        ? new byte[0]
        : OwnerTimings.newBuilder().addOwners(timing).build().toByteArray();
  }
}
