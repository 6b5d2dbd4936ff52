package io.waveline.analysis.detection.shard;

import static io.waveline.analysis.detection.shard.Predicates.testEqual;
import static io.waveline.analysis.detection.shard.Predicates.testLess;
import static io.waveline.fabric.FlowBatch.CAPACITY;

import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.analysis.detection.scoring.FabricLayout;
import io.waveline.common.IpAddress;
import io.waveline.fabric.RoutingView;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;

/** What each record of a chunk is, before it is compared with its peers. Indexed by row. */
final class RecordTraits {
  // Bit positions in the traits of a record.
  /** The record may be one slice of a longer flow. */
  static final int LONG = 0;

  static final int PACKET_SAMPLED = 1;

  /** The record is the ACK direction of a connection, so its paths swap roles. */
  static final int ACK_ONLY = 2;

  /** A single header-only TCP packet of a sampled flow, without TCP flags. */
  static final int LONE_PACKET = 3;

  static final int SMALL_PACKETS = 4;
  static final int STALLED = 5;
  static final int KNOWN_HOSTS = 6;

  /** The record has known hosts and a throughput. */
  static final int RANKED = 7;

  private static final long LONG_RECORD_US = 4_000_000;
  private static final int SYN = 0x02;
  private static final int ACK = 0x10;

  /** The largest mean size of IPv4 packets that carry only TCP and link-layer headers. */
  private static final int MAX_HEADER_OCTETS = 80;

  private static final int IPV6_EXTRA_OCTETS = 20;

  /** Without TCP flags, this few header-only packets this far apart are the retries of a SYN. */
  private static final int MAX_SYN_COUNT = 8;

  /** With its options, a SYN is larger than an ACK. */
  private static final int MIN_SYN_OCTETS = 54;

  private static final long MIN_SYN_RETRY_US = 450_000;

  /** Bounds one record's load so that sums and squares cannot overflow. */
  private static final float MAX_LOAD_BYTES = 0x1p38f;

  /** The time over which a record with cumulative counters is assumed to add to the load. */
  private static final float CUMULATIVE_SLICE_US = 10e6f;

  static final int TCP = 6;

  final int[] traits = new int[CAPACITY];

  /** Both directions and all slices of a flow share a hash. */
  final long[] hashes = new long[CAPACITY];

  final int[] samplingIntervals = new int[CAPACITY];

  /** The octets that the record stands for in its window. */
  final float[] loadBytes = new float[CAPACITY];

  /** The directed host links of the flow's data; some host link if a host is unknown. */
  final int[] senderLinks = new int[CAPACITY];

  final int[] receiverLinks = new int[CAPACITY];

  private final int[] sourceHosts = new int[CAPACITY];
  private final int[] destinationHosts = new int[CAPACITY];
  private final RoutingView routing;
  private final FabricLayout layout;
  private final RecordColumns columns;
  private final int[] exporters;
  private final boolean isLonePacketStalled;

  RecordTraits(RoutingView routing, RecordChunks chunks, boolean isLonePacketStalled) {
    this.routing = routing;
    this.isLonePacketStalled = isLonePacketStalled;
    layout = FabricLayout.of(routing.getTopology());
    columns = chunks.columns;
    exporters = chunks.exporters;
  }

  void classifyChunk() {
    int rowCount = columns.size;
    routing.findHosts(columns.sourceHigh, columns.sourceLow, rowCount, sourceHosts);
    routing.findHosts(columns.destinationHigh, columns.destinationLow, rowCount, destinationHosts);
    hashFlows(rowCount);
    estimateLoads(rowCount);
    classifyPackets(rowCount);
    orientFlows(rowCount);
  }

  /** Returns 1 if the record has {@code trait}, and otherwise 0. */
  int testTrait(int row, int trait) {
    return traits[row] >> trait & 1;
  }

  boolean hasTrait(int row, int trait) {
    return testTrait(row, trait) != 0;
  }

