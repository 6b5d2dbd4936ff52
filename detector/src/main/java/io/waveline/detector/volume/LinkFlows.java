package io.waveline.detector.volume;

import static io.waveline.detector.volume.PortFlows.COLUMN_COUNT;
import static io.waveline.detector.volume.PortFlows.SECOND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.fabric.Topology;
import java.util.Map;

/** The {@link PortFlows} of all switches. A directed link has the sum of both of its ends. */
final class LinkFlows {
  private final int[] counts;
  private final int[] switchCounts;
  private final int[] loads;

  LinkFlows(Map<Integer, byte[]> encodedBySwitch, Topology topology) {
    counts = new int[topology.getDirectedLinkCount() * COLUMN_COUNT];
    switchCounts = new int[topology.getSwitchCount()];
    loads = new int[topology.getDirectedLinkCount()];
    encodedBySwitch.forEach(this::addSwitch);
  }

  private void addSwitch(int device, byte[] encoded) {
    for (BinaryReader reader = new BinaryReader(encoded); reader.getRemaining() > 0; ) {
      int link = reader.readVarInt();
      for (int column = 0; column < COLUMN_COUNT; column++) {
        int count = reader.readVarInt();
        counts[link * COLUMN_COUNT + column] += count;
        switchCounts[device] += count;
      }
      loads[link] = Math.max(loads[link], reader.readVarInt());
    }
  }

  int getCount(int directedLink, int column) {
    return counts[directedLink * COLUMN_COUNT + column];
  }

  int countFlows(int directedLink) {
    int sum = 0;
    for (int second = 0; second < SECOND_COUNT; second++) {
      sum += getCount(directedLink, second);
    }
    return sum;
  }

  double getLoadBytes(int directedLink) {
    return (double) loads[directedLink] * PortFlows.LOAD_UNIT_BYTES;
  }

  int getSwitchCount(int device) {
    return switchCounts[device];
  }
}
