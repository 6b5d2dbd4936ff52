package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmFeed;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The published alarm feed. Each entry points to its link's previous one, so one link's feed is
 * read without scanning the others.
 */
final class AlarmLog {
  static final int PAGE_SIZE = 128;

  private final PagedLog<Entry> entries =
      new PagedLog<>(PAGE_SIZE, 0, Integer.MAX_VALUE, Entry::writeTo, Entry::readFrom);
  private final FeedOffsets offsets = new FeedOffsets(entries::getEndIndex);
  private final SortedMap<String, MutedAlarm> mutedAlarmByLink = new TreeMap<>();
  private final SortedMap<String, Long> lastOffsetByLink = new TreeMap<>();

  /** Unlike the feed's own open alarms, these have their offset and publication time. */
  private final SortedMap<String, AlarmEvent> openAlarmByLink = new TreeMap<>();

  private AlarmFeed feed = new AlarmFeed();

  /** An event, and the offset of the previous event of its link, or 0. */
  record Entry(AlarmEvent event, long previousOffset) {
    void writeTo(BinaryWriter writer) {
      CommandCodec.writeJson(event, writer);
      writer.writeVarLong(previousOffset);
    }

    static Entry readFrom(BinaryReader reader) {
      return new Entry(CommandCodec.readJson(reader, AlarmEvent.class), reader.readVarLong());
    }
  }

  PagedLog<Entry> getEntries() {
    return entries;
  }

  FeedOffsets getOffsets() {
    return offsets;
  }

  List<MutedAlarm> getMutedAlarms() {
    return List.copyOf(mutedAlarmByLink.values());
  }

  List<AlarmEvent> getOpenAlarms() {
    return List.copyOf(openAlarmByLink.values());
  }

  long getLastOffset(String link) {
    return lastOffsetByLink.getOrDefault(link, 0L);
  }

  /**
   * Ends the mutes of renamed links for which the detector has raised no alarm in time.
   *
   * @param awaitsFormerIds whether such a mute lasts at least as long as that of its former id
   */
  void expireRenamedMutes(long windowEndMs, boolean awaitsFormerIds) {
    Set<Long> formerOffsets =
        mutedAlarmByLink.values().stream()
            .filter(muted -> awaitsFormerIds && !muted.awaitsDetector())
            .map(muted -> muted.alarm().offset())
            .collect(Collectors.toSet());
    mutedAlarmByLink
        .values()
        .removeIf(
            muted ->
                muted.hasExpiredUnconfirmed(
                    windowEndMs, formerOffsets.contains(muted.alarm().offset())));
  }

  /** {@code isConfirmed} selects the links whose muted alarm this window may raise again. */
  void applyChanges(
      WindowLine window,
      List<AlarmChange> changes,
      long publishedMs,
      Predicate<String> isConfirmed) {
    List<AlarmChange> allChanges = new ArrayList<>();
    for (AlarmChange change : changes) {
      MutedAlarm muted = mutedAlarmByLink.get(change.link());
      if (muted == null || !muted.awaitsDetector()) {
        mutedAlarmByLink.remove(change.link());
      } else if (change.reason() == null) {
        mutedAlarmByLink.put(change.link(), muted.confirmRename());
        continue;
      }
      allChanges.add(change);
    }
    for (MutedAlarm muted : getMutedAlarms()) {
      if (window.status() == WindowLine.Status.COMPLETE
          && window.endMs() >= muted.untilMs()
          && isConfirmed.test(muted.alarm().link())) {
        mutedAlarmByLink.remove(muted.alarm().link());
        allChanges.add(muted.createRaise());
      }
    }
    feed.apply(window, allChanges).forEach(event -> publishEvent(event, publishedMs));
  }

  /**
   * Confirms the mutes of renamed links whose alarm the detector had before this window. It raises
   * none if a rename was reverted before any window had it.
   */
  void confirmRenamedMutes(List<String> confirmedLinks, List<AlarmChange> changes) {
    mutedAlarmByLink.replaceAll(
        (link, muted) ->
            muted.awaitsDetector()
                    && confirmedLinks.contains(link)
                    && changes.stream().noneMatch(change -> change.link().equals(link))
                ? muted.confirmRename()
                : muted);
  }

