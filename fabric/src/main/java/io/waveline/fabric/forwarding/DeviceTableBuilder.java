package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Joins runs of an earlier {@link DeviceTable} and new ones, in order of class. The result depends
 * only on the timeline of each class, so a patched table equals one that was compiled anew.
 */
final class DeviceTableBuilder {
  private final DestinationClasses classes;
  private final int device;
  private final RunLayout previousLayout;

  /** The distinct timelines of the previous table, and then the new ones. */
  private final List<GroupTimeline> timelines;

  private final Object2IntOpenHashMap<GroupTimeline> indexByTimeline;
  private final IntArrayList runStarts;
  private final IntArrayList timelineIndexes;

  /** The first class that no run covers yet. */
  private int nextClass;

  DeviceTableBuilder(DestinationClasses classes, int device, DeviceTable previous) {
    this.classes = classes;
    this.device = device;
    previousLayout = previous.layout;
    timelines = new ArrayList<>(Arrays.asList(previous.timelines));
    indexByTimeline = new Object2IntOpenHashMap<>(timelines.size() + 2);
    for (int index = 0; index < timelines.size(); index++) {
      indexByTimeline.put(timelines.get(index), index);
    }
    runStarts = new IntArrayList(previousLayout.starts.length + 4);
    timelineIndexes = new IntArrayList(previousLayout.starts.length + 4);
  }

  /** Takes the classes up to {@code endClass} from the previous table. */
  void copyRunsBefore(int endClass) {
    int[] starts = previousLayout.starts;
    for (int run = SortedArrays.findFloorIndex(starts, nextClass); nextClass < endClass; run++) {
      appendIndex(
          run + 1 < starts.length ? Math.min(endClass, starts[run + 1]) : endClass,
          previousLayout.timelineIndexes[run]);
    }
  }

  void appendRun(int endClass, GroupTimeline timeline) {
    int index = indexByTimeline.getOrDefault(timeline, timelines.size());
    if (index == timelines.size()) {
      indexByTimeline.put(timeline, index);
      timelines.add(timeline);
    }
    appendIndex(endClass, index);
  }

  DeviceTable build(int[][] networkGroups) {
    if (runStarts.isEmpty()) {
      return DeviceTable.EMPTY;
    }
    int[] newIndexes = new int[timelines.size()];
    Arrays.fill(newIndexes, -1);
    List<GroupTimeline> usedTimelines = new ArrayList<>(timelines.size());
    int[] indexes = timelineIndexes.toIntArray();
    for (int run = 0; run < indexes.length; run++) {
      if (newIndexes[indexes[run]] < 0) {
        newIndexes[indexes[run]] = usedTimelines.size();
        usedTimelines.add(timelines.get(indexes[run]));
      }
      indexes[run] = newIndexes[indexes[run]];
    }
    return new DeviceTable(
        RunLayout.of(runStarts.toIntArray(), indexes),
        usedTimelines.toArray(GroupTimeline[]::new),
        networkGroups);
  }

  private void appendIndex(int endClass, int timelineIndex) {
    // The switch's own hosts join the preceding run, which makes the tables of racks identical.
    int start = classes.skipAttachedClasses(device, nextClass, endClass);
    if (start < endClass && (runStarts.isEmpty() || timelineIndexes.topInt() != timelineIndex)) {
      runStarts.add(runStarts.isEmpty() ? 0 : start);
      timelineIndexes.add(timelineIndex);
    }
    nextClass = endClass;
  }
}
