package io.waveline.simulator.traffic;

import io.waveline.simulator.network.RackRange;
import java.util.Arrays;

/**
 * A weighted set of hosts. Each host fills slots in proportion to its weight, in host order, so a
 * weighted draw from any rack, pod or region is one array access.
 */
final class HostPool {
  private final int[] firstSlots;
  private final int[] slots;
  private final int[] rackFirstSlots;

  HostPool(int[] weights, int hostsPerRack) {

    firstSlots = new int[weights.length + 1];
    slots = new int[Arrays.stream(weights).sum()];
    for (int host = 0; host < weights.length; host++) {
      firstSlots[host + 1] = firstSlots[host] + weights[host];
      Arrays.fill(slots, firstSlots[host], firstSlots[host + 1], host);
    }
    rackFirstSlots = new int[weights.length / hostsPerRack + 1];
    Arrays.setAll(rackFirstSlots, rack -> firstSlots[rack * hostsPerRack]);
  }

  int getSlotCount() {
    return slots.length;
  }

  int getSlotCount(RackRange racks) {
    return getFirstSlot(racks.end()) - getFirstSlot(racks.first());
  }

  int getFirstSlot(int rack) {
    return rackFirstSlots[rack];
  }

  int getWeight(int host) {
    return firstSlots[host + 1] - firstSlots[host];
  }

  int getHost(int slot) {
    return slots[slot];
  }
}
