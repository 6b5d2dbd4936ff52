package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.waveline.drain.state.Drain;
import io.waveline.fabric.Topology;
import io.waveline.server.views.FabricViews.LinkView;
import org.jspecify.annotations.Nullable;

/** A drain with the present id and the ports of its link, unless that has left the inventory. */
public record DrainView(@JsonUnwrapped Drain drain, @Nullable LinkView location) {
  public static DrainView of(Drain drain, Topology topology) {
    int link = drain.target().findLink(topology);
    return new DrainView(
        drain.withLink(drain.target().findLinkId(topology)),
        link == Topology.NONE ? null : FabricViews.describeLink(topology, link, null));
  }
}
