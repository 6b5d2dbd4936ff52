package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.protocol.Assignment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tree of one attempt, by member id. All participants compute the same. */
final class TreeShape {
  private final Assignment assignment;
  private final List<Integer> participantIds;
  private final List<Integer> zoneSizes;

  TreeShape(Assignment assignment) {
    this.assignment = assignment;
    List<List<Assignment.Node>> zones = assignment.groupParticipantsByZone();
    participantIds = zones.stream().flatMap(List::stream).map(Assignment.Node::id).toList();
    zoneSizes = zones.stream().map(List::size).toList();
  }

  List<Integer> listChildIds(int memberId) {
    return locateMember(memberId).childIndexes().stream().map(participantIds::get).toList();
  }

  /** Returns the number of levels below {@code memberId}. */
  int getHeight(int memberId) {
    return locateMember(memberId).height();
  }

  /** Returns {@code memberId} and all members below it. */
  Stream<Integer> listSubtreeIds(int memberId) {
    return Stream.concat(
        Stream.of(memberId), listChildIds(memberId).stream().flatMap(this::listSubtreeIds));
  }

  /**
   * Returns the members that send summary parts to the reducers. They have the largest subtrees, so
   * each one's parent is among them. Any other member's summary is merged into that of its parent.
   */
  Set<Integer> findSenderIds() {
    Map<Integer, Integer> subtreeSizesById = new HashMap<>();
    measureSubtree(participantIds.getFirst(), subtreeSizesById);
    return participantIds.stream()
        .sorted(Comparator.comparingInt(id -> -subtreeSizesById.getOrDefault(id, 0)))
        .limit(assignment.countSummarySenders())
        .collect(Collectors.toSet());
  }

  private int measureSubtree(int memberId, Map<Integer, Integer> sizesById) {
    int size =
        1 + listChildIds(memberId).stream().mapToInt(id -> measureSubtree(id, sizesById)).sum();
    sizesById.put(memberId, size);
    return size;
  }

  private TreePosition locateMember(int memberId) {
    return TreePosition.locateInZones(participantIds.indexOf(memberId), zoneSizes);
  }
}
