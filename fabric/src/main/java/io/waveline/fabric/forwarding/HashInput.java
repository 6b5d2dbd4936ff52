package io.waveline.fabric.forwarding;

import io.waveline.common.IpAddress;

/**
 * What a switch may hash: the fields of a {@link FlowKey} and the port by which the packet entered.
 *
 * @param ports see {@link Ecmp#packPorts}
 * @param ingressIfindex 0 if it is unknown
 */
public record HashInput(
    long sourceHigh,
    long sourceLow,
    long destinationHigh,
    long destinationLow,
    int ports,
    int protocol,
    int ingressIfindex) {

  public static HashInput of(FlowKey key, int ingressIfindex) {
    return new HashInput(
        key.source().high(),
        key.source().low(),
        key.destination().high(),
        key.destination().low(),
        Ecmp.packPorts(key.sourcePort(), key.destinationPort()),
        key.protocol(),
        ingressIfindex);
  }

  public boolean isIpv4() {
    return IpAddress.isIpv4(sourceHigh, sourceLow);
  }

  public int getSourcePort() {
    return ports >>> 16;
  }

  public int getDestinationPort() {
    return ports & 0xffff;
  }

  /** Compares the addresses as unsigned numbers. */
  public boolean isSourceGreater() {
    return sourceHigh == destinationHigh
        ? Long.compareUnsigned(sourceLow, destinationLow) > 0
        : Long.compareUnsigned(sourceHigh, destinationHigh) > 0;
  }

  /** Returns this input with the two addresses exchanged, the two ports, both or neither. */
  public HashInput swapFields(boolean swapsAddresses, boolean swapsPorts) {
    return new HashInput(
        swapsAddresses ? destinationHigh : sourceHigh,
        swapsAddresses ? destinationLow : sourceLow,
        swapsAddresses ? sourceHigh : destinationHigh,
        swapsAddresses ? sourceLow : destinationLow,
        swapsPorts ? Integer.rotateLeft(ports, 16) : ports,
        protocol,
        ingressIfindex);
  }
}
