package io.waveline.simulator.network;

import io.waveline.fabric.EcmpHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One switch. Its ports are ordered: those towards the hosts, child by child, and then those away
 * from the hosts. The ifindex of a port is its index plus one. A bundle is one port, whose link is
 * its first member.
 */
public final class Switch {
  public final int index;
  public final String name;
  public final String role;

  /** The racks that are reached without going up. */
  public final RackRange racks;

  final EcmpHash hashFunction;
  public final int hashSeed;

  /** Replaces {@link #hashFunction} on an opaque switch of a fabric with vendor hashes. */
  @Nullable VendorHash vendorHash;

  /** Selects the members of bundles on such a switch. */
  @Nullable VendorHash bundleHash;

  /** The directed link that leaves each port. */
  final IntArrayList egressLinks = new IntArrayList(0);

  /** The directed links of the further members of its bundles. */
  final IntArrayList memberLinks = new IntArrayList(0);

  int racksPerChild = 1;
  int cablesPerChild = 1;
  int downPortCount;

  /** Positive on a top-tier switch, whose remaining ports lead to the other regions in order. */
  int cablesPerRegion;

  Switch(int index, String name, String role, RackRange racks, EcmpHash function, int hashSeed) {
    this.index = index;
    this.name = name;
    this.role = role;
    this.racks = racks;
    this.hashFunction = function;
    this.hashSeed = hashSeed;
  }

  public int getPortCount() {
    return egressLinks.size();
  }

  public int getEgressLink(int port) {
    return egressLinks.getInt(port);
  }

  /** Returns the directed link of every cable, in the order of their ifindexes. */
  public IntStream listCables() {
    return IntStream.concat(egressLinks.intStream(), memberLinks.intStream());
  }

  public boolean isRackSwitch() {
    return racks.size() == 1;
  }

  public int getUpPortCount() {
    return getPortCount() - downPortCount;
  }

  public int getUplink(int uplinkIndex) {
    return getEgressLink(downPortCount + uplinkIndex);
  }

  /** Returns whether this switch has a default route with more than one member. */
  public boolean hasDefaultGroup() {
    return cablesPerRegion == 0 && getUpPortCount() > 1;
  }

  /** Returns the first port of the unmodified ECMP group towards {@code rack}. */
  int getFirstPort(int rack) {
    if (racks.contains(rack)) {
      return (rack - racks.first()) / racksPerChild * cablesPerChild;
    }
    if (cablesPerRegion == 0) {
      return downPortCount;
    }
    int otherRegion = rack / racks.size() - (rack >= racks.end() ? 1 : 0);
    return downPortCount + otherRegion * cablesPerRegion;
  }

  int getGroupSize(int rack) {
    return racks.contains(rack)
        ? cablesPerChild
        : cablesPerRegion == 0 ? getUpPortCount() : cablesPerRegion;
  }
}
