package io.waveline.detector.shard;

import io.waveline.detector.scoring.LevelSteps;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The {@link LevelSteps} of each group as a table by throughput, which is read without a search.
 */
final class LevelTables {
  // The fields of a group's header. The level is constant outside of its two bounds.
  private static final int ORIGIN = 0;
  private static final int MIN_VALUE = 1;
  private static final int MAX_VALUE = 2;
  private static final int PACED_THRESHOLD = 3;
  private static final int HEADER_LENGTH = 4;

  private int[] headers = {};
  private byte[] levels = {};
  private int groupCount;
  private int levelCount;

  /** Groups are numbered in the order in which they are added. */
  void addGroup(LevelSteps entry) {
    int[] steps = entry.steps();
    int maxValue = steps.length == 0 ? 0 : entry.getFirstThreshold();
    int minValue = steps.length == 0 ? 0 : (steps[steps.length - 1] >> LevelSteps.LEVEL_BITS) - 1;
    int origin = levelCount - minValue;
    levelCount = origin + maxValue + 1;
    levels = ByteArrays.grow(levels, levelCount);
    for (int index = steps.length - 1, start = minValue; index >= 0; index--) {
      int end = steps[index] >> LevelSteps.LEVEL_BITS;
      Arrays.fill(
          levels, origin + start, origin + end, (byte) (steps[index] & LevelSteps.LEVEL_MASK));
      start = end;
    }
    int header = HEADER_LENGTH * groupCount++;
    headers = IntArrays.grow(headers, header + HEADER_LENGTH);
    headers[header + ORIGIN] = origin;
    headers[header + MIN_VALUE] = minValue;
    headers[header + MAX_VALUE] = maxValue;
    headers[header + PACED_THRESHOLD] = entry.getPacedThreshold();
  }

  /** Returns the result of {@link LevelSteps#findLevel(int, int)}. */
  int findLevel(int group, int value, int measuredValue) {
    int header = HEADER_LENGTH * group;
    int pacedMask = (measuredValue - headers[header + PACED_THRESHOLD]) >> 31;
    return Math.min(
        getLevel(header, value), getLevel(header, value + ((measuredValue - value) & pacedMask)));
  }

  private int getLevel(int header, int value) {
    return levels[
        headers[header + ORIGIN]
            + Math.min(Math.max(value, headers[header + MIN_VALUE]), headers[header + MAX_VALUE])];
  }
}
