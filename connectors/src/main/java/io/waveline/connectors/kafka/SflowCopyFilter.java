package io.waveline.connectors.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.decoding.DatagramDecoder;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects one of the copies of each sFlow datagram. sFlow has no export time, so each copy has its
 * own inlet's time, and the analysis of a period cannot recognize a copy whose original is outside
 * it. The selected copy is the earliest that is not behind the export times of its partition, or
 * else the earliest of all.
 */
final class SflowCopyFilter {
  /** The exporters are divided into buckets, and only one bucket's hashes are in memory. */
  private static final int BUCKET_COUNT = 256;

  private final DatagramSorter buckets;
  private final AdmissionSettings settings;
  private final Map<Integer, Long> confirmedUsByPartition = new HashMap<>();

  SflowCopyFilter(DatagramSorter buckets, AdmissionSettings settings) {
    this.buckets = buckets;
    this.settings = settings;
  }

  /**
   * Must get all datagrams of a partition in the order of their offsets.
   *
   * @return whether the datagram has no export time, and is retained for {@link #readOriginals}
   */
  boolean offerDatagram(int partition, Datagram datagram) throws IOException {
    if (RawFlows.isTimeConfirmed(datagram, settings.allowedLatenessMs())) {
      confirmedUsByPartition.merge(partition, datagram.captureTimeUs, Math::max);
    }
    if (DatagramDecoder.findExportTimeMs(datagram).isPresent()) {
      return false;
    }
    boolean isBehind =
        datagram.captureTimeUs + 1000 * settings.reorderToleranceMs()
            < confirmedUsByPartition.getOrDefault(partition, 0L);
    long sourceHash =
        Hashing.komihash5_0().hashLongLongToLong(datagram.sourceHigh, datagram.sourceLow);
    buckets.addDatagram(
        2L * Math.floorMod(sourceHash, BUCKET_COUNT) + (isBehind ? 1 : 0), datagram);
    return true;
  }

  /** Passes the selected copies to {@code output}, with their capture times as keys. */
  void readOriginals(DatagramSorter.Output output) throws IOException {
    for (long startKey = 0; startKey < 2 * BUCKET_COUNT; startKey += 2) {
      Long2LongMap minRanksByHash = new Long2LongOpenHashMap();
      buckets.readDatagrams(
          startKey,
          startKey + 2,
          (key, datagram) ->
              minRanksByHash.mergeLong(
                  computeHash(datagram), computeRank(key, datagram), Math::min));
      buckets.readDatagrams(
          startKey,
          startKey + 2,
          (key, datagram) -> {
            if (minRanksByHash.remove(computeHash(datagram), computeRank(key, datagram))) {
              output.acceptDatagram(datagram.captureTimeUs, datagram);
            }
          });
    }
  }

  /** Orders by whether the datagram is behind, and then by its capture time. */
  private static long computeRank(long key, Datagram datagram) {
    return (key & 1) << 62 | datagram.captureTimeUs;
  }

  private static long computeHash(Datagram datagram) {
    return Hashing.komihash5_0()
        .hashStream()
        .putLong(datagram.sourceHigh)
        .putLong(datagram.sourceLow)
        .putBytes(datagram.data, datagram.offset, datagram.length)
        .getAsLong();
  }
}
