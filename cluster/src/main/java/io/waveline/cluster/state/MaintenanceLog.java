package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.window.Maintenance;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The periods of maintenance. No command changes how they apply to a committed window. */
public final class MaintenanceLog implements SnapshotPart {
  public static final int MAX_PERIOD_COUNT = 10_000;

  /** The periods of each of the days for which an early end is kept. */
  private static final int MAX_EARLY_END_COUNT = 8 * MAX_PERIOD_COUNT;

  /** An ended period is kept for this long before the oldest recent window. */
  private static final long RETENTION_MS = 24 * 3_600_000;

  /** In the order of their commands. Starts and ends are those of windows. */
  private final Map<String, Maintenance> periodById = new LinkedHashMap<>();

  /** The parts of periods from before a rename of their targets. They have the period's id. */
  private final List<Maintenance> formerParts = new ArrayList<>();

  /** In order. All are later than the next window, whose names {@link #periodById} has. */
  private final List<ScheduledRenames> scheduledRenames = new ArrayList<>();

  /** Outlasts its period, because an archive page can have the end that was planned before. */
  private final SequencedMap<PeriodKey, Long> earlyEndMsByKey = new LinkedHashMap<>();

  /** An id can be used again once its period is discarded. */
  private record PeriodKey(String id, long startMs) {
    static PeriodKey of(Maintenance period) {
      return new PeriodKey(period.id(), period.startMs());
    }
  }

  MaintenanceLog() {}

  /**
   * Returns the scheduled, the active and the retained periods. One whose target is renamed has a
   * part for each name, in the order of time.
   */
  public List<Maintenance> listPeriods() {
    List<Maintenance> periods = new ArrayList<>(formerParts);
    for (Maintenance period : periodById.values()) {
      for (ScheduledRenames scheduled : scheduledRenames) {
        period = scheduled.continuePeriod(period, periods::add);
      }
      periods.add(period);
    }
    return Collections.unmodifiableList(periods);
  }

  /** Returns {@link #listPeriods()}, and each period under the name that the next window has. */
  List<Maintenance> listPeriodsWithPresentNames() {
    return Stream.concat(listPeriods().stream(), periodById.values().stream()).toList();
  }

  /** Returns the periods that apply to the window at {@code windowStartMs}. */
  public List<Maintenance> listPeriods(long windowStartMs) {
    return listPeriods().stream().filter(period -> period.appliesToWindow(windowStartMs)).toList();
  }

  /**
   * Returns the periods of the next window and of the latest published one, whose results do not
   * cover their links. {@code nextWindowStartMs} may be {@link ClusterState#NO_WINDOW}.
   */
  public List<Maintenance> listActivePeriods(long nextWindowStartMs) {
    long nextMs = Math.max(0, nextWindowStartMs);
    return listPeriods().stream()
        .filter(
            period ->
                period.appliesToWindow(nextMs)
                    || period.appliesToWindow(nextMs - Windows.LENGTH_MS))
        .toList();
  }

  /** Returns periods of an archive page with the ends that they got after it was written. */
  public List<Maintenance> applyEarlyEnds(List<Maintenance> archivedPeriods) {
    return archivedPeriods.stream()
        .map(
            period ->
                period.withSpan(
                    period.startMs(),
                    earlyEndMsByKey.getOrDefault(PeriodKey.of(period), period.endMs())))
        .toList();
  }

  public Optional<Maintenance> findPeriod(String id) {
    return Optional.ofNullable(periodById.get(id));
  }

  /** Applies the command. {@code onChange} receives the first window whose maintenance changes. */
  boolean startPeriod(
      Command.StartMaintenance command, long nextWindowStartMs, LongConsumer onChange) {
    Maintenance requested = command.period();
    Maintenance existing = periodById.get(requested.id());
    if (existing != null) {
      return existing.withSpan(requested.startMs(), requested.endMs()).equals(requested);
    }
    long startMs = Math.max(nextWindowStartMs, Windows.getStartMs(requested.startMs()));
    if (requested.endMs() <= startMs || periodById.size() >= MAX_PERIOD_COUNT) {
      return false;
    }
    periodById.put(
        requested.id(), requested.withSpan(startMs, Windows.getEndMs(requested.endMs() - 1)));
    onChange.accept(startMs);
    return true;
  }

