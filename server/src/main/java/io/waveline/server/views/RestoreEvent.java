package io.waveline.server.views;

import io.waveline.cluster.state.FeedOffsets;
import io.waveline.window.verdict.AlarmEvent;

/**
 * Supersedes the events of one feed that were published after a restored backup. The cluster knows
 * only their offsets, so the event has no link.
 */
public record RestoreEvent(
    AlarmEvent.Type type,
    String reason,
    String feed,
    long firstLostOffset,
    long lastLostOffset,
    String headline,
    long offset,
    long publishedMs) {
  public static final String REASON = "restored";

  static RestoreEvent of(String feed, FeedOffsets.Gap gap) {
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
        gap.endOffset());
  }

  public boolean supersedesOffset(long eventOffset) {
    return eventOffset >= firstLostOffset && eventOffset <= lastLostOffset;
  }
}
