package io.waveline.cluster.simulation;

import io.waveline.consensus.peer.Channel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What the leader and the other analyzers sent, and their connections, in a healthy period. */
record TrafficProfile(
    long leaderControlBytesPerSecond,
    long leaderBytesPerSecond,
    int leaderConnectionCount,
    long medianBytesPerSecond,
    long maxBytesPerSecond,
    long medianConnectionCount,
    long maxConnectionCount) {

  /** Measures from its creation to {@link #finish}. */
  static final class Meter {
    private final SimulatedCluster cluster;
    private final long startMs;
    private final long[] startBytes;
    private final long[] startControlBytes;

    Meter(SimulatedCluster cluster) {
      this.cluster = cluster;
      this.startMs = cluster.getTimeMs();
      this.startBytes = sumSentBytes(Channel.values());
      this.startControlBytes = sumSentBytes(Channel.CONTROL);
    }

    TrafficProfile finish() {
      List<AnalyzerHost> hosts = cluster.analyzers;
      int leader = hosts.indexOf(cluster.findLeader().orElseThrow());
      long[] rates = computeRates(startBytes, Channel.values());
      long[] connectionCounts =
          hosts.stream()
              .mapToLong(host -> host.getAnalyzer().getMessenger().getConnectionCount())
              .toArray();
      long[] otherRates = sortWithout(rates, leader);
      long[] otherCounts = sortWithout(connectionCounts, leader);
      return new TrafficProfile(
          computeRates(startControlBytes, Channel.CONTROL)[leader],
          rates[leader],
          (int) connectionCounts[leader],
          otherRates[otherRates.length / 2],
          otherRates[otherRates.length - 1],
          otherCounts[otherCounts.length / 2],
          otherCounts[otherCounts.length - 1]);
    }

    private long[] computeRates(long[] earlierBytes, Channel... channels) {
      long[] bytes = sumSentBytes(channels);
      long elapsedMs = cluster.getTimeMs() - startMs;
      Arrays.setAll(bytes, index -> 1_000 * (bytes[index] - earlierBytes[index]) / elapsedMs);
      return bytes;
    }

    private long[] sumSentBytes(Channel... channels) {
      return cluster.analyzers.stream()
          .map(host -> host.getAnalyzer().getMessenger())
          .mapToLong(messenger -> Arrays.stream(channels).mapToLong(messenger::getSentBytes).sum())
          .toArray();
    }

    private static long[] sortWithout(long[] values, int excludedIndex) {
      return IntStream.range(0, values.length)
          .filter(index -> index != excludedIndex)
          .mapToLong(index -> values[index])
          .sorted()
          .toArray();
    }
  }
}
