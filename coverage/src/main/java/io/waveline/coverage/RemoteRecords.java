package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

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

    /** Returns the exporter of a pseudorandom one of the records. */
    int selectExporter() {
      return (int) minKey;
    }
  }

  /**
   * The estimated number of other racks' answered records with one of a rack's hosts at an end, and
   * its variance: the sums of the sampled records' weights and of their squares.
   */
  record Volume(long recordCount, long variance) {
    static final Volume EMPTY = new Volume(0, 0);
  }

  private final RackSums sums = new RackSums();

  // By row of the records that are being added.
  private int[] sources = {};
  private int[] destinations = {};
  private long[] lookupWords = {};

  private long totalCount;
  private long totalVolume;

  /** The switches that have a record in the sample. */
  private final BitSet exporters = new BitSet();

  /**
   * Adds {@code records}, which are a sample of {@code recordCount} of the switch {@code exporter}.
   */
  public void addRecords(Topology topology, int exporter, RecordColumns records, long recordCount) {
    sources = IntArrays.grow(sources, records.size);
    destinations = IntArrays.grow(destinations, records.size);
    lookupWords = LongArrays.grow(lookupWords, records.size);
    findRacks(topology, exporter, records.sourceHigh, records.sourceLow, records.size, sources);
    findRacks(
        topology,
        exporter,
        records.destinationHigh,
        records.destinationLow,
        records.size,
        destinations);
    boolean isRack = topology.getTier(exporter) == 1;
    for (int row = 0; row < records.size; row++) {
      long seed = HashCommon.murmurHash3(records.endUs[row]) + row;
      long weight =
          isRack && isAnswered(records, row) ? computeWeight(row, records.size, recordCount) : 0;
      addRecord(exporter, sources[row], seed, weight);
      addRecord(exporter, destinations[row], seed, weight);
    }
  }

  /**
   * Finds each address's switch, or {@link Topology#NONE} if that is unknown or {@code exporter}.
   */
  private void findRacks(
      Topology topology, int exporter, long[] highs, long[] lows, int rowCount, int[] racks) {
    topology.getHostIndex().findDevices(highs, lows, rowCount, racks, lookupWords);
    for (int row = 0; row < rowCount; row++) {
      racks[row] = findRemoteRack(topology, exporter, racks[row]);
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

  static int findRemoteRack(Topology topology, int exporter, int host) {
    return host != Topology.NONE && !topology.isAttached(host, exporter)
        ? topology.getAttachedSwitch(host)
        : Topology.NONE;
  }

  /** {@code rack} is a result of {@link #findRemoteRack}. */
  void addRecord(int exporter, int rack, long seed, long weight) {
    exporters.set(exporter);
    if (rack != Topology.NONE) {
      long hash = HashCommon.murmurHash3(seed + HashCommon.murmurHash3((long) exporter));
      sums.addSums(rack, 1, hash << Integer.SIZE | exporter, weight, weight * weight);
      totalCount++;
      totalVolume += weight;
    }
  }

  Sample getSample(int rack) {
    return sums.containsRack(rack)
        ? new Sample(
            (int) sums.getValue(rack, RackSums.SAMPLE_COUNT), sums.getValue(rack, RackSums.MIN_KEY))
        : Sample.EMPTY;
  }

  Volume getVolume(int rack) {
    return sums.containsRack(rack)
        ? new Volume(
            sums.getValue(rack, RackSums.WEIGHT), sums.getValue(rack, RackSums.SQUARED_WEIGHT))
        : Volume.EMPTY;
  }

  long getTotalVolume() {
    return totalVolume;
  }

  boolean hasExporter(int device) {
    return device != Topology.NONE && exporters.get(device);
  }

  long getTotalCount() {
    return totalCount;
  }

  /**
   * Writes what the coverage of the switches from {@code firstRack} up to {@code endRack} reads.
   */
  public void writeTo(BinaryWriter writer, int firstRack, int endRack) {
    sums.writeTo(writer, firstRack, endRack);
    writer.writeVarLong(totalCount).writeVarLong(totalVolume).writeBytes(exporters.toByteArray());
  }

  /** Adds the records that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    sums.addFrom(reader);
    totalCount += reader.readVarLong();
    totalVolume += reader.readVarLong();
    exporters.or(BitSet.valueOf(reader.readBytes()));
  }
}
