package io.waveline.benchmarks;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.detector.offline.FeedAnalysis.AnalyzedWindow;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Scores the detector when a cluster at three times its capacity analyzes a run of windows and then
 * skips twice as many (journal/decisions/overload.md). The arguments are a scenario that exports
 * IPFIX, a seed, and run lengths, of which 0 skips nothing.
 */
public final class SkipPatternBenchmark {
  private static final int OVERLOAD_FACTOR = 3;
  private static final long OVERLOAD_START_MS = 120_000;
  private static final int IPFIX_EXPORT_TIME_OFFSET = 4;
  private static final long NAMING_LIMIT_MS = 120_000;

  private final Simulation simulation;
  private final int runLength;
  private final Map<PlacedEvent, Long> namingDelaysMs = new HashMap<>();
  private final Map<PlacedEvent, Long> alarmDelaysMs = new HashMap<>();
  private int analyzedCount;
  private int incompleteCount;
  private int falseAlarmCount;

  private SkipPatternBenchmark(Simulation simulation, int runLength) {
    this.simulation = simulation;
    this.runLength = runLength;
  }

  public static void main(String[] arguments) throws IOException {
    for (int index = 2; index < arguments.length; index++) {
      new SkipPatternBenchmark(
              new Simulation(
                  ScenarioLoader.load(arguments[0], Long.parseLong(arguments[1]), Map.of())),
              Integer.parseInt(arguments[index]))
          .printScore();
    }
  }

  private void printScore() throws IOException {
    try (DatagramSource source = simulation.openSource();
        FeedAnalysis analysis =
            new FeedAnalysis(
                simulation.createTopology(),
                new SimulatedRouteFeed(simulation)::readThrough,
                () -> readAnalyzedDatagram(source),
                AnalysisSettings.DEFAULT,
                AdmissionSettings.DEFAULTS,
                AlarmPolicy.DEFAULT,
                1)) {
      for (AnalyzedWindow window; (window = analysis.analyzeNextWindow()) != null; ) {
        scoreWindow(window);
      }
    }
    System.out.printf(
        "run_length %d analyzed %d incomplete %d false_alarms %d%n",
        runLength, analyzedCount, incompleteCount, falseAlarmCount);
    for (PlacedEvent fault : simulation.getFaults()) {
      System.out.printf(
          "run_length %d fault %s@%d duration_ms %d naming_ms %d alarm_ms %d%n",
          runLength,
          fault.getLinkId(),
          fault.getStartMs(),
          fault.getEndMs() - fault.getStartMs(),
          namingDelaysMs.getOrDefault(fault, -1L),
          alarmDelaysMs.getOrDefault(fault, -1L));
    }
  }

  private @Nullable Datagram readAnalyzedDatagram(DatagramSource source) throws IOException {
    Datagram datagram;
    do {
      datagram = source.readNext();
    } while (datagram != null
        && isSkipped(
            1000
                * Integer.toUnsignedLong(
                    ByteBuffer.wrap(datagram.data)
                        .getInt(datagram.offset + IPFIX_EXPORT_TIME_OFFSET))));
    return datagram;
  }

  private void scoreWindow(AnalyzedWindow window) {
    WindowLine line = window.verdict().window();
    if (!isSkipped(line.startMs())
        && line.startMs() >= simulation.getStartMs() + OVERLOAD_START_MS) {
      analyzedCount++;
      incompleteCount += line.status() == WindowLine.Status.INCOMPLETE ? 1 : 0;
    }
    for (AlarmEvent alarm : window.events()) {
      if (alarm.type() == AlarmEvent.Type.RAISED) {
        recordDelay(namingDelaysMs, alarm.link(), line);
        if (!recordDelay(alarmDelaysMs, alarm.link(), line)) {
          falseAlarmCount++;
          System.out.printf(
              "run_length %d false_alarm %s%n", runLength, Json.MAPPER.writeValueAsString(alarm));
          simulation.getOtherEvents().stream()
              .filter(event -> event.getLinkId().equals(alarm.link()))
              .forEach(System.out::println);
        }
      }
    }
    window.advisoryEvents().stream()
        .filter(
            advisory -> advisory.type() == AlarmEvent.Type.RAISED && advisory.links().size() == 1)
        .forEach(advisory -> recordDelay(namingDelaysMs, advisory.links().getFirst(), line));
  }

  /** Returns whether {@code link} has a fault. The delay includes the work on the run so far. */
  private boolean recordDelay(Map<PlacedEvent, Long> delaysMs, String link, WindowLine line) {
    long lagWindowCount =
        runLength == 0
            ? 0
            : OVERLOAD_FACTOR + (OVERLOAD_FACTOR - 1) * getCycleIndex(line.startMs());
    long publishedMs =
        line.endMs()
            + AdmissionSettings.DEFAULTS.allowedLatenessMs()
            + lagWindowCount * Windows.LENGTH_MS;
    for (PlacedEvent fault : simulation.getFaults()) {
      if (fault.getLinkId().equals(link)
          && fault.getStartMs() < line.endMs()
          && line.endMs() <= fault.getEndMs() + NAMING_LIMIT_MS) {
        delaysMs.putIfAbsent(fault, publishedMs - fault.getStartMs());
        return true;
      }
    }
    return false;
  }

  private boolean isSkipped(long timeMs) {
    return runLength > 0 && getCycleIndex(timeMs) >= runLength;
  }

  private long getCycleIndex(long timeMs) {
    long overloadMs =
        Math.max(0, timeMs - Windows.getStartMs(simulation.getStartMs()) - OVERLOAD_START_MS);
    return overloadMs / Windows.LENGTH_MS % ((long) OVERLOAD_FACTOR * runLength);
  }
}
