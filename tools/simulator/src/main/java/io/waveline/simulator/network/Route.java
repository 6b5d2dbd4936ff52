package io.waveline.simulator.network;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.simulator.scenario.SeededRandom;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One direction of a flow, and its directed links from the sending host on. Reused. */
public final class Route {
  public static final int TCP = 6;

  public static final int UDP = 17;
  public static final int VXLAN_PORT = 4789;
  public static final int MAX_LINK_COUNT = 9;

  public int source;
  public int destination;
  public int sourcePort;
  public int destinationPort;
  public int protocol = TCP;

  /** An address that the inventory lacks, which the packets carry in place of the host's own. */
  public @Nullable IpAddress outsideSource;

  public @Nullable IpAddress outsideDestination;

  private final int[] links = new int[MAX_LINK_COUNT];
  private int linkCount;

  /** The time at which a switch on the route next applies a change. */
  long validUntilUs;

  /** The time at which a switch on the route last applied a change. */
  long validFromUs;

  public Route setEndpoints(int source, int destination, int sourcePort, int destinationPort) {
    this.source = source;
    this.destination = destination;
    this.sourcePort = sourcePort;
    this.destinationPort = destinationPort;
    return this;
  }

  public FlowKey createKey(ClosNetwork network) {
    return new FlowKey(
        outsideSource == null ? getAddress(network, source) : outsideSource,
        outsideDestination == null ? getAddress(network, destination) : outsideDestination,
        sourcePort,
        destinationPort,
        protocol);
  }

  /** Returns the key that {@code device} hashes and exports: the outer one between two VTEPs. */
  public FlowKey createKey(ClosNetwork network, Switch device) {
    if (!network.spec.vxlan() || device.isRackSwitch()) {
      return createKey(network);
    }
    return new FlowKey(
        network.getVtepAddress(network.getRack(source)),
        network.getVtepAddress(network.getRack(destination)),
        deriveTunnelPort((long) source << 32 | destination, sourcePort << 16 | destinationPort),
        VXLAN_PORT,
        UDP);
  }

  /** RFC 7348, section 5: the source port is a hash of the inner header, in the dynamic range. */
  public static int deriveTunnelPort(long seed, int innerPorts) {
    return 0xc000 | (int) (SeededRandom.deriveSeed(seed, innerPorts) & 0x3fff);
  }

  /** With pod prefixes, half of the TCP connections within the fabric are between pods. */
  private IpAddress getAddress(ClosNetwork network, int host) {
    int portSum = sourcePort + destinationPort;
    return network.spec.podPrefixes()
            && protocol == TCP
            && portSum % 2 == 0
            && outsideSource == null
            && outsideDestination == null
        ? network.getPodAddress(host, 1 + portSum % 61)
        : network.getHostAddress(host);
  }

  public int getLinkCount() {
    return linkCount;
  }

  public int getLink(int hop) {
    return links[hop];
  }

  public long getValidUntilUs() {
    return validUntilUs;
  }

  public boolean contains(int directedLink) {
    for (int hop = 0; hop < linkCount; hop++) {
      if (links[hop] == directedLink) {
        return true;
      }
    }
    return false;
  }

  public boolean hasSameLinks(Route other) {
    return Arrays.equals(links, 0, linkCount, other.links, 0, other.linkCount);
  }

  /** Returns the ifindex at the end of the links so far. */
  int getIngressIfindex(ClosNetwork network) {
    return network.getSourceIfindex(links[linkCount - 1] ^ 1);
  }

  /** Returns whether this traced route holds for the packets of {@code other} at {@code timeUs}. */
  boolean isValidFor(Route other, long timeUs) {
    return sourcePort == other.sourcePort
        && destinationPort == other.destinationPort
        && source == other.source
        && destination == other.destination
        && protocol == other.protocol
        && Objects.equals(outsideSource, other.outsideSource)
        && Objects.equals(outsideDestination, other.outsideDestination)
        && timeUs >= validFromUs
        && timeUs < validUntilUs;
  }

  void copyFrom(Route other) {
    setEndpoints(other.source, other.destination, other.sourcePort, other.destinationPort);
    protocol = other.protocol;
    outsideSource = other.outsideSource;
    outsideDestination = other.outsideDestination;
    linkCount = other.linkCount;
    System.arraycopy(other.links, 0, links, 0, MAX_LINK_COUNT);
    validFromUs = other.validFromUs;
    validUntilUs = other.validUntilUs;
  }

  void clear() {
    linkCount = 0;
    validFromUs = Long.MIN_VALUE;
    validUntilUs = Long.MAX_VALUE;
  }

  void addLink(int directedLink) {
    links[linkCount++] = directedLink;
  }
}
