package io.waveline.storage.segment;

import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the segment files, one at a time: all of them after a start or a loss, which is a full
 * pass, and otherwise slowly in turn.
 */
final class SegmentScrubber {
  /** Outside a full pass, the pause after a file is its size at this rate, which is 8 MiB/s. */
  private static final long BYTES_PER_MS = (8 << 20) / 1_000;

  private static final long MIN_PAUSE_MS = 2_000;

  private record QueuedFile(SegmentLog log, SegmentFile file) {}

  private final EventLoop loop;
  private final List<SegmentLog> logs;
  private final LongSupplier fullPassDelayMs;
  private final Queue<QueuedFile> queue = new ArrayDeque<>();
  private final List<Runnable> fullPassActions = new ArrayList<>();
  private boolean fullPassEnded = true;
  private boolean firstPassEnded;
  private long lastFileBytes;

  /** Null while a file is being verified. */
  private EventLoop.@Nullable Timer timer;

  SegmentScrubber(EventLoop loop, List<SegmentLog> logs, LongSupplier fullPassDelayMs) {
    this.loop = loop;
    this.logs = logs;
    this.fullPassDelayMs = fullPassDelayMs;
  }

  void start() {
    startFullPass();
    scheduleNextFile();
  }

  boolean hasFirstPassEnded() {
    return firstPassEnded;
  }

  /** Does nothing during a full pass. */
  void startFullPass() {
    if (fullPassEnded) {
      restartFullPass();
    }
  }

  void restartFullPass() {
    fullPassEnded = false;
    queue.clear();
    enqueueFiles();
    if (timer != null) {
      timer.cancel();
      scheduleNextFile();
    }
  }

  /** Runs {@code action}, possibly at once, when no full pass is in progress. */
  void runAfterFullPass(Runnable action) {
    if (fullPassEnded) {
      action.run();
    } else {
      fullPassActions.add(action);
    }
  }

  private void enqueueFiles() {
    logs.forEach(log -> log.listFiles().forEach(file -> queue.add(new QueuedFile(log, file))));
  }

  private void scheduleNextFile() {
    if (queue.isEmpty()) {
      fullPassEnded = true;
      firstPassEnded = true;
      fullPassActions.forEach(loop::execute);
      fullPassActions.clear();
    }
    timer =
        loop.schedule(
            fullPassEnded
                ? Math.max(MIN_PAUSE_MS, lastFileBytes / BYTES_PER_MS)
                : fullPassDelayMs.getAsLong(),
            this::verifyNextFile);
  }

  private void verifyNextFile() {
    timer = null;
    if (queue.isEmpty()) {
      enqueueFiles();
    }
    QueuedFile next = queue.poll();
    if (next == null) {
      scheduleNextFile();
      return;
    }
    lastFileBytes = next.log().getFileBytes(next.file());
    next.log().verifyFile(next.file(), this::scheduleNextFile);
  }
}
