package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/**
 * How the workers read the records of one switch, as learned from earlier windows.
 *
 * @param flags a combination of the constants of this class
 * @param sliceSeconds the active timeout of a switch that repeats a flow's first start time in
 *     every slice, and otherwise 0
 * @param intervalFactor the plausible sampling interval over the stated one. Only a factor below 1
 *     is applied, because the stated load is then impossible; one above 1 is a doubt
 * @param meteredSenders by the index of {@link #getSender}: those whose sFlow samples are redundant
 */
public record ExporterCorrection(
    int flags, int sliceSeconds, float intervalFactor, BitSet meteredSenders) {
  /** Egress records of flows from the switch's own hosts repeat its ingress records. */
  public static final int REPEATS_OWN_FLOWS = 1;

  /** The same for flows from other hosts. */
  public static final int REPEATS_OTHER_FLOWS = 2;

  /** The switch does not export the flows from its hosts to other switches. */
  public static final int OMITS_OUTBOUND_FLOWS = 4;

  /** The counters are multiplied by the interval, so those above the link speed are not corrupt. */
  public static final int SCALES_COUNTERS = 8;

  /** The counts suggest {@link #REPEATS_OWN_FLOWS}, so workers compare the flows themselves. */
  public static final int MAY_REPEAT_OWN_FLOWS = 16;

  /** The switch's sFlow samples have been redundant, and it still exports flow records. */
  public static final int HAS_REDUNDANT_SAMPLES = 32;

  /** The delta elements have the totals since the flow's first start time. */
  public static final int HAS_TOTAL_COUNTERS = 64;

  /**
   * The responses of the switch's hosts are exported only in the biflows of their clients'
   * switches.
   */
  public static final int OMITS_RESPONSES = 128;

  public static final ExporterCorrection NONE = new ExporterCorrection(0, 0, 1, new BitSet());

  /** Returns the device at port {@code index - 1}, or for 0 the switch, for all other senders. */
  public static int getSender(Topology topology, int exporter, int index) {
    return index == 0
        ? exporter
        : topology.getTargetDevice(topology.getEgressLink(exporter, index - 1));
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Returns whether {@link #intervalFactor} multiplies the counters instead of the interval. */
  public boolean rescalesCounters() {
    return hasFlag(SCALES_COUNTERS) && intervalFactor < 1;
  }

  /** Returns an empty map by switch index, whose default value is {@link #NONE}. */
  public static Int2ObjectMap<ExporterCorrection> createMap() {
    Int2ObjectMap<ExporterCorrection> corrections = new Int2ObjectLinkedOpenHashMap<>();
    corrections.defaultReturnValue(NONE);
    return corrections;
  }

  public static void writeMap(BinaryWriter writer, Int2ObjectMap<ExporterCorrection> corrections) {
    writer.writeList(
        corrections.int2ObjectEntrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getIntKey())
                .writeByte(entry.getValue().flags)
                .writeVarLong(entry.getValue().sliceSeconds)
                .writeFloat(entry.getValue().intervalFactor)
                .writeBytes(entry.getValue().meteredSenders.toByteArray()));
  }

  public static Int2ObjectMap<ExporterCorrection> readMap(BinaryReader reader) {
    Int2ObjectMap<ExporterCorrection> corrections = createMap();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      corrections.put(
          reader.readVarInt(),
          new ExporterCorrection(
              reader.readByte(),
              reader.readVarInt(),
              reader.readFloat(),
              BitSet.valueOf(reader.readBytes())));
    }
    return corrections;
  }
}
