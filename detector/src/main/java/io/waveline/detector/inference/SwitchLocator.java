package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.EstablishedCause;
import io.waveline.detector.candidate.SiblingEvidence.Vote;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.candidate.SlowTiers;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.Conclusion.Kind;
import io.waveline.detector.conclusion.LocatedConclusion;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.Location;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the switch behind the impairment of a link, and the affected ports of that switch. See
 * journal/decisions/failing-switches.md.
 */
final class SwitchLocator {
  /** Two neighboring cables can fail together. More are a part of their switch. */
  private static final int MIN_PORT_COUNT = 3;

  /** The onsets that flows give for the ports of one event differ by up to this time. */
  private static final long FLOW_ONSET_TOLERANCE_MS = 5_000;

  /** Port counters are polled every 30 s at most, and other counts need several windows. */
  private static final long MEASURED_ONSET_TOLERANCE_MS = 35_000;

  /** The fitted delays of the ports of one event differ by less than this factor. */
  private static final double MAX_DELAY_RATIO = 1.6;

  /**
   * A link whose impairment the other links do not account for.
   *
   * @param delayMs that of {@link Symptom#LATENCY} if it was fitted in this window, and otherwise 0
   * @param stallsMostFlows whether the fit is a loss so heavy that blocking gives it too
   */
  private record ImpairedPort(
      int link,
      Symptom symptom,
      long onsetMs,
      Source source,
      double delayMs,
      boolean stallsMostFlows) {
    static ImpairedPort create(Assessment assessment, Conclusion conclusion) {
      return new ImpairedPort(
          assessment.candidate().getLink(),
          conclusion.symptom(),
          conclusion.onsetMs(),
          conclusion.getSource(),
          assessment
              .attribution()
              .filter(_ -> conclusion.symptom() == Symptom.LATENCY)
              .map(result -> result.fault().fit().impairment().getValue(Parameter.DELAY_MS))
              .orElse(0.0),
          assessment
              .attribution()
              .filter(result -> result.fault().hasTimeoutsInMostFlows())
              .isPresent());
    }

    private boolean mayBeBlocked() {
      return stallsMostFlows || mergeSymptom(symptom) == Symptom.BLACKHOLE;
    }

    boolean isAlike(ImpairedPort other) {
      double minDelayMs = Math.min(delayMs, other.delayMs);
      return Math.abs(onsetMs - other.onsetMs)
              <= Math.max(getToleranceMs(source), getToleranceMs(other.source))
          && (mergeSymptom(symptom) == mergeSymptom(other.symptom)
              || (mayBeBlocked() && other.mayBeBlocked()))
          && (minDelayMs == 0 || Math.max(delayMs, other.delayMs) < MAX_DELAY_RATIO * minDelayMs);
    }
  }

  private final List<FailingSwitch> failingSwitches;
  private final Observation observation;
  private final Topology topology;
  private final Map<Integer, List<ImpairedPort>> portsByDevice = new HashMap<>();

  SwitchLocator(
      List<Assessment> assessments, List<FailingSwitch> failingSwitches, Observation observation) {
    this.failingSwitches = failingSwitches;
    this.observation = observation;
    topology = observation.getTopology();
    for (Assessment assessment : assessments) {
      describePort(assessment)
          .ifPresent(
              port ->
                  listSwitchEnds(port.link)
                      .map(end -> Siblings.getEndDevice(topology, port.link, end))
                      .forEach(
                          device ->
                              portsByDevice
                                  .computeIfAbsent(device, _ -> new ArrayList<>())
                                  .add(port)));
    }
  }

  /** Returns the conclusion about a switch that replaces {@code located}, or else the latter. */
  LocatedConclusion locateSwitch(Assessment assessment, LocatedConclusion located) {
    Conclusion conclusion = located.conclusion();
    if (conclusion.kind() == Kind.SWITCH) {
      return createConclusion(
          conclusion,
          conclusion.device(),
          conclusion.measurement().isPresent()
              ? listLinks(located)
              : listSuspectedLinks(assessment, conclusion),
          conclusion.description());
    }
    if (conclusion.kind() == Kind.HOST_OR_LINK
        && (!conclusion.symptom().dropsPackets()
            || assessment.hasObjection(Category.UNIFORM_SLOWDOWN))) {
      return located;
    }
    return findCommonOnset(assessment, located)
        .or(() -> findPathDependence(assessment, conclusion))
        .orElse(located);
  }

