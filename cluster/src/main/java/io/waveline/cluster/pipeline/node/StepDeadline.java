package io.waveline.cluster.pipeline.node;

import io.waveline.runtime.EventLoop;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Halts the process when a work item of a step does not end. Nothing else frees its thread, and the
 * next process reports the step as failed.
 */
final class StepDeadline {
  static final long TIMEOUT_MS = 300_000;

  /** Counting checks keeps a pause of the process out of the durations. */
  private static final long CHECK_PERIOD_MS = 5_000;

  private final Set<WorkItem> runningItems = ConcurrentHashMap.newKeySet();

  private record WorkItem(AtomicLong durationMs, Runnable beforeHalt) {}

  StepDeadline(EventLoop loop) {
    loop.scheduleRepeating(CHECK_PERIOD_MS, this::checkDurations);
  }

  /** Runs {@code work} on the calling thread, which may be any. */
  <T> T runWork(Supplier<T> work, Runnable beforeHalt) {
    WorkItem item = new WorkItem(new AtomicLong(), beforeHalt);
    runningItems.add(item);
    try {
      return work.get();
    } finally {
      runningItems.remove(item);
    }
  }

  private void checkDurations() {
    for (WorkItem item : runningItems) {
      if (item.durationMs().addAndGet(CHECK_PERIOD_MS) > TIMEOUT_MS) {
        item.beforeHalt().run();
        throw new IllegalStateException(
            "the analysis of a window has not returned within " + TIMEOUT_MS + " ms");
      }
    }
  }
}
