package io.waveline.analysis.detection.rounds;

import io.waveline.analysis.detection.scoring.GroupHistograms;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The summary of {@link Round#SAMPLE}.
 *
 * @param countsByPort occurrences of each port as source or destination
 * @param loadBytes the sum of the octets that the sampled records stand for
 */
public record SampleSummary(int[] countsByPort, long loadBytes, GroupHistograms histograms) {
  public long countRecords() {
    return Arrays.stream(countsByPort).asLongStream().sum() / 2;
  }

  public double getMeanLoadBytes() {
    return (double) loadBytes / Math.max(1, countRecords());
  }

  public byte[] encode() {
    BinaryWriter writer = Round.SAMPLE.createWriter().writeLong(loadBytes);
    int previousPort = -1;
    for (int port = 0; port < countsByPort.length; port++) {
      if (countsByPort[port] != 0) {
        writer.writeVarLong(port - previousPort).writeVarLong(countsByPort[port]);
        previousPort = port;
      }
    }
    histograms.writeTo(writer.writeVarLong(0));
    return writer.toByteArray();
  }

  public static SampleSummary merge(List<BinaryReader> readers) {
    int[] countsByPort = new int[1 << 16];
    long loadBytes = 0;
    GroupHistograms histograms = new GroupHistograms();
    for (BinaryReader reader : readers) {
      loadBytes += reader.readLong();
      int port = -1;
      for (int step = reader.readVarInt(); step != 0; step = reader.readVarInt()) {
        port += step;
        countsByPort[port] += reader.readVarInt();
      }
      histograms.addFrom(reader);
    }
    return new SampleSummary(countsByPort, loadBytes, histograms);
  }
}
