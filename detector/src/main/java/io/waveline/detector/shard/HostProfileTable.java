package io.waveline.detector.shard;

import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.fabric.Topology;
import java.util.BitSet;

/** The {@link HostProfile} of each directed host link. */
final class HostProfileTable {
  private final long[] profilesByLink;

  HostProfileTable(Topology topology, byte[] hostOffsets, BitSet hostsNearMasks) {
    FabricLayout layout = FabricLayout.of(topology);
    int linkCount = topology.getHostLinkCount();
    // Records read the profiles of a host's first link.
    BitSet nearLinks = new BitSet();
    hostsNearMasks.get(0, linkCount).stream()
        .forEach(
            link -> nearLinks.set(topology.getUplink(topology.getSourceDevice(2 * link)) >> 1));

    // A record with an unknown host reads link 0, which must therefore exist.
    profilesByLink = new long[Math.max(1, 2 * linkCount)];
    for (int link = 0; link < 2 * linkCount; link++) {
      profilesByLink[link] =
          HostProfile.withOffset(layout.getHostProfile(link >> 1), hostOffsets[link]);
    }
    for (int link = nearLinks.nextSetBit(0); link >= 0; link = nearLinks.nextSetBit(link + 1)) {
      profilesByLink[2 * link] |= 1L << HostProfile.NEAR_MASK_SHIFT;
      profilesByLink[2 * link + 1] |= 1L << HostProfile.NEAR_MASK_SHIFT;
    }
  }

  /** The loop does nothing but load, so that many cache misses overlap. */
  void readProfiles(int[] directedLinks, int rowCount, long[] profiles) {
    for (int row = 0; row < rowCount; row++) {
      profiles[row] = profilesByLink[directedLinks[row]];
    }
  }
}
