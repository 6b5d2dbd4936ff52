package io.waveline.cluster.pipeline.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A participant's position in the scatter tree. A subtree is a range of consecutive participants,
 * whose shards are neighbours in the fabric, so that their summaries overlap and merge to less.
 *
 * @param height the number of levels below this participant
 */
record TreePosition(List<Integer> childIndexes, int height) {
  /** Bounds a node's peers and merging work; 1,000 owners are four levels deep. */
  private static final int MAX_FAN_OUT = 8;

  /**
   * Locates participant {@code index} in a tree with one subtree for each zone, so that a zone
   * sends one merged summary to another. The first zone's subtree has the root.
   *
   * @param zoneSizes the lengths of the ranges of participants that share a zone
   */
  static TreePosition locateInZones(int index, List<Integer> zoneSizes) {
    if (zoneSizes.size() > MAX_FAN_OUT) {
      // So many zones are racks and not sites.
      return locate(index, zoneSizes.stream().mapToInt(Integer::intValue).sum());
    }
    List<Integer> childIndexes = new ArrayList<>();
    int height = 0;
    int firstIndex = 0;
    for (int size : zoneSizes) {
      if (index >= firstIndex && index < firstIndex + size) {
        TreePosition position = locate(index - firstIndex, size);
        for (int childIndex : position.childIndexes) {
          childIndexes.add(firstIndex + childIndex);
        }
        height = position.height;
      } else if (index == 0) {
        childIndexes.add(firstIndex);
        height = Math.max(height, 1 + computeHeight(size, MAX_FAN_OUT));
      }
      firstIndex += size;
    }
    return new TreePosition(childIndexes, height);
  }

  /** Locates participant {@code index} of {@code participantCount}; index 0 is the root. */
  static TreePosition locate(int index, int participantCount) {
    int root = 0;
    int size = participantCount;
    while (root != index) {
      int child = 0;
      while (getChildOffset(size, child + 1) <= index - root) {
        child++;
      }
      root += getChildOffset(size, child);
      size = getChildOffset(size, child + 1) - getChildOffset(size, child);
    }
    int subtreeSize = size;
    return new TreePosition(
        IntStream.range(0, computeFanOut(size))
            .mapToObj(child -> index + getChildOffset(subtreeSize, child))
            .toList(),
        computeHeight(size, MAX_FAN_OUT));
  }

  private static int getChildOffset(int subtreeSize, int child) {
    return 1 + (subtreeSize - 1) * child / computeFanOut(subtreeSize);
  }

  /** Returns the least fan-out that adds no level: each child costs its parent a serial merge. */
  private static int computeFanOut(int subtreeSize) {
    int fanOut = Math.min(1, subtreeSize - 1);
    while (computeHeight(subtreeSize, fanOut) > computeHeight(subtreeSize, MAX_FAN_OUT)) {
      fanOut++;
    }
    return fanOut;
  }

  private static int computeHeight(int subtreeSize, int fanOut) {
    int height = 0;
    for (int capacity = 1; capacity < subtreeSize; capacity = 1 + capacity * fanOut) {
      height++;
    }
    return height;
  }
}
