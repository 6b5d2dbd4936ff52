package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.List;

/** The addresses and prefixes of all hosts, in columns. */
final class HostPrefixes {
  /** Host h has the prefixes from offsets[h] up to offsets[h + 1]. */
  private final int[] offsets;

  private final long[] addressHalves;
  private final short[] lengths;
  private final boolean hasOneAddressPerHost;

  HostPrefixes(List<Device> hosts) {
    int prefixCount = hosts.stream().mapToInt(host -> host.prefixes().size()).sum();
    offsets = new int[hosts.size() + 1];
    addressHalves = new long[2 * prefixCount];
    lengths = new short[prefixCount];
    boolean hasOnlyAddresses = true;
    int index = 0;
    for (int host = 0; host < hosts.size(); host++) {
      for (Prefix prefix : hosts.get(host).prefixes()) {
        addressHalves[2 * index] = prefix.address().high();
        addressHalves[2 * index + 1] = prefix.address().low();
        lengths[index++] = (short) prefix.length();
        hasOnlyAddresses &= prefix.isSingleAddress();
      }
      offsets[host + 1] = index;
    }
    hasOneAddressPerHost = hasOnlyAddresses && prefixCount == hosts.size();
  }

  boolean hasOneAddressPerHost() {
    return hasOneAddressPerHost;
  }

  List<Prefix> listPrefixes(int host) {
    Prefix[] prefixes = new Prefix[offsets[host + 1] - offsets[host]];
    for (int index = offsets[host]; index < offsets[host + 1]; index++) {
      prefixes[index - offsets[host]] =
          new Prefix(
              new IpAddress(addressHalves[2 * index], addressHalves[2 * index + 1]),
              lengths[index]);
    }
    return List.of(prefixes);
  }
}
