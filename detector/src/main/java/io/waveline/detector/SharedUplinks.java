package io.waveline.detector;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the traffic between two switches that lose uplinks to different planes. It can use only
 * the uplinks to the planes that both keep, which are fewer than either has.
 */
final class SharedUplinks {
  private final Topology topology;
  private final LinkLoads loads;
  private final BitSet unavailableLinks;

  /** The switches with an unavailable uplink. */
  private final BitSet reducedSwitches = new BitSet();

  private final Map<Integer, BitSet> upperSwitchesByDevice = new HashMap<>();

  SharedUplinks(RoutingView routing, LinkLoads loads, BitSet unavailableLinks) {
    this.loads = loads;
    this.unavailableLinks = unavailableLinks;
    topology = routing.getTopology();
    unavailableLinks.stream()
        .filter(link -> !topology.isHostLink(link))
        .forEach(link -> reducedSwitches.set(topology.getSourceDevice(2 * link)));
  }

  /** Returns a sentence if such traffic can fill an uplink once {@code link} is drained. */
  Optional<String> describeOverload(int link) {
    int device = topology.getSourceDevice(2 * link);
    BitSet upperSwitches = findUpperSwitches(topology.getTargetDevice(2 * link));
    return reducedSwitches.stream()
        .filter(peer -> peer != device && topology.getTier(peer) == topology.getTier(device))
        .filter(peer -> upperSwitches.intersects(findUpperSwitches(peer)))
        .filter(peer -> canFillUplink(device, peer, link) || canFillUplink(peer, device, link))
        .mapToObj(
            peer ->
                "The traffic between %s and %s could fill the paths that both would keep."
                    .formatted(topology.getDeviceName(device), topology.getDeviceName(peer)))
        .findFirst();
  }

  private boolean canFillUplink(int device, int peer, int removedLink) {
    BitSet peerSwitches = new BitSet();
    for (int uplink : listRemainingUplinks(peer, removedLink)) {
      peerSwitches.or(findUpperSwitches(topology.getTargetDevice(uplink)));
    }
    int[] uplinks = listRemainingUplinks(device, removedLink);
    int[] sharedUplinks =
        Arrays.stream(uplinks)
            .filter(
                uplink ->
                    peerSwitches.intersects(findUpperSwitches(topology.getTargetDevice(uplink))))
            .toArray();
    if (sharedUplinks.length == uplinks.length) {
      return false;
    }
    double[] shares = loads.computeEvenShares(uplinks);
    double[] pairShares = loads.computeEvenShares(sharedUplinks);
    for (int direction = 0; direction < 2; direction++) {
      double totalGbps = loads.sumUplinkGbps(device, direction);
      double pairGbps = Math.min(totalGbps, loads.sumUplinkGbps(peer, direction ^ 1));
      for (int index = 0, sharedIndex = 0; sharedIndex < sharedUplinks.length; index++) {
        if (uplinks[index] == sharedUplinks[sharedIndex]
            && pairGbps * pairShares[sharedIndex++] + (totalGbps - pairGbps) * shares[index]
                > loads.getSpeedGbps(uplinks[index])) {
          return true;
        }
      }
    }
    return false;
  }

  private int[] listRemainingUplinks(int device, int removedLink) {
    return Arrays.stream(loads.listLinks(device, 1))
        .filter(uplink -> uplink >> 1 != removedLink && !unavailableLinks.get(uplink >> 1))
        .toArray();
  }

  private BitSet findUpperSwitches(int device) {
    return upperSwitchesByDevice.computeIfAbsent(
        device, _ -> UpDownPaths.findReachable(topology, device, unavailableLinks::get, 1));
  }
}
