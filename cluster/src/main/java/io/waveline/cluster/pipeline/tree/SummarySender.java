package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.reducer.PartitionBundle;
import io.waveline.cluster.pipeline.reducer.ReducerChannel;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.detector.step.Summaries;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Splits count summaries, and sends the partitions' parts straight to their reducers. */
final class SummarySender {
  private record SplitSummary(
      List<byte[]> localizerParts, Map<Integer, byte[]> bundlesByReducerId) {}

  private final NodeServices services;
  private final ReducerChannel reducers;
  private final ReducerPlacement placement;

  private boolean closed;

  SummarySender(NodeServices services, ReducerChannel reducers, ReducerPlacement placement) {
    this.services = services;
    this.reducers = reducers;
    this.placement = placement;
  }

  /**
   * Tests the connections to the reducers, and to {@code senderIds}, which may be the next
   * attempt's reducers. The leader so learns of all cut connections at once, instead of one in each
   * attempt.
   */
  void probeConnections(long attempt, Set<Integer> senderIds) {
    TreeRequest probe = TreeRequest.withoutQuery(TreeRequest.Type.REDUCER_PROBE, attempt, 0);
    Set<Integer> memberIds = new TreeSet<>(senderIds);
    memberIds.addAll(placement.partitionsByReducerId().keySet());
    memberIds.forEach(id -> reducers.sendRequest(id, probe, _ -> {}));
  }

  /**
   * Sends every reducer one bundle in the exchange of {@code request}. {@code onLocalizerParts}
   * gets the rest of {@code summaries} as one, or none if there are none.
   */
  void sendParts(
      TreeRequest request, List<byte[]> summaries, Consumer<List<byte[]>> onLocalizerParts) {
    services
        .stepExecutor()
        .offloadWhileOpen(
            request.attempt(),
            request.windowStartMs(),
            () -> !closed,
            () -> splitSummaries(summaries),
            split -> {
              split.bundlesByReducerId.forEach(
                  (reducerId, bundle) ->
                      reducers.sendRequest(reducerId, createRequest(request, bundle), _ -> {}));
              onLocalizerParts.accept(split.localizerParts);
            });
  }

  void close() {
    closed = true;
  }

  private SplitSummary splitSummaries(List<byte[]> summaries) {
    PartitionBundle bundle = new PartitionBundle();
    List<byte[]> localizerParts = List.of();
    if (!summaries.isEmpty()) {
      SummaryParts parts =
          Summaries.splitAnswers(
              summaries, placement.topology(), placement.layout(), services.getParallelism());
      bundle.addMessages(parts.partitions().toMap(placement.layout()));
      localizerParts = List.of(parts.localizer());
    }
    return new SplitSummary(
        localizerParts,
        placement.encodeByReducer(
            bundle, /* includesEmpty= */ true, services.localId(), services.getParallelism()));
  }

  private TreeRequest createRequest(TreeRequest countRequest, byte[] bundle) {
    return new TreeRequest(
        TreeRequest.Type.SUMMARY_PARTS,
        countRequest.attempt(),
        countRequest.windowStartMs(),
        countRequest.control().toBuilder().setSenderId(services.localId()).build(),
        bundle);
  }
}
