package io.waveline.benchmarks;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.Scenario;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Rate steps of a scenario, and the phases into which they divide a run. */
public final class Workload {
  /** Compilation and heap growth distort the first windows, so they are reported apart. */
  private static final long WARM_UP_MS = 30_000;

  private static final double SURGE_LOAD_FACTOR = 1.3;
  private static final double SURGE_SLOWDOWN = 1.5;

  /** A span of whole windows. */
  public record Phase(String name, long startMs, long endMs) {
    boolean contains(long timeMs) {
      return timeMs >= startMs && timeMs < endMs;
    }
  }

  private Workload() {}

  /** Returns {@code scenario} with a step to {@code factor} times its record rate, and back. */
  public static Scenario addSurge(
      Scenario scenario, double startS, double durationS, double factor) {
    Event surge;
    try {
      surge =
          new Event(
              "surge",
              startS,
              durationS,
              null,
              new Event.Target(Event.Tier.HOST, Event.Pick.RANDOM, null, null),
              new Effect.Surge(factor, SURGE_LOAD_FACTOR, SURGE_SLOWDOWN));
    } catch (RuntimeException failure) {
      throw new InvalidInputException("--surge: " + failure.getMessage());
    }
    return new Scenario(
        scenario.seed(),
        scenario.startMs(),
        scenario.durationS(),
        scenario.fabric(),
        scenario.traffic(),
        scenario.export(),
        scenario.routing(),
        Stream.concat(scenario.events().stream(), Stream.of(surge)).toList());
  }

  static List<Phase> listPhases(Simulation simulation) {
    long startMs = Windows.getStartMs(simulation.getStartMs());
    long endMs = Windows.getEndMs(simulation.getEndMs() - 1);
    NavigableMap<Long, String> nameByStartMs = new TreeMap<>();
    nameByStartMs.put(startMs + WARM_UP_MS, "normal");
    simulation.getOtherEvents().stream()
        .filter(event -> event.event().effect() instanceof Effect.Surge)
        .forEach(
            surge -> {
              long fromMs = Math.max(startMs, Windows.getStartMs(surge.getStartMs()));
              long toMs = Windows.getEndMs(surge.getEndMs() - 1);
              nameByStartMs.subMap(fromMs, Math.max(fromMs, toMs)).clear();
              nameByStartMs.put(toMs, "after");
              nameByStartMs.put(fromMs, "surge");
            });
    nameByStartMs.putIfAbsent(startMs, "warm-up");
    nameByStartMs.put(endMs, "end");
    return nameByStartMs.subMap(startMs, endMs).entrySet().stream()
        .map(
            entry ->
                new Phase(
                    entry.getValue(), entry.getKey(), nameByStartMs.higherKey(entry.getKey())))
        .toList();
  }
}
