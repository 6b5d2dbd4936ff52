package io.waveline.cluster.simulation;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares the ordered next hops of each switch toward each host, wherever they are known. */
final class KnownRoutesCheck {
  private KnownRoutesCheck() {}

  static void compareRoutes(RoutingView logged, RoutingView expected) {
    Topology topology = expected.getTopology();
    for (int host = topology.getSwitchCount(); host < topology.getDeviceCount(); host++) {
      IpAddress destination = topology.getDevice(host).address();
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        GroupTimeline loggedGroups = getTimeline(logged, device, destination);
        GroupTimeline expectedGroups = getTimeline(expected, device, destination);
        for (long timeMs : listVersionStartsMs(expected, loggedGroups, expectedGroups)) {
          List<Integer> loggedLinks = listLinks(loggedGroups, timeMs);
          List<Integer> expectedLinks = listLinks(expectedGroups, timeMs);
          Invariant.P2_KNOWN_ROUTES_ARE_CURRENT.require(
              loggedGroups.isUnknownWithin(timeMs, timeMs) || loggedLinks.equals(expectedLinks),
              "at %d ms, %s routes %s over the directed links %s, expected %s",
              SimulatedCluster.toRunTimeMs(timeMs),
              topology.getDevice(device).name(),
              destination,
              loggedLinks,
              expectedLinks);
        }
      }
    }
  }

  private static GroupTimeline getTimeline(RoutingView routing, int device, IpAddress destination) {
    Forwarding forwarding = routing.getForwarding();
    int destinationClass = (int) (forwarding.classes().getLocation(destination) >>> 32);
    return forwarding.tables()[device].getTimeline(destinationClass);
  }

  private static long[] listVersionStartsMs(RoutingView view, GroupTimeline... timelines) {
    return LongStream.concat(
            LongStream.of(view.getFromMs()),
            Stream.of(timelines).flatMapToLong(timeline -> Arrays.stream(timeline.changeTimesMs)))
        .filter(timeMs -> view.coversSpan(timeMs, timeMs))
        .toArray();
  }

  private static List<Integer> listLinks(GroupTimeline timeline, long timeMs) {
    List<Integer> links = new ArrayList<>();
    timeline.spreadProbability(1, timeMs, timeMs, (link, _) -> links.add(link));
    return links;
  }
}