  /**
   * Returns whether {@code conclusion} names a switch, and faults of one or two of its cables
   * cannot account for the evidence. Such faults slow all its links to the other tier too.
   */
  boolean isSwitchShown(Assessment assessment, Conclusion conclusion) {
    if (conclusion.kind() != Kind.SWITCH) {
      return false;
    }
    Candidate candidate = assessment.candidate();
    int device = conclusion.device();
    // Only the votes of siblings name a switch without a test of this class or of its counts.
    if (assessment.revision().isPresent()
        || !assessment.hasObjection(Category.SWITCH)
        || assessment.findSubject() != device
        || StoppedSwitches.isStopped(device, assessment, observation)) {
      return true;
    }
    int end = Siblings.getEndDevice(topology, candidate.getLink(), 0) == device ? 0 : 1;
    Vote peers = SlowTiers.countVotes(candidate, end, /* isSameTier= */ true, topology);
    int alikeCount = listAlikeLinks(assessment, end, conclusion).length;
    return Math.max(1 + peers.slowCount(), alikeCount) >= MIN_PORT_COUNT
        || (peers.siblingCount() == 1 && peers.slowCount() == 1 && alikeCount > 1);
  }

  private Optional<ImpairedPort> describePort(Assessment assessment) {
    Candidate candidate = assessment.candidate();
    int link = candidate.getLink();
    if (candidate.hasAlarm() || observation.isExcluded(link)) {
      return Optional.empty();
    }
    Optional<Conclusion> measured =
        assessment.revision().filter(revision -> revision.measurement().isPresent());
    if (measured.isPresent()) {
      return measured
          .filter(fault -> fault.kind() == Kind.LINK_FAULT)
          .map(fault -> ImpairedPort.create(assessment, fault));
    }
    if (!candidate.isCause()
        || candidate.isCongested()
        || candidate.getScore() < Hypotheses.computeThreshold(topology)) {
      return Optional.empty();
    }
    return assessment
        .attribution()
        .map(
            result ->
                new Conclusion(
                    Kind.UNDECIDED,
                    result.fault().getSymptom(),
                    assessment.findOnsetMs(result.fault()),
                    Topology.NONE,
                    ""))
        .or(() -> assessment.established().map(EstablishedCause::conclusion))
        .map(conclusion -> ImpairedPort.create(assessment, conclusion));
  }

  /** Returns the links of the switch of {@code conclusion} that its failure does not spare. */
  private IntStream listSuspectedLinks(Assessment assessment, Conclusion conclusion) {
    Candidate candidate = assessment.candidate();
    BitSet links = new BitSet();
    topology.listLinks(conclusion.device()).forEach(links::set);
    // The links of a switch that has stopped explain each other's flows, and so vote as healthy.
    if (assessment.revision().isEmpty()) {
      listSwitchEnds(candidate.getLink())
          .filter(
              end ->
                  Siblings.getEndDevice(topology, candidate.getLink(), end) == conclusion.device())
          .flatMap(end -> SlowTiers.listSparedLinks(candidate, end, topology))
          .forEach(links::clear);
    }
    return links.stream();
  }

  private Optional<LocatedConclusion> findCommonOnset(
      Assessment assessment, LocatedConclusion located) {
    return listSwitchEnds(assessment.candidate().getLink())
        .mapToObj(end -> findCommonOnsetAt(assessment, end, located))
        .flatMap(Optional::stream)
        .max(Comparator.comparingInt(found -> found.location().links().size()));
  }

