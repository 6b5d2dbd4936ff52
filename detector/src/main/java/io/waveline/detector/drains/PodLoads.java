package io.waveline.detector.drains;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import java.util.List;
import java.util.Map;

/**
 * What the localizer receives of a pod's loads. An array of loads has four columns: the latest
 * window upward and downward, and then the baseline upward and downward.
 *
 * @param observedCounts by switch whose {@link RecentLoads#countObservedWindow} is not full
 * @param racksWithoutBaseline the racks whose uplinks were only observed during a fault
 * @param rows the links above the racks, and those of the listed and the busiest racks
 * @param requestedRows those of {@link LoadRequest#requestedRacks}
 * @param rackBytes the pathless load of the racks of both kinds of rows
 * @param upperBytes the pathless load of the switches above the racks, including that of all racks
 * @param meanUtilizations those of the rack uplinks that are not in {@code rows}
 * @param maxUtilizations those of the same links
 */
record PodLoads(
    Map<Integer, Integer> observedCounts,
    int[] racksWithoutBaseline,
    List<Row> rows,
    List<Row> requestedRows,
    Map<Integer, float[]> rackBytes,
    Map<Integer, float[]> upperBytes,
    float[] meanUtilizations,
    float[] maxUtilizations) {
  static final int LATEST = 0;
  static final int BASELINE = 2;
  static final int COLUMN_COUNT = 4;

  /**
   * @param isKnown false if the link has no history, or its speed or sampling is contradicted
   * @param utilizations without the pathless load of switches
   */
  record Row(int link, boolean isKnown, float[] utilizations) {
    private void writeTo(BinaryWriter writer) {
      Codecs.writeFloats(writer.writeVarLong(link).writeBoolean(isKnown), utilizations);
    }

    private static Row readFrom(BinaryReader reader) {
      return new Row(reader.readVarInt(), reader.readBoolean(), readColumns(reader));
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        observedCounts.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    Codecs.writeInts(writer, racksWithoutBaseline);
    writer.writeList(rows, Row::writeTo).writeList(requestedRows, Row::writeTo);
    for (Map<Integer, float[]> bytesBySwitch : List.of(rackBytes, upperBytes)) {
      writer.writeList(
          bytesBySwitch.entrySet(),
          (entry, _) -> Codecs.writeFloats(writer.writeVarLong(entry.getKey()), entry.getValue()));
    }
    Codecs.writeFloats(writer, meanUtilizations);
    Codecs.writeFloats(writer, maxUtilizations);
  }

  static PodLoads readFrom(BinaryReader reader) {
    return new PodLoads(
        RangeIndex.readMap(reader, BinaryReader::readVarInt),
        Codecs.readInts(reader),
        reader.readList(Row::readFrom),
        reader.readList(Row::readFrom),
        RangeIndex.readMap(reader, PodLoads::readColumns),
        RangeIndex.readMap(reader, PodLoads::readColumns),
        readColumns(reader),
        readColumns(reader));
  }

  private static float[] readColumns(BinaryReader reader) {
    float[] values = new float[COLUMN_COUNT];
    Codecs.readFloats(reader, values);
    return values;
  }
}
