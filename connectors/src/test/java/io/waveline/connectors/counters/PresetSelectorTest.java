package io.waveline.connectors.counters;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.connectors.counters.MetricSchema.Preset;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One preset supplies a port's counters every 10 s, and another its speed every 30 s. */
class PresetSelectorTest {
  private final PresetSelector selector = new PresetSelector();

  @Test
  void usesASpeedOnlyOnceTwoReadingsHaveIt() {
    assertThat(runPeriod(0, 100)).containsExactly(null, null, null);
    assertThat(runPeriod(30_000, 100)).containsExactly(100.0, 100.0, 100.0);
    assertThat(runPeriod(60_000, 25)).containsExactly(null, null, null);
    assertThat(runPeriod(90_000, 25)).containsExactly(25.0, 25.0, 25.0);
  }

  /** Returns the speeds of the samples that follow a reading of {@code speed}. */
  private List<Double> runPeriod(long startMs, double speed) {
    selector.selectSample(0, Preset.NODE_EXPORTER, createSample(startMs, PortMetric.SPEED, speed));
    return LongStream.of(1_000, 11_000, 21_000)
        .mapToObj(offsetMs -> createSample(startMs + offsetMs, PortMetric.INPUT_ERRORS, 0))
        .map(sample -> selector.selectSample(0, Preset.GNMIC, sample).orElseThrow())
        .map(sample -> sample.values().get(PortMetric.SPEED))
        .toList();
  }

  private static PortSample createSample(long timeMs, PortMetric metric, double value) {
    return new PortSample("leaf", "1", "", timeMs, Map.of(metric, value));
  }
}
