package io.waveline.server.views;

import io.waveline.fabric.Topology;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds links by a device's name and then its interface, its ifindex or a neighbor's name. */
public final class PortSearch {
  private static final Pattern PORT = Pattern.compile("[ :]+(?i:ifindex )?((\\D*)(.*))");

  private PortSearch() {}

  /** {@code query} is in lower case. */
  static IntStream findLinks(Topology topology, String query) {
    return IntStream.range(0, topology.getDeviceCount())
        .filter(device -> startsWithName(query, topology.getDeviceName(device)))
        .flatMap(
            device ->
                IntStream.range(0, topology.getPortCount(device))
                    .map(index -> topology.getEgressLink(device, index)))
        .filter(
            directedLink ->
                matchesPort(
                    query,
                    topology.getDeviceName(topology.getSourceDevice(directedLink)),
                    topology.getSourceInterface(directedLink),
                    Integer.toUnsignedLong(topology.getSourceIfindex(directedLink)),
                    topology.getDeviceName(topology.getTargetDevice(directedLink))))
        .map(directedLink -> directedLink / 2);
  }

  /** Returns whether {@code query} names this port of {@code device}. */
  public static boolean matchesPort(
      String query, String device, String interfaceName, long ifindex, String neighbor) {
    if (!startsWithName(query, device)) {
      return false;
    }
    Matcher port = PORT.matcher(query.substring(device.length()));
    if (!port.matches()) {
      return false;
    }
    // Switches abbreviate the letters of an interface name: Et1/7 is Ethernet1/7.
    return interfaceName.matches(
            "(?i)" + Pattern.quote(port.group(2)) + "\\D*" + Pattern.quote(port.group(3)))
        || port.group(1).equals(Long.toString(ifindex))
        || port.group(1).equalsIgnoreCase(neighbor);
  }

  private static boolean startsWithName(String query, String name) {
    return query.regionMatches(true, 0, name, 0, name.length());
  }
}
