package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.Placement;
import io.waveline.protocol.SkippedSpan;

/** Receives a sender's results on its event loop. Each message is reported exactly once. */
public interface SenderListener {
  /**
   * Reports the final outcome, never {@code RETRY}, of all messages of {@code batch}.
   *
   * @param latencyMs the time since the messages were submitted as a batch
   */
  void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs);

  /** Reports that the cluster rejected {@code batch} as invalid. */
  void onBatchRefused(MessageBatch batch, String reason);

  /** Reports that the cluster rejected route updates. No later ones are sent. */
  default void onRoutesRefused(String reason) {
    throw new IllegalStateException("the cluster refused the routes: " + reason);
  }

  /** Reports each history that the sender follows, before its placements, switches and commits. */
  default void onHistory(long historyId) {}

  /** Reports a node's {@link Frame.Status#maxMessageVersion}, before its placement. */
  default void onMessageVersion(int maxVersion) {}

  /** Reports the placement of each newer attempt. */
  default void onPlacement(Placement placement) {}

  /** Reports each change of the switches after {@link Sender#subscribeToExporters}. */
  default void onExporters(Frame.Exporters exporters) {}

  /** Reports each span to a live sender, before the outcomes of the span's messages. */
  default void onSkippedSpan(SkippedSpan span) {}

  /** Reports that the windows up to {@code committedMs} are published. */
  default void onCommitted(long committedMs) {}
}
