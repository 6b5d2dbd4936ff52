package io.waveline.cluster.state;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads published windows, verdicts, alarm and advisory events, from the state or from blobs. A
 * callback gets an empty result if a blob is on no reachable node.
 */
public final class History {
  private static final int CACHED_PAGE_COUNT = 16;

  /** More than the windows of a minute, from which states are derived. */
  private static final int CACHED_VERDICT_COUNT = 16;

  private final EventLoop loop;
  private final ClusterState state;
  private final BlobCache<List<byte[]>> windowPages;
  private final BlobCache<List<AlarmLog.Entry>> alarmPages;

  private final BlobCache<List<AdvisoryEvent>> advisoryPages;
  private final BlobCache<Verdict> verdicts;

  /** A window line as it is stored and served. Parsing it would be most of a query's work. */
  public record EncodedLine(long startMs, byte[] json) {}

  public History(EventLoop loop, BlobStore blobs, ClusterState state) {
    this.loop = loop;
    this.state = state;
    windowPages =
        new BlobCache<>(
            loop,
            blobs,
            CACHED_PAGE_COUNT,
            page -> PagedLog.decodePage(page, CommittedWindow::readLineJson));
    alarmPages =
        new BlobCache<>(
            loop,
            blobs,
            CACHED_PAGE_COUNT,
            page -> PagedLog.decodePage(page, AlarmLog.Entry::readFrom));

    advisoryPages =
        new BlobCache<>(
            loop,
            blobs,
            CACHED_PAGE_COUNT,
            page -> PagedLog.decodePage(page, AdvisoryLog::readEvent));
    verdicts = new BlobCache<>(loop, blobs, CACHED_VERDICT_COUNT, Verdict::decode);
  }

  /** Loads up to {@code limit} consecutive windows that start at or after {@code fromMs}. */
  public void loadWindowLines(
      long fromMs, int limit, Consumer<Optional<List<EncodedLine>>> callback) {
    long oldestMs = state.getWindowStartMs(state.getWindows().getFirstIndex());
    long firstStartMs =
        fromMs <= oldestMs || state.getLastWindow() == null
            ? oldestMs
            : Windows.getEndMs(Math.min(fromMs, state.getNextWindowStartMs()) - 1);
    long fromIndex = state.getWindowIndex(firstStartMs);
    loadRange(
        new Source<>(
            state.getWindows(),
            windowPages,
            window -> Json.MAPPER.writeValueAsBytes(window.line())),
        fromIndex,
        limit,
        new ArrayList<>(),
        lines ->
            callback.accept(
                lines.map(entries -> listLines(firstStartMs, fromIndex, entries, limit))));
  }

  /** Returns the lines of {@code entries}, and between them those of the gaps. */
  private List<EncodedLine> listLines(
      long fromMs, long fromIndex, List<byte[]> entries, int limit) {
    List<EncodedLine> lines = new ArrayList<>();
    long endMs = state.getWindowStartMs(fromIndex + entries.size());
    for (long startMs = fromMs;
        startMs < endMs && lines.size() < limit && !entries.isEmpty();
        startMs += Windows.LENGTH_MS) {
      WindowLine idleLine = state.findGapLine(startMs);
      lines.add(
          new EncodedLine(
              startMs,
              idleLine == null
                  ? entries.get((int) (state.getWindowIndex(startMs) - fromIndex))
                  : Json.MAPPER.writeValueAsBytes(idleLine)));
    }
    return lines;
  }

  public void loadVerdict(CommittedWindow window, Consumer<Optional<Verdict>> callback) {
    // The windows of a gap share one verdict.
    WindowLine line = window.line().withPublishedMs(null);
    verdicts.load(
        window.verdictHash(),
        verdict -> callback.accept(verdict.map(shared -> shared.withWindow(line))));
  }

  /** Loads up to {@code limit} events with an offset above {@code afterOffset}. */
  public void loadAlarms(
      long afterOffset, int limit, Consumer<Optional<List<AlarmEvent>>> callback) {
    loadAlarmEntries(
        afterOffset,
        limit,
        entries ->
            callback.accept(
                entries.map(list -> list.stream().map(AlarmLog.Entry::event).toList())));
  }

  /** Like {@link #loadAlarms}, for the advisory feed. */
  public void loadAdvisories(
      long afterOffset, int limit, Consumer<Optional<List<AdvisoryEvent>>> callback) {
    loadRange(
        new Source<>(state.getAdvisories().getEvents(), advisoryPages, Function.identity()),
        state.getAdvisoryOffsets().findIndexAfter(afterOffset),
        limit,
        new ArrayList<>(),
        callback);
  }

  /** Loads every event of {@code link}, in order. */
  public void loadLinkAlarms(String link, Consumer<Optional<List<AlarmEvent>>> callback) {
    loadLinkAlarms(state.getAlarms().getLastOffset(link), new ArrayList<>(), callback);
  }

  private void loadLinkAlarms(
      long offset, List<AlarmEvent> latestFirst, Consumer<Optional<List<AlarmEvent>>> callback) {
    if (offset == 0) {
      loop.execute(() -> callback.accept(Optional.of(latestFirst.reversed())));
      return;
    }
    loadAlarmEntries(
        offset - 1,
        1,
        entries -> {
          if (entries.isEmpty()) {
            callback.accept(Optional.empty());
          } else {
            AlarmLog.Entry entry = entries.get().getFirst();
            latestFirst.add(entry.event());
            loadLinkAlarms(entry.previousOffset(), latestFirst, callback);
          }
        });
  }

  private void loadAlarmEntries(
      long afterOffset, int limit, Consumer<Optional<List<AlarmLog.Entry>>> callback) {
    PagedLog<AlarmLog.Entry> entries = state.getAlarms().getEntries();
    loadRange(
        new Source<>(entries, alarmPages, Function.identity()),
        state.getAlarmOffsets().findIndexAfter(afterOffset),
        limit,
        new ArrayList<>(),
        callback);
  }

  /** A log, its decoded pages, and the conversion of a tail entry to the type of those. */
  private record Source<T, R>(
      PagedLog<T> log, BlobCache<List<R>> pages, Function<T, R> convertTail) {}

  private <T, R> void loadRange(
      Source<T, R> source,
      long index,
      int limit,
      List<R> entries,
      Consumer<Optional<List<R>>> callback) {
    PagedLog<T> log = source.log();
    int remaining = limit - entries.size();
    if (remaining == 0 || index >= log.getTailIndex()) {
      if (remaining > 0) {
        log.copyTail(index, Math.min(log.getEndIndex(), index + remaining)).stream()
            .map(source.convertTail())
            .forEach(entries::add);
      }
      loop.execute(() -> callback.accept(Optional.of(entries)));
    } else if (index < log.getFirstIndex()) {
      loop.execute(() -> callback.accept(Optional.empty()));
    } else {
      source
          .pages()
          .load(
              log.getPageHash(index),
              page -> {
                if (page.isEmpty()) {
                  callback.accept(Optional.empty());
                  return;
                }
                int offset = (int) (index % log.getPageSize());
                int count = Math.min(remaining, log.getPageSize() - offset);
                entries.addAll(page.get().subList(offset, offset + count));
                loadRange(source, index + count, limit, entries, callback);
              });
    }
  }
}
