package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.candidate.SlowTiers;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.Conclusion.Kind;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Location;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Flows that enter a switch without known routes count only on their host links. A fault on their
 * paths slows all hosts below it, as a failing rack switch does, but none of the rack's uplinks.
 */
final class UntracedPaths {
  private UntracedPaths() {}

  /** Returns the conclusion that replaces the blame of a rack switch, if there is one. */
  static Optional<Conclusion> reviseConclusion(Assessment assessment, Observation observation) {
    Topology topology = observation.getTopology();
    Candidate candidate = assessment.candidate();
    if (!topology.isHostLink(candidate.getLink()) || !assessment.hasObjection(Category.SWITCH)) {
      return Optional.empty();
    }
    double uplinkEvidence = SlowTiers.countVotes(candidate, 1, false, topology).evidence();
    int[] untracedLinks =
        findUntracedUplinks(Siblings.getEndDevice(topology, candidate.getLink(), 1), observation)
            .toArray();
    if (uplinkEvidence < 0 || untracedLinks.length == 0) {
      return Optional.empty();
    }
    List<Integer> links =
        IntStream.of(untracedLinks)
            .map(topology::getTargetDevice)
            .distinct()
            .flatMap(device -> listEgressLinks(device, topology))
            .mapToObj(directedLink -> directedLink >> 1)
            .distinct()
            .toList();
    String description =
        "only flows that cannot be traced are slow: they take %s, and the routes of %s are missing"
            .formatted(
                topology.getLinkId(untracedLinks[0] >> 1),
                topology.getDeviceName(topology.getTargetDevice(untracedLinks[0])));
    Conclusion blame = assessment.createConclusion();
    boolean isFault =
        assessment.isCovered()
            && assessment.attribution().orElseThrow().alternatives().stream()
                .filter(other -> other.cause() instanceof CountCause)
                .allMatch(other -> other.isRuledOut() || other.cause() == CountCause.SWITCH)
            && CountCause.SWITCH.isRuledOut(uplinkEvidence)
            && links.size() > 1;
    return Optional.of(
        new Conclusion(
            isFault ? Kind.LINK_FAULT : Kind.UNDECIDED,
            blame.symptom(),
            blame.onsetMs(),
            Topology.NONE,
            description,
            Optional.of(
                new Measurement(
                    Source.FLOW_DURATIONS,
                    new Location(links, 0, description),
                    false,
                    0,
                    candidate.summarizeEvidence()))));
  }

  /** Returns the directed links above {@code device} at whose end all traces stop. */
  private static IntStream findUntracedUplinks(int device, Observation observation) {
    Topology topology = observation.getTopology();
    return listEgressLinks(device, topology)
        .filter(
            uplink ->
                topology.getTier(topology.getTargetDevice(uplink)) > topology.getTier(device)
                    && observation.context().routing().isRouted(uplink))
        .flatMap(
            uplink ->
                (observation.context().routing().isRouted(uplink ^ 1)
                        || observation.counts().getExposure(uplink >> 1, uplink & 1, Severity.MILD)
                            > 0)
                    ? findUntracedUplinks(topology.getTargetDevice(uplink), observation)
                    : IntStream.of(uplink));
  }

  static IntStream listEgressLinks(int device, Topology topology) {
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getEgressLink(device, port));
  }
}
