package io.waveline.detector.offline;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.flow.admission.ProblemSummary;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads messages until the watermark closes a window. Only open windows are in memory. */
final class WindowReader implements Closeable {
  /** The frozen messages of one window, divided among workers. */
  record ClosedWindow(long startMs, List<List<BinaryWriter>> batchesByWorker) {}

  private static final long NOT_STARTED = Long.MIN_VALUE;

  private final Topology topology;
  private final int threadCount;
  private final Long2ObjectOpenHashMap<WindowMessages> openWindows = new Long2ObjectOpenHashMap<>();
  private final ProblemSummary problems = new ProblemSummary(this::addMessage);
  private final Queue<BinaryWriter> freeBatches = new ConcurrentLinkedDeque<>();
  private final MessageFeed feed;
  private boolean hasInput = true;

  /**
   * Doubles with each window. Code that is not optimized yet updates profiling counters, and
   * workers that share those spend several times as long in it
   * (journal/decisions/analyze-speed.md).
   */
  private int maxWorkerCount = 1;

  private long nextStartMs = NOT_STARTED;

  WindowReader(
      Topology topology, Function<AdmissionSink, MessageFeed> feedFactory, int threadCount) {
    this.topology = topology;
    this.threadCount = threadCount;
    feed = feedFactory.apply(problems);
  }

  /** Returns the next window, or null after the last. */
  @Nullable ClosedWindow readWindow() throws IOException {
    while (!isNextWindowClosed()) {
      if (!hasInput) {
        return null;
      }
      hasInput = feed.advance();
    }
    long startMs = nextStartMs;
    nextStartMs += Windows.LENGTH_MS;
    WindowMessages messages = openWindows.remove(startMs);
    if (messages == null) {
      requireBoundedGap(startMs);
    }
    int workerCount = maxWorkerCount;
    maxWorkerCount = Math.min(threadCount, 2 * maxWorkerCount);
    return new ClosedWindow(
        startMs, messages == null ? List.of(List.of()) : messages.divideAmongWorkers(workerCount));
  }

  /** Takes back the buffers of an analyzed window. Any thread may call it. */
  void releaseBatches(List<BinaryWriter> batches) {
    freeBatches.addAll(batches);
  }

  List<String> formatWarnings() {
    return problems.formatLines();
  }

  @Override
  public void close() throws IOException {
    feed.close();
  }

  private void requireBoundedGap(long startMs) {
    long endMs = openWindows.keySet().longStream().min().orElse(startMs);
    CaptureFeed.requireBoundedGap(startMs, endMs);
  }

  private boolean isNextWindowClosed() {
    long watermarkMs = feed.getWatermarkMs();
    if (watermarkMs == Long.MIN_VALUE) {
      return false;
    }
    if (nextStartMs == NOT_STARTED) {
      nextStartMs = feed.getFirstWindowStartMs().orElseThrow();
    }
    return watermarkMs >= nextStartMs + Windows.LENGTH_MS;
  }

  private void addMessage(FlowMessage message) {
    long startMs = Windows.getStartMs(message.getExportTimeMs());
    WindowMessages messages = openWindows.get(startMs);
    if (messages == null) {
      messages = new WindowMessages(topology, freeBatches);
      openWindows.put(startMs, messages);
    }
    messages.add(message);
  }
}