  /**
   * The slow links of a set can all show one fault, so they only join a switch that is known to
   * fail. Two ports keep such a switch's advisory supported.
   */
  private Optional<LocatedConclusion> findCommonOnsetAt(
      Assessment assessment, int end, LocatedConclusion located) {
    Candidate candidate = assessment.candidate();
    Conclusion conclusion = located.conclusion();
    int device = Siblings.getEndDevice(topology, candidate.getLink(), end);
    boolean isKnown =
        failingSwitches.stream()
            .anyMatch(failing -> failing.isConfirmed(device) && failing.hasOnset(conclusion));
    if (!isKnown && !located.location().isSingleLink()) {
      return Optional.empty();
    }
    int[] links = listAlikeLinks(assessment, end, conclusion);
    return links.length < (isKnown ? 2 : MIN_PORT_COUNT)
        ? Optional.empty()
        : Optional.of(
            createConclusion(
                conclusion,
                device,
                IntStream.of(links),
                "%d ports of %s have had the same impairment since the same time"
                    .formatted(links.length, topology.getDeviceName(device))));
  }

  /** Returns the candidate's link, and those of the switch at {@code end} that failed with it. */
  private int[] listAlikeLinks(Assessment assessment, int end, Conclusion conclusion) {
    Candidate candidate = assessment.candidate();
    int link = candidate.getLink();
    int device = Siblings.getEndDevice(topology, link, end);
    List<ImpairedPort> ports = portsByDevice.getOrDefault(device, List.of());
    if (ports.stream().allMatch(port -> port.link == link)) {
      return new int[] {link};
    }
    // Only the links to one tier are compared in the same direction.
    BitSet unlikeLinks = new BitSet();
    if (conclusion.measurement().isEmpty()) {
      SlowTiers.listHealthyLinks(candidate, end, topology)
          .filter(other -> Siblings.getEndDevice(topology, other, end) == device)
          .forEach(unlikeLinks::set);
    }
    return IntStream.concat(
            IntStream.of(link),
            ports.stream()
                .filter(port -> port.link != link && !unlikeLinks.get(port.link))
                .filter(ImpairedPort.create(assessment, conclusion)::isAlike)
                .mapToInt(ImpairedPort::link))
        .toArray();
  }

  /** Returns one symptom for those between which the fits of one impairment alternate. */
  private static Symptom mergeSymptom(Symptom symptom) {
    return switch (symptom) {
      case BLACKHOLE, FLAPPING -> Symptom.BLACKHOLE;
      case LOSS, REDUCED_RATE -> Symptom.LOSS;
      case LATENCY, UNKNOWN -> symptom;
    };
  }

  static long getToleranceMs(Source source) {
    return source == Source.FLOW_DURATIONS ? FLOW_ONSET_TOLERANCE_MS : MEASURED_ONSET_TOLERANCE_MS;
  }

  private Optional<LocatedConclusion> findPathDependence(
      Assessment assessment, Conclusion conclusion) {
    boolean isPartialBlocking =
        conclusion.measurement().isEmpty()
            && assessment
                .attribution()
                .map(result -> result.fault())
                .filter(fault -> fault.blocksFlows() && FlowMeasurement.passesFlowsMeanwhile(fault))
                .isPresent();
    return Optional.of(assessment.candidate())
        .filter(_ -> isPartialBlocking)
        .flatMap(candidate -> new PathDependence(candidate, observation).findDroppingPort())
        .map(
            port ->
                createConclusion(
                    conclusion,
                    port.device(),
                    IntStream.of(port.link()),
                    "%s drops the packets to some destinations, which other paths reach"
                        .formatted(topology.getDeviceName(port.device()))));
  }

  private static IntStream listLinks(LocatedConclusion located) {
    return located.location().links().stream().mapToInt(Integer::intValue);
  }

  private IntStream listSwitchEnds(int link) {
    return IntStream.range(topology.isHostLink(link) ? 1 : 0, 2);
  }

  private static LocatedConclusion createConclusion(
      Conclusion original, int device, IntStream links, String description) {
    return new LocatedConclusion(
        new Conclusion(
            Kind.SWITCH,
            original.symptom(),
            original.onsetMs(),
            device,
            description,
            original.measurement()),
        new Location(links.boxed().toList(), 0, description),
        /* canAlarm= */ false);
  }
}
