package io.waveline.drain;

import java.util.BitSet;

/**
 * The links that may go out of service, although the routes and loads do not show it yet.
 *
 * @param drainedLinks those of granted drains
 * @param scheduledLinks those whose maintenance begins while a new grant is valid
 */
public record Reservations(BitSet drainedLinks, BitSet scheduledLinks) {
  public static Reservations createEmpty() {
    return new Reservations(new BitSet(), new BitSet());
  }

  public Reservations addDrainedLink(int link) {
    BitSet links = (BitSet) drainedLinks.clone();
    links.set(link);
    return new Reservations(links, scheduledLinks);
  }
}
