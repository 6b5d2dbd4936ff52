package io.waveline.server.views;

import io.waveline.fabric.Topology;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds links by a device's name and then its interface, its ifindex or a neighbor's name. */
final class PortSearch {
  private static final Pattern PORT = Pattern.compile("[ :]+(?:ifindex )?((\\D*)(.*))");

  private PortSearch() {}

  /** {@code query} is in lower case. */
  static IntStream findLinks(Topology topology, String query) {
    return IntStream.range(0, topology.getDeviceCount())
        .filter(device -> startsWithName(query, topology.getDeviceName(device)))
        .flatMap(
            device ->
                findPorts(
                    topology, device, query.substring(topology.getDeviceName(device).length())));
  }

  private static boolean startsWithName(String query, String name) {
    return query.regionMatches(true, 0, name, 0, name.length());
  }

  private static IntStream findPorts(Topology topology, int device, String suffix) {
    Matcher port = PORT.matcher(suffix);
    if (!port.matches()) {
      return IntStream.empty();
    }
    // Switches abbreviate the letters of an interface name: Et1/7 is Ethernet1/7.
    Pattern interfaceName =
        Pattern.compile(
            Pattern.quote(port.group(2)) + "\\D*" + Pattern.quote(port.group(3)),
            Pattern.CASE_INSENSITIVE);
    return IntStream.range(0, topology.getPortCount(device))
        .map(index -> topology.getEgressLink(device, index))
        .filter(
            directedLink ->
                interfaceName.matcher(topology.getSourceInterface(directedLink)).matches()
                    || port.group(1)
                        .equals(Integer.toUnsignedString(topology.getSourceIfindex(directedLink)))
                    || port.group(1)
                        .equalsIgnoreCase(
                            topology.getDeviceName(topology.getTargetDevice(directedLink))))
        .map(directedLink -> directedLink / 2);
  }
}
