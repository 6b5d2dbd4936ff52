package io.waveline.detector;

import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.links.FetchedLinks;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.PrepareReply;
import io.waveline.detector.observation.Capacities;
import io.waveline.fabric.Topology;
import java.util.List;

/**
 * The localizer's rows of a window, and what it has estimated from the sampled ones.
 *
 * @param capacities those of {@link Capacities#sampleBaselines}
 */
record FetchedView(FetchedLinks links, NullModel model, Capacities capacities) {
  static FetchedView create(
      WindowScope scope, CountedWindow counted, List<LinkReply> countReplies) {
    Topology topology = counted.getTopology();
    PrepareReply prepared = counted.prepared().links();
    FetchedLinks links =
        scope.createTables(
            topology,
            counted.links().hasOpaqueFlows(),
            counted.query().traceSample(),
            countReplies);
    return new FetchedView(
        links,
        new NullModel(
            topology, scope.getState().rates(), links.getBaselines(), prepared.excesses()),
        Capacities.sampleBaselines(topology, links.getBaselines(), prepared.overloadedLinks()));
  }

  LinkRequest.ViewParameters createParameters() {
    return new LinkRequest.ViewParameters(model, capacities);
  }
}