  /**
   * A former id keeps its mute until the detector ends its alarm, since the id may return.
   *
   * @param replacesOtherMutes whether the mute of another cable that takes the id replaces it
   */
  void renameMutes(Renames renames, long fromMs, boolean replacesOtherMutes) {
    List<MutedAlarm> mutes = getMutedAlarms();
    mutedAlarmByLink
        .values()
        .removeIf(
            muted ->
                muted.awaitsDetector()
                    && !renames.mapLink(muted.alarm().link()).equals(muted.alarm().link()));
    for (MutedAlarm muted : mutes) {
      String link = renames.mapLink(muted.alarm().link());
      MutedAlarm existing = mutedAlarmByLink.get(link);
      if (existing == null
          || (replacesOtherMutes
              && !link.equals(muted.alarm().link())
              && !Objects.equals(existing.alarm().offset(), muted.alarm().offset()))) {
        mutedAlarmByLink.put(link, muted.renameLink(link, fromMs));
      }
    }
  }

  void extendMutes(long startMs, long endMs) {
    mutedAlarmByLink.replaceAll((_, muted) -> muted.skipUnobservedTime(startMs, endMs));
  }

  /** Makes all later offsets and sequence numbers exceed {@code number}. */
  void skipNumbers(long number) {
    offsets.skipOffsets(number);
    feed.skipSequences(number);
  }

  boolean supersedeAlarm(Command.SupersedeAlarm command, WindowLine latestWindow) {
    AlarmEvent open = openAlarmByLink.get(command.link());
    if (open == null || open.sequence() != command.sequence()) {
      return false;
    }
    publishEvent(
        feed.supersede(command.link(), command.comment(), latestWindow).orElseThrow(),
        command.publishedMs());
    if (command.muteMs() > 0) {
      mutedAlarmByLink.put(
          command.link(),
          new MutedAlarm(
              open,
              command.comment(),
              Math.max(latestWindow.endMs(), command.muteStartMs()) + command.muteMs(),
              null));
    }
    return true;
  }

  void writeMutedAlarms(BinaryWriter writer) {
    writer.writeList(mutedAlarmByLink.values(), CommandCodec::writeJson);
  }

  void restoreMutedAlarms(BinaryReader reader) {
    mutedAlarmByLink.clear();
    reader
        .readList(input -> CommandCodec.readJson(input, MutedAlarm.class))
        .forEach(muted -> mutedAlarmByLink.put(muted.alarm().link(), muted));
  }

  void writeTo(BinaryWriter writer) {
    entries.writeTo(writer);
    feed.writeTo(writer);
    writer
        .writeList(openAlarmByLink.values(), CommandCodec::writeJson)
        .writeList(
            lastOffsetByLink.entrySet(),
            (last, output) -> output.writeString(last.getKey()).writeVarLong(last.getValue()));
  }

  void restoreFrom(BinaryReader reader) {
    entries.restoreFrom(reader);
    feed = AlarmFeed.readFrom(reader);
    openAlarmByLink.clear();
    reader
        .readList(input -> CommandCodec.readJson(input, AlarmEvent.class))
        .forEach(event -> openAlarmByLink.put(event.link(), event));
    lastOffsetByLink.clear();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      lastOffsetByLink.put(reader.readString(), reader.readVarLong());
    }
  }

  private void publishEvent(AlarmEvent event, long publishedMs) {
    long offset = offsets.getOffset(entries.getEndIndex());
    AlarmEvent published = event.withPublication(offset, publishedMs);
    entries.append(
        new Entry(
            published, Objects.requireNonNullElse(lastOffsetByLink.put(event.link(), offset), 0L)));
    if (event.type() == AlarmEvent.Type.RAISED) {
      openAlarmByLink.put(event.link(), published);
    } else {
      openAlarmByLink.remove(event.link());
    }
  }
}
