package io.waveline.connectors.counters;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A monitoring system that has the port counters of devices, which it calls targets. */
interface CounterSource extends AutoCloseable {
  /** One port's values, as far as the source has them. An unknown ifindex or name is empty. */
  record PortSample(
      String target, String ifindex, String name, long timeMs, Map<PortMetric, Double> values) {
    boolean hasOctetCounters() {
      return values.containsKey(PortMetric.INPUT_OCTETS)
          && values.containsKey(PortMetric.OUTPUT_OCTETS);
    }

    boolean hasDamageCounter() {
      return values.containsKey(PortMetric.INPUT_DAMAGED_FRAMES);
    }

    /** Returns the count that comes closest to that of the damaged frames, if there is one. */
    @Nullable Double findErrorCount() {
      Double errorCount = values.get(PortMetric.INPUT_ERRORS);
      if (hasDamageCounter() || errorCount == null) {
        return values.get(PortMetric.INPUT_DAMAGED_FRAMES);
      }
      // Some switches count jumbo frames that they forward as oversized, and not as errors.
      return Math.max(0, errorCount - values.getOrDefault(PortMetric.INPUT_OVERSIZED_FRAMES, 0.0));
    }
  }

  /** Returns the time of each target's latest sample up to {@code timeMs}. */
  Map<String, Long> listTargets(long timeMs) throws IOException;

  /**
   * Returns those of {@code absentTargets} that the source may still try to read at {@code timeMs}.
   * The others have been removed from it.
   */
  Set<String> listFailingTargets(Set<String> absentTargets, long timeMs) throws IOException;

  /** Returns the latest sample up to {@code timeMs} of each port of {@code targets}. */
  List<PortSample> readSamples(List<String> targets, long timeMs) throws IOException;

  @Override
  void close();
}
