package io.waveline.evaluation;

import io.waveline.common.Json;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;

/** The rules by which an alarm of any method is right or false. */
final class GroundTruth {
  static final double COMPLETE_COVERAGE = 0.95;
  static final long DEADLINE_MS = 1000L * RunResult.DEADLINE_S;

  private final Simulation simulation;
  private final Map<Integer, List<PlacedEvent>> faultsByLink;

  GroundTruth(Simulation simulation) {
    this.simulation = simulation;
    faultsByLink =
        simulation.getFaults().stream().collect(Collectors.groupingBy(PlacedEvent::link));
  }

  /** An alarm is false unless a fault on its link overlaps the 120 s before its window's end. */
  boolean isFalseAlarm(int link, long windowEndMs) {
    return findRecentFault(link, windowEndMs).isEmpty();
  }

  /** Returns the fault that makes an alarm true; of several, the one that began last. */
  Optional<PlacedEvent> findRecentFault(int link, long windowEndMs) {
    return faultsByLink.getOrDefault(link, List.of()).stream()
        .filter(fault -> isRecent(fault, windowEndMs))
        .max(Comparator.comparingLong(PlacedEvent::getStartMs));
  }

  /** Returns the name of the switch of one of {@link Simulation#getSwitchFailures}. */
  String getSwitchName(PlacedEvent failure) {
    return simulation.getNetwork().getUpperSwitch(failure.link()).name;
  }

  /** Returns the faults of the links of a failing switch. */
  @SuppressWarnings("ReferenceEquality") // Two events can have equal parameters.
  List<PlacedEvent> listFailingPorts(PlacedEvent failure) {
    return simulation.getFaults().stream()
        .filter(fault -> fault.event() == failure.event())
        .toList();
  }

  /** Returns whether the switch {@code device} failed in the 120 s before the window's end. */
  boolean hasRecentFailure(@Nullable String device, long windowEndMs) {
    return simulation.getSwitchFailures().stream()
        .anyMatch(
            failure -> getSwitchName(failure).equals(device) && isRecent(failure, windowEndMs));
  }

  static Map<String, Object> getParameters(PlacedEvent event) {
    return Json.MAPPER.convertValue(event.event().effect(), new TypeReference<>() {});
  }

  static boolean isRecent(PlacedEvent event, long windowEndMs) {
    return event.getStartMs() < windowEndMs && event.getEndMs() > windowEndMs - DEADLINE_MS;
  }

  /** A fault that is older than the run has its onset at the run's start. */
  long getOnsetMs(PlacedEvent fault) {
    return Math.max(fault.getStartMs(), simulation.getStartMs());
  }

  boolean isInTime(PlacedEvent fault, long windowEndMs) {
    return windowEndMs > getOnsetMs(fault) && windowEndMs <= getOnsetMs(fault) + DEADLINE_MS;
  }

  double getRunSeconds(long timeMs) {
    return (timeMs - simulation.getStartMs()) / 1000.0;
  }
}
