package io.waveline.detector.shard;

import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FlowBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The {@link HostProfile} of each directed host link. They are read in random order, so the tables
 * are small: consecutive links that differ only in their offsets share the profile of a run.
 */
final class HostProfileTable {
  private static final int BLOCK_BITS = 5;

  /**
   * For each block of 32 links: the number of earlier runs, above a bit for each link that begins
   * one.
   */
  private final long[] blocks;

  private final long[] runProfiles;
  private final byte[] hostOffsets;

  /** By row: first its run, and then its offset. */
  private final int[] values = new int[FlowBatch.CAPACITY];

  HostProfileTable(Topology topology, byte[] hostOffsets, BitSet hostsNearMasks) {
    FabricLayout layout = FabricLayout.of(topology);
    int linkCount = topology.getHostLinkCount();
    // Records read the profiles of a host's first link.
    BitSet nearLinks = new BitSet();
    hostsNearMasks.get(0, linkCount).stream()
        .forEach(
            link -> nearLinks.set(topology.getUplink(topology.getSourceDevice(2 * link)) >> 1));

    // A record with an unknown host reads link 0, which must therefore exist.
    this.hostOffsets = linkCount == 0 ? new byte[2] : hostOffsets;
    blocks = new long[(linkCount >> BLOCK_BITS) + 1];
    LongArrayList profiles = LongArrayList.of(0);
    for (int link = 0; link < linkCount; link++) {
      int position = link & ((1 << BLOCK_BITS) - 1);
      if (position == 0) {
        blocks[link >> BLOCK_BITS] = (profiles.size() - 1L) << Integer.SIZE;
      }
      long profile =
          layout.getHostProfile(link)
              | (nearLinks.get(link) ? 1L << HostProfile.NEAR_MASK_SHIFT : 0);
      if (profile != profiles.topLong()) {
        profiles.add(profile);
        blocks[link >> BLOCK_BITS] |= 1L << position;
      }
    }
    runProfiles = profiles.toLongArray();
  }

  /** Each table has its own loop, because only a short loop overlaps many cache misses. */
  void readProfiles(int[] directedLinks, int rowCount, long[] profiles) {
    findRuns(directedLinks, rowCount);
    for (int row = 0; row < rowCount; row++) {
      profiles[row] = runProfiles[values[row]];
    }
    for (int row = 0; row < rowCount; row++) {
      values[row] = hostOffsets[directedLinks[row]];
    }
    for (int row = 0; row < rowCount; row++) {
      profiles[row] = HostProfile.withOffset(profiles[row], values[row]);
    }
  }

  private void findRuns(int[] directedLinks, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int link = directedLinks[row] >> 1;
      long block = blocks[link >> BLOCK_BITS];
      // The shift discards the bits of later links.
      values[row] = (int) (block >>> Integer.SIZE) + Integer.bitCount((int) block << ~link);
    }
  }
}
