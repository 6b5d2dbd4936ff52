package io.waveline.window.checkpoint;

import io.waveline.common.BinaryReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Migrates a checkpoint of format version 2, whose parts follow each other without lengths. Each
 * part becomes version 1 of a section. This class knows only that layout, which is frozen.
 */
final class UnsectionedCheckpoint {
  static final int FORMAT_VERSION = 2;

  private static final int HYPOTHESIS_COUNT = 252;
  private static final int ACTIVITY_PHASE_COUNT = 10;

  private final BinaryReader reader;
  private final Checkpoint checkpoint;
  private final List<OpenAlarms.Entry> alarms = new ArrayList<>();

  private UnsectionedCheckpoint(BinaryReader reader) {
    this.reader = reader;
    checkpoint = new Checkpoint(reader.requireVersion("checkpoint", FORMAT_VERSION).readLong());
  }

  static Checkpoint splitSections(BinaryReader reader) {
    return new UnsectionedCheckpoint(reader).splitParts();
  }

  private Checkpoint splitParts() {
    splitPart("streams", () -> skipList(this::skipStream));
    splitPart("exporter_activity", () -> skipList(this::skipActivity));
    splitPart("service_ports", () -> skipFloats(1).skipList(() -> skipNumbers(1).skipFloats(1)));
    splitPart("peer_groups", () -> skipFloats(1).skipList(this::skipHistogram));
    splitPart("fabric_rates", this::skipRates);
    splitPart(
        "export_profile",
        () -> skipNumbers(1).skipFloats(7 + 91).skipList(() -> skipNumbers(1).skipFloats(2)));
    skipList(this::readCandidate);
    checkpoint.writeSection(
        OpenAlarms.SECTION,
        new OpenAlarms(alarms, reader.readList(BinaryReader::readString))::writeTo);
    reader.skipBytes(Long.BYTES);
    splitPart("host_offsets", () -> reader.skipBytes(2 * Short.BYTES * reader.readVarInt()));
    splitPart("link_baselines", () -> reader.skipBytes(reader.getRemaining()));
    return checkpoint;
  }

  private void splitPart(String name, Runnable skip) {
    int offset = reader.getPosition();
    skip.run();
    checkpoint.putSlice(
        new Section(name, 1), reader.getBuffer(), offset, reader.getPosition() - offset);
  }

  private void skipStream() {
    skipAddress().skipBytes(1).skipNumbers(2).skipBytes(Integer.BYTES).skipNumbers(1).skipFloats(1);
    Runnable skipRun = () -> skipBytes(Integer.BYTES).skipNumbers(1).skipBytes(1);
    skipList(skipRun).skipList(skipRun);
  }

  private void skipActivity() {
    skipAddress();
    int changedPhases = (reader.readVarInt() | 1) & ((1 << ACTIVITY_PHASE_COUNT) - 1);
    skipBytes(2 * Integer.bitCount(changedPhases)).skipFloats(4).skipNumbers(1);
  }

  /** Bin 160 ends a histogram. */
  private void skipHistogram() {
    skipNumbers(1);
    while (reader.readByte() < 160) {
      skipFloats(1);
    }
  }

  private void skipRates() {
    skipNumbers(2).skipFloats(8 + 2 + 8);
    for (int linkClass = 0; linkClass < 2; linkClass++) {
      skipFloats(2).skipList(() -> skipFloats(1));
    }
  }

  /** Keeps a candidate's alarm. Its other evidence is collected anew. */
  private void readCandidate() {
    int link = reader.readVarInt();
    skipFloats(1).skipBytes(3).skipNumbers(2).skipFloats(HYPOTHESIS_COUNT);
    skipEpisode();
    // The congestion holds, the utilizations and the signature.
    skipNumbers(5).skipFloats(2 + 2 + 24);
    if (reader.readBoolean()) {
      alarms.add(new OpenAlarms.Entry(link, reader.readVarInt()));
      skipFloats(1).skipNumbers(4).skipFloats(HYPOTHESIS_COUNT);
    }
    // The history and the long flows.
    skipList(() -> skipBytes(Long.BYTES).skipNumbers(2).skipBytes(Double.BYTES));
    skipList(() -> skipNumbers(1));
  }

  /**
   * The lines skip the host pairs and times, the services, the rivals, the siblings and the sums.
   */
  private void skipEpisode() {
    Runnable skipBands = () -> skipNumbers(1).skipFloats(4);
    skipFloats(8).skipList(skipBands).skipList(skipBands);
    skipBytes(1).skipList(() -> skipNumbers(2).skipFloats(16));
    skipFloats(1).skipList(() -> skipNumbers(1).skipFloats(2));
    for (int group = 0; group < 3; group++) {
      skipList(() -> skipFloats(1));
    }
    skipBytes(1).skipNumbers(1).skipBytes(Long.BYTES).skipNumbers(1).skipBytes(1).skipNumbers(1);
    skipList(() -> skipNumbers(1)).skipFloats(2 + 16 + 160);
  }

  private UnsectionedCheckpoint skipAddress() {
    return skipNumbers(2);
  }

  private UnsectionedCheckpoint skipList(Runnable skipElement) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      skipElement.run();
    }
    return this;
  }

  private UnsectionedCheckpoint skipNumbers(int count) {
    for (int index = 0; index < count; index++) {
      reader.readVarLong();
    }
    return this;
  }

  private UnsectionedCheckpoint skipFloats(int count) {
    return skipBytes(count * Float.BYTES);
  }

  private UnsectionedCheckpoint skipBytes(int count) {
    reader.skipBytes(count);
    return this;
  }
}
