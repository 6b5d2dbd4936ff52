package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.StatedTable.Conflict;
import io.waveline.fabric.forwarding.StatedTable.Entry;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.PrefixSetCodec;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The tables of an encoded {@link RoutingHistory} from version 6 on. All devices share one sequence
 * of prefix sets and one dictionary of next hops, and a time is the difference from the previous.
 */
final class GroupedEncoding {
  private GroupedEncoding() {}

  static final class Encoder {
    private final BinaryWriter writer;
    private final PrefixSetCodec.Encoder sets = new PrefixSetCodec.Encoder();
    private final Object2IntOpenHashMap<NextHops> indexByNextHops = new Object2IntOpenHashMap<>();
    private long previousTimeMs;

    Encoder(BinaryWriter writer) {
      this.writer = writer;
    }

    void writeHistory(DeviceHistory history) {
      writer.writeList(
          history.getLatestTable().listGroups(),
          (group, _) -> writeRoutes(group.getValue(), group.getKey()));
      writer.writeList(
          history.listAllChanges(),
          (change, _) -> {
            writeTime(change.timeMs());
            writeRoutes(change.prefixes(), change.previousHops());
            writeNextHops(change.nextHops());
          });
    }

    void writeEntries(StatedEntries entries) {
      writer.writeList(
          entries.listEntries(),
          (group, _) -> {
            Entry entry = group.getKey();
            sets.writeSet(group.getValue(), writer);
            writeTime(entry.statedTimeMs());
            writeNextHops(entry.nextHops());
            writer.writeBoolean(entry.hasTie());
            if (entry.hasTie()) {
              writeTime(entry.tieWatermarkMs());
            }
            Conflict conflict = entry.conflict();
            writer.writeBoolean(conflict != null);
            if (conflict != null) {
              writeNextHops(conflict.mergedHops());
              writeTime(conflict.lineTimeMs());
            }
          });
    }

    private void writeRoutes(PrefixSet prefixes, NextHops nextHops) {
      sets.writeSet(prefixes, writer);
      writeNextHops(nextHops);
    }

    /** The next free index announces a new list. */
    private void writeNextHops(NextHops nextHops) {
      int index = indexByNextHops.getOrDefault(nextHops, indexByNextHops.size());
      writer.writeVarLong(index);
      if (index == indexByNextHops.size()) {
        indexByNextHops.put(nextHops, index);
        nextHops.writeTo(writer);
      }
    }

    private void writeTime(long timeMs) {
      writer.writeSignedVarLong(timeMs - previousTimeMs);
      previousTimeMs = timeMs;
    }
  }

  static final class Decoder {
    private final BinaryReader reader;
    private final PrefixSetCodec.Decoder sets = new PrefixSetCodec.Decoder(_ -> {});
    private final List<NextHops> dictionary = new ArrayList<>();
    private long previousTimeMs;

    Decoder(BinaryReader reader) {
      this.reader = reader;
    }

    DeviceHistory readHistory() {
      PrefixMap.Builder<NextHops> table = new PrefixMap.Builder<>();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        table.put(sets.readSet(reader), readNextHops());
      }
      List<RouteChange> changes =
          reader.readList(
              _ ->
                  new RouteChange(
                      readTime(), sets.readSet(reader), readNextHops(), readNextHops()));
      return DeviceHistory.of(table.build(), changes);
    }

    /** Without {@code keepsEntries}, it only skips them. */
    void readEntries(StatedEntries entries, boolean keepsEntries) {
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        PrefixSet prefixes = sets.readSet(reader);
        long statedTimeMs = readTime();
        NextHops nextHops = readNextHops();
        long tieWatermarkMs = reader.readBoolean() ? readTime() : Entry.ABSENT.tieWatermarkMs();
        Conflict conflict = reader.readBoolean() ? new Conflict(readNextHops(), readTime()) : null;
        if (keepsEntries) {
          entries.putEntries(prefixes, new Entry(statedTimeMs, nextHops, tieWatermarkMs, conflict));
        }
      }
    }

    private NextHops readNextHops() {
      int index = reader.readVarInt();
      if (index > dictionary.size()) {
        throw new InvalidInputException(
            "invalid encoded routes: next hops %d of %d".formatted(index, dictionary.size()));
      }
      if (index == dictionary.size()) {
        dictionary.add(NextHops.readFrom(reader));
      }
      return dictionary.get(index);
    }

    private long readTime() {
      previousTimeMs += reader.readSignedVarLong();
      return previousTimeMs;
    }
  }
}
