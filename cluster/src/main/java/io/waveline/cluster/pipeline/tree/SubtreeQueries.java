package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.step.SflowQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reduces a query to what the owners in the subtree of one child need. */
final class SubtreeQueries {
  private final Assignment assignment;
  private final LongPredicate hasSameTopology;
  private final Map<Integer, List<IndexRange>> switchesByChildId = new HashMap<>();

  /** {@code hasSameTopology} accepts the windows that are known to have the assignment's. */
  SubtreeQueries(Assignment assignment, LongPredicate hasSameTopology) {
    this.assignment = assignment;
    this.hasSameTopology = hasSameTopology;
  }

  TreeRequest selectRequest(TreeRequest request, int childId) {
    if (request.type() != TreeRequest.Type.QUERY) {
      return request;
    }
    byte[] query =
        SflowQuery.selectSwitches(
            request.query(),
            switchesByChildId.computeIfAbsent(childId, this::findSwitches),
            hasSameTopology.test(request.windowStartMs()));
    return request.withQuery(query);
  }

  private List<IndexRange> findSwitches(int childId) {
    Set<Integer> subtreeIds =
        new TreeShape(assignment).listSubtreeIds(childId).collect(Collectors.toSet());
    List<Assignment.Shard> shards = assignment.shards();
    return IntStream.range(0, shards.size())
        .filter(
            shard ->
                subtreeIds.contains(assignment.nodes().get(shards.get(shard).ownerIndex()).id()))
        .mapToObj(
            shard ->
                new IndexRange(assignment.getFirstSwitch(shard), shards.get(shard).endSwitch()))
        .toList();
  }
}
