package io.waveline.analysis.step;

import io.waveline.analysis.checkpoint.Checkpoint;
import io.waveline.analysis.checkpoint.Section;
import io.waveline.analysis.coverage.CoverageEstimator;
import io.waveline.analysis.coverage.StreamKey;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The sFlow datagrams that earlier windows counted. sFlow has no export time, so two relays may
 * assign one datagram to different windows; only the first of these counts it.
 */
final class SflowHistory {
  private static final Section SECTION = new Section("sflow_history", 2);

  /** Shared by all epochs, at 5 bytes each. */
  private static final int RECENT_FINGERPRINT_BUDGET = 1 << 16;

  private static final int MIN_RECENT_COUNT = 16;
  private static final int MAX_RECENT_COUNT = 2_048;

  private final SortedMap<StreamKey, SflowStream> streams = new TreeMap<>();

  /** {@code coverage} supplies the counted numbers if {@code checkpoint} predates this section. */
  static SflowHistory readCheckpoint(Checkpoint checkpoint, CoverageEstimator coverage) {
    return checkpoint
        .readAnyVersion(SECTION, (reader, _) -> readFrom(reader, _ -> true))
        .orElseGet(
            () -> {
              SflowHistory history = new SflowHistory();
              coverage
                  .getCountedSequences()
                  .forEachSequence((key, sequence) -> history.getStream(key).addSequence(sequence));
              return history;
            });
  }

  /** Decodes only the streams that {@code isNeeded} accepts. */
  static SflowHistory readFrom(BinaryReader reader, Predicate<StreamKey> isNeeded) {
    SflowHistory history = new SflowHistory();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StreamKey key = StreamKey.readFrom(reader);
      byte[] encoded = reader.readBytes();
      if (isNeeded.test(key)) {
        history.streams.put(key, SflowStream.readFrom(new BinaryReader(encoded)));
      }
    }
    return history;
  }

  SflowStream getStream(StreamKey key) {
    return streams.computeIfAbsent(key, _ -> new SflowStream());
  }

  void addWindow(Map<StreamKey, List<SflowDatagram>> datagramsByStream) {
    datagramsByStream.forEach((key, datagrams) -> getStream(key).addDatagrams(datagrams));
    int epochCount = streams.values().stream().mapToInt(SflowStream::getEpochCount).sum();
    int recentCount =
        Math.clamp(
            RECENT_FINGERPRINT_BUDGET / Math.max(1, epochCount),
            MIN_RECENT_COUNT,
            MAX_RECENT_COUNT);
    streams.values().forEach(stream -> stream.finishWindow(recentCount));
    streams.values().removeIf(stream -> stream.getEpochCount() == 0);
  }

  void writeCheckpoint(Checkpoint checkpoint) {
    if (!streams.isEmpty()) {
      checkpoint.writeSection(SECTION, this::writeTo);
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        streams.entrySet(),
        (entry, _) -> {
          BinaryWriter encoded = new BinaryWriter();
          entry.getValue().writeTo(encoded);
          entry.getKey().writeTo(writer);
          writer.writeBytes(encoded.toByteArray());
        });
  }
}
