package io.waveline.detector.hashing;

import io.waveline.fabric.Topology;
import io.waveline.window.verdict.HashReport;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** Summarizes the learner's state for a verdict. */
final class HashReports {
  private static final int MAX_LIST_LENGTH = 20;

  private HashReports() {}

  static HashReport createReport(Collection<GroupState> groups, Topology topology) {
    BitSet switches = new BitSet();
    BitSet learnedSwitches = new BitSet();
    Map<String, BitSet> switchesByFamily = new TreeMap<>();
    for (GroupState group : groups) {
      switches.set(group.getDevice());
      if (group.model != null) {
        learnedSwitches.set(group.getDevice());
        switchesByFamily
            .computeIfAbsent(group.model.selector().function().getName(), _ -> new BitSet())
            .set(group.getDevice());
      }
    }
    return new HashReport(
        switches.cardinality(),
        learnedSwitches.cardinality(),
        groups.stream().mapToLong(GroupState::getLabelCount).sum(),
        groups.stream().mapToLong(group -> group.confirmedCount).sum(),
        groups.stream().mapToLong(group -> group.contradictedCount).sum(),
        switchesByFamily.entrySet().stream()
            .map(
                entry ->
                    new HashReport.Family(
                        entry.getKey(),
                        entry.getValue().cardinality(),
                        topology.getDeviceName(entry.getValue().nextSetBit(0))))
            .sorted(Comparator.comparingInt(HashReport.Family::switchCount).reversed())
            .limit(MAX_LIST_LENGTH)
            .toList(),
        switches.stream()
            .filter(device -> !learnedSwitches.get(device))
            .limit(MAX_LIST_LENGTH)
            .mapToObj(topology::getDeviceName)
            .toList());
  }
}
