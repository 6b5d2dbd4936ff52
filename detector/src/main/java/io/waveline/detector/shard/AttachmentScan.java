package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.PortSenders;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;

/** Counts, by host link, the records that show a host where the inventory does not attach it. */
final class AttachmentScan {
  private final Topology topology;
  private final CounterMap counts = new CounterMap();

  AttachmentScan(Topology topology) {
    this.topology = topology;
  }

  /**
   * Counts a record that entered its sender's switch by {@code ingressLink}, which is not the
   * sender's uplink, and is {@link Topology#NONE} for a port that the inventory lacks.
   */
  void addWrongIngress(int sourceLink, int ingressLink) {
    boolean isHostPort = ingressLink != Topology.NONE && topology.isHostLink(ingressLink >> 1);
    counts.add(
        (isHostPort ? Statistic.FOREIGN_HOST_PORT : Statistic.UNLISTED_HOST_PORT)
            .getKey(sourceLink),
        1);
  }

  /**
   * Takes one end of a record whose exporter is the switch of neither host. A rack switch carries
   * no transit traffic, so an end is attached to it unless its side of the record is a core link.
   *
   * @param reportedLink the directed link of the record's interface toward that end, if it is known
   */
  void addRemoteEnd(int exporter, int hostLink, int reportedLink) {
    if (reportedLink < 2 * topology.getHostLinkCount() && isLeaf(exporter)) {
      counts.add(Statistic.UNLISTED_HOST_SWITCH.getKey(hostLink), 1);
    }
  }

  /**
   * Takes a record of a remote sender that entered the destination's switch by a port that is no
   * listed link between switches. That is the sender's own link, or an uplink with many senders.
   */
  void addRemoteIngress(int exporter, int ifindex, int sourceLink) {
    PortSenders.addRecord(counts, exporter, ifindex, sourceLink);
  }

  /** Returns whether {@code device} has hosts, and no neighbor that has hosts too. */
  private boolean isLeaf(int device) {
    if (topology.getTier(device) != 1) {
      return false;
    }
    for (int port = 0; port < topology.getPortCount(device); port++) {
      if (topology.getTier(topology.getTargetDevice(topology.getEgressLink(device, port))) == 1) {
        return false;
      }
    }
    return true;
  }

  void addStatistics(CounterMap statistics) {
    counts.forEachCounter(statistics::add);
  }
}
