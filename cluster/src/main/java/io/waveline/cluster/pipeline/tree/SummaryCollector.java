package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.detector.step.Summaries;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The summaries that answer one request in this node's subtree. It merges those that have arrived
 * while it waits for the others, so that little remains to be merged after the last.
 */
final class SummaryCollector {
  /** Merging two and then adding a third takes longer than merging the three. */
  private static final int MIN_EARLY_MERGE_COUNT = 3;

  private final NodeServices services;
  private final TreeRequest request;
  private final @Nullable SummarySender sender;
  private final List<byte[]> summaries = new ArrayList<>();

  /** The summaries for {@link #sender}, and the members whose summaries it still waits for. */
  private final List<byte[]> wholeSummaries = new ArrayList<>();

  private final Set<Integer> pendingWholeIds;

  private boolean isSplitting;
  private boolean isMerging;
  private boolean isTaken;

  /**
   * @param sender null unless this node splits summaries for the reducers
   * @param wholeIds the members whose summaries it splits: itself, and the children that are no
   *     senders
   */
  SummaryCollector(
      NodeServices services,
      TreeRequest request,
      @Nullable SummarySender sender,
      Set<Integer> wholeIds) {
    this.services = services;
    this.request = request;
    this.sender = sender;
    this.pendingWholeIds = new HashSet<>(wholeIds);
  }

  /**
   * Adds the answer of a member. {@code onAdded} runs within this call, or after the split that the
   * answer has started. That split does not wait for the children that send their own parts.
   */
  void addSummaries(int memberId, List<byte[]> added, Runnable onAdded) {
    if (sender == null || !pendingWholeIds.remove(memberId)) {
      summaries.addAll(added);
      onAdded.run();
      mergeEarly();
      return;
    }

    wholeSummaries.addAll(added);
    if (!pendingWholeIds.isEmpty()) {
      onAdded.run();
      return;
    }

    isSplitting = true;
    sender.sendParts(
        request,
        List.copyOf(wholeSummaries),
        localizerParts -> {
          isSplitting = false;
          addSummaries(services.localId(), localizerParts, onAdded);
        });
    wholeSummaries.clear();
  }

  boolean isSplitting() {
    return isSplitting;
  }

  /** It does not wait for a running merge, whose result is then discarded. */
  List<byte[]> takeSummaries() {
    isTaken = true;
    return List.copyOf(summaries);
  }

  private void mergeEarly() {
    if (isMerging || isTaken || summaries.size() < MIN_EARLY_MERGE_COUNT) {
      return;
    }

    isMerging = true;
    List<byte[]> inputs = List.copyOf(summaries);
    services
        .stepExecutor()
        .offloadWhileOpen(
            request.attempt(),
            request.windowStartMs(),
            () -> !isTaken,
            () -> Summaries.merge(inputs),
            merged -> {
              isMerging = false;
              summaries.subList(0, inputs.size()).clear();
              summaries.add(merged);
              mergeEarly();
            });
  }
}
