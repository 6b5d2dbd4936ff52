package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.protocol.SkippedSpan;
import io.waveline.window.verdict.SkipReason;
import io.waveline.window.verdict.WindowLine;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The logged {@link Command.SkipWindows} decisions. A decision precedes its windows' commits. */
public final class SkippedWindows implements SnapshotPart {
  /**
   * The number of consecutive windows that are analyzed after each span. They outlast an active
   * timeout of 10 s, so that every long flow has a record in them (journal/decisions/overload.md).
   */
  private static final int RUN_WINDOW_COUNT = 4;

  /** One decision, with the time that a window took when it was made. */
  public record Decision(SkippedSpan span, long serviceTimeMs) {
    public SkipReason getReason() {
      return serviceTimeMs > Windows.LENGTH_MS ? SkipReason.OVERLOAD : SkipReason.BACKLOG;
    }

    void writeTo(BinaryWriter writer) {
      span.writeTo(writer);
      writer.writeVarLong(serviceTimeMs);
    }

    static Decision readFrom(BinaryReader reader) {
      return new Decision(SkippedSpan.readFrom(reader), reader.readVarLong());
    }
  }

  private final NavigableMap<Long, Decision> decisionsByStartMs = new TreeMap<>();
  private final Map<SkipReason, Long> windowCounts = new EnumMap<>(SkipReason.class);

  public boolean isSkipped(long windowStartMs) {
    return findDecision(windowStartMs) != null;
  }

  /** Returns the start of the first window from {@code windowStartMs} on that is not skipped. */
  long findAnalyzedWindowMs(long windowStartMs) {
    Decision decision = findDecision(windowStartMs);
    return decision == null ? windowStartMs : findAnalyzedWindowMs(decision.span().endMs());
  }

  /**
   * Returns the end of the windows that are analyzed after the latest span, or {@code NO_WINDOW}.
   */
  public long getRunEndMs() {
    Decision latest = getLatestDecision();
    return latest == null
        ? ClusterState.NO_WINDOW
        : latest.span().endMs() + RUN_WINDOW_COUNT * Windows.LENGTH_MS;
  }

  /** Returns whether the window is in the run after a span that was skipped for overload. */
  private boolean isInOverloadRun(long windowStartMs) {
    Decision latest = getLatestDecision();
    return latest != null
        && latest.getReason() == SkipReason.OVERLOAD
        && windowStartMs >= latest.span().endMs()
        && windowStartMs < getRunEndMs();
  }

  /**
   * Returns the same for the first of consecutive published windows, whose decision may be gone.
   */
  public static boolean isInOverloadRun(Stream<WindowLine> latestFirst) {
    List<WindowLine> lines = latestFirst.limit(RUN_WINDOW_COUNT + 1).toList();
    return lines.getFirst().skipped() == null
        && lines.stream()
            .filter(line -> line.skipped() != null)
            .limit(1)
            .anyMatch(line -> line.skipped() == SkipReason.OVERLOAD);
  }

  /** Returns whether the window is skipped, or directly follows a run during overload. */
  public boolean isSkipExpected(long windowStartMs) {
    return isSkipped(windowStartMs)
        || (windowStartMs == getRunEndMs() && isInOverloadRun(windowStartMs - Windows.LENGTH_MS));
  }

  public @Nullable Decision getLatestDecision() {
    return decisionsByStartMs.isEmpty() ? null : decisionsByStartMs.lastEntry().getValue();
  }

  /** Returns the latest {@code maxCount} spans, oldest first. */
  public List<SkippedSpan> listLatestSpans(int maxCount) {
    return decisionsByStartMs.descendingMap().values().stream()
        .limit(maxCount)
        .map(Decision::span)
        .toList()
        .reversed();
  }

  /** Returns how many windows were ever skipped for {@code reason}. */
  public long getWindowCount(SkipReason reason) {
    return windowCounts.getOrDefault(reason, 0L);
  }

  /** Returns {@code line} with its reason if its window is skipped, and otherwise unchanged. */
  WindowLine markLine(WindowLine line) {
    Decision decision = findDecision(line.startMs());
    return decision == null ? line : line.withSkipReason(decision.getReason());
  }

  /** Returns false unless its span follows all earlier spans. */
  boolean addDecision(Decision decision) {
    SkippedSpan span = decision.span();
    Decision latest = getLatestDecision();
    if (span.endMs() <= span.startMs()
        || (latest != null && span.startMs() < latest.span().endMs())) {
      return false;
    }
    decisionsByStartMs.put(span.startMs(), decision);
    windowCounts.merge(
        decision.getReason(), (span.endMs() - span.startMs()) / Windows.LENGTH_MS, Long::sum);
    return true;
  }

  void discardSpans(Predicate<SkippedSpan> isObsolete) {
    decisionsByStartMs.values().removeIf(decision -> isObsolete.test(decision.span()));
  }

  private @Nullable Decision findDecision(long windowStartMs) {
    Map.Entry<Long, Decision> entry = decisionsByStartMs.floorEntry(windowStartMs);
    return entry != null && entry.getValue().span().contains(windowStartMs)
        ? entry.getValue()
        : null;
  }

  @Override
  public String getPartName() {
    return "skipped_windows";
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(decisionsByStartMs.values(), Decision::writeTo);
    writer.writeList(
        windowCounts.entrySet(),
        (count, _) -> writer.writeString(count.getKey().name()).writeVarLong(count.getValue()));
  }

  @Override
  public void clear() {
    decisionsByStartMs.clear();
    windowCounts.clear();
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Decision decision = Decision.readFrom(reader);
      decisionsByStartMs.put(decision.span().startMs(), decision);
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      windowCounts.put(SkipReason.valueOf(reader.readString()), reader.readVarLong());
    }
  }
}
