package io.waveline.evaluation;

import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.scenario.Event;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The detector's advisories in one run, judged against the truth. */
final class AdvisoryLog {
  private final Simulation simulation;
  private final GroundTruth truth;
  private final EventAttribution attribution;
  private final List<AdvisoryEvent> raised = new ArrayList<>();
  private final Map<String, AdvisoryEvent> supersessionById = new HashMap<>();

  AdvisoryLog(Simulation simulation, GroundTruth truth, EventAttribution attribution) {
    this.simulation = simulation;
    this.truth = truth;
    this.attribution = attribution;
  }

  void addEvents(List<AdvisoryEvent> events) {
    for (AdvisoryEvent event : events) {
      if (event.type() == AlarmEvent.Type.RAISED) {
        raised.add(event);
      } else {
        supersessionById.put(event.id(), event);
      }
    }
  }

  /** Counts the fault's confirmed advisories that ended while it lasted, without alarm or drain. */
  int countPrematureCloses(PlacedEvent fault) {
    return (int)
        raised.stream()
            .filter(AdvisoryEvent::raisesConfirmedAdvisory)
            .filter(event -> event.links().equals(List.of(fault.getLinkId())))
            .filter(event -> event.window().endMs() > fault.getStartMs())
            .map(event -> supersessionById.get(event.id()))
            .filter(
                end ->
                    end != null
                        && end.window().endMs() < fault.getEndMs()
                        && end.reason() != AdvisoryReason.ALARMED
                        && end.reason() != AdvisoryReason.DRAINED)
            .count();
  }

  /** Returns the delay of the first {@code suspected_fault} of exactly the fault's link. */
  @Nullable Double getSuspectedFaultSeconds(PlacedEvent fault) {
    return findEvents(fault)
        .filter(
            event -> event.cause() == AdvisoryCause.SUSPECTED_FAULT && event.links().size() == 1)
        .findFirst()
        .map(event -> getDelaySeconds(event, fault))
        .orElse(null);
  }

  /** Returns the delay of the first confirmed advisory of the fault's link, or of a set with it. */
  @Nullable Double getConfirmedSeconds(PlacedEvent fault) {
    return findEvents(fault)
        .filter(event -> event.raisesConfirmedAdvisory() && event.cause() != AdvisoryCause.SWITCH)
        .findFirst()
        .map(event -> getDelaySeconds(event, fault))
        .orElse(null);
  }

  /** Returns the first timely confirmed advisory of the switch of {@code failure}. */
  Optional<AdvisoryEvent> findSwitchAdvisory(PlacedEvent failure) {
    return raised.stream()
        .filter(event -> event.raisesConfirmedAdvisory() && namesSwitch(event, failure))
        .filter(event -> truth.isInTime(failure, event.window().endMs()))
        .findFirst();
  }

  /** Counts the confirmed advisories of the switch of {@code failure}, and those of its ports. */
  int countConfirmations(PlacedEvent failure, List<String> portIds) {
    return (int)
        raised.stream()
            .filter(AdvisoryEvent::raisesConfirmedAdvisory)
            .filter(event -> GroundTruth.isRecent(failure, event.window().endMs()))
            .filter(
                event ->
                    event.cause() == AdvisoryCause.SWITCH
                        ? namesSwitch(event, failure)
                        : portIds.containsAll(event.links()))
            .count();
  }

  private boolean namesSwitch(AdvisoryEvent event, PlacedEvent failure) {
    return event.cause() == AdvisoryCause.SWITCH
        && truth.getSwitchName(failure).equals(event.device());
  }

  /** Returns the fault's first advisory of any other cause, an acceptable one if there is any. */
  RunResult.@Nullable FaultAdvisory findAdvisory(PlacedEvent fault) {
    return findEvents(fault)
        .filter(event -> event.cause() != AdvisoryCause.SUSPECTED_FAULT)
        .map(
            event ->
                new RunResult.FaultAdvisory(
                    getDelaySeconds(event, fault),
                    event.cause(),
                    event.links().size(),
                    isAcceptable(event, fault)))
        .min(Comparator.comparing(advisory -> !advisory.isAcceptable()))
        .orElse(null);
  }

  List<AdvisoryCause> listCauses(PlacedEvent fault) {
    return findEvents(fault).map(AdvisoryEvent::cause).distinct().toList();
  }

  /**
   * Returns the advisories none of whose links had a fault. A confirmed one of a switch needs a
   * failure of that switch, or faults on several of its ports.
   */
  List<RunResult.EventAdvisory> findEventAdvisories() {
    List<RunResult.EventAdvisory> advisories = new ArrayList<>();
    for (AdvisoryEvent event : raised) {
      long timeMs = event.window().endMs();
      List<Integer> links = event.links().stream().map(simulation.getNetwork()::findLink).toList();
      long faultyCount = links.stream().filter(link -> !truth.isFalseAlarm(link, timeMs)).count();
      if ((event.raisesConfirmedAdvisory() && event.cause() == AdvisoryCause.SWITCH)
          ? (faultyCount <= 1 && !truth.hasRecentFailure(event.device(), timeMs))
          : faultyCount == 0) {
        advisories.add(
            new RunResult.EventAdvisory(
                event.links(),
                event.cause(),
                event.raisesConfirmedAdvisory(),
                truth.getRunSeconds(timeMs),
                attribution.findCauses(links, timeMs).stream()
                    .map(attribution::describeEvent)
                    .toList()));
      }
    }
    return advisories;
  }

  /**
   * Returns the advisories with the fault's link that were raised from its onset to the deadline.
   */
  private Stream<AdvisoryEvent> findEvents(PlacedEvent fault) {
    return raised.stream()
        .filter(
            event ->
                event.links().contains(fault.getLinkId())
                    && truth.isInTime(fault, event.window().endMs()));
  }

  double getDelaySeconds(AdvisoryEvent event, PlacedEvent fault) {
    return (event.window().endMs() - truth.getOnsetMs(fault)) / 1000.0;
  }

  /** Returns whether this is one of the four cases in which the inputs cannot justify an alarm. */
  private boolean isAcceptable(AdvisoryEvent event, PlacedEvent fault) {
    Effect.Fault effect = (Effect.Fault) fault.event().effect();
    boolean isSilentHost =
        effect.lossRate() == 1
            && effect.flowFraction() == 1
            && effect.affectedFlows() == 0
            && effect.dutyCycle() == 1
            && !simulation.getScenario().export().hostCounters();
    boolean isUnreportedCeiling =
        effect.rateFactor() < 1 && !simulation.getScenario().export().portCounters();
    return switch (event.cause()) {
      case HOST_OR_LINK -> fault.tier() == Event.Tier.HOST && (isSilentHost || isUnreportedCeiling);
      case LINK_SET -> event.links().size() > 1;
      case INCOMPLETE_WINDOW -> event.coverage() < GroundTruth.COMPLETE_COVERAGE;
      case SWITCH, SUSPECTED_FAULT -> false;
    };
  }
}
