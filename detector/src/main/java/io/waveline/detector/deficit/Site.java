package io.waveline.detector.deficit;

import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The kinds of location at which packets can go missing. A site is encoded as a kind and an index.
 * All kinds but the first are the alternatives of a link.
 */
enum Site {
  /** A directed link between switches. */
  LINK,
  /** All links into a switch: its meter misses packets, or an incast fills the links. */
  SWITCH_INPUT,
  /** All links out of a switch: it drops packets after counting them, or counts some twice. */
  SWITCH_OUTPUT,
  /** All flows from a host, as with a policer. */
  SENDER,
  /** All flows to a host, as when its switch meters them after the host's queue. */
  RECEIVER,
  /** All flows with a transport port, as with a policer of one service. */
  SERVICE,
  /** All flows. */
  FABRIC;

  private static final int KIND_BITS = 3;

  /**
   * A switch above the racks fails far less often than a link, and the racks check its meter. A
   * link that has all of such a switch's flows, as with polarized hashes, therefore wins.
   */
  private static final double CORE_SWITCH_COST = 12;

  @SuppressWarnings("EnumOrdinal")
  int encode(int index) {
    return index << KIND_BITS | ordinal();
  }

  static int getIndex(int site) {
    return site >> KIND_BITS;
  }

  /**
   * Returns {@code site} with the index of the new topology, or a negative number if it has none.
   */
  @SuppressWarnings("EnumOrdinal")
  static int mapSite(int site, TopologyChange change) {
    Site kind = values()[site & ((1 << KIND_BITS) - 1)];
    return switch (kind) {
      case LINK -> kind.encode(change.mapDirectedLink(getIndex(site)));
      case SWITCH_INPUT, SWITCH_OUTPUT, SENDER, RECEIVER ->
          kind.encode(change.mapDevice(getIndex(site)));
      case SERVICE, FABRIC -> site;
    };
  }

  static boolean isLink(int site) {
    return site == LINK.encode(getIndex(site));
  }

  /** Returns {@code site} and, for a link, the sites of its ends, with which it is compared. */
  static Stream<Integer> listWithSwitches(int site, Topology topology) {
    return isLink(site)
        ? Stream.of(
            site,
            SWITCH_OUTPUT.encode(topology.getSourceDevice(getIndex(site))),
            SWITCH_INPUT.encode(topology.getTargetDevice(getIndex(site))))
        : Stream.of(site);
  }

  /** Returns what is subtracted from the score of {@code site}, in nats. */
  static double getPriorCost(int site, Topology topology) {
    return isCoreSwitch(site, topology) ? CORE_SWITCH_COST : 0;
  }

  /** Returns whether {@code site} is the input or the output of a switch above the racks. */
  static boolean isCoreSwitch(int site, Topology topology) {
    int index = getIndex(site);
    return (site == SWITCH_INPUT.encode(index) || site == SWITCH_OUTPUT.encode(index))
        && topology.getTier(index) > 1;
  }

  /** Returns the directed links of the input or the output of a switch. */
  static IntStream listPorts(int site, Topology topology) {
    int device = getIndex(site);
    return topology
        .listEgressLinks(device)
        .map(link -> site == SWITCH_INPUT.encode(device) ? link ^ 1 : link);
  }
}
