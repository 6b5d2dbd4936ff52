package io.waveline.detector.drains;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What a {@link LoadPass} needs from the localizer.
 *
 * @param suppressedLinks the links whose traffic a fault may suppress
 * @param listedRacks the racks whose links the verdict's advice may read
 * @param requestedRacks the further ones that requests may read. No verdict depends on them
 * @param inputsBySwitch for the switches whose inputs are not {@link SwitchInputs#NONE}
 * @param outsideBytesByLink by the first link of a multihomed host: the bytes that the host sends
 *     to and receives from addresses outside the inventory
 */
record LoadRequest(
    boolean isComplete,
    BitSet suppressedLinks,
    BitSet listedRacks,
    BitSet requestedRacks,
    Int2ObjectMap<SwitchInputs> inputsBySwitch,
    Map<Integer, float[]> outsideBytesByLink) {

  /**
   * Each array has the bytes that a rack sends upward, and those that it receives.
   *
   * @param coverage the share of the records at or below the switch that was counted
   * @param untracedBytes those of the window's flows whose path is not known
   * @param outsideBytes those of the window's flows with an address outside the inventory
   * @param meanOutsideBytes the same, or their mean if that is higher
   */
  record SwitchInputs(
      float coverage, float[] untracedBytes, float[] outsideBytes, float[] meanOutsideBytes) {
    static final SwitchInputs NONE = createEmpty(1);

    static SwitchInputs createEmpty(float coverage) {
      return new SwitchInputs(coverage, new float[2], new float[2], new float[2]);
    }

    /** Most switches have only a coverage. */
    private void writeTo(BinaryWriter writer) {
      List<float[]> pairs = List.of(untracedBytes, outsideBytes, meanOutsideBytes);
      boolean hasBytes = !pairs.stream().allMatch(pair -> pair[0] == 0 && pair[1] == 0);
      writer.writeFloat(coverage).writeBoolean(hasBytes);
      if (hasBytes) {
        pairs.forEach(pair -> Codecs.writeFloats(writer, pair));
      }
    }

    private static SwitchInputs readFrom(BinaryReader reader) {
      float coverage = reader.readFloat();
      return reader.readBoolean()
          ? new SwitchInputs(coverage, readPair(reader), readPair(reader), readPair(reader))
          : createEmpty(coverage);
    }
  }

  SwitchInputs getInputs(int device) {
    return inputsBySwitch.getOrDefault(device, SwitchInputs.NONE);
  }

  /** Returns the request to the partition with {@code links}. */
  byte[] encode(LinkRange links) {
    BinaryWriter writer = new BinaryWriter().writeBoolean(isComplete);
    RangeIndex index = RangeIndex.of(links);
    index.writeLinks(writer, suppressedLinks);
    // A host's cables are in one partition, even if one of its racks is in another.
    Codecs.writeInts(writer, listedRacks.stream().toArray());
    Codecs.writeInts(writer, requestedRacks.stream().toArray());
    IndexRange switches = links.switches();
    writer.writeList(
        switches.stream().filter(inputsBySwitch::containsKey).boxed().toList(),
        (device, _) -> getInputs(device).writeTo(writer.writeVarLong(device)));
    index.writeMap(writer, outsideBytesByLink, (bytes, _) -> Codecs.writeFloats(writer, bytes));
    return writer.toByteArray();
  }

  static LoadRequest decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    return new LoadRequest(
        reader.readBoolean(),
        RangeIndex.readLinks(reader),
        readRacks(reader),
        readRacks(reader),
        new Int2ObjectOpenHashMap<>(RangeIndex.readMap(reader, SwitchInputs::readFrom)),
        RangeIndex.readMap(reader, LoadRequest::readPair));
  }

  private static BitSet readRacks(BinaryReader reader) {
    BitSet racks = new BitSet();
    for (int rack : Codecs.readInts(reader)) {
      racks.set(rack);
    }
    return racks;
  }

  private static float[] readPair(BinaryReader reader) {
    float[] values = new float[2];
    Codecs.readFloats(reader, values);
    return values;
  }
}
