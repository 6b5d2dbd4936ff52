package io.waveline.relay;

import io.waveline.protocol.SkippedSpan;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the spool files that have messages of skipped windows, for {@link SkippedExport}. They use
 * the part of the spool's bound that the spool does not need. The spool's lock guards all methods
 * but {@link #addSpan} and {@link #clearSpans}.
 */
final class SkippedArchive {
  static final String DIRECTORY = "skipped";

  /** A sequence number, and the span whose messages the file is kept for. */
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{18})_([0-9]{1,18})_([0-9]{1,18})");

  private static final Logger LOGGER = LoggerFactory.getLogger(SkippedArchive.class);
  private static final int MAX_SPAN_COUNT = 1_024;

  record Entry(String path, long number, SkippedSpan span) {}

  private record StoredFile(String path, long size) {}

  private final Disk disk;
  private final DiskWorker worker;
  private final NavigableMap<Long, SkippedSpan> spansByEndMs = new ConcurrentSkipListMap<>();
  private final Deque<StoredFile> files = new ArrayDeque<>();
  private long nextNumber;
  private long sizeBytes;
  private boolean hasWarnedOfDeletion;

  SkippedArchive(Disk disk, DiskWorker worker) throws IOException {
    this.disk = disk;
    this.worker = worker;
    for (Entry entry : listEntries(disk)) {
      files.add(new StoredFile(entry.path(), disk.getSize(entry.path())));
      sizeBytes += files.getLast().size();
      nextNumber = entry.number() + 1;
    }
  }

  /** Returns the archived files, oldest first. */
  static List<Entry> listEntries(Disk disk) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (String name : disk.list(DIRECTORY)) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        entries.add(
            new Entry(
                DIRECTORY + "/" + name,
                Long.parseLong(matcher.group(1)),
                new SkippedSpan(
                    Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)))));
      }
    }
    return entries;
  }

  /** Does not block. One thread at a time may call it. */
  void addSpan(SkippedSpan span) {
    spansByEndMs.put(span.endMs(), span);
    if (spansByEndMs.size() > MAX_SPAN_COUNT) {
      spansByEndMs.pollFirstEntry();
    }
  }

  /** Forgets the spans of a history that a restore has replaced. Does not block. */
  void clearSpans() {
    spansByEndMs.clear();
  }

  /** Returns whether one span contains both export times. */
  boolean isSkipped(long firstMs, long lastMs) {
    Map.Entry<Long, SkippedSpan> entry = spansByEndMs.higherEntry(lastMs);
    return entry != null && entry.getValue().contains(firstMs);
  }

  /** Returns the smallest span around those that overlap the export times, or null without any. */
  @Nullable SkippedSpan findOverlap(long firstMs, long lastMs) {
    List<SkippedSpan> spans =
        spansByEndMs.tailMap(firstMs, false).values().stream()
            .takeWhile(span -> span.startMs() <= lastMs)
            .toList();
    return spans.isEmpty()
        ? null
        : new SkippedSpan(spans.getFirst().startMs(), spans.getLast().endMs());
  }

  void moveFile(String spoolPath, long size, SkippedSpan span) throws IOException {
    String path = "%s/%018d_%d_%d".formatted(DIRECTORY, nextNumber, span.startMs(), span.endMs());
    worker.runAction(
        () -> {
          // An earlier call may have taken effect after its timeout.
          if (disk.exists(spoolPath)) {
            disk.rename(spoolPath, path);
          }
        });
    nextNumber++;
    files.add(new StoredFile(path, size));
    sizeBytes += size;
  }

  /** Deletes the oldest files until at most {@code maxBytes} remain. */
  void shrinkTo(long maxBytes) throws IOException {
    while (sizeBytes > maxBytes && !files.isEmpty()) {
      String path = files.getFirst().path();
      worker.runAction(() -> disk.delete(path));
      sizeBytes -= files.removeFirst().size();
      if (!hasWarnedOfDeletion) {
        hasWarnedOfDeletion = true;
        LOGGER.warn(
            "deleting the oldest records of skipped windows, from {} on, to make room in the spool; run export-skipped, or raise max_spool_bytes",
            path);
      }
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
