package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Which route feed each switch had at which time. A feed's watermark confirms a switch's routes
 * only after a writer of that feed has stated its table, so a switch is unknown from a move until
 * then.
 */
final class FeedAssignments {
  private static final long NOT_STATED = Long.MAX_VALUE;

  /** Only switches that a topology has moved or removed, in order of time. Lists are immutable. */
  private final SortedMap<String, List<Assignment>> assignmentsBySwitch = new TreeMap<>();

  /** The feeds of the writer that stated each switch last. */
  private final Map<String, RegionSet> writerFeedsBySwitch = new HashMap<>();

  /** False until {@link #recordTables}, so that the moves of earlier releases keep their effect. */
  boolean requiresTables;

  /**
   * A switch's feed from {@code fromMs} until the next assignment.
   *
   * @param statedMs when a writer of {@code feed} first stated the switch, or {@link #NOT_STATED}
   */
  private record Assignment(long fromMs, String feed, long statedMs) {
    Assignment withStatedMs(long timeMs) {
      return new Assignment(fromMs, feed, timeMs);
    }

    void writeTo(BinaryWriter writer) {
      writer.writeLong(fromMs).writeString(feed).writeLong(statedMs);
    }

    static Assignment readFrom(BinaryReader reader) {
      return new Assignment(reader.readLong(), reader.readString(), reader.readLong());
    }
  }

  /**
   * Returns the spans in which no feed confirmed the switch's routes. {@code feed} applies if the
   * switch has never moved.
   */
  TimeSpans findUnconfirmedSpans(String switchName, String feed, FeedOutages outages) {
    // Each view asks for every switch, and even an empty TreeMap reads the key from memory.
    List<Assignment> assignments =
        assignmentsBySwitch.isEmpty() ? null : assignmentsBySwitch.get(switchName);
    if (assignments == null) {
      return outages.getSpans(feed);
    }
    TimeSpans spans = TimeSpans.EMPTY;
    for (Assignment assignment : assignments) {
      TimeSpans unstatedSpan =
          TimeSpans.EMPTY
              .setFrom(assignment.fromMs(), /* isContained= */ true)
              .setFrom(assignment.statedMs(), /* isContained= */ false);
      spans =
          spans.replaceFrom(
              assignment.fromMs(), outages.getSpans(assignment.feed()).union(unstatedSpan));
    }
    return spans;
  }

  /**
   * Replaces the assignments from {@code fromMs} on with those of {@code topology}.
   *
   * @param hasRegionalFeeds whether the routes that {@link #recordStatements} has not seen, which
   *     are of an earlier release, may be of a regional writer
   */
  void assignFeeds(Topology previous, Topology topology, long fromMs, boolean hasRegionalFeeds) {
    Map<String, String> feedsBySwitch = getFeedsBySwitch(topology);
    getFeedsBySwitch(previous)
        .forEach(
            (name, feed) -> {
              if (!feed.equals(feedsBySwitch.get(name))) {
                assignmentsBySwitch.putIfAbsent(
                    name, List.of(new Assignment(Long.MIN_VALUE, feed, Long.MIN_VALUE)));
              }
            });
    assignmentsBySwitch.replaceAll(
        (name, assignments) -> {
          List<Assignment> kept = new ArrayList<>(assignments);
          kept.subList(1, kept.size()).removeIf(assignment -> assignment.fromMs() >= fromMs);
          String feed = feedsBySwitch.get(name);
          if (feed != null && !feed.equals(kept.getLast().feed())) {
            RegionSet writerFeeds = writerFeedsBySwitch.get(name);
            // A writer need not have followed the switch while another writer's feed had it.
            boolean isStated =
                writerFeeds == null
                    ? !hasRegionalFeeds
                    : writerFeeds.contains(feed)
                        && (!requiresTables || writerFeeds.contains(kept.getLast().feed()));
            // A scheduled move may be logged again after its feed has stated the switch.
            long statedMs =
                assignments.stream()
                    .skip(kept.size())
                    .filter(replaced -> replaced.feed().equals(feed))
                    .mapToLong(Assignment::statedMs)
                    .reduce(isStated ? Long.MIN_VALUE : NOT_STATED, Math::min);
            kept.add(new Assignment(fromMs, feed, statedMs));
          }
          return List.copyOf(kept);
        });
  }

