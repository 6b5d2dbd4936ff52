package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * By rack switch: the estimated number of other racks' answered records with one of its hosts at an
 * end.
 */
final class RemoteVolumes {
  /** The sums of the sampled records' weights and of their squares. */
  record Volume(long recordCount, long variance) {
    static final Volume EMPTY = new Volume(0, 0);

    Volume merge(Volume other) {
      return new Volume(recordCount + other.recordCount, variance + other.variance);
    }
  }

  private final Int2ObjectMap<Volume> volumes = new Int2ObjectOpenHashMap<>();
  private long totalCount;

  /** Adds a sampled record that stands for {@code weight} records. */
  void addRecord(int rack, long weight) {
    volumes.merge(rack, new Volume(weight, weight * weight), Volume::merge);
    totalCount += weight;
  }

  void addAll(RemoteVolumes other) {
    other.volumes.forEach((rack, volume) -> volumes.merge((int) rack, volume, Volume::merge));
    totalCount += other.totalCount;
  }

  Volume getVolume(int rack) {
    return volumes.getOrDefault(rack, Volume.EMPTY);
  }

  long getTotalCount() {
    return totalCount;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(volumes.size());
    for (int rack : volumes.keySet().intStream().sorted().toArray()) {
      Volume volume = getVolume(rack);
      writer.writeVarLong(rack).writeVarLong(volume.recordCount).writeVarLong(volume.variance);
    }
    writer.writeVarLong(totalCount);
  }

  void readVolumes(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      volumes.put(reader.readVarInt(), new Volume(reader.readVarLong(), reader.readVarLong()));
    }
    totalCount = reader.readVarLong();
  }
}
