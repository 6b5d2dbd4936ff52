package io.waveline.window.verdict;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers alarm events per link and keeps at most one alarm open on each.
 *
 * <p>The feed is outside the checkpoint, so operator actions change no digest. After an operator
 * supersedes an alarm, the detector's own later supersession of it produces no event.
 */
public final class AlarmFeed {
  private final SortedMap<String, Long> lastSequenceByLink = new TreeMap<>();
  private final OpenEvents<AlarmEvent> openAlarms = new OpenEvents<>();
  private long usedSequence;

  /** Returns the events that the verdict of {@code window} adds to the feed. */
  public List<AlarmEvent> apply(WindowLine window, List<AlarmChange> changes) {
    return changes.stream().flatMap(change -> applyChange(window, change, null).stream()).toList();
  }

  /** Supersedes the open alarm of {@code link} for an operator; empty if there is none. */
  public Optional<AlarmEvent> supersede(String link, String comment, WindowLine latestWindow) {
    return openAlarms
        .findEvent(link)
        .flatMap(
            open ->
                applyChange(
                    latestWindow,
                    AlarmChange.supersede(link, AlarmReason.OPERATOR, open.evidence()),
                    comment));
  }

  /** Returns the {@code raised} events that are not superseded, ordered by link. */
  public List<AlarmEvent> getOpenAlarms() {
    return openAlarms.listEvents();
  }

  /** Makes all later sequence numbers exceed {@code sequence}, which {@link #writeTo} omits. */
  public void skipSequences(long sequence) {
    usedSequence = sequence;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        lastSequenceByLink.entrySet(),
        (entry, output) -> output.writeString(entry.getKey()).writeVarLong(entry.getValue()));
    openAlarms.writeTo(writer);
  }

  public static AlarmFeed readFrom(BinaryReader reader) {
    AlarmFeed feed = new AlarmFeed();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      feed.lastSequenceByLink.put(reader.readString(), reader.readVarLong());
    }
    feed.openAlarms.readFrom(reader, AlarmEvent.class, AlarmEvent::link);
    return feed;
  }

  private Optional<AlarmEvent> applyChange(
      WindowLine window, AlarmChange change, @Nullable String comment) {
    return openAlarms.applyChange(
        change.link(),
        change.reason() == null,
        (type, superseded) ->
            new AlarmEvent(
                change.link(),
                lastSequenceByLink.merge(
                    change.link(), usedSequence + 1, (last, first) -> Math.max(last + 1, first)),
                type,
                superseded == null ? null : superseded.sequence(),
                change.reason(),
                new AlarmEvent.Window(window.startMs(), window.endMs()),
                window.coverage(),
                change.evidence(),
                change.safeToDrain(),
                change.drainReason(),
                change.symptom(),
                change.onsetMs(),
                change.explanation(),
                change.caveat(),
                comment,
                null,
                null));
  }
}
