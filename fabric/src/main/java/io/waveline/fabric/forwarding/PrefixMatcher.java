package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.CoverageIndex.Coverage;
import io.waveline.fabric.forwarding.CoverageIndex.Kind;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * Resolves longest prefix match of one table for a range of destination classes, in a single pass
 * in prefix order. A subtree that covers its classes without a gap, and has no prefix of another
 * group between its own, counts as one prefix. A stack holds those that contain the current one.
 */
final class PrefixMatcher {
  private static final int[] NO_ROUTE = {};
  private static final Comparator<Subtree> PREFIX_ORDER =
      Comparator.comparing(subtree -> subtree.coverage().prefixes().getFirst());

  private final CoverageIndex coverages;
  private final int device;
  private final int rangeStart;
  private final int rangeEnd;
  private final RunConsumer consumer;
  private final PriorityQueue<Subtree> queue = new PriorityQueue<>(PREFIX_ORDER);
  private final List<OpenRange> openRanges = new ArrayList<>();

  /** The first class that no run covers yet. */
  private int nextClass;

  /** Takes the group of the classes from {@code start} up to {@code end}. */
  interface RunConsumer {
    void acceptRun(int start, int end, int[] group);
  }

  private record Subtree(Coverage coverage, int[] group) {}

  private record OpenRange(int end, int[] group) {}

  /** {@code consumer} gets consecutive runs from {@code rangeStart} up to {@code rangeEnd}. */
  PrefixMatcher(
      CoverageIndex coverages, int device, int rangeStart, int rangeEnd, RunConsumer consumer) {
    this.coverages = coverages;
    this.device = device;
    this.rangeStart = rangeStart;
    this.rangeEnd = rangeEnd;
    this.consumer = consumer;
    nextClass = rangeStart;
    openRanges.add(new OpenRange(Integer.MAX_VALUE, NO_ROUTE));
  }

  /** Returns false if routes differ within a destination class, so that finer ones are needed. */
  boolean matchTable(PrefixMap<NextHops> table, Function<NextHops, int[]> resolveGroup) {
    table.forEachGroup(
        (nextHops, prefixes) -> {
          Coverage coverage = coverages.findCoverage(prefixes);
          if (coverage.overlaps(rangeStart, rangeEnd)) {
            queue.add(new Subtree(coverage, resolveGroup.apply(nextHops)));
          }
        });
    while (!queue.isEmpty()) {
      Subtree subtree = queue.remove();
      PrefixSet prefixes = subtree.coverage().prefixes();
      if (addWholeSubtree(subtree)) {
        continue;
      }
      if (prefixes.size() > 1) {
        enqueueSubtree(prefixes.getLowerHalf(), subtree.group());
        enqueueSubtree(prefixes.getUpperHalf(), subtree.group());
      } else if (!hasOnlyOwnClasses(subtree.coverage())) {
        return false;
      }
    }
    coverClassesBefore(rangeEnd);
    return true;
  }

  private void enqueueSubtree(PrefixSet prefixes, int[] group) {
    Coverage coverage = coverages.findCoverage(prefixes);
    if (coverage.overlaps(rangeStart, rangeEnd)) {
      queue.add(new Subtree(coverage, group));
    }
  }

  /** Returns false if {@code subtree} cannot count as one prefix, or would divide a class. */
  private boolean addWholeSubtree(Subtree subtree) {
    Coverage coverage = subtree.coverage();
    Subtree next = queue.peek();
    if (coverage.kind() == Kind.MIXED
        || (next != null
            && next.coverage().prefixes().getFirst().compareTo(coverage.prefixes().getLast())
                < 0)) {
      return false;
    }
    coverClassesBefore(coverage.start());
    OpenRange enclosing = openRanges.getLast();
    if (coverage.end() > enclosing.end()) {
      return false;
    }
    if (coverage.kind() == Kind.PARTIAL) {
      return Arrays.equals(subtree.group(), enclosing.group());
    }
    return openRanges.add(new OpenRange(coverage.end(), subtree.group()));
  }

  private boolean hasOnlyOwnClasses(Coverage coverage) {
    return coverages.getClasses().skipAttachedClasses(device, coverage.start(), coverage.end())
        == coverage.end();
  }

  private void coverClassesBefore(int endClass) {
    while (openRanges.getLast().end() <= endClass) {
      OpenRange closed = openRanges.removeLast();
      emitRun(closed.end(), closed.group());
    }
    emitRun(endClass, openRanges.getLast().group());
  }

  private void emitRun(int endClass, int[] group) {
    int end = Math.min(endClass, rangeEnd);
    if (nextClass < end) {
      consumer.acceptRun(nextClass, end, group);
      nextClass = end;
    }
  }
}
