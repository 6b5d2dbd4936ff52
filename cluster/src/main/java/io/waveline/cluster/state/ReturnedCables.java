package io.waveline.cluster.state;

import io.waveline.detector.topology.CableEnds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import java.util.Iterator;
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
   * @param loadTopologies returns the topology at a request and the later ones, because a drain
   *     stores only one port, as it was at the request
   */
  public static Renames addRenames(
      Renames renames,
      TopologyChange change,
      List<DrainRequest> requests,
      Function<DrainRequest, Iterator<Topology>> loadTopologies) {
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
            && isSameCable(request.target(), loadTopologies.apply(request), current, link)) {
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
   * Returns whether {@code link} has the id of {@code target} or a port that it has had, and was
   * not another cable in the first of {@code topologies}.
   */
  private static boolean isSameCable(
      DrainTarget target, Iterator<Topology> topologies, Topology current, int link) {
    Topology past = topologies.next();
    int device = past.findDevice(target.device());
    int egress =
        device == Topology.NONE ? Topology.NONE : past.findEgressLink(device, target.ifindex());
    int pastLink = egress == Topology.NONE ? Topology.NONE : egress >> 1;
    int formerLink =
        new TopologyChange(/* previous= */ current, /* current= */ past).mapCable(link);
    if (formerLink != Topology.NONE) {
      return formerLink == pastLink;
    }
    CableEnds ends = CableEnds.of(current, link);
    boolean isSame =
        current.getLinkId(link).equals(target.link())
            || (pastLink != Topology.NONE && CableEnds.of(past, pastLink).sharesPort(ends));
    while (!isSame && topologies.hasNext()) {
      Topology later = topologies.next();
      int movedLink = target.findLink(later);
      isSame =
          movedLink != Topology.NONE
              && CableEnds.of(later, movedLink).sharesPort(ends)
              && new TopologyChange(later, past).mapCable(movedLink) == Topology.NONE;
    }
    return isSame;
  }
}
