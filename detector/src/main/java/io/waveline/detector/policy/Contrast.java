package io.waveline.detector.policy;

import io.waveline.detector.policy.FaultEvidence.ControlGroup;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.Outcome.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tests that the impairment is confined to the link. A cause in a device impairs the device's other
 * links too, and a cause in the traffic or in a whole tier impairs the parallel links. So both ends
 * need a control that is shown to be healthy, and not merely without a sign of a fault.
 */
final class Contrast {
  /** In nats, for healthy controls against controls with half of the link's impairment. */
  private static final double MIN_EVIDENCE = 5;

  /** Two neighboring cables can fail together. More are a part of their switch. */
  private static final int MAX_IMPAIRED_COUNT = 1;

  private Contrast() {}

  static Outcome testEvidence(FaultEvidence evidence) {
    return switch (evidence.extent()) {
      case LINK -> testLink(evidence);
      case LINK_SET -> Outcome.leaveAmbiguous("the records do not tell the links apart");
      case HOST_OR_LINK -> {
        Outcome outcome = testLink(evidence);
        yield outcome.status() == Status.FAILED
            ? outcome
            : Outcome.markCommon("a busy host or an unsampled load gives the same records");
      }
      case SWITCH -> testSwitch(evidence);
    };
  }

  /** Returns whether other links have the impairment too, be it as ports of one switch. */
  static boolean isSharedWithOtherLinks(FaultEvidence evidence) {
    return evidence.extent() == Extent.SWITCH || testLink(evidence).status() == Status.FAILED;
  }

  /** A cause in a whole tier or in the traffic impairs the other links of the neighbors too. */
  private static Outcome testSwitch(FaultEvidence evidence) {
    FaultEvidence.Switch device = Objects.requireNonNull(evidence.failingSwitch());
    if (!device.isShown()) {
      return Outcome.fail("faults of one or two cables could slow the other links as much");
    }
    return evidence.controls().ends().stream()
        .filter(end -> !end.device().equals(device.name()))
        .map(end -> testEnd(end, evidence.source()))
        .max(Comparator.comparing(Outcome::status))
        .orElseThrow();
  }

  private static Outcome testLink(FaultEvidence evidence) {
    List<End> ends = evidence.controls().ends();
    List<Outcome> outcomes = new ArrayList<>();
    ends.forEach(end -> outcomes.add(testEnd(end, evidence.source())));
    ControlGroup parallel = evidence.controls().parallelLinks();
    // Another cable carries the same traffic too, and is the closer control.
    if (evidence.source() == Source.FLOW_DURATIONS
        && ends.stream().noneMatch(End::hasHealthyCable)
        && parallel.impairedCount() > 0
        && !isHealthy(parallel)) {
      return Outcome.fail(
          "%d of %d parallel links are impaired too"
              .formatted(parallel.impairedCount(), parallel.linkCount()));
    }
    if (outcomes.stream().allMatch(outcome -> outcome.status() == Status.PASSED)) {
      if (evidence.source() == Source.FLOW_DURATIONS && isTierUntested(ends, parallel)) {
        return Outcome.leaveAmbiguous("no link between the same tiers is shown to be healthy");
      }
      return Outcome.pass(
          outcomes.stream().map(Outcome::detail).collect(Collectors.joining(" and ")));
    }
    return outcomes.stream().max(Comparator.comparing(Outcome::status)).orElseThrow();
  }

  /** The links to other tiers rule out a cause in a switch, but none in the link's whole tier. */
  private static boolean isTierUntested(List<End> ends, ControlGroup parallel) {
    List<ControlGroup> groups =
        Stream.concat(ends.stream().map(End::peerLinks), Stream.of(parallel)).toList();
    return ends.stream().noneMatch(End::hasHealthyCable)
        && groups.stream().anyMatch(group -> group.linkCount() > 0)
        && groups.stream().noneMatch(Contrast::isHealthy);
  }

  private static Outcome testEnd(End end, Source source) {
    if (end.hasHealthyCable()) {
      return Outcome.pass("another cable at %s is healthy".formatted(end.device()));
    }
    ControlGroup peers = end.peerLinks();
    ControlGroup others = end.otherLinks();
    if (peers.impairedCount() > MAX_IMPAIRED_COUNT) {
      return describeGroup(Status.FAILED, peers, end);
    }
    // An impaired peer shares its flows with the links to the other tier, and so accounts for them.
    if (peers.impairedCount() == 0
        && !end.hasSuspectedPeer()
        && others.impairedCount() > MAX_IMPAIRED_COUNT
        && others.evidence() < 0) {
      return describeGroup(Status.FAILED, others, end);
    }
    // The switches' counts locate a fault only if the flows of the other paths lack it.
    if (source != Source.FLOW_DURATIONS
        ? peers.linkCount() > peers.impairedCount()
        : isHealthy(peers)) {
      return describeGroup(Status.PASSED, peers, end);
    }
    if (isHealthy(others) && others.impairedCount() <= MAX_IMPAIRED_COUNT) {
      return describeGroup(Status.PASSED, others, end);
    }
    if (end.localEvidence() >= MIN_EVIDENCE) {
      return Outcome.pass("%s forwards the flows between its downlinks".formatted(end.device()));
    }
    if (peers.impairedCount() > 0 || others.impairedCount() > MAX_IMPAIRED_COUNT) {
      return describeGroup(Status.FAILED, peers.impairedCount() > 0 ? peers : others, end);
    }
    return end.localEvidence() <= -MIN_EVIDENCE
        ? Outcome.fail(
            "%s does not forward the flows between its downlinks either".formatted(end.device()))
        : Outcome.leaveAmbiguous("no other link shows that %s is healthy".formatted(end.device()));
  }

  private static boolean isHealthy(ControlGroup group) {
    return group.evidence() >= MIN_EVIDENCE || group.hasHealthyMinority();
  }

  private static Outcome describeGroup(Status status, ControlGroup group, End end) {
    return new Outcome(
        status,
        group.impairedCount()
            + " of "
            + group.linkCount()
            + " control links at "
            + end.device()
            + " impaired");
  }
}
