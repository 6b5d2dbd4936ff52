package io.waveline.server.views;

import io.waveline.cluster.state.FeedOffsets;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Supersedes the events of one feed that were published after a restored backup. The cluster knows
 * only their offsets, so the event has no link.
 *
 * @param stillOpen the raised events before the restore that are open now. The restore of an older
 *     backup may have superseded them, which this history cannot know
 */
public record RestoreEvent(
    AlarmEvent.Type type,
    String reason,
    String feed,
    long firstLostOffset,
    long lastLostOffset,
    String headline,
    long offset,
    long publishedMs,
    List<FeedEvent> stillOpen) {
  public static final String REASON = "restored";

  static RestoreEvent of(String feed, FeedOffsets.Gap gap, List<FeedEvent> openEvents) {
    long lastLostOffset = gap.endOffset() - 1;
    return new RestoreEvent(
        AlarmEvent.Type.SUPERSEDED,
        REASON,
        feed,
        gap.firstOffset(),
        lastLostOffset,
        "A backup was restored: any "
            + feed
            + " with offsets "
            + gap.firstOffset()
            + " to "
            + lastLostOffset
            + " are superseded",
        gap.endOffset(),
        gap.endOffset(),
        openEvents.stream()
            .filter(event -> Objects.requireNonNull(event.offset()) < gap.endOffset())
            .sorted(Comparator.comparing(event -> Objects.requireNonNull(event.offset())))
            .toList());
  }

  public boolean supersedesOffset(long eventOffset) {
    return eventOffset >= firstLostOffset && eventOffset <= lastLostOffset;
  }
}
