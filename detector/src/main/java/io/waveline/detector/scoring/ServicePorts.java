package io.waveline.detector.scoring;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns which ports identify services: those that occur in far more records than an ephemeral port
 * can. No port range is assumed.
 */
public final class ServicePorts {
  public static final int MAX_SERVICE_COUNT = 127;

  private static final int MAX_TRACKED_COUNT = 512;
  private static final double MIN_SHARE = 0.001;
  private static final double MIN_COUNT = 12;
  private static final float RETENTION = 0.98f;

  private final TreeMap<Integer, Float> counts = new TreeMap<>();
  private float recordCount;

  /**
   * Adds one window's sample, in which {@code countsByPort} counts source and destination ports.
   */
  public void learnWindow(int[] countsByPort, long sampleSize) {
    counts.replaceAll((_, count) -> count * RETENTION);
    recordCount = recordCount * RETENTION + sampleSize;
    double minCount = Math.max(2, sampleSize * MIN_SHARE / 4);
    for (int port = 1; port < countsByPort.length; port++) {
      if (countsByPort[port] >= minCount) {
        counts.merge(port, (float) countsByPort[port], Float::sum);
      }
    }
    List<Integer> ranked = rankPorts(0);
    ranked
        .subList(Math.min(ranked.size(), MAX_TRACKED_COUNT), ranked.size())
        .forEach(counts::remove);
  }

  /** Returns the service ports, most frequent first. */
  public int[] selectPorts() {
    return rankPorts(Math.max(MIN_COUNT, MIN_SHARE * recordCount)).stream()
        .limit(MAX_SERVICE_COUNT)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private List<Integer> rankPorts(double minCount) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() >= minCount)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeFloat(recordCount)
        .writeList(
            counts.entrySet(),
            (entry, _) -> writer.writeVarLong(entry.getKey()).writeFloat(entry.getValue()));
  }

  public static ServicePorts readFrom(BinaryReader reader) {
    ServicePorts ports = new ServicePorts();
    ports.recordCount = reader.readFloat();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      ports.counts.put(reader.readVarInt(), reader.readFloat());
    }
    return ports;
  }
}
