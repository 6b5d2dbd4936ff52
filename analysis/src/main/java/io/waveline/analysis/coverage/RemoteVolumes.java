package io.waveline.analysis.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * By rack switch: the estimated number of other racks' answered TCP records with one of its hosts
 * at an end.
 */
final class RemoteVolumes {
  /** Half of the records are inbound if both racks export a flow, and otherwise none or all. */
  private static final double MIN_INBOUND_SHARE = 0.25;

  /** The sums of the sampled records' weights and of their squares. */
  record Volume(long recordCount, long variance) {
    static final Volume EMPTY = new Volume(0, 0);

    Volume merge(Volume other) {
      return new Volume(recordCount + other.recordCount, variance + other.variance);
    }
  }

  private final Int2ObjectMap<Volume> volumes = new Int2ObjectOpenHashMap<>();
  private long totalCount;
  private long inboundCount;
  private boolean hasReverseFlows;

  /**
   * Adds a sampled record that stands for {@code weight} records.
   *
   * @param isInbound whether it is of a flow from {@code rack} to the exporter
   */
  void addRecord(int rack, boolean isInbound, long weight) {
    volumes.merge(rack, new Volume(weight, weight * weight), Volume::merge);
    totalCount += weight;
    inboundCount += isInbound ? weight : 0;
  }

  /** States that both directions of a connection were exported. */
  void markReverseFlows() {
    hasReverseFlows = true;
  }

  void addAll(RemoteVolumes other) {
    other.volumes.forEach((rack, volume) -> volumes.merge((int) rack, volume, Volume::merge));
    totalCount += other.totalCount;
    inboundCount += other.inboundCount;
    hasReverseFlows |= other.hasReverseFlows;
  }

  Volume getVolume(int rack) {
    return volumes.getOrDefault(rack, Volume.EMPTY);
  }

  long getTotalCount() {
    return totalCount;
  }

  /**
   * Returns whether the sample shows that the rack at a record's other end exports one too: of the
   * reverse flow, or of the same one.
   */
  boolean isMirrored() {
    return hasReverseFlows
        || (double) Math.min(inboundCount, totalCount - inboundCount)
            > MIN_INBOUND_SHARE * (double) totalCount;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(volumes.size());
    for (int rack : volumes.keySet().intStream().sorted().toArray()) {
      Volume volume = getVolume(rack);
      writer.writeVarLong(rack).writeVarLong(volume.recordCount).writeVarLong(volume.variance);
    }
    writer.writeVarLong(totalCount).writeVarLong(inboundCount).writeBoolean(hasReverseFlows);
  }

  void readVolumes(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      volumes.put(reader.readVarInt(), new Volume(reader.readVarLong(), reader.readVarLong()));
    }
    totalCount = reader.readVarLong();
    inboundCount = reader.readVarLong();
    hasReverseFlows = reader.readBoolean();
  }
}
