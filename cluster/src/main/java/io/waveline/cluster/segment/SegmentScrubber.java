package io.waveline.cluster.segment;

import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Verifies the segment files, one at a time: all of them after a start, and then slowly in turn.
 */
final class SegmentScrubber {
  private static final long FILE_PERIOD_MS = 30_000;

  private record QueuedFile(SegmentLog log, SegmentFile file) {}

  private final EventLoop loop;
  private final List<SegmentLog> logs;
  private final LongSupplier firstPassDelayMs;
  private final Runnable onCorruption;
  private final Queue<QueuedFile> queue = new ArrayDeque<>();
  private final List<Runnable> firstPassActions = new ArrayList<>();
  private boolean firstPassEnded;

  SegmentScrubber(
      EventLoop loop, List<SegmentLog> logs, LongSupplier firstPassDelayMs, Runnable onCorruption) {
    this.loop = loop;
    this.logs = logs;
    this.firstPassDelayMs = firstPassDelayMs;
    this.onCorruption = onCorruption;
  }

  void start() {
    enqueueFiles();
    scheduleNextFile();
  }

  /** Runs {@code action}, possibly at once, when the files from before the start are verified. */
  void runAfterFirstPass(Runnable action) {
    if (firstPassEnded) {
      action.run();
    } else {
      firstPassActions.add(action);
    }
  }

  private void enqueueFiles() {
    logs.forEach(log -> log.listFiles().forEach(file -> queue.add(new QueuedFile(log, file))));
  }

  private void scheduleNextFile() {
    if (queue.isEmpty()) {
      firstPassEnded = true;
      firstPassActions.forEach(loop::execute);
      firstPassActions.clear();
    }
    loop.schedule(
        firstPassEnded ? FILE_PERIOD_MS : firstPassDelayMs.getAsLong(), this::verifyNextFile);
  }

  private void verifyNextFile() {
    if (queue.isEmpty()) {
      enqueueFiles();
    }
    QueuedFile next = queue.poll();
    if (next == null) {
      scheduleNextFile();
      return;
    }
    next.log()
        .verifyFile(
            next.file(),
            isCorrupt -> {
              if (isCorrupt) {
                onCorruption.run();
              }
              scheduleNextFile();
            });
  }
}
