package io.waveline.detector.partition;

import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;

/**
 * The state of some links or exporters during one window. An implementation is constructed from the
 * context and its own checkpoints, and shares no mutable object with the localizer or with another
 * partition. One thread at a time.
 */
public interface Partition {
  /** Replaces a partial context by one of the same window with more routes. */
  void setContext(WindowContext context);

  /**
   * Returns the encoded reply to the localizer's {@code request}.
   *
   * @param summaries this partition's parts of the workers' summaries, of which any may have been
   *     merged; empty in a stage without a query for the workers
   */
  byte[] answerRequest(Stage stage, byte[] request, List<byte[]> summaries);

  /**
   * Returns the state after the window's last request: one checkpoint for each pod of a link
   * partition, or a single one for an exporter partition. Its bytes must not depend on which pods
   * share a partition.
   */
  List<Checkpoint> createCheckpoints();
}
