package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import java.util.List;

/** The counted and the missing records of one partition's exporters in one window. */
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
      return measuredRecords + Math.max(0, forecastRecords);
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

  /** Sorted by address. */
  final List<Exporter> exporters;

  CoveragePart(List<Exporter> exporters) {
    this.exporters = exporters;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(exporters, Exporter::writeTo);
  }

  public static CoveragePart readFrom(BinaryReader reader) {
    return new CoveragePart(reader.readList(Exporter::readFrom));
  }
}
