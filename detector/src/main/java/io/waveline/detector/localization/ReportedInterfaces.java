package io.waveline.detector.localization;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.PortCheck;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import java.util.BitSet;

/**
 * The switches whose records of one window name interfaces.
 *
 * @param memberSwitches those that name members of bundles
 * @param egressSwitches those whose egress interfaces were compared with traces
 * @param ingressSwitches those whose ingress interfaces confirm a link between switches
 */
public record ReportedInterfaces(
    BitSet memberSwitches, BitSet egressSwitches, BitSet ingressSwitches) {
  public static ReportedInterfaces of(CounterMap statistics) {
    ReportedInterfaces reported = new ReportedInterfaces(new BitSet(), new BitSet(), new BitSet());
    statistics.forEachCounter(
        Statistic.REPORTED_MEMBERS,
        (device, count) -> reported.memberSwitches.set(device, count > 0));
    statistics.forEachCounter(
        Statistic.CHECKED, (device, count) -> reported.egressSwitches.set(device, count > 0));
    statistics.forEachCounter(
        Statistic.PORT_CHECK,
        (index, count) -> {
          int device = index / PortCheck.COUNTER_COUNT;
          if (count > 0 && index == PortCheck.CORE_INGRESS.getIndex(device, true)) {
            reported.ingressSwitches.set(device);
          }
        });
    return reported;
  }

  boolean isConfirmed(Topology topology, int directedLink) {
    return egressSwitches.get(topology.getSourceDevice(directedLink))
        || ingressSwitches.get(topology.getTargetDevice(directedLink));
  }

  /** Returns whether no hash or reported interface tells a link's flows from its siblings'. */
  public boolean isIndistinguishable(Topology topology, int link) {
    if (topology.getBundles().findBundle(2 * link) != Topology.NONE
        && !memberSwitches.get(topology.getSourceDevice(2 * link))
        && !memberSwitches.get(topology.getTargetDevice(2 * link))) {
      return true;
    }
    return !topology.isHostLink(link)
        && !isConfirmed(topology, 2 * link)
        && topology.getDevice(topology.getSourceDevice(2 * link)).ecmpHash() == EcmpHash.OPAQUE
        && PossiblePaths.listGroupLinks(topology, 2 * link).anyMatch(other -> other != 2 * link);
  }
}
