package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The first round of one window. Owners send nearly all of their counts when the window's routes
 * are complete, which is about two seconds before its freeze, so that the query only collects those
 * of late messages.
 */
final class CountRound {
  private final TreeNode root;
  private final long attempt;
  private final long windowStartMs;
  private final List<byte[]> summaries = new ArrayList<>();
  private Consumer<List<byte[]>> onSummaries = _ -> {};
  private int pendingRequestCount = 1;
  private boolean hasRequestedPartialCounts;

  CountRound(TreeNode root, long attempt, long windowStartMs) {
    this.root = root;
    this.attempt = attempt;
    this.windowStartMs = windowStartMs;
  }

  /** Optional, before {@link #sendQuery}. Only the first call has an effect. */
  void requestPartialCounts() {
    if (hasRequestedPartialCounts) {
      return;
    }
    hasRequestedPartialCounts = true;
    pendingRequestCount++;
    root.executeRequest(
        TreeRequest.withoutQuery(TreeRequest.Type.PARTIAL_COUNTS, attempt, windowStartMs),
        answer ->
            answer.ifPresent(
                summary -> addSummaries(summary.length == 0 ? List.of() : List.of(summary))));
  }

  void sendQuery(TreeRequest query, Consumer<List<byte[]>> callback) {
    onSummaries = callback;
    root.gatherResults(query, answer -> answer.ifPresent(this::addSummaries));
  }

  private void addSummaries(List<byte[]> answers) {
    summaries.addAll(answers);
    if (--pendingRequestCount == 0) {
      onSummaries.accept(summaries);
    }
  }
}
