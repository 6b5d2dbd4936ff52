package io.waveline.fabric;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The switches of each host of a topology with multihomed hosts. What a trace needs of a host with
 * one or two switches is in one cache line, where the topology's ports take four dependent loads.
 */
public final class HostSwitches {
  /** In place of the second uplink of a host with a LAG, or with more than two switches. */
  public static final int IRREGULAR = -2;

  /** In place of the second switch of a host with more than two. */
  public static final int MANY_SWITCHES = -2;

  // The fields of a host. The second switch and uplink are NONE if there is only one.
  private static final int FIRST_SWITCH = 0;
  private static final int SECOND_SWITCH = 1;
  private static final int SECOND_UPLINK = 2;
  private static final int GROUP = 3;
  private static final int ROW_LENGTH = 4;

  private final Topology topology;
  private final int[] rows;
  private final BitSet multihomedLinks = new BitSet();
  private boolean hasManySwitches;
  private int attachmentCount;

  HostSwitches(Topology topology) {
    this.topology = topology;
    rows = new int[topology.hasMultihomedHosts() ? ROW_LENGTH * topology.getHostCount() : 0];
    Map<IntList, Integer> groupBySwitches = new HashMap<>();
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      int host = topology.getSwitchCount() + offset / ROW_LENGTH;
      int[] attached = topology.listAttachedSwitches(host);
      rows[offset + FIRST_SWITCH] = attached[0];
      rows[offset + SECOND_SWITCH] =
          switch (attached.length) {
            case 1 -> Topology.NONE;
            case 2 -> attached[1];
            default -> MANY_SWITCHES;
          };
      rows[offset + SECOND_UPLINK] =
          attached.length > 2 || topology.getPortCount(host) > attached.length
              ? IRREGULAR
              : searchPorts(host, rows[offset + SECOND_SWITCH]);
      attachmentCount += attached.length;
      hasManySwitches |= attached.length > 2;
      rows[offset + GROUP] =
          attached.length == 1
              ? attached[0]
              : groupBySwitches.computeIfAbsent(
                  IntList.of(attached), _ -> topology.getSwitchCount() + groupBySwitches.size());
      if (topology.getPortCount(host) > 1) {
        topology.listLinks(host).forEach(multihomedLinks::set);
      }
    }
  }

  /** Returns the mean number of switches that a host has links to. */
  public double getMeanSwitchCount() {
    return rows.length == 0 ? 1 : (double) attachmentCount / topology.getHostCount();
  }

  /** Returns whether any host has more than two switches. */
  public boolean hasManySwitches() {
    return hasManySwitches;
  }

  /**
   * Reads the second switch of each of {@code hosts}, in a loop whose cache misses overlap. The
   * result is arbitrary for an unknown host. It requires {@link Topology#hasMultihomedHosts}.
   */
  public void readSecondSwitches(int[] hosts, int count, int[] switches) {
    readField(SECOND_SWITCH, hosts, count, switches);
  }

  /** Like {@link #readSecondSwitches}, for the directed link to that switch. */
  public void readSecondUplinks(int[] hosts, int count, int[] uplinks) {
    readField(SECOND_UPLINK, hosts, count, uplinks);
  }

  private void readField(int field, int[] hosts, int count, int[] values) {
    int firstHost = topology.getSwitchCount();
    for (int index = 0; index < count; index++) {
      values[index] = ROW_LENGTH * Math.max(0, hosts[index] - firstHost) + field;
    }
    for (int index = 0; index < count; index++) {
      values[index] = rows[values[index]];
    }
  }

  boolean isMultihomedLink(int link) {
    return multihomedLinks.get(link);
  }

  int getGroup(int host) {
    return rows[getOffset(host) + GROUP];
  }

  int findUplink(int host, int device) {
    int offset = getOffset(host);
    if (rows[offset + SECOND_UPLINK] == IRREGULAR) {
      return rows[offset + FIRST_SWITCH] == device
          ? topology.getUplink(host)
          : searchPorts(host, device);
    }
    // Each mask is all ones, which is NONE, unless its switch matches. A branch would be
    // mispredicted for half of the flows.
    int firstMask = -Math.abs(rows[offset + FIRST_SWITCH] - device) >> 31;
    int secondMask = -Math.abs(rows[offset + SECOND_SWITCH] - device) >> 31;
    return (topology.getUplink(host) | firstMask) & (rows[offset + SECOND_UPLINK] | secondMask);
  }

  private int searchPorts(int host, int device) {
    for (int port = 0; port < topology.getPortCount(host); port++) {
      int link = topology.getEgressLink(host, port);
      if (topology.getTargetDevice(link) == device) {
        return topology.getBundles().getLeader(link);
      }
    }
    return Topology.NONE;
  }

  private int getOffset(int host) {
    return ROW_LENGTH * (host - topology.getSwitchCount());
  }
}
