package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the timelines of a range of destination classes, from their latest groups backward. */
final class TimelineRuns {
  /** The first class of each run, and then the end of the range. */
  private final IntArrayList bounds;

  /** The earliest version of each run so far. Runs that have been split share their later ones. */
  private final List<Version> versions = new ArrayList<>();

  private final IdentityHashMap<int[], Version> latestVersions = new IdentityHashMap<>(2);

  /** A group that {@code next} replaces at {@code endMs}. */
  private static final class Version {
    final int[] group;
    final long endMs;
    final @Nullable Version next;
    @Nullable GroupTimeline timeline;

    Version(int[] group, long endMs, @Nullable Version next) {
      this.group = group;
      this.endMs = endMs;
      this.next = next;
    }
  }

  TimelineRuns(int start) {
    bounds = IntArrayList.of(start);
  }

  /** Extends the range up to {@code end}. All calls precede those of {@link #prependVersion}. */
  void appendRun(int end, int[] latestGroup) {
    bounds.add(end);
    versions.add(
        latestVersions.computeIfAbsent(
            latestGroup, _ -> new Version(latestGroup, Long.MAX_VALUE, null)));
  }

  /** Records that the classes had {@code group} before {@code endMs}; the times must descend. */
  void prependVersion(int start, int end, int[] group, long endMs) {
    int run = SortedArrays.findFirst(0, size(), index -> getEnd(index) > start);
    for (; bounds.getInt(run) < end; run++) {
      if (!Arrays.equals(versions.get(run).group, group)) {
        if (bounds.getInt(run) < start) {
          splitRun(run++, start);
        }
        if (getEnd(run) > end) {
          splitRun(run, end);
        }
        versions.set(run, new Version(group, endMs, versions.get(run)));
      }
    }
  }

  int size() {
    return versions.size();
  }

  int getEnd(int run) {
    return bounds.getInt(run + 1);
  }

  GroupTimeline getTimeline(int run) {
    Version first = versions.get(run);
    if (first.timeline == null) {
      GroupTimeline.Builder builder = new GroupTimeline.Builder();
      long timeMs = RouteRow.INITIAL_TIME_MS;
      for (Version version = first; version != null; version = version.next) {
        builder.addVersion(timeMs, version.group);
        timeMs = version.endMs;
      }
      first.timeline = builder.build();
    }
    return first.timeline;
  }

  private void splitRun(int run, int firstClassOfNext) {
    bounds.add(run + 1, firstClassOfNext);
    versions.add(run + 1, versions.get(run));
  }
}
