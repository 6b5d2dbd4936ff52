package io.waveline.analysis.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** By rack switch: the sampled records of other switches that have one of its hosts at an end. */
public final class RemoteRecords {
  /** A domain's messages are sampled until they have this many records. */
  public static final int SAMPLE_SIZE = 64;

  /**
   * The sampled records of one rack.
   *
   * @param minKey the least of their keys, each of which has a hash above its exporter's index
   */
  record Sample(int count, long minKey) {
    static final Sample EMPTY = new Sample(0, Long.MAX_VALUE);

    Sample merge(Sample other) {
      return new Sample(count + other.count, Math.min(minKey, other.minKey));
    }

    /** Returns the exporter of a pseudorandom one of the records. */
    int selectExporter() {
      return (int) minKey;
    }
  }

  private final Int2ObjectMap<Sample> samples = new Int2ObjectOpenHashMap<>();
  private long totalCount;

  /** Adds {@code records} of the switch {@code exporter}. */
  public void addRecords(Topology topology, int exporter, RecordColumns records) {
    for (int row = 0; row < records.size; row++) {
      long seed = HashCommon.murmurHash3(records.endUs[row]) + row;
      addRecord(
          topology,
          exporter,
          topology.findHost(records.sourceHigh[row], records.sourceLow[row]),
          seed);
      addRecord(
          topology,
          exporter,
          topology.findHost(records.destinationHigh[row], records.destinationLow[row]),
          seed);
    }
  }

  void addRecord(Topology topology, int exporter, int host, long seed) {
    if (host != Topology.NONE && topology.getAttachedSwitch(host) != exporter) {
      long hash = HashCommon.murmurHash3(seed + HashCommon.murmurHash3((long) exporter));
      addSample(topology.getAttachedSwitch(host), new Sample(1, hash << Integer.SIZE | exporter));
    }
  }

  public void addAll(RemoteRecords other) {
    other.samples.forEach(this::addSample);
  }

  private void addSample(int rack, Sample sample) {
    samples.merge(rack, sample, Sample::merge);
    totalCount += sample.count;
  }

  Sample getSample(int rack) {
    return samples.getOrDefault(rack, Sample.EMPTY);
  }

  long getTotalCount() {
    return totalCount;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(samples.size());
    for (int rack : samples.keySet().intStream().sorted().toArray()) {
      Sample sample = getSample(rack);
      writer.writeVarLong(rack).writeVarLong(sample.count).writeLong(sample.minKey);
    }
  }

  public static RemoteRecords readFrom(BinaryReader reader) {
    RemoteRecords records = new RemoteRecords();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      records.addSample(reader.readVarInt(), new Sample(reader.readVarInt(), reader.readLong()));
    }
    return records;
  }
}