  /** Returns the part of the hash below {@link OutlierFlow#HASH_RANGE}. */
  int getFlowHash(int row) {
    return (int) hashes[row] & (OutlierFlow.HASH_RANGE - 1);
  }

  private void hashFlows(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          HashCommon.murmurHash3(
              hashEndpoint(columns.sourceLow[row], columns.sourcePort[row])
                  + hashEndpoint(columns.destinationLow[row], columns.destinationPort[row]));
    }
  }

  private void estimateLoads(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int interval = columns.samplingInterval[row];
      if (interval == 0) {
        interval = layout.getSamplingInterval(exporters[row]);
      }
      float bytes = (float) columns.octets[row] * interval;
      if (bytes > MAX_LOAD_BYTES) {
        bytes = MAX_LOAD_BYTES;
      }
      if ((columns.flags[row] & FlowRecord.CUMULATIVE_COUNTERS) != 0) {
        float durationUs = (float) (columns.endUs[row] - columns.startUs[row]);
        bytes *= CUMULATIVE_SLICE_US / Math.max(CUMULATIVE_SLICE_US, durationUs);
      }
      samplingIntervals[row] = interval;
      loadBytes[row] = bytes;
    }
  }

  private void classifyPackets(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long octets = columns.octets[row];
      long packets = columns.packets[row];
      long durationUs = columns.endUs[row] - columns.startUs[row];
      int isSampled = layout.testPacketSampling(exporters[row]);
      int extraOctets =
          IpAddress.isIpv4(columns.sourceHigh[row], columns.sourceLow[row]) ? 0 : IPV6_EXTRA_OCTETS;
      int hasSmallPackets =
          columns.protocol[row] == TCP && octets != 0
              ? 1 - testLess(packets * (MAX_HEADER_OCTETS + extraOctets), octets)
              : 0;
      int tcpFlags = columns.tcpFlags[row];
      int isLonePacket = 0;
      int isStalled = hasSmallPackets & testEqual(tcpFlags & (SYN | ACK), SYN);
      if ((tcpFlags | isSampled) == 0) {
        isLonePacket = hasSmallPackets & testEqual(packets, 1);
        int isRetried =
            hasSmallPackets
                & ~testLess(MAX_SYN_COUNT, packets)
                & ~testLess(octets, packets * (extraOctets + MIN_SYN_OCTETS))
                & ~testLess(durationUs, MIN_SYN_RETRY_US * (packets - 1));
        isStalled = isLonePacketStalled ? isRetried : isRetried & ~isLonePacket;
      }
      int hasThroughput =
          columns.timeResolutionUs[row] != 0
                  && octets != 0
                  && (columns.flags[row] & FlowRecord.MISSING_COUNTERS) == 0
              ? 1 - (isStalled | testEqual((packets ^ 1) | durationUs, 0))
              : 0;
      traits[row] =
          testLess(LONG_RECORD_US - 1, durationUs) << LONG
              | isSampled << PACKET_SAMPLED
              | (hasSmallPackets & ~isStalled) << ACK_ONLY
              | isLonePacket << LONE_PACKET
              | hasSmallPackets << SMALL_PACKETS
              | isStalled << STALLED
              | hasThroughput << RANKED;
    }
  }

  /** A record with an unknown host keeps no trait. */
  private void orientFlows(int rowCount) {
    int switchCount = routing.getTopology().getSwitchCount();
    for (int row = 0; row < rowCount; row++) {
      int source = sourceHosts[row] - switchCount;
      int destination = destinationHosts[row] - switchCount;
      int knownMask = ~((source | destination) >> 31);
      int swap = (source ^ destination) & -testTrait(row, ACK_ONLY);
      senderLinks[row] = (2 * (source ^ swap)) & knownMask;
      receiverLinks[row] = (2 * (destination ^ swap) + 1) & knownMask;
      traits[row] = (traits[row] | 1 << KNOWN_HOSTS) & knownMask;
    }
  }

  private static long hashEndpoint(long address, int port) {
    return HashCommon.mix(Long.rotateLeft(address, Short.SIZE) ^ port);
  }
}
