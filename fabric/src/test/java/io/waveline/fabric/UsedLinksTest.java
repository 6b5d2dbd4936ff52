package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.DestinationClasses;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

final class UsedLinksTest {
  @Test
  void switchWithRoutesIsOnAPathOnlyIfARackUsesIt() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    fabric.addRoute(1, "t1", "0.0.0.0/0", 11);
    int spine = fabric.topology.findDevice("s2");
    assertThat(fabric.createView().isOnAnyPath(spine)).isTrue();

    fabric.addRoute(1, "t2", "0.0.0.0/0", 11);

    assertThat(fabric.createView().isOnAnyPath(spine)).isFalse();
  }

  @Test
  void routedLinkIsOnAPathOnlyIfTrafficForItsDestinationsReachesIt() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    int downlink = fabric.topology.findIngressLink(fabric.topology.findDevice("t2"), 12);
    assertThat(fabric.createView().isLinkOnAnyPath(downlink)).isTrue();

    fabric.addRoute(1, "t1", "0.0.0.0/0", 11);

    assertThat(fabric.createView().isRouted(downlink)).isTrue();
    assertThat(fabric.createView().isLinkOnAnyPath(downlink)).isFalse();
  }

  @Test
  void matchesASearchForEachDestinationOnRandomFabrics() {
    int unusedRoutedLinkCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
      RoutingView view = fabric.createView(0, RandomFabric.END_MS);
      DestinationClasses classes = view.getForwarding().classes();
      BitSet expectedLinks = new BitSet();
      for (int destination = 0; destination < classes.size(); destination++) {
        for (int device = 0; device < fabric.topology.getSwitchCount(); device++) {
          if (classes.getAttachedClasses(device).length > 0) {
            followRoutes(view, device, destination, new BitSet(), expectedLinks);
          }
        }
      }
      for (int link = 2 * fabric.topology.getHostLinkCount();
          link < fabric.topology.getDirectedLinkCount();
          link++) {
        assertThat(view.isLinkOnAnyPath(link))
            .as("seed %d, directed link %d", seed, link)
            .isEqualTo(expectedLinks.get(link));
        unusedRoutedLinkCount += view.isRouted(link) && !expectedLinks.get(link) ? 1 : 0;
      }
    }
    assertThat(unusedRoutedLinkCount).isGreaterThan(100);
  }

  @Test
  void laterViewOfOneHistoryFollowsARouteChange() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    fabric.addRoute(500, "t1", "0.0.0.0/0", 11);
    RoutingHistory history = fabric.createHistory();
    int uplink = fabric.getUpwardLink("t1-s2");

    assertThat(history.getView(fabric.topology, 0, 400).isLinkOnAnyPath(uplink)).isTrue();
    assertThat(history.getView(fabric.topology, 0, 600).isLinkOnAnyPath(uplink)).isFalse();
  }

  private static void followRoutes(
      RoutingView view, int device, int destination, BitSet visitedDevices, BitSet links) {
    if (visitedDevices.get(device)
        || view.getTopology().isHost(device)
        || view.getForwarding().classes().isAttached(destination, device)) {
      return;
    }
    visitedDevices.set(device);
    for (int link :
        view.getForwarding().tables()[device].getTimeline(destination).getLatestGroup()) {
      if (link >= 0) {
        links.set(link);
        followRoutes(
            view, view.getTopology().getTargetDevice(link), destination, visitedDevices, links);
      }
    }
  }
}
