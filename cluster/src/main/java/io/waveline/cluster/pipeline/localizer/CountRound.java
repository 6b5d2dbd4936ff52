package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.StepExecutor;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.detector.step.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first round of one window. Owners send nearly all of their counts when the window's routes
 * are complete, which is about two seconds before its freeze, so that the query only collects those
 * of late messages. In an exchange, the summaries here are only the localizer's parts.
 */
final class CountRound {
  private final StepExecutor executor;
  private final TreeNode root;
  private final ReducerCalls reducers;
  private final List<Long> exchangeIds = new ArrayList<>();
  private final long attempt;
  private final long windowStartMs;
  private List<byte[]> partialSummaries = List.of();
  private List<byte[]> querySummaries = List.of();
  private @Nullable Consumer<List<byte[]>> onSummaries;
  private int pendingRequestCount = 1;
  private boolean hasRequestedPartialCounts;

  CountRound(WindowStep.Collaborators shared, long windowStartMs) {
    this.executor = shared.services().stepExecutor();
    this.root = shared.root();
    this.reducers = shared.reducers();
    this.attempt = shared.attempt();
    this.windowStartMs = windowStartMs;
  }

  /** Optional, before {@link #sendQuery}. Only the first call has an effect. */
  void requestPartialCounts(boolean usesExchange) {
    if (hasRequestedPartialCounts) {
      return;
    }
    hasRequestedPartialCounts = true;
    pendingRequestCount++;
    TreeRequest request =
        TreeRequest.withoutQuery(TreeRequest.Type.PARTIAL_COUNTS, attempt, windowStartMs);
    root.gatherResults(
        usesExchange ? addExchange(request) : request,
        answer -> answer.ifPresent(this::acceptPartialSummaries));
  }

  /** Returns {@code request} with an exchange of its own. */
  TreeRequest addExchange(TreeRequest request) {
    exchangeIds.add(reducers.createExchangeId());
    return request.withExchange(exchangeIds.getLast());
  }

  List<Long> listExchangeIds() {
    return List.copyOf(exchangeIds);
  }

  void sendQuery(TreeRequest query, Consumer<List<byte[]>> callback) {
    onSummaries = callback;
    root.gatherResults(
        query,
        answer ->
            answer.ifPresent(
                summaries -> {
                  querySummaries = summaries;
                  finishRequest();
                }));
  }

  /**
   * Merging them spares the step some reading, but takes one thread longer than that reading takes
   * all threads. So the step never waits for the merge.
   */
  private void acceptPartialSummaries(List<byte[]> summaries) {
    partialSummaries = summaries;
    if (onSummaries == null && summaries.size() > 1) {
      executor.offload(
          attempt,
          windowStartMs,
          () -> Summaries.merge(summaries),
          merged -> partialSummaries = List.of(merged));
    }
    finishRequest();
  }

  private void finishRequest() {
    if (--pendingRequestCount == 0) {
      Objects.requireNonNull(onSummaries)
          .accept(Stream.concat(partialSummaries.stream(), querySummaries.stream()).toList());
    }
  }
}
