package io.waveline.connectors.counters;

import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.connectors.counters.MetricSchema.Preset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each port to the counters of one preset, because differences between the counters of two
 * exporters are meaningless. Speed and status are gauges, so any preset can supply them. The order
 * of preference is fixed, so redundant connectors agree.
 */
final class PresetSelector {
  /** The analysis keeps a sample for this long. */
  private static final long TIMEOUT_MS = 65_000;

  private static final Comparator<Reading> PREFERRED_FIRST =
      Comparator.comparing((Reading reading) -> !reading.hasDamageCounter())
          .thenComparing(reading -> !reading.hasErrorCounter())
          .thenComparing(Reading::preset);

  /** {@code isSpeedRepeated} is whether the preset's previous reading had the same speed. */
  private record Reading(
      Preset preset,
      boolean hasDamageCounter,
      boolean hasErrorCounter,
      long timeMs,
      @Nullable Double speedBps,
      boolean isSpeedRepeated,
      @Nullable Double status) {}

  /** The latest reading of each preset, sorted by {@link #PREFERRED_FIRST}. */
  private final Map<Integer, List<Reading>> readingsByPort = new HashMap<>();

  /**
   * Returns {@code sample}, with any gauges that it lacks taken from other presets, or nothing if
   * another preset supplies the counters of the directed link {@code port}.
   */
  synchronized Optional<PortSample> selectSample(int port, Preset preset, PortSample sample) {
    Map<PortMetric, Double> values = new EnumMap<>(sample.values());
    // SNMP reports an unknown speed as 0.
    values.remove(PortMetric.SPEED, 0.0);
    List<Reading> readings = readingsByPort.computeIfAbsent(port, _ -> new ArrayList<>(1));
    Double speedBps = values.get(PortMetric.SPEED);
    Optional<Reading> previous =
        readings.stream().filter(reading -> reading.preset() == preset).findAny();
    readings.removeIf(
        reading -> reading.preset() == preset || sample.timeMs() - reading.timeMs() > TIMEOUT_MS);
    readings.add(
        new Reading(
            preset,
            sample.hasDamageCounter(),
            values.containsKey(PortMetric.INPUT_ERRORS),
            sample.timeMs(),
            speedBps,
            previous.filter(reading -> Objects.equals(reading.speedBps(), speedBps)).isPresent(),
            values.get(PortMetric.UP)));
    readings.sort(PREFERRED_FIRST);
    if (readings.getFirst().preset() != preset) {
      return Optional.empty();
    }
    for (Reading reading : readings) {
      // The analysis takes two samples with one speed for two readings, whichever connector sent
      // them.
      if (reading.isSpeedRepeated()) {
        values.computeIfAbsent(PortMetric.SPEED, _ -> reading.speedBps());
      }
      values.computeIfAbsent(PortMetric.UP, _ -> reading.status());
    }
    return Optional.of(
        new PortSample(sample.target(), sample.ifindex(), sample.name(), sample.timeMs(), values));
  }
}
