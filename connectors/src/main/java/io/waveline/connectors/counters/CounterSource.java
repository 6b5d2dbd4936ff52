package io.waveline.connectors.counters;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A monitoring system that has the port counters of devices, which it calls targets. */
interface CounterSource extends AutoCloseable {
  /** One port's values, as far as the source has them. An unknown ifindex or name is empty. */
  record PortSample(
      String target, String ifindex, String name, long timeMs, Map<PortMetric, Double> values) {
    boolean hasOctetCounters() {
      return values.containsKey(PortMetric.INPUT_OCTETS)
          && values.containsKey(PortMetric.OUTPUT_OCTETS);
    }
  }

  /** Returns the time of each target's latest sample up to {@code timeMs}. */
  Map<String, Long> listTargets(long timeMs) throws IOException;

  /** Returns the targets that the source still tries to read at {@code timeMs}, without success. */
  Set<String> listFailingTargets(long timeMs) throws IOException;

  /** Returns the latest sample up to {@code timeMs} of each port of {@code targets}. */
  List<PortSample> readSamples(List<String> targets, long timeMs) throws IOException;

  @Override
  void close();
}
