package io.waveline.server.views;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Resolves a host as an application names it: a domain name or an address, alone, with a port or in
 * a URL. Only the inventory is used, never DNS.
 */
public final class HostNames {
  private static final Pattern AUTHORITY =
      Pattern.compile(
          "(?:[\\w+.-]+://(?:[^/?#@]*@)?)?(?:\\[(?<ipv6>[^\\]]+)]|(?<host>[^\\s:/?#]+?)\\.?)(?::\\d{1,5})?(?<path>[/?#].*)?");

  private HostNames() {}

  /**
   * Returns the devices that {@code text} names. There are several if it is a short name that the
   * inventory has in several domains.
   */
  public static int[] findDevices(Topology topology, String text) {
    String host = parseHost(text.strip());
    Optional<Prefix> address = FabricSearch.parsePrefix(host);
    if (address.isPresent()) {
      return host.contains("/") ? new int[0] : findByAddress(topology, address.get());
    }
    int[] devices = filterByName(topology, host::equalsIgnoreCase);
    if (devices.length == 0) {
      String labels = host + ".";
      devices =
          filterByName(topology, name -> name.regionMatches(true, 0, labels, 0, labels.length()));
    }
    return devices.length > 0 ? devices : findByLeadingLabels(topology, host);
  }

  /** Returns the address in {@code text}, unless it has a name. */
  static Optional<IpAddress> parseAddress(String text) {
    return FabricSearch.parsePrefix(parseHost(text.strip())).map(Prefix::address);
  }

  private static String parseHost(String text) {
    Matcher authority = AUTHORITY.matcher(text);
    if (!authority.matches() || (authority.group("path") != null && !text.contains("://"))) {
      return text;
    }
    return authority.group(authority.group("ipv6") != null ? "ipv6" : "host");
  }

  private static int[] findByAddress(Topology topology, Prefix address) {
    int host = topology.findHost(address.address());
    return IntStream.range(0, topology.getDeviceCount())
        .filter(
            device ->
                device == host
                    || (!topology.isHost(device)
                        && address.address().equals(topology.getDevice(device).address())))
        .toArray();
  }

  /** Returns the devices with the longest name that is {@code host} without its last labels. */
  private static int[] findByLeadingLabels(Topology topology, String host) {
    int[] devices =
        filterByName(
            topology,
            name ->
                host.regionMatches(true, 0, name, 0, name.length())
                    && host.startsWith(".", name.length()));
    int maxLength =
        IntStream.of(devices)
            .map(device -> topology.getDeviceName(device).length())
            .max()
            .orElse(0);
    return IntStream.of(devices)
        .filter(device -> topology.getDeviceName(device).length() == maxLength)
        .toArray();
  }

  private static int[] filterByName(Topology topology, Predicate<String> predicate) {
    return IntStream.range(0, topology.getDeviceCount())
        .filter(device -> predicate.test(topology.getDeviceName(device)))
        .toArray();
  }
}
