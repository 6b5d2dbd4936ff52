package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.TransitSearch;
import org.junit.jupiter.api.Test;

final class TransitSearchTest {
  @Test
  void switchWithRoutesIsOnAPathOnlyIfARackUsesIt() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    fabric.addRoute(1, "t1", "0.0.0.0/0", 11);
    int spine = fabric.topology.findDevice("s2");
    assertThat(new TransitSearch(fabric.createView()).isOnAnyPath(spine)).isTrue();

    fabric.addRoute(1, "t2", "0.0.0.0/0", 11);

    assertThat(new TransitSearch(fabric.createView()).isOnAnyPath(spine)).isFalse();
  }

  @Test
  void routedLinkIsOnAPathOnlyIfTrafficForItsDestinationsReachesIt() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    int downlink = fabric.topology.findIngressLink(fabric.topology.findDevice("t2"), 12);
    assertThat(new TransitSearch(fabric.createView()).isLinkOnAnyPath(downlink)).isTrue();

    fabric.addRoute(1, "t1", "0.0.0.0/0", 11);

    assertThat(fabric.createView().isRouted(downlink)).isTrue();
    assertThat(new TransitSearch(fabric.createView()).isLinkOnAnyPath(downlink)).isFalse();
  }
}
