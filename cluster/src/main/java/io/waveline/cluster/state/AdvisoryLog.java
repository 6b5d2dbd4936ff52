package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryFeed;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The published advisory feed. */
final class AdvisoryLog {
  private final PagedLog<AdvisoryEvent> events =
      new PagedLog<>(
          AlarmLog.PAGE_SIZE,
          0,
          Integer.MAX_VALUE,
          CommandCodec::writeJson,
          AdvisoryLog::readEvent);
  private final FeedOffsets offsets = new FeedOffsets(events::getEndIndex);

  /** Unlike the feed's own open advisories, these have their offset and publication time. */
  private final Map<String, AdvisoryEvent> openAdvisoryById = new LinkedHashMap<>();

  private AdvisoryFeed feed = new AdvisoryFeed();

  static AdvisoryEvent readEvent(BinaryReader reader) {
    return CommandCodec.readJson(reader, AdvisoryEvent.class);
  }

  PagedLog<AdvisoryEvent> getEvents() {
    return events;
  }

  FeedOffsets getOffsets() {
    return offsets;
  }

  /** Makes all later offsets and ids exceed {@code number}. */
  void skipNumbers(long number) {
    offsets.skipOffsets(number);
    feed.skipIds(number);
  }

  List<AdvisoryEvent> getOpenAdvisories() {
    return List.copyOf(openAdvisoryById.values());
  }

  void applyChanges(WindowLine window, List<AdvisoryChange> changes, long publishedMs) {
    for (AdvisoryEvent event : feed.apply(window, changes)) {
      AdvisoryEvent published =
          event.withPublication(offsets.getOffset(events.getEndIndex()), publishedMs);
      events.append(published);
      if (event.type() == AlarmEvent.Type.RAISED) {
        openAdvisoryById.put(event.id(), published);
      } else {
        openAdvisoryById.remove(event.id());
      }
    }
  }

  void writeTo(BinaryWriter writer) {
    events.writeTo(writer);
    feed.writeTo(writer);
    writer.writeList(openAdvisoryById.values(), CommandCodec::writeJson);
  }

  void restoreFrom(BinaryReader reader) {
    events.restoreFrom(reader);
    feed = AdvisoryFeed.readFrom(reader);
    openAdvisoryById.clear();
    reader
        .readList(AdvisoryLog::readEvent)
        .forEach(event -> openAdvisoryById.put(event.id(), event));
  }
}
