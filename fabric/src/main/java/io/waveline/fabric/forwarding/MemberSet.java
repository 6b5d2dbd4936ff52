package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The links among which a switch selects. A member is identified by its rank: its first index in
 * the order of ifindexes, where it is repeated by its weight. Ranks and signatures do not depend on
 * the topology's numbering of links.
 */
public final class MemberSet {
  private final int[] directedLinks;
  private final int signature;

  /** All {@code directedLinks} must leave one switch. */
  public MemberSet(Topology topology, int[] directedLinks) {
    this.directedLinks = directedLinks.clone();
    IntArrays.quickSort(
        this.directedLinks,
        (first, second) ->
            Integer.compareUnsigned(
                topology.getSourceIfindex(first), topology.getSourceIfindex(second)));
    signature =
        Arrays.stream(directedLinks)
            .reduce(
                directedLinks.length,
                (hash, link) ->
                    HashCommon.murmurHash3(31 * hash + topology.getSourceIfindex(link)));
  }

  /**
   * Returns a hash of the ifindexes as the input lists them. That need not be the switch's order,
   * but when it changes, the switch's order may have changed too.
   */
  public int getSignature() {
    return signature;
  }

  /** Returns the sum of the weights. */
  public int size() {
    return directedLinks.length;
  }

  public int getLink(int rank) {
    return directedLinks[rank];
  }

  /** Returns -1 if {@code directedLink} is not a member. */
  public int findRank(int directedLink) {
    return IntArrayList.wrap(directedLinks).indexOf(directedLink);
  }

  public int getWeight(int rank) {
    int end = rank + 1;
    while (end < directedLinks.length && directedLinks[end] == directedLinks[rank]) {
      end++;
    }
    return end - rank;
  }
}
