package io.waveline.server.views;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds devices and links by a part of a name or an address, a prefix, a port or one of the {@link
 * HostNames}, in any case; exact matches first.
 */
public final class FabricSearch {
  private final Topology topology;
  private final String query;
  private final BitSet exactDevices = new BitSet();
  private final BitSet matchingDevices = new BitSet();

  public FabricSearch(Topology topology, String text) {
    this.topology = topology;
    query = text.strip().toLowerCase(Locale.ROOT);
    Optional<Prefix> prefix = parsePrefix(query);
    for (int device = 0; prefix.isPresent() && device < topology.getDeviceCount(); device++) {
      matchingDevices.set(device, hasAddressIn(device, prefix.get()));
    }
    prefix
        .map(range -> topology.findHost(range.address()))
        .filter(host -> host != Topology.NONE)
        .ifPresent(matchingDevices::set);
    exactDevices.or(matchingDevices);

    boolean isAddressPart = exactDevices.isEmpty() && query.matches("[0-9a-f]*[.:][0-9a-f.:]*");
    for (int device = 0; device < topology.getDeviceCount(); device++) {
      String name = topology.getDeviceName(device);
      if (containsQuery(name)
          || (isAddressPart
              && listPrefixes(device).stream()
                  .anyMatch(own -> own.formatCompactly().contains(query)))) {
        matchingDevices.set(device);
      }
      if (name.equalsIgnoreCase(query)) {
        exactDevices.set(device);
      }
    }
    // "tor3:7" is a port of tor3 if it has one, and otherwise a TCP port.
    if (exactDevices.isEmpty() && PortSearch.findLinks(topology, query).findAny().isEmpty()) {
      IntStream.of(HostNames.findDevices(topology, query)).forEach(exactDevices::set);
    }
  }

  public IntStream findDevices() {
    return IntStream.concat(exactDevices.stream(), matchingDevices.stream()).distinct();
  }

  public IntStream findLinks() {
    IntStream exactMatches =
        IntStream.concat(
            filterLinks(link -> topology.getLinkId(link).equalsIgnoreCase(query)),
            exactDevices.stream().flatMap(device -> topology.listLinks(device)));
    return IntStream.concat(
            IntStream.concat(exactMatches, PortSearch.findLinks(topology, query)),
            filterLinks(
                link ->
                    matchesEnd(2 * link)
                        || matchesEnd(2 * link + 1)
                        || containsQuery(topology.getLinkId(link))))
        .distinct();
  }

  private IntStream filterLinks(IntPredicate predicate) {
    return IntStream.range(0, topology.getLinkCount()).filter(predicate);
  }

  private boolean matchesEnd(int directedLink) {
    return matchingDevices.get(topology.getSourceDevice(directedLink))
        || containsQuery(topology.getSourceInterface(directedLink));
  }

  private boolean containsQuery(String text) {
    return text.toLowerCase(Locale.ROOT).contains(query);
  }

  private boolean hasAddressIn(int device, Prefix prefix) {
    return listPrefixes(device).stream()
        .anyMatch(own -> own.length() >= prefix.length() && prefix.contains(own.address()));
  }

  private List<Prefix> listPrefixes(int device) {
    return topology.isHost(device)
        ? topology.listPrefixes(device)
        : Stream.ofNullable(topology.getDevice(device).address()).map(Prefix::ofAddress).toList();
  }

  static Optional<Prefix> parsePrefix(String text) {
    try {
      return Optional.of(Prefix.parseCompactForm(text));
    } catch (IllegalArgumentException notAPrefix) {
      return Optional.empty();
    }
  }
}
