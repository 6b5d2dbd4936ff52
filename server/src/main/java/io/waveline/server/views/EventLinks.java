package io.waveline.server.views;

import io.waveline.cluster.state.ArchivePage.StoredTopology;
import io.waveline.cluster.state.Renames;
import io.waveline.common.ContentHash;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.FeedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives the links of events of other times the ids that their cables have in one topology. */
final class EventLinks {
  private final NodeAccess node;
  private final Topology topology;
  private final Map<Long, StoredTopology> versionByStartMs = new HashMap<>();
  private final Map<ContentHash, Renames> renamesByVersion = new HashMap<>();

  EventLinks(NodeAccess node, Topology topology) {
    this.node = node;
    this.topology = topology;
  }

  List<String> listLinkIds(FeedEvent event) {
    StoredTopology version =
        versionByStartMs.computeIfAbsent(event.window().startMs(), node::getNearestTopologyVersion);
    Renames renames = renamesByVersion.computeIfAbsent(version.hash(), _ -> findRenames(version));
    return EventViews.listLinkIds(event).stream().map(renames::mapLink).toList();
  }

  private Renames findRenames(StoredTopology version) {
    Topology source = node.loadTopology(version);
    return source.equals(topology)
        ? Renames.NONE
        : Renames.compareTopologies(source, topology)
            .withAbsentCables(new TopologyChange(source, topology), Set.of());
  }
}
