package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.stream.IntStream;

/** Follows the routes backward from a switch, until it finds hosts whose traffic reaches it. */
public final class TransitSearch {
  /** A switch, and the destination classes that it forwards toward the start of the search. */
  private record Step(int device, BitSet classes) {}

  private final RoutingView routing;

  /** The switches that routed links lead to from a switch with hosts; empty until it is needed. */
  private final BitSet reachableSwitches = new BitSet();

  public TransitSearch(RoutingView routing) {
    this.routing = routing;
  }

  /** Returns whether a path between two hosts includes {@code device} at the end of the view. */
  public boolean isOnAnyPath(int device) {
    return routing.getForwarding().classes().getAttachedClasses(device).length > 0
        || isReachedByHosts(device, Topology.NONE);
  }

  /** Like {@link #isOnAnyPath}, for one direction of a link between switches. */
  public boolean isLinkOnAnyPath(int directedLink) {
    return isReachedByHosts(routing.getTopology().getTargetDevice(directedLink), directedLink);
  }

  /**
   * Returns whether known routes keep all traffic off {@code link}. A drain often withdraws one
   * end's routes only, and the other end keeps a route that no traffic reaches.
   */
  public boolean isDrained(int link) {
    Topology topology = routing.getTopology();
    if ((routing.isRouted(2 * link) && routing.isRouted(2 * link + 1))
        || routing.hasUnknownRoute(topology.getSourceDevice(2 * link))
        || routing.hasUnknownRoute(topology.getTargetDevice(2 * link))) {
      return false;
    }
    return routing.isRoutedEitherWay(link)
        ? !isLinkOnAnyPath(2 * link + (routing.isRouted(2 * link) ? 0 : 1))
        : !routing.hasAnyRoute(link);
  }

  /** The traffic must enter {@code device} by {@code lastLink}, unless that is none. */
  private boolean isReachedByHosts(int device, int lastLink) {
    Topology topology = routing.getTopology();
    DestinationClasses classes = routing.getForwarding().classes();
    BitSet allClasses = new BitSet();
    allClasses.set(0, classes.size());
    Int2ObjectMap<BitSet> visited = new Int2ObjectOpenHashMap<>();
    visited.put(device, allClasses);
    Deque<Step> steps = new ArrayDeque<>();
    for (Step step = new Step(device, allClasses); step != null; step = steps.pollLast()) {
      for (int port = 0; port < topology.getPortCount(step.device); port++) {
        int ingressLink = topology.getEgressLink(step.device, port) ^ 1;
        int neighbor = topology.getSourceDevice(ingressLink);
        boolean isExcluded =
            step.device == device && lastLink != Topology.NONE && ingressLink != lastLink;
        if (isExcluded || !routing.isRouted(ingressLink) || !isReachable(neighbor)) {
          continue;
        }
        BitSet forwarded =
            findForwardedClasses(
                routing.getForwarding(), neighbor, topology.getBundles().getLeader(ingressLink));
        forwarded.and(step.classes);
        int[] attachedClasses = classes.getAttachedClasses(neighbor);
        if (attachedClasses.length > 0) {
          Arrays.stream(attachedClasses).forEach(forwarded::clear);
          if (!forwarded.isEmpty()) {
            return true;
          }
          continue;
        }
        BitSet visitedClasses = visited.computeIfAbsent(neighbor, (int _) -> new BitSet());
        forwarded.andNot(visitedClasses);
        visitedClasses.or(forwarded);
        if (!forwarded.isEmpty()) {
          steps.addLast(new Step(neighbor, forwarded));
        }
      }
    }
    return false;
  }

  /** Spares the tables of a part of the fabric that keeps its routes while no rack uses it. */
  private boolean isReachable(int device) {
    if (reachableSwitches.isEmpty()) {
      Topology topology = routing.getTopology();
      IntArrayList pending =
          IntArrayList.toList(
              IntStream.range(0, topology.getSwitchCount())
                  .filter(
                      index ->
                          routing.getForwarding().classes().getAttachedClasses(index).length > 0));
      pending.intStream().forEach(reachableSwitches::set);
      while (!pending.isEmpty()) {
        int source = pending.popInt();
        for (int port = 0; port < topology.getPortCount(source); port++) {
          int link = topology.getEgressLink(source, port);
          int target = topology.getTargetDevice(link);
          if (!topology.isHostLink(link >> 1)
              && !reachableSwitches.get(target)
              && routing.isRouted(link)) {
            reachableSwitches.set(target);
            pending.add(target);
          }
        }
      }
    }
    return reachableSwitches.get(device);
  }

  private static BitSet findForwardedClasses(Forwarding forwarding, int device, int egressLink) {
    DeviceTable table = forwarding.tables()[device];
    int[] starts = table.runStarts;
    BitSet forwarded = new BitSet();
    for (int run = 0; run < starts.length; run++) {
      if (IntArrayList.wrap(table.timelines[run].getLatestGroup()).contains(egressLink)) {
        forwarded.set(
            starts[run], run + 1 < starts.length ? starts[run + 1] : forwarding.classes().size());
      }
    }
    return forwarded;
  }
}
