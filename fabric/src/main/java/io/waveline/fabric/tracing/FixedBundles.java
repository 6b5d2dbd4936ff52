package io.waveline.fabric.tracing;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The bundles that the cabling alone determines. Their hops follow the directed links, and are
 * computed from a link's index, so a flow needs no table to find them.
 *
 * <pre>
 * | directed links | LAGs | branches: one for each core link and LAG | hosts: two for each |
 * </pre>
 *
 * A branch is a hop on one of the two ACK paths of {@link SourceBranches}. A host's bundle has both
 * of its cables in one direction, and is used only if it has exactly two. The last two ranges are
 * empty without multihomed hosts.
 */
public final class FixedBundles {
  /** The most bundles that contain one link. */
  public static final int MAX_COUNT_PER_LINK = 3;

  private static final float BRANCH_PROBABILITY = 0.5f;
  private static final float HOST_CABLE_PROBABILITY = 0.5f;

  private final Topology topology;
  private final Bundles lags;
  private final int firstCoreLink;
  private final int firstLagHop;
  private final int firstBranchHop;
  private final int firstHostHop;
  private final int endHop;

  public FixedBundles(Topology topology) {
    this.topology = topology;
    lags = topology.getBundles();
    firstCoreLink = 2 * topology.getHostLinkCount();
    firstLagHop = topology.getDirectedLinkCount();
    firstBranchHop = firstLagHop + lags.size();
    boolean hasMultihomedHosts = topology.hasMultihomedHosts();
    firstHostHop = firstBranchHop + (hasMultihomedHosts ? firstBranchHop - firstCoreLink : 0);
    endHop = firstHostHop + (hasMultihomedHosts ? 2 * topology.getHostCount() : 0);
  }

  /** Returns the first hop of the bundles that depend on routes. */
  public int getEndHop() {
    return endHop;
  }

  /**
   * Lists the bundles that contain {@code directedLink}, and returns their number.
   *
   * @param probabilities receives the link's probability in each of {@code hops}
   */
  public int listBundles(int directedLink, int[] hops, float[] probabilities) {
    int count = 0;
    int lag = lags.findBundle(directedLink);
    if (lag != Topology.NONE) {
      hops[0] = getLagHop(lag);
      probabilities[count++] = (float) (1.0 / lags.getMembers(lag).length);
    }
    if (endHop == firstBranchHop) {
      return count;
    }
    if (directedLink < firstCoreLink) {
      int host = topology.getSourceDevice(directedLink & ~1);
      hops[count] = getHostHop(topology.getUplink(host) | (directedLink & 1));
      probabilities[count] = HOST_CABLE_PROBABILITY;
      return topology.getPortCount(host) == 2 ? count + 1 : count;
    }
    if (lag != Topology.NONE) {
      hops[count] = getBranchHop(hops[0]);
      probabilities[count++] = BRANCH_PROBABILITY * probabilities[0];
    }
    hops[count] = getBranchHop(directedLink);
    probabilities[count] = BRANCH_PROBABILITY;
    return count + 1;
  }

  /** Returns the hops of the bundles that contain {@code directedLink}. */
  public IntStream listBundles(int directedLink) {
    int[] hops = new int[MAX_COUNT_PER_LINK];
    return Arrays.stream(hops, 0, listBundles(directedLink, hops, new float[hops.length]));
  }

  int getLagHop(int lag) {
    return firstLagHop + lag;
  }

  /** {@code hop} is a directed core link or the hop of a LAG. */
  int getBranchHop(int hop) {
    return hop + (firstBranchHop - firstCoreLink);
  }

  /** {@code firstLink} is a direction of the first cable of a host with two. */
  int getHostHop(int firstLink) {
    return firstHostHop + firstLink;
  }

  /** {@code hop} is at least the directed link count, and below {@link #getEndHop}. */
  LinkBundle createBundle(int hop) {
    if (hop >= firstHostHop) {
      int host = topology.getSourceDevice((hop - firstHostHop) & ~1);
      int direction = (hop - firstHostHop) & 1;
      int first = topology.getEgressLink(host, 0) ^ direction;
      int second = topology.getEgressLink(host, 1) ^ direction;
      return createUniformBundle(
          new int[] {Math.min(first, second), Math.max(first, second)}, false);
    }
    boolean isBranch = hop >= firstBranchHop;
    int wholeHop = isBranch ? hop - firstBranchHop + firstCoreLink : hop;
    return createUniformBundle(
        wholeHop < firstLagHop ? new int[] {wholeHop} : lags.getMembers(wholeHop - firstLagHop),
        isBranch);
  }

  private static LinkBundle createUniformBundle(int[] links, boolean isBranch) {
    float[] probabilities = new float[links.length];
    Arrays.fill(probabilities, (float) (1.0 / links.length) * (isBranch ? BRANCH_PROBABILITY : 1));
    return new LinkBundle(links, probabilities, isBranch);
  }
}
