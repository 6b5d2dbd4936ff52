package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.CableEnds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open alarms of links that left the inventory, kept in case that change is reverted. The alarm
 * of a renamed link also outlasts the pauses of its fault, until the new id has an alarm.
 */
public final class RemovedAlarms {
  /**
   * @param renamedLink the cable under its new id, or {@link Topology#NONE}
   * @param hasSuccessor whether the new id has had an alarm
   * @param ends null if the alarm has expired, or if its checkpoint lacks them
   */
  private record Entry(
      String linkId,
      OpenAlarm alarm,
      int windowCount,
      int renamedLink,
      boolean hasSuccessor,
      @Nullable CableEnds ends) {
    boolean hasExpired() {
      return windowCount
          >= OpenAlarm.GRACE_WINDOWS
              + (renamedLink == Topology.NONE || hasSuccessor
                  ? 0
                  : alarm.countRemainingPauseWindows());
    }

    Entry changeTopology(TopologyChange change) {
      int link = renamedLink == Topology.NONE ? Topology.NONE : change.mapCable(renamedLink);
      CableEnds newEnds = ends == null ? null : change.mapEnds(ends);
      return new Entry(linkId, alarm, windowCount, link, hasSuccessor, newEnds);
    }

    /** {@code link} has the id of this entry in the current topology. */
    boolean isOtherCable(int link, TopologyChange change) {
      return renamedLink == Topology.NONE
          ? ends != null && change.isOtherCable(link, ends)
          : renamedLink != link;
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** Adds the alarm of the previous {@code link}, whose id {@code change} removes. */
  public void addAlarm(int link, OpenAlarm alarm, TopologyChange change) {
    Topology previous = change.previous();
    entries.add(
        new Entry(previous.getLinkId(link), alarm, 0, link, false, CableEnds.of(previous, link))
            .changeTopology(change));
  }

  /** Adds an alarm of whose cable only the id is known. */
  public void addAlarm(String linkId, OpenAlarm alarm) {
    entries.add(new Entry(linkId, alarm, 0, Topology.NONE, false, null));
  }

  /** Adds an alarm that ends with this window, because its id now names another cable. */
  public void addExpiredAlarm(String linkId, OpenAlarm alarm) {
    entries.addFirst(new Entry(linkId, alarm, OpenAlarm.GRACE_WINDOWS, Topology.NONE, false, null));
  }

  public List<String> listLinkIds() {
    return entries.stream().map(Entry::linkId).toList();
  }

  public boolean hasAlarmInGracePeriod() {
    return entries.stream().anyMatch(entry -> entry.windowCount < OpenAlarm.GRACE_WINDOWS);
  }

  /** Call this before adding the alarms that {@code change} removes. */
  public void changeTopology(TopologyChange change) {
    entries.replaceAll(entry -> entry.changeTopology(change));
  }

  /**
   * Removes the alarms whose ids are in the current topology, and returns them by link. An alarm
   * ends if another cable has its id.
   */
  public Map<Integer, OpenAlarm> removeReturnedAlarms(TopologyChange change) {
    Map<Integer, OpenAlarm> alarms = new TreeMap<>();
    for (Entry entry : List.copyOf(entries)) {
      int link = change.current().findLink(entry.linkId);
      if (link == Topology.NONE || entry.hasExpired()) {
        continue;
      }
      entries.remove(entry);
      if (entry.isOtherCable(link, change)) {
        addExpiredAlarm(entry.linkId, entry.alarm);
      } else {
        alarms.put(link, entry.alarm);
      }
    }
    return alarms;
  }

  /**
   * Passes the pauses of the fault from the former ids of {@code link} to its new {@code alarm}.
   */
  void transferPauses(int link, OpenAlarm alarm) {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.renamedLink == link && !entry.hasSuccessor) {
        alarm.inheritPauses(entry.alarm, entry.windowCount);
        entries.set(
            index, new Entry(entry.linkId, entry.alarm, entry.windowCount, link, true, entry.ends));
      }
    }
  }

  /** Counts one window and supersedes the alarms whose grace period is over. */
  List<AlarmChange> advanceWindow() {
    entries.replaceAll(
        entry ->
            new Entry(
                entry.linkId,
                entry.alarm,
                entry.windowCount + 1,
                entry.renamedLink,
                entry.hasSuccessor,
                entry.ends));
    List<AlarmChange> changes =
        entries.stream()
            .filter(Entry::hasExpired)
            .map(
                entry ->
                    AlarmChange.supersede(entry.linkId, AlarmReason.DRAINED, new Evidence(0, 0, 0)))
            .toList();
    entries.removeIf(Entry::hasExpired);
    return changes;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        entries,
        (entry, _) -> {
          entry.alarm.writeTo(writer.writeString(entry.linkId));
          writer
              .writeVarLong(entry.windowCount)
              .writeInt(entry.renamedLink)
              .writeBoolean(entry.hasSuccessor)
              .writeList(Stream.ofNullable(entry.ends).toList(), CableEnds::writeTo);
        });
  }

  public void readFrom(BinaryReader reader, int version) {
    entries.addAll(
        reader.readList(
            _ ->
                new Entry(
                    reader.readString(),
                    OpenAlarm.readFrom(reader, version),
                    reader.readVarInt(),
                    version > 9 ? reader.readInt() : Topology.NONE,
                    version > 9 && reader.readBoolean(),
                    version > 11
                        ? reader.readList(CableEnds::readFrom).stream().findFirst().orElse(null)
                        : null)));
  }
}
