package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** By rack switch: the sampled records of other switches that have one of its hosts at an end. */
public final class RemoteRecords {
  /** A domain's messages are sampled until they have this many records. */
  public static final int SAMPLE_SIZE = 64;

  /** A SYN and its retransmissions: up to 12 packets of 100 octets. */
  private static final int MAX_CONNECTION_ATTEMPT_OCTETS = 1_200;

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

  final RemoteVolumes volumes = new RemoteVolumes();

  /**
   * Adds {@code records}, which are a sample of {@code recordCount} of the switch {@code exporter}.
   */
  public void addRecords(Topology topology, int exporter, RecordColumns records, long recordCount) {
    for (int row = 0; row < records.size; row++) {
      long seed = HashCommon.murmurHash3(records.endUs[row]) + row;
      long weight = isAnswered(records, row) ? computeWeight(row, records.size, recordCount) : 0;
      int source = topology.findHost(records.sourceHigh[row], records.sourceLow[row]);
      int destination =
          topology.findHost(records.destinationHigh[row], records.destinationLow[row]);
      addRecord(topology, exporter, source, seed, weight);
      addRecord(topology, exporter, destination, seed, weight);
    }
  }

  /**
   * Returns whether the other end has sent packets, of which its rack has a record. Without TCP
   * flags, that is assumed for all but the few small packets of a connection attempt.
   */
  private static boolean isAnswered(RecordColumns records, int row) {
    return records.tcpFlags[row] != 0
        ? (records.tcpFlags[row] & FlowRecord.TCP_ACK) != 0
        : records.octets[row] > MAX_CONNECTION_ATTEMPT_OCTETS;
  }

  /** Returns integers whose sum over a sample is {@code recordCount}. */
  static long computeWeight(long row, long sampleSize, long recordCount) {
    return (row + 1) * recordCount / sampleSize - row * recordCount / sampleSize;
  }

  void addRecord(Topology topology, int exporter, int host, long seed, long weight) {
    if (host != Topology.NONE && topology.getAttachedSwitch(host) != exporter) {
      long hash = HashCommon.murmurHash3(seed + HashCommon.murmurHash3((long) exporter));
      addSample(topology.getAttachedSwitch(host), new Sample(1, hash << Integer.SIZE | exporter));
      if (topology.getTier(exporter) == 1 && weight > 0) {
        volumes.addRecord(topology.getAttachedSwitch(host), weight);
      }
    }
  }

  public void addAll(RemoteRecords other) {
    other.samples.forEach(this::addSample);
    volumes.addAll(other.volumes);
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
    volumes.writeTo(writer);
  }

  public static RemoteRecords readFrom(BinaryReader reader) {
    RemoteRecords records = new RemoteRecords();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      records.addSample(reader.readVarInt(), new Sample(reader.readVarInt(), reader.readLong()));
    }
    records.volumes.readVolumes(reader);
    return records;
  }
}
