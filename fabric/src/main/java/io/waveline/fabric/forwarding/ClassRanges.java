package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * An immutable set of destination classes, whose size depends on its ranges and not on the hosts.
 */
final class ClassRanges {
  static final ClassRanges EMPTY = new ClassRanges(new int[0]);

  /** The start and the exclusive end of each range, strictly ascending. */
  final int[] bounds;

  ClassRanges(int[] bounds) {
    this.bounds = bounds;
  }

  /** Returns the classes below {@code classCount} that are not in {@code excludedClasses}. */
  static ClassRanges createComplement(int[] excludedClasses, int classCount) {
    int[] sortedClasses = excludedClasses.clone();
    Arrays.sort(sortedClasses);
    IntArrayList bounds = new IntArrayList();
    int start = 0;
    for (int excludedClass : sortedClasses) {
      appendRange(bounds, start, excludedClass);
      start = excludedClass + 1;
    }
    appendRange(bounds, start, classCount);
    return new ClassRanges(bounds.toIntArray());
  }

  /** {@code start} must not precede the start of the last range in {@code bounds}. */
  static void appendRange(IntArrayList bounds, int start, int end) {
    if (start >= end) {
      return;
    }
    if (bounds.isEmpty() || bounds.topInt() < start) {
      bounds.add(start);
      bounds.add(end);
    } else {
      bounds.push(Math.max(end, bounds.popInt()));
    }
  }

  boolean containsAll(ClassRanges other) {
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.bounds.length; otherIndex += 2) {
      while (index < bounds.length && bounds[index + 1] < other.bounds[otherIndex + 1]) {
        index += 2;
      }
      if (index == bounds.length || bounds[index] > other.bounds[otherIndex]) {
        return false;
      }
    }
    return true;
  }

  ClassRanges unite(ClassRanges other) {
    IntArrayList union = new IntArrayList();
    int index = 0;
    int otherIndex = 0;
    while (index < bounds.length || otherIndex < other.bounds.length) {
      if (otherIndex == other.bounds.length
          || (index < bounds.length && bounds[index] <= other.bounds[otherIndex])) {
        appendRange(union, bounds[index], bounds[index + 1]);
        index += 2;
      } else {
        appendRange(union, other.bounds[otherIndex], other.bounds[otherIndex + 1]);
        otherIndex += 2;
      }
    }
    return new ClassRanges(union.toIntArray());
  }
}
