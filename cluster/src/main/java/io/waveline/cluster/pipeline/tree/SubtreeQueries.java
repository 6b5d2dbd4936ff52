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
import java.util.stream.Stream;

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
    return new TreeRequest(request.type(), request.attempt(), request.windowStartMs(), query);
  }

  private List<IndexRange> findSwitches(int childId) {
    List<List<Assignment.Node>> zones = assignment.groupParticipantsByZone();
    List<Integer> participantIds =
        zones.stream().flatMap(List::stream).map(Assignment.Node::id).toList();
    Set<Integer> subtreeIds =
        listSubtree(participantIds.indexOf(childId), zones.stream().map(List::size).toList())
            .map(participantIds::get)
            .collect(Collectors.toSet());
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

  private static Stream<Integer> listSubtree(int index, List<Integer> zoneSizes) {
    return Stream.concat(
        Stream.of(index),
        TreePosition.locateInZones(index, zoneSizes).childIndexes().stream()
            .flatMap(child -> listSubtree(child, zoneSizes)));
  }
}
