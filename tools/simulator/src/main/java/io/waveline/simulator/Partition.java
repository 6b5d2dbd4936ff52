package io.waveline.simulator;

import io.waveline.simulator.network.Switch;

/** One of {@code count} disjoint sets of exporters that together are all of them. */
public record Partition(int index, int count) {
  public static final Partition ALL = new Partition(0, 1);

  public Partition {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "partition index " + index + " is outside 0 to " + (count - 1));
    }
  }

  /** Racks are split into contiguous ranges; the other switches are dealt in turn. */
  boolean containsSwitch(Switch device, int rackCount) {
    return index
        == (device.isRackSwitch()
            ? (long) device.racks.first() * count / rackCount
            : device.index % count);
  }
}
