package io.waveline.detector.links;

import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Collects the links whose rows the localizer requests in one round. */
public final class LinkSelection {
  private final Topology topology;
  private final BitSet links = new BitSet();

  /** The devices all of whose links are selected. */
  private final BitSet devices = new BitSet();

  public LinkSelection(Topology topology) {
    this.topology = topology;
  }

  public BitSet getLinks() {
    return links;
  }

  public LinkSelection addLinks(IntStream addedLinks) {
    addedLinks.forEach(links::set);
    return this;
  }

  public LinkSelection addAllLinks() {
    links.set(0, topology.getLinkCount());
    return this;
  }

  /** Adds {@code centerLinks}, the links of their ends, and their parallel links. */
  public LinkSelection addNeighborhoods(IntStream centerLinks) {
    centerLinks.forEach(
        link -> {
          addDevice(topology.getSourceDevice(2 * link));
          addDevice(topology.getTargetDevice(2 * link));
          addParallelLinks(link);
        });
    return this;
  }

  /** Adds {@code centerLinks} and their parallel links. */
  public LinkSelection addParallelLinks(IntStream centerLinks) {
    centerLinks.forEach(this::addParallelLinks);
    return this;
  }

  private void addParallelLinks(int link) {
    links.set(link);
    for (int direction = 0; direction < 2 && ParallelLinks.hasSet(topology, link); direction++) {
      for (int directedLink : ParallelLinks.of(topology).getSet(2 * link + direction)) {
        links.set(directedLink >> 1);
      }
    }
  }

  private void addDevice(int device) {
    if (!devices.get(device)) {
      devices.set(device);
      for (int port = 0; port < topology.getPortCount(device); port++) {
        links.set(topology.getEgressLink(device, port) >> 1);
      }
    }
  }
}
