package io.waveline.connectors.counters;

import io.waveline.common.IpAddress;
import io.waveline.connectors.DeviceNames;
import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Maps a monitoring system's targets and ports to the devices and ifindexes of one topology. */
final class PortResolver {
  private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[(.*)]|([^:]*))(?::\\d+)?");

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
   * Returns the device that {@code target} gives by name or address, with any port, or {@link
   * Topology#NONE}.
   */
  int findDevice(String target) {
    Matcher matcher = HOST_AND_PORT.matcher(target);
    String host =
        matcher.matches() ? Objects.requireNonNullElse(matcher.group(1), matcher.group(2)) : target;
    return names
        .findName(target)
        .or(() -> names.findName(host))
        .map(topology::findDevice)
        .orElseGet(() -> findByAddress(host));
  }

  /** Returns nothing for a port without a link, or without both octet counters. */
  Optional<InterfaceCounters> toCounters(int device, PortSample sample) {
    Map<PortMetric, Double> values = sample.values();
    OptionalInt link =
        topology
            .listEgressLinks(device)
            .filter(
                port ->
                    sample
                        .port()
                        .equals(
                            sample.hasIfindex()
                                ? Integer.toUnsignedString(topology.getSourceIfindex(port))
                                : topology.getSourceInterface(port)))
            .findFirst();
    if (link.isEmpty()
        || sample.port().isEmpty()
        || !values.containsKey(PortMetric.INPUT_OCTETS)
        || !values.containsKey(PortMetric.OUTPUT_OCTETS)) {
      return Optional.empty();
    }
    ToLongFunction<PortMetric> counter =
        metric -> {
          Double value = values.get(metric);
          return value == null ? InterfaceCounters.UNAVAILABLE : new BigDecimal(value).longValue();
        };
    return Optional.of(
        new InterfaceCounters(
            topology.getSourceIfindex(link.getAsInt()),
            0,
            Math.round(values.getOrDefault(PortMetric.SPEED, 0.0)),
            InterfaceCounters.POLLED
                | (values.getOrDefault(PortMetric.UP, 1.0) == 1
                    ? InterfaceCounters.UP
                    : InterfaceCounters.ADMIN_UP),
            counter.applyAsLong(PortMetric.INPUT_OCTETS),
            (int) counter.applyAsLong(PortMetric.INPUT_PACKETS),
            (int) counter.applyAsLong(PortMetric.INPUT_DISCARDS),
            (int) counter.applyAsLong(PortMetric.INPUT_ERRORS),
            counter.applyAsLong(PortMetric.OUTPUT_OCTETS),
            (int) counter.applyAsLong(PortMetric.OUTPUT_PACKETS),
            (int) counter.applyAsLong(PortMetric.OUTPUT_DISCARDS),
            (int) counter.applyAsLong(PortMetric.OUTPUT_ERRORS)));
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
