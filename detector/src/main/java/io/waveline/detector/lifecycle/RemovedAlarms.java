package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The open alarms of links that left the inventory, kept in case that change is reverted. */
public final class RemovedAlarms {
  private record Entry(String linkId, OpenAlarm alarm, int windowCount) {}

  private final List<Entry> entries = new ArrayList<>();

  public void addAlarm(String linkId, OpenAlarm alarm) {
    entries.add(new Entry(linkId, alarm, 0));
  }

  /** Adds an alarm that ends with this window, because its id now names another cable. */
  public void addExpiredAlarm(String linkId, OpenAlarm alarm) {
    entries.addFirst(new Entry(linkId, alarm, OpenAlarm.GRACE_WINDOWS));
  }

  public List<String> listLinkIds() {
    return entries.stream().map(Entry::linkId).toList();
  }

  /** Removes the alarms whose links are in {@code topology}, and returns them by link. */
  public Map<Integer, OpenAlarm> removeReturnedAlarms(Topology topology) {
    Map<Integer, OpenAlarm> alarms = new TreeMap<>();
    entries.removeIf(
        entry -> {
          int link = topology.findLink(entry.linkId);
          if (link == Topology.NONE || entry.windowCount >= OpenAlarm.GRACE_WINDOWS) {
            return false;
          }
          alarms.put(link, entry.alarm);
          return true;
        });
    return alarms;
  }

  /** Counts one window and supersedes the alarms whose grace period is over. */
  List<AlarmChange> advanceWindow() {
    entries.replaceAll(entry -> new Entry(entry.linkId, entry.alarm, entry.windowCount + 1));
    List<AlarmChange> changes = new ArrayList<>();
    while (!entries.isEmpty() && entries.getFirst().windowCount >= OpenAlarm.GRACE_WINDOWS) {
      changes.add(
          AlarmChange.supersede(
              entries.removeFirst().linkId, AlarmReason.DRAINED, new Evidence(0, 0, 0)));
    }
    return changes;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        entries,
        (entry, _) -> {
          entry.alarm.writeTo(writer.writeString(entry.linkId));
          writer.writeVarLong(entry.windowCount);
        });
  }

  public void readFrom(BinaryReader reader, int version) {
    entries.addAll(
        reader.readList(
            _ ->
                new Entry(
                    reader.readString(),
                    OpenAlarm.readFrom(reader, version),
                    reader.readVarInt())));
  }
}
