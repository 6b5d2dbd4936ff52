package io.waveline.detector.baseline;

import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps the links of one host in step: they share its offsets, and the ACKs of each other's flows.
 */
public final class MultihomedHosts {
  private MultihomedHosts() {}

  /** Adds to {@code links} all links of each host that has one in it. */
  public static void addSiblings(Topology topology, BitSet links) {
    for (int link : links.stream().filter(topology::isMultihomedLink).toArray()) {
      Arrays.stream(topology.listRedundantLinks(link)).forEach(links::set);
    }
  }

  /**
   * Copies the offsets that {@code window} has lowered, and those of {@code restoredLinks}, to
   * their siblings.
   */
  public static void shareOffsets(Topology topology, LearnedWindow window, BitSet restoredLinks) {
    BitSet links = (BitSet) restoredLinks.clone();
    window.decisions().offsetFalls().keySet().forEach(links::set);
    for (int link : links.stream().filter(topology::isMultihomedLink).toArray()) {
      for (int sibling : topology.listRedundantLinks(link)) {
        window.hosts().copyLink(window.hosts(), link, sibling);
      }
    }
  }
}
