package io.waveline.detector.ports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Keeps each port's samples to one source and in order of time. Polled counters may repeat, as from
 * redundant connectors, and may have another origin than those in the switch's own sFlow.
 */
final class PolledReadings {
  /**
   * A polled sample that precedes the latest one by more is taken as later, since compact times
   * wrap.
   */
  private static final long MAX_REORDERING_MS = 30_000;

  private PolledReadings() {}

  /** Leaves a port's sFlow samples of one window, or without any, its latest polled one. */
  static List<PortReading> selectInWindow(List<PortReading> readings) {
    Map<Integer, PortReading> latestPolled = new HashMap<>();
    readings.stream()
        .filter(PortReading::isPolled)
        .forEach(
            reading ->
                latestPolled.merge(
                    reading.port(), reading, BinaryOperator.maxBy(PortReading.ORDER)));
    if (latestPolled.isEmpty()) {
      return readings;
    }
    List<PortReading> selected = new ArrayList<>(readings);
    selected.removeIf(PortReading::isPolled);
    selected.forEach(reading -> latestPolled.remove(reading.port()));
    selected.addAll(latestPolled.values());
    return selected;
  }

  /**
   * Returns whether the polled {@code reading} must not follow {@code latest}. Both are compact.
   */
  static boolean isRedundant(long latest, long reading) {
    if (latest == CompactReading.NONE) {
      return false;
    }
    return CompactReading.subtractTimesMs(/* earlier= */ reading, /* later= */ latest)
            <= MAX_REORDERING_MS
        || (!CompactReading.isPolled(latest)
            && CompactReading.subtractTimesMs(latest, reading) <= PortMonitor.MAX_SAMPLE_AGE_MS);
  }
}
