package io.waveline.fabric;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The switches of each host of a topology with multihomed hosts. What a trace needs of a host with
 * one or two switches is in one cache line, where the topology's ports take four dependent loads.
 */
final class HostSwitches {
  // The fields of a host. The second switch is NONE if there is only one, and MANY_SWITCHES if
  // there are more than two.
  private static final int FIRST_SWITCH = 0;
  private static final int SECOND_SWITCH = 1;
  private static final int SECOND_UPLINK = 2;
  private static final int GROUP = 3;
  private static final int ROW_LENGTH = 4;

  private static final int MANY_SWITCHES = -2;

  private final Topology topology;
  private final int[] rows;
  private final BitSet multihomedLinks = new BitSet();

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
      rows[offset + SECOND_UPLINK] = searchPorts(host, rows[offset + SECOND_SWITCH]);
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

  boolean isMultihomedLink(int link) {
    return multihomedLinks.get(link);
  }

  int getGroup(int host) {
    return rows[getOffset(host) + GROUP];
  }

  int findUplink(int host, int device) {
    int offset = getOffset(host);
    if (rows[offset + SECOND_SWITCH] == MANY_SWITCHES) {
      return searchPorts(host, device);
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
