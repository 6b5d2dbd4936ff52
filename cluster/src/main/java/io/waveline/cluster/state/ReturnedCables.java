package io.waveline.cluster.state;

import io.waveline.detector.topology.CableEnds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the absent cables of drains that return on another port of their upper device. */
public final class ReturnedCables {
  private ReturnedCables() {}

  /**
   * Returns {@code renames} with one from the {@link DrainTarget#formatAbsentId} of each such
   * cable.
   *
   * @param loadTopology returns the topology at a request, because a drain stores only one port
   */
  public static Renames addRenames(
      Renames renames,
      TopologyChange change,
      List<DrainRequest> requests,
      Function<DrainRequest, Topology> loadTopology) {
    Topology current = change.current();
    Map<MaintenanceTarget, String> names = new LinkedHashMap<>(renames.newNameByTarget());
    for (DrainRequest request : requests) {
      if (request.target().findLink(change.previous()) != Topology.NONE) {
        continue;
      }
      DrainTarget target = renames.mapDevices(request.target());
      MaintenanceTarget absentId = new MaintenanceTarget(Scope.LINK, target.formatAbsentId());
      for (int link : listAddedLinks(change, target)) {
        String id = current.getLinkId(link);
        if (!names.containsKey(absentId)
            && target.withLink(id).findLink(current) == link
            && isSameCable(request.target(), loadTopology.apply(request), current, link)) {
          names.put(absentId, id);
        }
      }
    }
    return new Renames(names);
  }

  /** Returns the added links that have the id of {@code target} or end at its lower device. */
  private static int[] listAddedLinks(TopologyChange change, DrainTarget target) {
    Topology current = change.current();
    int peer = current.findDevice(target.peer());
    return IntStream.concat(
            IntStream.of(current.findLink(target.link())),
            peer == Topology.NONE
                ? IntStream.empty()
                : current.listEgressLinks(peer).map(egress -> egress >> 1))
        .filter(
            link -> link != Topology.NONE && change.getReversal().mapCable(link) == Topology.NONE)
        .distinct()
        .toArray();
  }

  /**
   * Returns whether {@code link} has the id or a port of {@code target}, and was not another cable
   * in {@code past}.
   */
  private static boolean isSameCable(
      DrainTarget target, Topology past, Topology current, int link) {
    int device = past.findDevice(target.device());
    int egress =
        device == Topology.NONE ? Topology.NONE : past.findEgressLink(device, target.ifindex());
    int pastLink = egress == Topology.NONE ? Topology.NONE : egress >> 1;
    int formerLink =
        new TopologyChange(/* previous= */ current, /* current= */ past).mapCable(link);
    if (formerLink != Topology.NONE) {
      return formerLink == pastLink;
    }
    return current.getLinkId(link).equals(target.link())
        || (pastLink != Topology.NONE
            && CableEnds.of(past, pastLink).sharesPort(CableEnds.of(current, link)));
  }
}
