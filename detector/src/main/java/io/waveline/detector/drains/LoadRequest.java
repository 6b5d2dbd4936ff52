package io.waveline.detector.drains;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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
    NavigableMap<Integer, SwitchInputs> inputsBySwitch,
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

    private void writeTo(BinaryWriter writer) {
      Codecs.writeFloats(writer.writeFloat(coverage), untracedBytes);
      Codecs.writeFloats(writer, outsideBytes);
      Codecs.writeFloats(writer, meanOutsideBytes);
    }

    private static SwitchInputs readFrom(BinaryReader reader) {
      return new SwitchInputs(
          reader.readFloat(), readPair(reader), readPair(reader), readPair(reader));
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
        inputsBySwitch.subMap(switches.start(), switches.end()).entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeVarLong(entry.getKey())));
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
        new TreeMap<>(RangeIndex.readMap(reader, SwitchInputs::readFrom)),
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
