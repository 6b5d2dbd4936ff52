package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The open alarms of links that left the inventory, kept in case that change is reverted. The alarm
 * of a renamed link also outlasts the pauses of its fault, until the new id has an alarm.
 */
public final class RemovedAlarms {
  /**
   * @param renamedLink the cable under its new id, or {@link Topology#NONE}
   * @param hasSuccessor whether the new id has had an alarm
   */
  private record Entry(
      String linkId, OpenAlarm alarm, int windowCount, int renamedLink, boolean hasSuccessor) {
    boolean hasExpired() {
      return windowCount
          >= OpenAlarm.GRACE_WINDOWS
              + (renamedLink == Topology.NONE || hasSuccessor
                  ? 0
                  : alarm.countRemainingPauseWindows());
    }

    Entry withRenamedLink(int link) {
      return new Entry(linkId, alarm, windowCount, link, hasSuccessor);
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** {@code renamedLink} is the cable under its new id, or {@link Topology#NONE}. */
  public void addAlarm(String linkId, OpenAlarm alarm, int renamedLink) {
    entries.add(new Entry(linkId, alarm, 0, renamedLink, false));
  }

  /** Adds an alarm that ends with this window, because its id now names another cable. */
  public void addExpiredAlarm(String linkId, OpenAlarm alarm) {
    entries.addFirst(new Entry(linkId, alarm, OpenAlarm.GRACE_WINDOWS, Topology.NONE, false));
  }

  public List<String> listLinkIds() {
    return entries.stream().map(Entry::linkId).toList();
  }

  public boolean hasAlarmInGracePeriod() {
    return entries.stream().anyMatch(entry -> entry.windowCount < OpenAlarm.GRACE_WINDOWS);
  }

  /** Call this before adding the alarms that {@code change} removes. */
  public void changeTopology(TopologyChange change) {
    entries.replaceAll(
        entry ->
            entry.renamedLink == Topology.NONE
                ? entry
                : entry.withRenamedLink(change.mapCable(entry.renamedLink)));
  }

  /**
   * Removes the alarms whose links are in {@code topology}, and returns them by link. An alarm ends
   * if its cable is still there under another id.
   */
  public Map<Integer, OpenAlarm> removeReturnedAlarms(Topology topology) {
    Map<Integer, OpenAlarm> alarms = new TreeMap<>();
    for (Entry entry : List.copyOf(entries)) {
      int link = topology.findLink(entry.linkId);
      if (link == Topology.NONE || entry.hasExpired()) {
        continue;
      }
      entries.remove(entry);
      if (entry.renamedLink == Topology.NONE || entry.renamedLink == link) {
        alarms.put(link, entry.alarm);
      } else {
        addExpiredAlarm(entry.linkId, entry.alarm);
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
        entries.set(index, new Entry(entry.linkId, entry.alarm, entry.windowCount, link, true));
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
                entry.hasSuccessor));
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
              .writeBoolean(entry.hasSuccessor);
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
                    version > 9 && reader.readBoolean())));
  }
}
