package io.waveline.simulator.traffic;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.scenario.Effect.Scope;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;

/**
 * Draws the remote hosts of one rack's flows. A peer comes from one of four rings: the rack, the
 * rest of its pod, the rest of its region, or the other regions. Reused from rack to rack.
 */
final class PeerSelector {
  static final Scope[] RINGS = {Scope.RACK, Scope.POD, Scope.REGION, Scope.FABRIC};

  private final ClosNetwork network;
  private final double[] configuredShares;
  private final double[] shares = new double[RINGS.length];
  private final int[] firstSlots = new int[RINGS.length];
  private final int[] slotCounts = new int[RINGS.length];
  private final RackRange[] ranges = new RackRange[RINGS.length];

  PeerSelector(ClosNetwork network, TrafficSpec spec) {
    this.network = network;
    double rack = spec.rackLocalFraction();
    double pod = spec.podLocalFraction();
    double remote = spec.interRegionFraction();
    // The floor gives a ring a share when every other ring has no host of the pool.
    configuredShares = new double[] {rack, pod, 1 - rack - pod - remote, remote};
    for (int ring = 0; ring < RINGS.length; ring++) {
      configuredShares[ring] = Math.max(configuredShares[ring], 1e-9);
    }
  }

  void setRack(int rack) {
    for (int ring = 0; ring < RINGS.length; ring++) {
      ranges[ring] = network.getRacks(RINGS[ring], rack);
    }
  }

  /** Must follow {@link #setRack}. Rings without a host of {@code pool} get no share. */
  void setPool(HostPool pool) {
    double total = 0;
    int innerCount = 0;
    for (int ring = 0; ring < RINGS.length; ring++) {
      int outerCount = pool.getSlotCount(ranges[ring]);
      firstSlots[ring] = pool.getFirstSlot(ranges[ring].first());
      slotCounts[ring] = outerCount - innerCount;
      shares[ring] = slotCounts[ring] > 0 ? configuredShares[ring] : 0;
      total += shares[ring];
      innerCount = outerCount;
    }
    for (int ring = 0; ring < RINGS.length; ring++) {
      shares[ring] /= total;
    }
  }

  double getShare(int ring) {
    return shares[ring];
  }

  int getSlotCount(int ring) {
    return slotCounts[ring];
  }

  RackRange getRange(int ring) {
    return ranges[ring];
  }

  int drawSlot(SeededRandom random) {
    double draw = random.nextDouble();
    int ring = RINGS.length - 1;
    while (ring > 0 && draw >= shares[ring]) {
      draw -= shares[ring--];
    }
    int slot = firstSlots[ring] + random.nextIndex(slotCounts[ring]);
    if (ring > 0 && slot >= firstSlots[ring - 1]) {
      for (int inner = 0; inner < ring; inner++) {
        slot += slotCounts[inner];
      }
    }
    return slot;
  }
}
