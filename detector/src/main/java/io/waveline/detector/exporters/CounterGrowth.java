package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.SliceSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects totals in the delta elements of a switch that repeats start times. Totals never fall, and
 * grow about in proportion to a flow's age.
 */
final class CounterGrowth {
  private static final int MIN_RISE_COUNT = 12;

  /** Covers the windows of the longest active timeout that is measured. */
  private static final int MAX_SLICE_COUNT = 24;

  private record Slice(int identity, int ageSeconds, long octets) {}

  /** The latest slices of the oldest flows, in the order of their arrival. */
  private final List<Slice> slices = new ArrayList<>();

  private int riseCount;

  CounterGrowth() {}

  CounterGrowth(BinaryReader reader) {
    slices.addAll(
        reader.readList(
            _ -> new Slice(reader.readInt(), reader.readVarInt(), reader.readVarLong())));
    riseCount = reader.readVarInt();
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeList(
            slices,
            (slice, _) ->
                writer
                    .writeInt(slice.identity)
                    .writeVarLong(slice.ageSeconds)
                    .writeVarLong(slice.octets))
        .writeVarLong(riseCount);
  }

  boolean hasTotalCounters() {
    return riseCount == MIN_RISE_COUNT;
  }

  /** Adds a window's longest record; {@code octets} is 0 if it has none. */
  void addSample(SliceSample sample, long octets) {
    if (octets == 0) {
      return;
    }
    Slice slice = new Slice(sample.identity(), sample.durationSeconds(), octets);
    for (int index = 0; index < slices.size(); index++) {
      if (slices.get(index).identity == slice.identity) {
        compareSlices(slices.get(index), slice);
        // The flows before it have had no slice for a whole active timeout.
        slices.subList(0, index + 1).clear();
        break;
      }
    }
    slices.add(slice);
    if (slices.size() > MAX_SLICE_COUNT) {
      slices.removeFirst();
    }
  }

  /**
   * A rise counts within a factor of 2 of what the flow's mean rate adds to a total. Deltas do that
   * only if the rate is proportional to the flow's age. Only a fall refutes established totals.
   */
  private void compareSlices(Slice earlier, Slice later) {
    double addedOctets = (double) (later.octets - earlier.octets);
    double expectedOctets =
        (double) earlier.octets * (later.ageSeconds - earlier.ageSeconds) / earlier.ageSeconds;
    if (addedOctets > expectedOctets / 2 && addedOctets < 2 * expectedOctets) {
      riseCount = Math.min(MIN_RISE_COUNT, riseCount + 1);
    } else if (addedOctets < 0 || !hasTotalCounters()) {
      riseCount = 0;
    }
  }
}
