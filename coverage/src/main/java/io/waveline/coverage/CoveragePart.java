package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintainedLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The counted and the missing records of one partition's exporters in one window. The exporters
 * that no report can name take only a few bytes each.
 */
public final class CoveragePart {
  /** The sum over one exporter's sources. */
  static final class Exporter {
    final IpAddress address;

    /** The switch index, or {@link io.waveline.fabric.Topology#NONE}. */
    final int device;

    long recordCount;
    long droppedCount;
    float measuredRecords;

    /** Signed, so that its noise cancels over the exporters. */
    float forecastRecords;

    /** 0 unless all of its sources are silent or idle. */
    long silentMs;

    /** 0 without {@link ExportTimer#hasLongPauses}. */
    int longPauseSeconds;

    boolean isReporting;
    boolean isLossy;
    boolean hasConstantSequence;
    boolean hasIrregularSequence;

    Exporter(IpAddress address, int device) {
      this.address = address;
      this.device = device;
    }

    float getMissingRecords() {
      return sumMissingRecords(measuredRecords, forecastRecords);
    }

    boolean hasProblem() {
      return hasConstantSequence
          || hasIrregularSequence
          || droppedCount > 0
          || longPauseSeconds > 0;
    }

    private void writeTo(BinaryWriter writer) {
      StreamKey.writeAddress(address, writer);
      writer.writeSignedVarLong(device).writeVarLong(recordCount).writeVarLong(droppedCount);
      writer.writeFloat(measuredRecords).writeFloat(forecastRecords).writeVarLong(silentMs);
      writer.writeByte(longPauseSeconds).writeBoolean(isReporting).writeBoolean(isLossy);
      writer.writeBoolean(hasConstantSequence).writeBoolean(hasIrregularSequence);
    }

    private static Exporter readFrom(BinaryReader reader) {
      Exporter exporter =
          new Exporter(StreamKey.readAddress(reader), (int) reader.readSignedVarLong());
      exporter.recordCount = reader.readVarLong();
      exporter.droppedCount = reader.readVarLong();
      exporter.measuredRecords = reader.readFloat();
      exporter.forecastRecords = reader.readFloat();
      exporter.silentMs = reader.readVarLong();
      exporter.longPauseSeconds = reader.readByte();
      exporter.isReporting = reader.readBoolean();
      exporter.isLossy = reader.readBoolean();
      exporter.hasConstantSequence = reader.readBoolean();
      exporter.hasIrregularSequence = reader.readBoolean();
      return exporter;
    }
  }

  /** How many exporters outside maintenance are in each state. */
  record Counts(int reportingCount, int lossyCount, int silentCount) {}

  /** Receives the records of a switch. */
  interface SwitchVisitor {
    void visitSwitch(int device, long recordCount, float measuredRecords, float forecastRecords);
  }

  /** Those that a report can name, sorted by address. */
  final List<Exporter> listedExporters;

  final Counts counts;

  /** The records of the other exporters, all of which are switches. */
  private final byte[] encodedSwitches;

  private CoveragePart(List<Exporter> listedExporters, Counts counts, byte[] encodedSwitches) {
    this.listedExporters = listedExporters;
    this.counts = counts;
    this.encodedSwitches = encodedSwitches;
  }

  /** {@code exporters} are sorted by address. */
  static CoveragePart of(List<Exporter> exporters, MaintainedLinks maintained) {
    List<Exporter> active =
        exporters.stream().filter(exporter -> !maintained.containsDevice(exporter.device)).toList();
    List<Exporter> lossy = active.stream().filter(exporter -> exporter.isLossy).toList();
    Set<Exporter> lossiest =
        Set.copyOf(CoverageBuilder.selectLargest(lossy, Exporter::getMissingRecords));
    List<Exporter> listed = new ArrayList<>();
    BinaryWriter switches = new BinaryWriter();
    int previousDevice = 0;
    for (Exporter exporter : exporters) {
      if (exporter.device == Topology.NONE
          || exporter.hasProblem()
          || lossiest.contains(exporter)) {
        listed.add(exporter);
      } else {
        boolean hasMissingRecords = exporter.measuredRecords != 0 || exporter.forecastRecords != 0;
        switches
            .writeSignedVarLong(exporter.device - previousDevice)
            .writeVarLong(2 * exporter.recordCount + (hasMissingRecords ? 1 : 0));
        if (hasMissingRecords) {
          switches.writeFloat(exporter.measuredRecords).writeFloat(exporter.forecastRecords);
        }
        previousDevice = exporter.device;
      }
    }
    return new CoveragePart(
        listed,
        new Counts(
            (int) active.stream().filter(exporter -> exporter.isReporting).count(),
            lossy.size(),
            (int) active.stream().filter(exporter -> exporter.silentMs > 0).count()),
        switches.toByteArray());
  }

  static float sumMissingRecords(float measuredRecords, float forecastRecords) {
    return measuredRecords + Math.max(0, forecastRecords);
  }

  /** Visits the exporters that are not in {@link #listedExporters}. */
  void forEachUnlistedSwitch(SwitchVisitor visitor) {
    int device = 0;
    for (BinaryReader reader = new BinaryReader(encodedSwitches); reader.getRemaining() > 0; ) {
      device += (int) reader.readSignedVarLong();
      long word = reader.readVarLong();
      boolean hasMissingRecords = (word & 1) != 0;
      visitor.visitSwitch(
          device,
          word >> 1,
          hasMissingRecords ? reader.readFloat() : 0,
          hasMissingRecords ? reader.readFloat() : 0);
    }
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeList(listedExporters, Exporter::writeTo)
        .writeVarLong(counts.reportingCount)
        .writeVarLong(counts.lossyCount)
        .writeVarLong(counts.silentCount)
        .writeBytes(encodedSwitches);
  }

  public static CoveragePart readFrom(BinaryReader reader) {
    return new CoveragePart(
        reader.readList(Exporter::readFrom),
        new Counts(reader.readVarInt(), reader.readVarInt(), reader.readVarInt()),
        reader.readBytes());
  }
}
