package io.waveline.connectors.inventory;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Selects the addresses of a device that can appear in flow records. */
final class Addresses {
  private static final Prefix RESERVED_PREFIX = Prefix.parse("240.0.0.0/4");

  private Addresses() {}

  /** Removes prefix lengths, loopback and link-local addresses, and repeats. IPv4 comes first. */
  static List<String> listRoutable(Stream<String> addresses) {
    return addresses
        .flatMap(text -> parseAddress(text).stream())
        .filter(
            address ->
                !address.isLinkLocalAddress()
                    && !address.isLoopbackAddress()
                    && !address.isAnyLocalAddress())
        .map(IpAddress::of)
        .distinct()
        .sorted(Comparator.comparing(address -> !address.isIpv4()))
        .map(IpAddress::toString)
        .toList();
  }

  /**
   * Returns whether {@code address} is in the reserved 240.0.0.0/4. SONiC gives one of these to
   * docker0, and announces it while its management port is down.
   */
  static boolean isReserved(String address) {
    return RESERVED_PREFIX.contains(IpAddress.parse(address));
  }

  /** An LLDP management address may be of any family, such as a MAC address. */
  private static Optional<InetAddress> parseAddress(String text) {
    try {
      return Optional.of(IpAddress.parse(text.replaceFirst("/\\d+$", "")).toInetAddress());
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
