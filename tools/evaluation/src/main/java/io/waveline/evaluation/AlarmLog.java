package io.waveline.evaluation;

import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.Effect;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The detector's alarms and findings in one run, judged against the truth. */
final class AlarmLog {
  private static final long RETURN_SETTLING_MS = 20_000;
  private static final long MIN_UNREPAIRED_MS = 60_000;

  final List<Drain> drains = new ArrayList<>();

  private final Simulation simulation;
  private final ClosNetwork network;
  private final GroundTruth truth;
  private final EventAttribution attribution;
  private final List<Alarm> alarms = new ArrayList<>();
  private final Map<Integer, Alarm> openAlarms = new HashMap<>();
  private final Set<PlacedEvent> suspectedFaults = new HashSet<>();
  private final Map<String, List<Long>> switchFindingTimesMs = new HashMap<>();

  record Drain(int link, long startMs, long endMs) {}

  private static final class Alarm {
    final int link;
    final long raisedMs;
    long closedMs = Long.MAX_VALUE;
    @Nullable AlarmReason reason;

    Alarm(int link, long raisedMs) {
      this.link = link;
      this.raisedMs = raisedMs;
    }
  }

  AlarmLog(Simulation simulation, GroundTruth truth, EventAttribution attribution) {
    this.attribution = attribution;
    this.simulation = simulation;
    this.truth = truth;
    network = simulation.getNetwork();
  }

  void addWindow(WindowLine window, List<AlarmEvent> events) {
    for (AlarmEvent event : events) {
      int link = network.findLink(event.link());
      if (event.type() == AlarmEvent.Type.RAISED) {
        alarms.add(new Alarm(link, window.endMs()));
        openAlarms.put(link, alarms.getLast());
      } else {
        Alarm closed = Objects.requireNonNull(openAlarms.remove(link), event.link());
        closed.closedMs = window.endMs();
        closed.reason = event.reason();
      }
    }
    for (Findings.Suspect suspect : window.findings().suspects()) {
      simulation.getFaults().stream()
          .filter(
              fault ->
                  truth.isInTime(fault, window.endMs())
                      && suspect.links().contains(fault.getLinkId()))
          .forEach(suspectedFaults::add);
    }
    for (Findings.SlowSwitch slow : window.findings().switches()) {
      switchFindingTimesMs
          .computeIfAbsent(slow.device(), _ -> new ArrayList<>())
          .add(window.endMs());
    }
  }

  boolean isSuspected(PlacedEvent fault) {
    return suspectedFaults.contains(fault);
  }

  /**
   * Returns the seconds from the onset until the link had an open alarm, or null if it never had.
   */
  @Nullable Double getAlarmSeconds(PlacedEvent fault) {
    long onsetMs = truth.getOnsetMs(fault);
    return findAlarms(fault)
        .findFirst()
        .map(alarm -> Math.max(0, alarm.raisedMs - onsetMs) / 1000.0)
        .orElse(null);
  }

  List<RunResult.FalseAlarm> findFalseAlarms() {
    return alarms.stream()
        .filter(alarm -> truth.isFalseAlarm(alarm.link, alarm.raisedMs))
        .map(alarm -> describeFalseAlarm(alarm.link, alarm.raisedMs))
        .toList();
  }

  RunResult.FalseAlarm describeFalseAlarm(int link, long timeMs) {
    return new RunResult.FalseAlarm(
        ClosNetwork.getLinkId(link),
        network.getTier(link).getLabel(),
        truth.getRunSeconds(timeMs),
        attribution.findCauses(List.of(link), timeMs).stream()
            .map(attribution::describeEvent)
            .toList(),
        null);
  }

  RunResult.Behavior judgeBehavior(AdvisoryLog advisoryLog) {
    List<PlacedEvent> linkFaults =
        simulation.getFaults().stream().filter(fault -> !isSwitchFailure(fault)).toList();
    int prematureCloses = 0;
    int repeatedAlarms = 0;
    int returns = 0;
    int missedReturns = 0;
    for (PlacedEvent fault : linkFaults) {
      List<Alarm> own = findAlarms(fault).toList();
      List<Drain> ownDrains = drains.stream().filter(drain -> drain.link == fault.link()).toList();
      prematureCloses +=
          (int)
              own.stream()
                  .filter(
                      alarm ->
                          alarm.closedMs < fault.getEndMs() && alarm.reason != AlarmReason.DRAINED)
                  .count();
      prematureCloses += advisoryLog.countPrematureCloses(fault);
      repeatedAlarms += Math.max(0, own.size() - 1 - ownDrains.size());
      for (Drain drain : ownDrains) {
        if (drain.endMs + MIN_UNREPAIRED_MS
            <= Math.min(fault.getEndMs(), simulation.getEndMs() - MIN_UNREPAIRED_MS)) {
          returns++;
          boolean isOpen =
              own.stream()
                  .anyMatch(
                      alarm ->
                          alarm.raisedMs <= drain.endMs + GroundTruth.DEADLINE_MS
                              && alarm.closedMs > drain.endMs + RETURN_SETTLING_MS);
          missedReturns += isOpen ? 0 : 1;
        }
      }
    }
    List<PlacedEvent> switchLinks =
        simulation.getFaults().stream().filter(AlarmLog::isSwitchFailure).toList();
    List<PlacedEvent> failures = simulation.getSwitchFailures();
    return new RunResult.Behavior(
        prematureCloses,
        repeatedAlarms,
        (int) openAlarms.values().stream().filter(this::isStale).count(),
        returns,
        missedReturns,
        failures.size(),
        (int) failures.stream().filter(this::isSwitchFound).count(),
        countAlarms(switchLinks));
  }

  int countAlarms(List<PlacedEvent> faults) {
    return (int) faults.stream().flatMap(this::findAlarms).distinct().count();
  }

  static boolean isSwitchFailure(PlacedEvent fault) {
    return fault.event().effect() instanceof Effect.Fault effect && effect.wholeSwitch();
  }

  private boolean isSwitchFound(PlacedEvent failure) {
    return switchFindingTimesMs.getOrDefault(truth.getSwitchName(failure), List.of()).stream()
        .anyMatch(timeMs -> truth.isInTime(failure, timeMs));
  }

  private boolean isStale(Alarm alarm) {
    long endMs = simulation.getEndMs();
    return !truth.isFalseAlarm(alarm.link, alarm.raisedMs)
        && truth.isFalseAlarm(alarm.link, endMs)
        && drains.stream()
            .noneMatch(
                drain -> drain.link == alarm.link && drain.endMs > endMs - GroundTruth.DEADLINE_MS);
  }

  /** An alarm that was false when it was raised names no fault, even if one follows. */
  private Stream<Alarm> findAlarms(PlacedEvent fault) {
    return alarms.stream()
        .filter(
            alarm -> alarm.link == fault.link() && !truth.isFalseAlarm(alarm.link, alarm.raisedMs))
        .filter(
            alarm ->
                alarm.closedMs > fault.getStartMs()
                    && alarm.raisedMs < fault.getEndMs() + GroundTruth.DEADLINE_MS);
  }
}
