package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;

/**
 * By rack switch: the estimated number of other racks' answered records with one of its hosts at an
 * end.
 */
final class RemoteVolumes {
  /** The sums of the sampled records' weights and of their squares. */
  record Volume(long recordCount, long variance) {
    static final Volume EMPTY = new Volume(0, 0);
  }

  /** By rack: the two sums of its {@link Volume}. */
  private long[] sums = {};

  private long totalCount;

  /** Adds a sampled record that stands for {@code weight} records. */
  void addRecord(int rack, long weight) {
    addSums(rack, weight, weight * weight);
    totalCount += weight;
  }

  /** Adds the total of {@code other}, and the volumes of the racks in a range. */
  void addRacks(RemoteVolumes other, int firstRack, int endRack) {
    other
        .listRacks(firstRack, endRack)
        .forEach(rack -> addSums(rack, other.sums[2 * rack], other.sums[2 * rack + 1]));
    totalCount += other.totalCount;
  }

  private void addSums(int rack, long recordCount, long variance) {
    if (2 * rack + 2 > sums.length) {
      sums = LongArrays.grow(sums, 2 * rack + 2);
    }
    sums[2 * rack] += recordCount;
    sums[2 * rack + 1] += variance;
  }

  private IntStream listRacks(int firstRack, int endRack) {
    return IntStream.range(firstRack, Math.min(endRack, sums.length / 2))
        .filter(rack -> sums[2 * rack] > 0);
  }

  Volume getVolume(int rack) {
    return rack < 0 || rack >= sums.length / 2
        ? Volume.EMPTY
        : new Volume(sums[2 * rack], sums[2 * rack + 1]);
  }

  long getTotalCount() {
    return totalCount;
  }

  void writeTo(BinaryWriter writer) {
    int[] racks = listRacks(0, Integer.MAX_VALUE).toArray();
    writer.writeVarLong(racks.length);
    for (int rack : racks) {
      Volume volume = getVolume(rack);
      writer.writeVarLong(rack).writeVarLong(volume.recordCount).writeVarLong(volume.variance);
    }
    writer.writeVarLong(totalCount);
  }

  void readVolumes(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      addSums(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
    totalCount = reader.readVarLong();
  }
}
