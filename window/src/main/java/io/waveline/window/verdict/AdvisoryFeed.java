package io.waveline.window.verdict;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Json;
import java.util.List;
import java.util.Optional;

/**
 * Gives each advisory the next id, A1, A2 and so on, and keeps at most one open for each cause and
 * set of links. An id is never reused, so it has the sequence numbers 1 and, when it ends, 2.
 */
public final class AdvisoryFeed {
  private final OpenEvents<AdvisoryEvent> openAdvisories = new OpenEvents<>();
  private long raisedCount;

  /** Returns the events that the verdict of {@code window} adds to the feed. */
  public List<AdvisoryEvent> apply(WindowLine window, List<AdvisoryChange> changes) {
    return changes.stream().flatMap(change -> applyChange(window, change).stream()).toList();
  }

  /** Makes the numbers in all later ids exceed {@code number}. */
  public void skipIds(long number) {
    raisedCount = Math.max(raisedCount, number);
  }

  public void writeTo(BinaryWriter writer) {
    openAdvisories.writeTo(writer.writeVarLong(raisedCount));
  }

  public static AdvisoryFeed readFrom(BinaryReader reader) {
    AdvisoryFeed feed = new AdvisoryFeed();
    feed.raisedCount = reader.readVarLong();
    feed.openAdvisories.readFrom(
        reader, AdvisoryEvent.class, event -> createKey(event.cause(), event.links()));
    return feed;
  }

  private Optional<AdvisoryEvent> applyChange(WindowLine window, AdvisoryChange change) {
    return openAdvisories.applyChange(
        createKey(change.cause(), change.links()),
        change.reason() == null,
        (type, superseded) ->
            new AdvisoryEvent(
                superseded == null ? "A" + ++raisedCount : superseded.id(),
                superseded == null ? 1 : superseded.sequence() + 1,
                type,
                superseded == null ? null : superseded.sequence(),
                change.reason(),
                change.links(),
                change.cause(),
                change.confirmed(),
                superseded == null ? null : superseded.confirmed(),
                new AlarmEvent.Window(window.startMs(), window.endMs()),
                window.coverage(),
                change.evidence(),
                change.symptom(),
                change.onsetMs(),
                superseded == null ? change.device() : superseded.device(),
                change.summary(),
                null,
                null));
  }

  /** Link ids may contain any character, so they are joined as JSON. */
  private static String createKey(AdvisoryCause cause, List<String> links) {
    return cause + Json.MAPPER.writeValueAsString(links);
  }
}
