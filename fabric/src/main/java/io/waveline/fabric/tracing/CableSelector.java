package io.waveline.fabric.tracing;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.Topology;

/**
 * Turns the choices that no route states into hops: the member of a LAG, and the link of a
 * multihomed host. A hop is the reported cable, or else a {@link LinkBundle} of the possible ones.
 */
final class CableSelector {
  /** In the caches. No bundle has this hop, which is a link. */
  private static final int ABSENT = 0;

  private final Topology topology;
  private final Bundles lags;
  private final BundleTable bundles;
  private final int[] hopsByLag;

  /** By the first directed link of a host: the hop over any of its switches. */
  private final int[] hopsByHost;

  CableSelector(Topology topology, BundleTable bundles) {
    this.topology = topology;
    this.bundles = bundles;
    lags = topology.getBundles();
    hopsByLag = new int[lags.size()];
    hopsByHost = new int[topology.hasMultihomedHosts() ? 2 * topology.getHostCount() : 0];
  }

  /** Returns {@code hop} unless it is the leader of a LAG. The reported cables may be NONE. */
  int selectMember(int hop, int ingressCable, int egressCable) {
    int lag = bundles.isBundle(hop) ? Topology.NONE : lags.findBundle(hop);
    if (lag == Topology.NONE) {
      return hop;
    }
    if (egressCable != Topology.NONE && lags.findBundle(egressCable) == lag) {
      return egressCable;
    }
    if (ingressCable != Topology.NONE && lags.findBundle(ingressCable) == lag) {
      return ingressCable;
    }
    if (hopsByLag[lag] == ABSENT) {
      hopsByLag[lag] = bundles.addUniformBundle(lags.getMembers(lag));
    }
    return hopsByLag[lag];
  }

  /**
   * Returns the hop from {@code host} for direction 0, and to it for direction 1.
   *
   * @param device the switch at the other end, or NONE if it may be any of the host's
   * @param reportedCable counts only if it is such a link of the host
   */
  int selectHostLink(int host, int direction, int device, int reportedCable) {
    int firstLink = topology.getUplink(host) ^ direction;
    if (!topology.isMultihomedLink(firstLink >> 1)) {
      return firstLink;
    }
    if (reportedCable != Topology.NONE
        && topology.isHostLink(reportedCable >> 1)
        && topology.getSourceDevice(reportedCable ^ direction) == host) {
      return reportedCable;
    }
    if (device != Topology.NONE) {
      return selectMember(
          topology.findUplink(host, device) ^ direction, Topology.NONE, Topology.NONE);
    }
    if (hopsByHost[firstLink] == ABSENT) {
      hopsByHost[firstLink] = addHostBundle(host, direction);
    }
    return hopsByHost[firstLink];
  }

  /**
   * Returns the hop between {@code host} and one of {@code switches}, which all have links to it.
   */
  int selectHostLink(int host, int direction, Distribution switches) {
    return bundles.internHop(listHostLinks(topology, host, direction, switches));
  }

  private int addHostBundle(int host, int direction) {
    if (topology.getPortCount(host) > 2) {
      return selectHostLink(
          host, direction, Distribution.ofUniform(topology.listAttachedSwitches(host)));
    }
    int first = topology.getEgressLink(host, 0) ^ direction;
    int second = topology.getEgressLink(host, 1) ^ direction;
    return bundles.addUniformBundle(new int[] {Math.min(first, second), Math.max(first, second)});
  }

  /** Divides the probability of each LAG's leader among its members. */
  static Distribution expandLeaders(Topology topology, Distribution leaders) {
    if (topology.getBundles().isEmpty()) {
      return leaders;
    }
    Distribution.Builder members = new Distribution.Builder();
    for (int index = 0; index < leaders.size(); index++) {
      members.addEvenly(
          topology.getBundles().expandLink(leaders.keys()[index]), leaders.probabilities()[index]);
    }
    return members.build();
  }

  static Distribution listHostLinks(
      Topology topology, int host, int direction, Distribution switches) {
    Distribution.Builder links = new Distribution.Builder();
    for (int index = 0; index < switches.size(); index++) {
      links.addEvenly(
          topology
              .getBundles()
              .expandLink(topology.findUplink(host, switches.keys()[index]) ^ direction),
          switches.probabilities()[index]);
    }
    return links.build();
  }
}
