package io.waveline.cluster.state;

import io.waveline.cluster.timing.Headroom;
import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.StageTotal;
import io.waveline.cluster.timing.Timing.TimingHistory;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.cluster.timing.Timings;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The stage times of the latest windows, and of the slowest ones of the day before them. */
public final class TimingLog implements SnapshotPart {
  /** The log version from which every member applies {@link Command.RecordTiming}. */
  public static final int MIN_LOG_VERSION = 16;

  public static final Comparator<WindowTiming> SLOWEST_FIRST =
      Comparator.comparingLong(Timings::computeDelayMs).reversed();

  static final int RECENT_COUNT = 720;
  static final int SLOWEST_COUNT = 60;
  static final long SLOWEST_RETENTION_MS = TimeUnit.DAYS.toMillis(1);

  /** Bounds the labels of a metric, whichever names later releases give their stages. */
  private static final int MAX_STAGE_NAME_COUNT = 64;

  private final NavigableMap<Long, WindowTiming> recentByStartMs = new TreeMap<>();

  /** Windows that have left {@link #recentByStartMs}, ordered by {@link #SLOWEST_FIRST}. */
  private final List<WindowTiming> slowest = new ArrayList<>();

  private final Map<String, Long> totalsMs = new LinkedHashMap<>();
  private long windowCount;

  /** Returns all retained timings, ordered by window. */
  public List<WindowTiming> listTimings() {
    return Stream.concat(
            slowest.stream().sorted(Comparator.comparingLong(WindowTiming::getStartMs)),
            recentByStartMs.values().stream())
        .toList();
  }

  public Optional<WindowTiming> findLatestTiming() {
    return Optional.ofNullable(recentByStartMs.lastEntry()).map(Map.Entry::getValue);
  }

  /** See {@link Headroom#compute}. */
  public Optional<Headroom> computeHeadroom(long nextWindowMs) {
    return Headroom.compute(recentByStartMs.sequencedValues(), nextWindowMs);
  }

  /** Returns each stage's time, summed over all {@link #getWindowCount} windows ever recorded. */
  public Map<String, Long> getTotalsMs() {
    return Collections.unmodifiableMap(totalsMs);
  }

  public long getWindowCount() {
    return windowCount;
  }

  /** Ignores a repeat, and a timing that is older than a full set of recent ones. */
  void addTiming(WindowTiming timing) {
    long startMs = timing.getStartMs();
    if ((recentByStartMs.size() == RECENT_COUNT && startMs < recentByStartMs.firstKey())
        || recentByStartMs.putIfAbsent(startMs, timing) != null) {
      return;
    }
    windowCount++;
    for (Stage stage : timing.getStagesList()) {
      if (totalsMs.size() < MAX_STAGE_NAME_COUNT || totalsMs.containsKey(stage.getName())) {
        totalsMs.merge(stage.getName(), stage.getDurationMs(), Long::sum);
      }
    }
    if (recentByStartMs.size() > RECENT_COUNT) {
      slowest.add(recentByStartMs.pollFirstEntry().getValue());
      slowest.removeIf(older -> startMs - older.getStartMs() > SLOWEST_RETENTION_MS);
      slowest.sort(SLOWEST_FIRST);
      if (slowest.size() > SLOWEST_COUNT) {
        slowest.removeLast();
      }
    }
  }

  @Override
  public String getPartName() {
    return "timings";
  }

  @Override
  public boolean isOmitted() {
    return windowCount == 0;
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    TimingHistory.Builder history =
        TimingHistory.newBuilder()
            .addAllRecent(recentByStartMs.values())
            .addAllSlowest(slowest)
            .setWindowCount(windowCount);
    totalsMs.forEach(
        (name, totalMs) ->
            history.addTotals(StageTotal.newBuilder().setName(name).setDurationMs(totalMs)));
    writer.writeBytes(history.build().toByteArray());
  }

  @Override
  public void clear() {
    recentByStartMs.clear();
    slowest.clear();
    totalsMs.clear();
    windowCount = 0;
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    TimingHistory history = Timings.parseMessage(TimingHistory.parser(), reader.readBytes());
    history.getRecentList().forEach(timing -> recentByStartMs.put(timing.getStartMs(), timing));
    slowest.addAll(history.getSlowestList());
    history.getTotalsList().forEach(total -> totalsMs.put(total.getName(), total.getDurationMs()));
    windowCount = history.getWindowCount();
  }
}