  /** Records the tables in a batch of a writer of {@code writerFeeds}. */
  void recordTables(RouteBatch batch, RegionSet writerFeeds, StatedRoutes stated) {
    requiresTables = true;
    Set<String> switchNames = new HashSet<>();
    for (String name : batch.getDeviceNames()) {
      RegionSet previousFeeds = writerFeedsBySwitch.get(name);
      if (assignmentsBySwitch.containsKey(name)) {
        switchNames.add(name);
      } else if (previousFeeds == null) {
        writerFeedsBySwitch.put(name, writerFeeds);
      } else if (!previousFeeds.equals(writerFeeds)) {
        // Changes alone add no feed, and the former writer may no longer serve the others.
        writerFeedsBySwitch.put(name, previousFeeds.intersect(writerFeeds));
        switchNames.add(name);
      }
    }
    for (RouteUpdate table :
        TableStatements.listTables(
            batch, switchNames, stated, writerFeedsBySwitch::get, writerFeeds)) {
      recordStatement(
          table.deviceName(), writerFeeds, Math.max(table.timeMs(), stated.getWatermarkMs() + 1));
    }
  }

  /** Takes any route for a whole table. The rows take effect after {@code watermarkMs}. */
  void recordStatements(RouteColumns columns, RegionSet writerFeeds, long watermarkMs) {
    for (int row = 0; row < columns.size(); row++) {
      if (columns.getKind(row) == Kind.ROUTE || columns.getKind(row) == Kind.SNAPSHOT) {
        recordStatement(
            columns.deviceNames.get(row),
            writerFeeds,
            Math.max(columns.timesMs.get(row), watermarkMs + 1));
      }
    }
  }

  /** Follows a rewind from {@code watermarkMs}, which leaves the scheduled moves as they are. */
  void limitTimes(long maxTimeMs, long watermarkMs) {
    replaceTimes(
        fromMs -> fromMs > watermarkMs + 1 ? fromMs : Math.min(fromMs, maxTimeMs),
        statedMs -> Math.min(statedMs, maxTimeMs));
  }

  /** Dates the statements after {@code limitMs} at {@code timeMs}. */
  void moveStatements(long limitMs, long timeMs) {
    replaceTimes(fromMs -> fromMs, statedMs -> statedMs > limitMs ? timeMs : statedMs);
  }

  void discardBefore(long timeMs) {
    assignmentsBySwitch.replaceAll(
        (_, assignments) -> {
          int startedCount =
              (int) assignments.stream().filter(entry -> entry.fromMs() <= timeMs).count();
          return List.copyOf(
              assignments.subList(Math.max(0, startedCount - 1), assignments.size()));
        });
  }

  /** Copies only what {@link #findUnconfirmedSpans} reads. */
  void copySpansFrom(FeedAssignments source) {
    assignmentsBySwitch.clear();
    assignmentsBySwitch.putAll(source.assignmentsBySwitch);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        assignmentsBySwitch.entrySet(),
        (entry, _) ->
            writer.writeString(entry.getKey()).writeList(entry.getValue(), Assignment::writeTo));
    writer.writeList(
        new TreeMap<>(writerFeedsBySwitch).entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeString(entry.getKey())));
  }

  void restoreFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      assignmentsBySwitch.put(reader.readString(), reader.readList(Assignment::readFrom));
    }
    Map<RegionSet, RegionSet> distinctFeeds = new HashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      writerFeedsBySwitch.put(
          reader.readString(),
          distinctFeeds.computeIfAbsent(RegionSet.readFrom(reader), feeds -> feeds));
    }
  }

  private void recordStatement(String switchName, RegionSet writerFeeds, long timeMs) {
    List<Assignment> assignments = assignmentsBySwitch.get(switchName);
    if (assignments == null) {
      writerFeedsBySwitch.put(switchName, writerFeeds);
      return;
    }
    // The last lines of a former feed state nothing.
    List<Assignment> updated = new ArrayList<>(assignments);
    long endMs = Long.MAX_VALUE;
    for (int index = updated.size() - 1; index >= 0 && timeMs < endMs; index--) {
      Assignment assignment = updated.get(index);
      if (writerFeeds.contains(assignment.feed())) {
        updated.set(index, assignment.withStatedMs(Math.min(assignment.statedMs(), timeMs)));
        writerFeedsBySwitch.put(switchName, writerFeeds);
      }
      endMs = assignment.fromMs();
    }
    assignmentsBySwitch.put(switchName, List.copyOf(updated));
  }

  private void replaceTimes(LongUnaryOperator replaceFromMs, LongUnaryOperator replaceStatedMs) {
    assignmentsBySwitch.replaceAll(
        (_, assignments) ->
            assignments.stream()
                .map(
                    assignment ->
                        new Assignment(
                            replaceFromMs.applyAsLong(assignment.fromMs()),
                            assignment.feed(),
                            assignment.statedMs() == NOT_STATED
                                ? NOT_STATED
                                : replaceStatedMs.applyAsLong(assignment.statedMs())))
                .toList());
  }

  private static Map<String, String> getFeedsBySwitch(Topology topology) {
    Map<String, String> feeds = HashMap.newHashMap(topology.getSwitchCount());
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      feeds.put(topology.getDeviceName(device), topology.getDevice(device).routeFeed());
    }
    return feeds;
  }
}
