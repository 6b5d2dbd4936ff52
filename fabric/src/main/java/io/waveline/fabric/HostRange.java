package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** The addresses from {@code first} to {@code last}, whose longest match is device {@code host}. */
public record HostRange(IpAddress first, IpAddress last, int host) {
  /**
   * Returns disjoint ranges, each of which is a prefix, in the order of {@link
   * Prefix#compareAddresses}.
   */
  public static List<HostRange> listRanges(Topology topology) {
    return listRanges(topology, Set.of());
  }

  /** Returns those of {@link #listRanges} that belong to device {@code host}. */
  public static List<HostRange> listRangesOfHost(Topology topology, int host) {
    List<Prefix> prefixes = topology.listPrefixes(host);
    return prefixes.stream().allMatch(Prefix::isSingleAddress)
        ? prefixes.stream()
            .map(prefix -> new HostRange(prefix.address(), prefix.address(), host))
            .toList()
        : listRanges(topology).stream().filter(range -> range.host == host).toList();
  }

  private static List<HostRange> listRanges(Topology topology, Set<Prefix> dividingPrefixes) {
    List<HostRange> nested = new ArrayList<>();
    for (Prefix prefix : dividingPrefixes) {
      nested.add(
          new HostRange(
              prefix.address(), prefix.getLastAddress(), topology.findHost(prefix.address())));
    }
    for (int host = topology.getSwitchCount(); host < topology.getDeviceCount(); host++) {
      for (Prefix prefix : topology.listPrefixes(host)) {
        nested.add(new HostRange(prefix.address(), prefix.getLastAddress(), host));
      }
    }
    nested.sort(
        Comparator.comparing(HostRange::first, Prefix::compareAddresses)
            .thenComparing(HostRange::last, Comparator.reverseOrder()));
    List<HostRange> ranges = new ArrayList<>(nested.size());
    // The disjoint parts that a later prefix may still split, with the lowest on top.
    Deque<HostRange> pending = new ArrayDeque<>();
    for (HostRange inner : nested) {
      while (!pending.isEmpty()
          && Prefix.compareAddresses(pending.getFirst().last, inner.first) < 0) {
        pending.pop().addAlignedParts(ranges);
      }
      if (!pending.isEmpty()) {
        HostRange outer = pending.pop();
        if (!outer.first.equals(inner.first)) {
          new HostRange(outer.first, getPredecessor(inner.first), outer.host)
              .addAlignedParts(ranges);
        }
        if (!outer.last.equals(inner.last)) {
          pending.push(new HostRange(getSuccessor(inner.last), outer.last, outer.host));
        }
      }
      pending.push(inner);
    }
    pending.forEach(range -> range.addAlignedParts(ranges));
    return ranges;
  }

  /**
   * Returns the addresses by which the fabric routes to this range: the host's VTEP, or else its
   * own.
   */
  public HostRange toRoutedRange(Topology topology) {
    IpAddress vtep = topology.getDevice(topology.getAttachedSwitch(host)).getVtepAddress();
    return vtep == null ? this : new HostRange(vtep, vtep, host);
  }

  /**
   * Returns the ranges in the order of their {@link #toRoutedRange routed} addresses. Those of one
   * VTEP are grouped by their switches, with multihomed hosts first.
   */
  public static List<HostRange> listInRoutedOrder(Topology topology) {
    return listInRoutedOrder(topology, Set.of());
  }

  /** Also divides the ranges at {@code dividingPrefixes}, which must pass {@link #dividesHost}. */
  public static List<HostRange> listInRoutedOrder(Topology topology, Set<Prefix> dividingPrefixes) {
    List<HostRange> ranges = listRanges(topology, dividingPrefixes);
    if (topology.hasVteps()) {
      ranges.sort(
          Comparator.comparing(
                  (HostRange range) -> range.toRoutedRange(topology).first,
                  Prefix::compareAddresses)
              .thenComparingInt(range -> -topology.getAttachmentGroup(range.host)));
    }
    return ranges;
  }

  /** Returns whether a route to {@code prefix} applies to only a part of a host's prefix. */
  public static boolean dividesHost(Topology topology, Prefix prefix) {
    int host = topology.findHost(prefix.address());
    return host != Topology.NONE
        && topology.getDevice(topology.getAttachedSwitch(host)).getVtepAddress() == null
        && topology.listPrefixes(host).stream()
            .filter(own -> own.contains(prefix.address()))
            .allMatch(own -> own.length() < prefix.length());
  }

  /** Returns the largest prefix that starts at {@code first} and ends within this range. */
  public Prefix findFirstPrefix() {
    Prefix prefix =
        Prefix.containing(first, first.isIpv4() ? countCommonBits() - 96 : countCommonBits());
    while (!prefix.address().equals(first) || prefix.getLastAddress().compareTo(last) > 0) {
      prefix = Prefix.containing(first, prefix.length() + 1);
    }
    return prefix;
  }

  private int countCommonBits() {
    return first.high() != last.high()
        ? Long.numberOfLeadingZeros(first.high() ^ last.high())
        : Long.SIZE + Long.numberOfLeadingZeros(first.low() ^ last.low());
  }

  private void addAlignedParts(List<HostRange> ranges) {
    IpAddress end = findFirstPrefix().getLastAddress();
    ranges.add(new HostRange(first, end, host));
    if (!end.equals(last)) {
      new HostRange(getSuccessor(end), last, host).addAlignedParts(ranges);
    }
  }

  private static IpAddress getPredecessor(IpAddress address) {
    return new IpAddress(address.high() - (address.low() == 0 ? 1 : 0), address.low() - 1);
  }

  private static IpAddress getSuccessor(IpAddress address) {
    return new IpAddress(address.high() + (address.low() == -1 ? 1 : 0), address.low() + 1);
  }
}
