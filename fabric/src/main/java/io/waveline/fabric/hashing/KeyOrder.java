package io.waveline.fabric.hashing;

import io.waveline.fabric.forwarding.HashInput;

/** How a switch sorts a key's fields, so that both directions of a flow get the same hash. */
public enum KeyOrder {
  UNSORTED,
  /** The lower address comes first, and so does the lower port. */
  SORTED_FIELDS,
  /** The lower address comes first, with its own port. */
  SORTED_ENDPOINTS;

  public HashInput sortFields(HashInput input) {
    long addressMask =
        maskAddressSwap(
            input.sourceHigh(), input.sourceLow(), input.destinationHigh(), input.destinationLow());
    return input.swapFields(addressMask != 0, maskPortSwap(input.ports(), addressMask) != 0);
  }

  /**
   * Returns all ones if the addresses change places, and otherwise 0. A branch on that would be
   * mispredicted for half of the flows.
   */
  long maskAddressSwap(long sourceHigh, long sourceLow, long destinationHigh, long destinationLow) {
    int order =
        2 * Integer.signum(Long.compareUnsigned(destinationHigh, sourceHigh))
            + Integer.signum(Long.compareUnsigned(destinationLow, sourceLow));
    return (order >> 31) & (this == UNSORTED ? 0 : -1);
  }

  /** Like {@link #maskAddressSwap}, whose result is {@code addressMask}, for the ports. */
  int maskPortSwap(int ports, long addressMask) {
    return this == SORTED_FIELDS ? ((ports & 0xffff) - (ports >>> 16)) >> 31 : (int) addressMask;
  }
}
