package io.waveline.detector.rounds;

import java.util.BitSet;

/**
 * The links whose rows the localizer has received, in the order of their arrival. Any other link
 * maps to an empty slot and is recorded as a miss, which invalidates the pass that has read it.
 * Several threads may read, while none adds links.
 */
public final class FetchedIndex implements LinkIndex {
  private static final int EMPTY_SLOT = 0;
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  /** A page without links is null. */
  private final int[][] slotsByPage;

  private final BitSet fetchedLinks = new BitSet();
  private final BitSet missedLinks = new BitSet();
  private int slotCount = EMPTY_SLOT + 1;

  public FetchedIndex(int linkCount) {
    slotsByPage = new int[(linkCount >> PAGE_SHIFT) + 1][];
  }

  @Override
  public int getSlot(int link) {
    int slot = findSlot(link);
    if (slot == EMPTY_SLOT) {
      recordMiss(link);
    }
    return slot;
  }

  public BitSet findAbsentLinks(BitSet links) {
    BitSet absentLinks = (BitSet) links.clone();
    absentLinks.andNot(fetchedLinks);
    return absentLinks;
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Gives {@code link} the next slot, and returns that. */
  public int addLink(int link) {
    if (slotsByPage[link >> PAGE_SHIFT] == null) {
      slotsByPage[link >> PAGE_SHIFT] = new int[1 << PAGE_SHIFT];
    }
    slotsByPage[link >> PAGE_SHIFT][link & PAGE_MASK] = slotCount;
    fetchedLinks.set(link);
    return slotCount++;
  }

  public synchronized BitSet copyMissedLinks() {
    return (BitSet) missedLinks.clone();
  }

  private synchronized void recordMiss(int link) {
    missedLinks.set(link);
  }

  private int findSlot(int link) {
    int[] page = slotsByPage[link >> PAGE_SHIFT];
    return page == null ? EMPTY_SLOT : page[link & PAGE_MASK];
  }
}
