package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Groups the records in which several switches count the same part of a flow. Every record waits
 * one window for the others. A record that is lost or sliced differently is in no group, and so is
 * never taken for missing packets.
 */
final class RecordMatcher {
  private List<MeteredFlow> pendingRecords = List.of();

  /** Records with the same bounds, of which the first is from the previous window if it is due. */
  private record Group(List<MeteredFlow> records, boolean isDue) {}

  /**
   * Returns the groups that began in the previous window, each with one record for each of at least
   * two switches.
   *
   * @param toleranceMs by how much the starts, and the ends, of a group's records may differ
   */
  List<List<MeteredFlow>> matchRecords(List<MeteredFlow> records, long toleranceMs) {
    Map<FlowKey, List<Group>> groupsByFlow = new LinkedHashMap<>();
    pendingRecords.forEach(record -> addRecord(groupsByFlow, record, true, toleranceMs));
    records.forEach(record -> addRecord(groupsByFlow, record, false, toleranceMs));
    pendingRecords = new ArrayList<>();
    List<List<MeteredFlow>> matches = new ArrayList<>();
    for (List<Group> groups : groupsByFlow.values()) {
      for (Group group : groups) {
        if (!group.isDue) {
          pendingRecords.addAll(group.records);
        } else if (removeCopies(group.records) && group.records.size() > 1) {
          matches.add(group.records);
        }
      }
    }
    return matches;
  }

  private static void addRecord(
      Map<FlowKey, List<Group>> groupsByFlow, MeteredFlow record, boolean isDue, long toleranceMs) {
    List<Group> groups = groupsByFlow.computeIfAbsent(record.key(), _ -> new ArrayList<>(1));
    for (Group group : groups) {
      MeteredFlow first = group.records.getFirst();
      if (Math.abs(first.startMs() - record.startMs()) <= toleranceMs
          && Math.abs(first.getEndMs() - record.getEndMs()) <= toleranceMs
          && first.isWholeConnection() == record.isWholeConnection()) {
        group.records.add(record);
        return;
      }
    }
    groups.add(new Group(new ArrayList<>(List.of(record)), isDue));
  }

  /**
   * Keeps one record of a switch that meters at both ingress and egress. Returns false if a switch
   * has records with different counts, which may be slices.
   */
  private static boolean removeCopies(List<MeteredFlow> records) {
    for (int index = records.size() - 1; index > 0; index--) {
      for (int earlier = 0; earlier < index; earlier++) {
        if (records.get(earlier).exporter() == records.get(index).exporter()) {
          if (records.remove(index).packets() != records.get(earlier).packets()) {
            return false;
          }
          break;
        }
      }
    }
    return true;
  }

  void changeTopology(TopologyChange change) {
    pendingRecords =
        pendingRecords.stream()
            .map(record -> record.changeTopology(change))
            .filter(record -> record.exporter() != Topology.NONE)
            .filter(
                record ->
                    Stream.of(record.key().source(), record.key().destination())
                        .allMatch(address -> change.current().findHost(address) != Topology.NONE))
            .toList();
  }

  int getPendingCount() {
    return pendingRecords.size();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(pendingRecords, MeteredFlow::writeTo);
  }

  void readFrom(BinaryReader reader) {
    pendingRecords = reader.readList(MeteredFlow::readFrom);
  }
}
