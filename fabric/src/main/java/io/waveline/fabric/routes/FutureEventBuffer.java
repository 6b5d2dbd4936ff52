package io.waveline.fabric.routes;

import static io.waveline.fabric.routes.TimedJsonLines.MAX_DISORDER_MS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the events of a live feed that are dated in the future. Lines are in time order, so an
 * event that a present one follows has already happened, and is backdated to that one's time. The
 * order of the events never changes, so a restarted feed passes through the same link states.
 */
final class FutureEventBuffer {
  /** Below the idle time after which the feed writes a watermark. */
  private static final long POLL_INTERVAL_MS = 500;

  private final Callable<@Nullable LinkEventLine> input;
  private final InstantSource clock;
  private final Deque<LinkEventLine> heldLines = new ArrayDeque<>();
  private final Deque<LinkEventLine> releasedLines = new ArrayDeque<>();
  private @Nullable FutureTask<@Nullable LinkEventLine> nextLine;
  private long latestHeldTimeMs;
  private boolean hasWrongTimes;

  /**
   * The time spent waiting for input since the oldest held line, which a backlog barely adds to.
   */
  private long waitedNanos;

  /** {@code input} returns null at its end. */
  FutureEventBuffer(Callable<@Nullable LinkEventLine> input, InstantSource clock) {
    this.input = input;
    this.clock = clock;
  }

  /** Returns whether a line of the present after one at {@code timeMs} would be out of order. */
  boolean isInFuture(long timeMs) {
    return timeMs > clock.millis() + MAX_DISORDER_MS;
  }

  /** Returns null at the end of the input. */
  @Nullable LinkEventLine readLine() throws IOException {
    while (releasedLines.isEmpty()) {
      try {
        LinkEventLine line = waitForLine();
        if (line == null) {
          releaseLines(hasWrongTimes ? getEarliestPresentMs() : Long.MAX_VALUE);
          break;
        }
        addLine(line);
      } catch (TimeoutException _) {
        releaseDueLines();
      }
      if (hasWrongTimes && waitedNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS)) {
        releaseLines(getEarliestPresentMs());
      }
    }
    return releasedLines.poll();
  }

  /** No timely line that follows is older, so the routes of its event supersede those of this. */
  private long getEarliestPresentMs() {
    return clock.millis() - MAX_DISORDER_MS;
  }

  private void addLine(LinkEventLine line) {
    releaseDueLines();
    if (line.isWatermark()) {
      if (isInFuture(line.timeMs())) {
        releaseLines(Long.MAX_VALUE);
      }
      releasedLines.add(line);
      return;
    }
    if (line.timeMs() + MAX_DISORDER_MS < latestHeldTimeMs && !isInFuture(line.timeMs())) {
      hasWrongTimes = true;
      releaseLines(line.timeMs());
    }
    heldLines.add(line);
    latestHeldTimeMs = Math.max(latestHeldTimeMs, line.timeMs());
    releaseDueLines();
  }

  private void releaseDueLines() {
    while (!heldLines.isEmpty() && !isInFuture(heldLines.getFirst().timeMs())) {
      releasedLines.add(heldLines.remove());
    }
    if (heldLines.isEmpty()) {
      latestHeldTimeMs = 0;
    }
  }

  private void releaseLines(long maxTimeMs) {
    heldLines.forEach(line -> releasedLines.add(line.limitTimeMs(maxTimeMs)));
    heldLines.clear();
    latestHeldTimeMs = 0;
  }

  private @Nullable LinkEventLine waitForLine() throws IOException, TimeoutException {
    if (nextLine == null) {
      nextLine = new FutureTask<>(input);
      Thread.ofVirtual().start(nextLine);
    }
    long startNanos = System.nanoTime();
    try {
      LinkEventLine line = LinkEventReader.awaitRead(nextLine, POLL_INTERVAL_MS);
      if (line != null) {
        nextLine = null;
      }
      return line;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading link events");
    } finally {
      waitedNanos = heldLines.isEmpty() ? 0 : waitedNanos + System.nanoTime() - startNanos;
    }
  }
}
