package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The input errors that ports have counted recently. Other ports report the same frames up to one
 * polling interval later, when the errors may have ended and the port may no longer be tracked.
 */
final class RecentErrors {
  /** Covers the whole interval of a sample that is about to expire. */
  private static final long RETENTION_MS = 2 * PortMonitor.MAX_SAMPLE_AGE_MS;

  /**
   * The errors of one interval.
   *
   * @param untilMs the time until which they may have lasted without being counted again
   */
  record Level(long untilMs, double errorsPerMs, double errorRate) {}

  /** By port, in order of time. A level is removed once a later one is as high. */
  private final Map<Integer, List<Level>> levelsByPort = new TreeMap<>();

  /** The errors can go on until the next sample, which has no interval if the port is down. */
  void addInterval(PortTraffic input) {
    if (input.errorCount() > 0) {
      Level added =
          new Level(
              input.toMs() + (input.toMs() - input.fromMs()),
              input.computeErrorsPerMs(),
              input.computeErrorRate());
      List<Level> levels =
          levelsByPort.computeIfAbsent(input.directedLink() ^ 1, _ -> new ArrayList<>());
      levels.removeIf(level -> level.errorsPerMs <= added.errorsPerMs);
      levels.add(added);
    }
  }

  /** Returns the levels that {@code port} may have had after {@code sinceMs}. */
  List<Level> listLevels(int port, long sinceMs) {
    return levelsByPort.getOrDefault(port, List.of()).stream()
        .filter(level -> level.untilMs > sinceMs)
        .toList();
  }

  void removeExpiredLevels(long nowMs) {
    levelsByPort
        .values()
        .forEach(levels -> levels.removeIf(level -> nowMs - level.untilMs > RETENTION_MS));
    levelsByPort.values().removeIf(List::isEmpty);
  }

  void copyLevels(RecentErrors source, TopologyChange change) {
    TopologyChange.mapKeys(source.levelsByPort, change::mapDirectedLink)
        .forEach((port, levels) -> levelsByPort.put(port, new ArrayList<>(levels)));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        levelsByPort.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeList(
                    entry.getValue(),
                    (level, _) ->
                        writer
                            .writeVarLong(level.untilMs)
                            .writeDouble(level.errorsPerMs)
                            .writeDouble(level.errorRate)));
  }

  void readLevels(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      levelsByPort.put(
          reader.readVarInt(),
          new ArrayList<>(
              reader.readList(
                  _ -> new Level(reader.readVarLong(), reader.readDouble(), reader.readDouble()))));
    }
  }
}
