package io.waveline.detector.shard;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import java.util.BitSet;

/** Counts the ports and the load of the sampled messages, for the models of later windows. */
final class TrafficSample {
  private final int[] countsByPort = new int[1 << 16];
  private long recordCount;
  private long loadBytes;

  void addChunk(RecordChunks chunks, RecordTraits traits) {
    BitSet rows = chunks.sampledRows;
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (traits.hasTrait(row, RecordTraits.KNOWN_HOSTS)) {
        countsByPort[chunks.columns.sourcePort[row]]++;
        countsByPort[chunks.columns.destinationPort[row]]++;
        recordCount++;
        loadBytes += (long) traits.getSummedBytes(row);
      }
    }
  }

  void addStatistics(CounterMap statistics) {
    statistics.add(Statistic.SAMPLED_RECORDS.getKey(), recordCount);
    statistics.add(Statistic.SAMPLED_LOAD_BYTES.getKey(), loadBytes);
    for (int port = 0; port < countsByPort.length; port++) {
      statistics.add(Statistic.SAMPLED_PORT.getKey(port), countsByPort[port]);
    }
  }
}
