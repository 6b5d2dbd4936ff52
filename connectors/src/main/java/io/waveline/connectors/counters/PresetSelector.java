package io.waveline.connectors.counters;

import io.waveline.connectors.counters.MetricSchema.Preset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps each port to the counters of one preset, because differences between the counters of two
 * exporters are meaningless. The order of preference is fixed, so redundant connectors agree.
 */
final class PresetSelector {
  /** The analysis keeps a sample for this long. */
  private static final long TIMEOUT_MS = 65_000;

  private static final Comparator<Reading> PREFERRED_FIRST =
      Comparator.comparing((Reading reading) -> !reading.hasErrorCounter())
          .thenComparing(Reading::preset);

  private record Reading(Preset preset, boolean hasErrorCounter, long timeMs) {}

  private final Map<Integer, Reading> selectedByPort = new HashMap<>();

  /** Returns whether to send {@code sample}, which is of the directed link {@code port}. */
  synchronized boolean acceptSample(int port, Preset preset, CounterSource.PortSample sample) {
    Reading reading =
        new Reading(preset, sample.values().containsKey(PortMetric.INPUT_ERRORS), sample.timeMs());
    Reading selected = selectedByPort.get(port);
    boolean isAccepted =
        selected == null
            || selected.preset() == preset
            || PREFERRED_FIRST.compare(reading, selected) < 0
            || reading.timeMs() - selected.timeMs() > TIMEOUT_MS;
    if (isAccepted) {
      selectedByPort.put(port, reading);
    }
    return isAccepted;
  }
}
