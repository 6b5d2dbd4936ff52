package io.waveline.detector.attribution.sample;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import java.util.Arrays;

/**
 * The estimated utilization of one direction of a link in each second, by the time at which the
 * traffic flowed rather than the time at which it was exported.
 */
public final class LoadTimeline {
  private static final int SLOT_MS = 1000;
  private static final int SLOT_COUNT = 144;

  /** The sampled load of one second is too noisy, so it is averaged over this many on each side. */
  private static final int SMOOTHING_SLOTS = 2;

  /** The slices of long flows, and all other traffic. The last element is {@link #lastSlot}. */
  private final float[] sliceLoads = new float[SLOT_COUNT];

  private final float[] otherLoads = new float[SLOT_COUNT];
  private long lastSlot;

  /** Moves the end of the timeline forward to {@code timeMs}. */
  public void advanceTo(long timeMs) {
    int shift = Math.clamp(timeMs / SLOT_MS - lastSlot, 0, SLOT_COUNT);
    for (float[] loads : new float[][] {sliceLoads, otherLoads}) {
      System.arraycopy(loads, shift, loads, 0, SLOT_COUNT - shift);
      Arrays.fill(loads, SLOT_COUNT - shift, SLOT_COUNT, 0);
    }
    lastSlot = timeMs / SLOT_MS;
  }

  /** Spreads traffic that would fill the link for {@code busyMs} evenly over an interval. */
  public void addLoad(long fromMs, long toMs, double busyMs, boolean isSlice) {
    float[] loads = isSlice ? sliceLoads : otherLoads;
    long endMs = Math.max(toMs, fromMs + 1);
    for (int index = getIndex(fromMs); index <= getIndex(endMs); index++) {
      long slotStartMs = (lastSlot - (SLOT_COUNT - 1) + index) * SLOT_MS;
      long overlapMs = Math.min(endMs, slotStartMs + SLOT_MS) - Math.max(fromMs, slotStartMs);
      loads[index] +=
          (float) (busyMs * (double) Math.max(0, overlapMs) / (double) (endMs - fromMs) / SLOT_MS);
    }
  }

  /**
   * Returns the utilization around {@code timeMs}. A long flow is presumed to continue for {@code
   * sliceLatencyMs} after its latest slice, since the next one may be lost or not exported yet.
   */
  public double estimateUtilization(long timeMs, long sliceLatencyMs) {
    int first = getIndex(timeMs - SMOOTHING_SLOTS * SLOT_MS);
    int last = getIndex(timeMs + SMOOTHING_SLOTS * SLOT_MS);
    double sliceLoad = 0;
    for (int index = getIndex(timeMs - sliceLatencyMs);
        index <= getIndex(timeMs + SLOT_MS);
        index++) {
      sliceLoad = Math.max(sliceLoad, sliceLoads[index]);
    }
    double sum = 0;
    for (int index = first; index <= last; index++) {
      sum += Math.min(1, sliceLoad + otherLoads[index]);
    }
    return sum / (last - first + 1);
  }

  /** One sampled flow can stand for seconds of a full link, so only the mean is limited to 1. */
  public double estimateMeanUtilization(long fromMs, long toMs) {
    double sum = 0;
    for (int index = getIndex(fromMs); index <= getIndex(toMs); index++) {
      sum += sliceLoads[index] + otherLoads[index];
    }
    return Math.min(1, sum / (getIndex(toMs) - getIndex(fromMs) + 1));
  }

  private int getIndex(long timeMs) {
    return Math.clamp(timeMs / SLOT_MS - lastSlot + SLOT_COUNT - 1, 0, SLOT_COUNT - 1);
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer.writeVarLong(lastSlot), sliceLoads);
    Codecs.writeFloats(writer, otherLoads);
  }

  static LoadTimeline readFrom(BinaryReader reader) {
    LoadTimeline timeline = new LoadTimeline();
    timeline.lastSlot = reader.readVarLong();
    Codecs.readFloats(reader, timeline.sliceLoads);
    Codecs.readFloats(reader, timeline.otherLoads);
    return timeline;
  }
}
