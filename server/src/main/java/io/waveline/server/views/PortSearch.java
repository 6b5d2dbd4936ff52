package io.waveline.server.views;

import io.waveline.fabric.Topology;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds links by a device's name and then its interface, its ifindex or a neighbor's name. */
public final class PortSearch {
  private static final Pattern PORT = Pattern.compile("[ :]+(?i:ifindex )?((\\D*)(.*))");

  private PortSearch() {}

  /** {@code query} is in lower case. A device's whole name has precedence over its first labels. */
  static IntStream findLinks(Topology topology, String query) {
    int[] links = findLinks(topology, query, name -> startsWithName(query, name)).toArray();
    return links.length > 0
        ? IntStream.of(links)
        : findLinks(topology, query, name -> measureName(query, name) > 0);
  }

  private static IntStream findLinks(Topology topology, String query, Predicate<String> isNamed) {
    return IntStream.range(0, topology.getDeviceCount())
        .filter(device -> isNamed.test(topology.getDeviceName(device)))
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
    int nameLength = measureName(query, device);
    Matcher port = PORT.matcher(query.substring(nameLength));
    if (nameLength == 0 || !port.matches()) {
      return false;
    }
    // Switches abbreviate the letters of an interface name: Et1/7 is Ethernet1/7.
    return interfaceName.matches(
            "(?i)" + Pattern.quote(port.group(2)) + "\\D*" + Pattern.quote(port.group(3)))
        || port.group(1).equals(Long.toString(ifindex))
        || port.group(1).equalsIgnoreCase(neighbor);
  }

  /** Returns the length of the most labels of {@code name} that start {@code query}, or 0. */
  private static int measureName(String query, String name) {
    int length = name.length();
    while (length > 0 && !query.regionMatches(true, 0, name, 0, length)) {
      length = name.lastIndexOf('.', length - 1);
    }
    return Math.max(0, length);
  }

  private static boolean startsWithName(String query, String name) {
    return query.regionMatches(true, 0, name, 0, name.length());
  }
}