  /** Like {@link #startPeriod}. A period that has not begun gets an empty span. */
  boolean endPeriod(Command.EndMaintenance command, long nextWindowStartMs, LongConsumer onChange) {
    Maintenance period = periodById.get(command.id());
    long endMs = Math.max(nextWindowStartMs, Windows.getEndMs(command.endMs() - 1));
    if (period != null && endMs < period.endMs()) {
      periodById.put(period.id(), period.withSpan(Math.min(period.startMs(), endMs), endMs));
      recordEarlyEnd(period, endMs);
      onChange.accept(Math.max(period.startMs(), endMs));
    }
    return period != null;
  }

  private void recordEarlyEnd(Maintenance period, long endMs) {
    earlyEndMsByKey.putLast(PeriodKey.of(period), endMs);
    if (earlyEndMsByKey.size() > MAX_EARLY_END_COUNT) {
      earlyEndMsByKey.pollFirstEntry();
    }
  }

  /** Adds the renames of a new topology, which cancels those of later ones. */
  void scheduleRenames(ScheduledRenames added) {
    scheduledRenames.removeIf(scheduled -> scheduled.fromMs() > added.fromMs());
    if (!added.renames().isEmpty()) {
      scheduledRenames.add(added);
    }
  }

  /** Applies the renames that are due, and passes each to {@code onApplied}. */
  void applyRenames(long nextWindowStartMs, Consumer<Renames> onApplied) {
    while (!scheduledRenames.isEmpty()
        && scheduledRenames.getFirst().fromMs() <= nextWindowStartMs) {
      ScheduledRenames due = scheduledRenames.removeFirst();
      periodById.replaceAll((_, period) -> due.continuePeriod(period, this::addFormerPart));
      onApplied.accept(due.renames());
    }
  }

  private void addFormerPart(Maintenance part) {
    formerParts.add(part);
    recordEarlyEnd(part, part.endMs());
  }

  void discardExpired(long firstRecentWindowMs) {
    formerParts.removeIf(part -> part.endMs() + RETENTION_MS < firstRecentWindowMs);
    periodById.values().removeIf(period -> period.endMs() + RETENTION_MS < firstRecentWindowMs);
    earlyEndMsByKey
        .values()
        .removeIf(endMs -> endMs + ArchiveLog.RETENTION_MS + RETENTION_MS < firstRecentWindowMs);
  }

  @Override
  public String getPartName() {
    return "maintenance";
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(periodById.values(), CommandCodec::writeJson);
    writer.writeList(
        earlyEndMsByKey.entrySet(),
        (entry, output) ->
            output
                .writeString(entry.getKey().id())
                .writeLong(entry.getKey().startMs())
                .writeLong(entry.getValue()));
    if (!formerParts.isEmpty() || !scheduledRenames.isEmpty()) {
      writer
          .writeList(formerParts, CommandCodec::writeJson)
          .writeList(scheduledRenames, ScheduledRenames::writeTo);
    }
  }

  @Override
  public void clear() {
    periodById.clear();
    earlyEndMsByKey.clear();
    formerParts.clear();
    scheduledRenames.clear();
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    reader
        .readList(input -> CommandCodec.readJson(input, Maintenance.class))
        .forEach(period -> periodById.put(period.id(), period));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      earlyEndMsByKey.put(new PeriodKey(reader.readString(), reader.readLong()), reader.readLong());
    }
    if (reader.getRemaining() > 0) {
      formerParts.addAll(reader.readList(input -> CommandCodec.readJson(input, Maintenance.class)));
      scheduledRenames.addAll(reader.readList(ScheduledRenames::readFrom));
    }
  }
}
