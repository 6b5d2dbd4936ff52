package io.waveline.connectors.counters;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.waveline.common.IpAddress;
import io.waveline.connectors.DeviceNames;
import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps a monitoring system's targets and ports to the devices and ifindexes of one topology. */
final class PortResolver {
  private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[(.*)]|([^:]*))(?::\\d+)?");
  private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);

  /**
   * The device of a target.
   *
   * @param host the target's host name or address, in lower case
   * @param isExact whether that is the device's whole name or its address
   */
  record Match(int device, String host, boolean isExact) {}

  private final Topology topology;
  private final DeviceNames names;

  PortResolver(Topology topology) {
    this.topology = topology;
    names =
        new DeviceNames(
            IntStream.range(0, topology.getDeviceCount())
                .mapToObj(topology::getDeviceName)
                .toList());
  }

  Topology getTopology() {
    return topology;
  }

  /**
   * Returns the device that {@code target} gives by name or address, with any port, if that device
   * has an address.
   */
  Optional<Match> findDevice(String target) {
    Matcher matcher = HOST_AND_PORT.matcher(target);
    String host =
        matcher.matches() ? Objects.requireNonNullElse(matcher.group(1), matcher.group(2)) : target;
    Optional<String> name = names.findName(target).or(() -> names.findName(host));
    int device = name.map(topology::findDevice).orElseGet(() -> findByAddress(host));
    if (device == Topology.NONE || topology.getDevice(device).address() == null) {
      return Optional.empty();
    }
    boolean isExact =
        name.map(found -> found.equalsIgnoreCase(target) || found.equalsIgnoreCase(host))
            .orElse(true);
    return Optional.of(new Match(device, host.toLowerCase(Locale.ROOT), isExact));
  }

  /**
   * Returns the directed link that leaves {@code device} by the port of {@code sample}. An import
   * numbers the ports of hosts arbitrarily, so a host's named port matches only by its name.
   *
   * @param warnings receives the reason if the port is ambiguous
   */
  OptionalInt findPort(int device, PortSample sample, Consumer<String> warnings) {
    boolean isHost = topology.getDevice(device).isHost();
    int[] links =
        topology
            .listEgressLinks(device)
            .filter(
                link -> {
                  String name = topology.getSourceInterface(link);
                  return (!name.isEmpty() && name.equals(sample.name()))
                      || ((name.isEmpty() || !isHost)
                          && formatIfindex(link).equals(sample.ifindex()));
                })
            .toArray();
    boolean matchesByIfindex = !isHost && !sample.ifindex().isEmpty();
    if (matchesByIfindex && Arrays.stream(links).noneMatch(link -> hasSimilarName(link, sample))) {
      // An abbreviation never selects a link, but it can contradict the sample's ifindex.
      links =
          IntStream.concat(
                  Arrays.stream(links),
                  topology.listEgressLinks(device).filter(link -> hasSimilarName(link, sample)))
              .toArray();
    }
    if (links.length == 0) {
      return OptionalInt.empty();
    }
    String ifindex = formatIfindex(links[0]);
    String conflict;
    if (matchesByIfindex
        && Arrays.stream(links).anyMatch(link -> !formatIfindex(link).equals(sample.ifindex()))) {
      conflict = "links.csv gives it another ifindex than " + sample.ifindex();
    } else if (links.length > 1) {
      conflict = "it has " + links.length + " links in links.csv";
    } else if (isHost
        && topology
                .listEgressLinks(device)
                .filter(link -> formatIfindex(link).equals(ifindex))
                .count()
            > 1) {
      // The cluster identifies a port by its ifindex.
      conflict =
          "links.csv gives ifindex %s to several ports of the host; give each its own"
              .formatted(ifindex);
    } else {
      return OptionalInt.of(links[0]);
    }
    warnings.accept(
        "port '%s' of target '%s' is left out: %s"
            .formatted(
                sample.name().isEmpty() ? sample.ifindex() : sample.name(),
                sample.target(),
                conflict));
    return OptionalInt.empty();
  }

  InterfaceCounters toCounters(int port, PortSample sample) {
    Map<PortMetric, Double> values = sample.values();
    ToLongFunction<PortMetric> counter = metric -> toCounter(values.get(metric));
    return new InterfaceCounters(
        topology.getSourceIfindex(port),
        0,
        Math.round(values.getOrDefault(PortMetric.SPEED, 0.0)),
        InterfaceCounters.POLLED
            | (sample.hasDamageCounter() ? 0 : InterfaceCounters.UNCLASSIFIED_ERRORS)
            | (values.getOrDefault(PortMetric.UP, 1.0) == 1
                ? InterfaceCounters.UP
                : InterfaceCounters.ADMIN_UP),
        counter.applyAsLong(PortMetric.INPUT_OCTETS),
        (int) counter.applyAsLong(PortMetric.INPUT_PACKETS),
        (int) counter.applyAsLong(PortMetric.INPUT_DISCARDS),
        (int) toCounter(sample.findErrorCount()),
        counter.applyAsLong(PortMetric.OUTPUT_OCTETS),
        (int) counter.applyAsLong(PortMetric.OUTPUT_PACKETS),
        (int) counter.applyAsLong(PortMetric.OUTPUT_DISCARDS),
        (int) counter.applyAsLong(PortMetric.OUTPUT_ERRORS));
  }

  private static long toCounter(@Nullable Double value) {
    return value == null ? InterfaceCounters.UNAVAILABLE : new BigDecimal(value).longValue();
  }

  /** Returns whether the names are equal, or one abbreviates the other, as Et1 does Ethernet1. */
  private boolean hasSimilarName(int link, PortSample sample) {
    String name = topology.getSourceInterface(link);
    int prefixLength = Strings.commonPrefix(name, sample.name()).length();
    String suffix = name.substring(prefixLength);
    String sampleSuffix = sample.name().substring(prefixLength);
    return prefixLength > 0
        && (suffix.equals(sampleSuffix)
            || (LETTERS.matchesAllOf(name.substring(0, prefixLength))
                && (LETTERS.trimLeadingFrom(suffix).equals(sampleSuffix)
                    || LETTERS.trimLeadingFrom(sampleSuffix).equals(suffix))));
  }

  private String formatIfindex(int link) {
    return Integer.toUnsignedString(topology.getSourceIfindex(link));
  }

  /**
   * An address within a host's prefix is a pod's or a VM's, whose interfaces are not the host's.
   */
  private int findByAddress(String text) {
    try {
      IpAddress address = IpAddress.parse(text);
      int device = topology.findSwitch(address);
      int host = topology.findHost(address);
      return device == Topology.NONE
              && host != Topology.NONE
              && topology.listPrefixes(host).contains(Prefix.ofAddress(address))
          ? host
          : device;
    } catch (IllegalArgumentException _) {
      return Topology.NONE;
    }
  }
}
