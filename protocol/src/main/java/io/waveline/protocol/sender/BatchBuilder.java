package io.waveline.protocol.sender;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Placement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Groups messages into batches by window and shard, on whichever thread produces them. */
final class BatchBuilder {
  static final int MAX_BATCH_BYTES = 256 << 10;

  /**
   * Owners analyze each second of a window as it arrives, so no message waits for more than this
   * advance of the watermark.
   */
  private static final long FLUSH_INTERVAL_MS = 1_000;

  private static final int MAX_SPARE_WINDOW_COUNT = 2;

  private final Consumer<MessageBatch> output;
  private final NavigableMap<Long, OpenWindow> openWindows = new TreeMap<>();
  private final Deque<OpenWindow> spareWindows = new ArrayDeque<>();
  private @Nullable Placement placement;
  private @Nullable OpenWindow recentWindow;
  private long nextFlushMs;

  BatchBuilder(@Nullable Placement placement, Consumer<MessageBatch> output) {
    this.placement = placement;
    this.output = output;
  }

  void add(FlowMessage message) {
    long windowStartMs = Windows.getStartMs(message.getExportTimeMs());
    OpenWindow window = recentWindow;
    if (window == null || window.startMs != windowStartMs) {
      window = openWindows.computeIfAbsent(windowStartMs, this::openWindow);
      recentWindow = window;
    }
    window.add(
        placement == null
            ? 0
            : placement.getShardIndex(message.getExporterHigh(), message.getExporterLow()),
        message);
  }

  /** Emits at least every message of the windows that end by {@code watermarkMs}. */
  void flushBefore(long watermarkMs) {
    while (!openWindows.isEmpty() && openWindows.firstKey() + Windows.LENGTH_MS <= watermarkMs) {
      OpenWindow window = openWindows.pollFirstEntry().getValue();
      window.flush();
      recentWindow = null;
      if (spareWindows.size() < MAX_SPARE_WINDOW_COUNT) {
        spareWindows.push(window);
      }
    }
    if (watermarkMs >= nextFlushMs && !openWindows.isEmpty()) {
      nextFlushMs = (watermarkMs / FLUSH_INTERVAL_MS + 1) * FLUSH_INTERVAL_MS;
      openWindows.values().forEach(OpenWindow::flush);
    }
  }

  void flushAll() {
    flushBefore(Long.MAX_VALUE);
  }

  /** Switches to {@code newPlacement}, after emitting what was grouped under the previous one. */
  void setPlacement(@Nullable Placement newPlacement) {
    if (!Objects.equals(placement, newPlacement)) {
      flushAll();
      spareWindows.clear();
      placement = newPlacement;
    }
  }

  private OpenWindow openWindow(long startMs) {
    OpenWindow window = spareWindows.isEmpty() ? new OpenWindow() : spareWindows.pop();
    window.startMs = startMs;
    return window;
  }

  private final class OpenWindow {
    private final int shardCount = placement == null ? 1 : placement.getShards().size();
    private final BinaryWriter[] buffers = new BinaryWriter[shardCount];
    private final int[] messageCounts = new int[shardCount];
    private final long[] recordCounts = new long[shardCount];
    private long startMs;

    void add(int shardIndex, FlowMessage message) {
      if (buffers[shardIndex] == null) {
        buffers[shardIndex] = new BinaryWriter(4096);
      } else if (buffers[shardIndex].size() + message.getLength() > MAX_BATCH_BYTES) {
        flushShard(shardIndex);
      }
      message.writeTo(buffers[shardIndex]);
      messageCounts[shardIndex]++;
      recordCounts[shardIndex] += message.getRecordCount();
    }

    void flush() {
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        flushShard(shardIndex);
      }
    }

    private void flushShard(int shardIndex) {
      if (messageCounts[shardIndex] == 0) {
        return;
      }
      MessageBatch batch =
          new MessageBatch(
              startMs,
              placement == null ? 0 : placement.getAttempt(),
              shardIndex,
              buffers[shardIndex].toByteArray(),
              messageCounts[shardIndex],
              recordCounts[shardIndex]);
      buffers[shardIndex].clear();
      messageCounts[shardIndex] = 0;
      recordCounts[shardIndex] = 0;
      output.accept(batch);
    }
  }
}
