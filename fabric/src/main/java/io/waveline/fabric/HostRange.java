package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** The addresses from {@code first} to {@code last}, whose longest match is device {@code host}. */
public record HostRange(IpAddress first, IpAddress last, int host) {
  /** Returns disjoint ranges in the order of {@link Prefix#compareAddresses}. */
  public static List<HostRange> listRanges(Topology topology) {
    List<HostRange> nested = new ArrayList<>();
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
        ranges.add(pending.pop());
      }
      if (!pending.isEmpty()) {
        HostRange outer = pending.pop();
        if (!outer.first.equals(inner.first)) {
          ranges.add(new HostRange(outer.first, getPredecessor(inner.first), outer.host));
        }
        if (!outer.last.equals(inner.last)) {
          pending.push(new HostRange(getSuccessor(inner.last), outer.last, outer.host));
        }
      }
      pending.push(inner);
    }
    ranges.addAll(pending);
    return ranges;
  }

  /** Returns the fewest prefixes that make up this range, in ascending order. */
  public List<Prefix> listPrefixes() {
    List<Prefix> prefixes = new ArrayList<>(1);
    for (IpAddress start = first; ; start = getSuccessor(prefixes.getLast().getLastAddress())) {
      Prefix prefix = Prefix.ofAddress(start);
      while (prefix.length() > 0) {
        Prefix wider = Prefix.containing(start, prefix.length() - 1);
        if (!wider.address().equals(start) || wider.getLastAddress().compareTo(last) > 0) {
          break;
        }
        prefix = wider;
      }
      prefixes.add(prefix);
      if (prefix.getLastAddress().equals(last)) {
        return prefixes;
      }
    }
  }

  private static IpAddress getPredecessor(IpAddress address) {
    return new IpAddress(address.high() - (address.low() == 0 ? 1 : 0), address.low() - 1);
  }

  private static IpAddress getSuccessor(IpAddress address) {
    return new IpAddress(address.high() + (address.low() == -1 ? 1 : 0), address.low() + 1);
  }
}
