package io.waveline.server.views;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A host at one end of the paths, and those of its addresses that a request means. */
public record PathEnd(int host, List<HostRange> ranges) {
  /** Resolves {@code text}, the value of {@code parameter}. A name stands for all addresses. */
  public static PathEnd resolveHost(Topology topology, String parameter, String text) {
    int named = topology.findDevice(text);
    int[] devices =
        named == Topology.NONE ? HostNames.findDevices(topology, text) : new int[] {named};
    int[] hosts = IntStream.of(devices).filter(topology::isHost).toArray();
    if (hosts.length != 1) {
      throw new InvalidInputException(
          "%s must be the name or address of one host in the topology, got '%s'%s"
              .formatted(parameter, text, describeMatches(topology, devices)));
    }
    requireOwnAddress(topology, parameter, hosts[0]);
    Optional<IpAddress> address =
        named == Topology.NONE ? HostNames.parseAddress(text) : Optional.empty();
    return new PathEnd(
        hosts[0],
        address
            .map(single -> List.of(new HostRange(single, single, hosts[0])))
            .orElseGet(() -> HostRange.listRangesOfHost(topology, hosts[0])));
  }

  /** Returns an address of {@code host}, which the value of {@code parameter} names. */
  public static IpAddress requireOwnAddress(Topology topology, String parameter, int host) {
    IpAddress address = topology.findOwnAddress(host);
    if (address == null) {
      throw new InvalidInputException(
          "%s '%s' has no address, because longer prefixes of other hosts contain all of them"
              .formatted(parameter, topology.getDeviceName(host)));
    }
    return address;
  }

  /** Returns the ranges of the families that {@code peer} has too, or all if there is none. */
  List<HostRange> listRangesFor(PathEnd peer) {
    List<HostRange> reachable =
        ranges.stream()
            .filter(
                own ->
                    peer.ranges.stream()
                        .anyMatch(other -> other.first().isIpv4() == own.first().isIpv4()))
            .toList();
    return reachable.isEmpty() ? ranges : reachable;
  }

  private static String describeMatches(Topology topology, int[] devices) {
    if (devices.length == 0) {
      return "";
    }
    return devices.length == 1
        ? ", which is a switch"
        : IntStream.of(devices)
            .limit(5)
            .mapToObj(topology::getDeviceName)
            .collect(Collectors.joining(", ", ", which matches ", ""));
  }
}
