package io.waveline.detector.drains;

import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.drain.DrainAssessor;
import io.waveline.drain.FabricLoads;
import io.waveline.drain.LinkStates;
import io.waveline.drain.OperationBudget;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** What the advice and the requests of one window are assessed on. */
public record AssessmentInputs(RoutingView routing, FabricLoads loads, LinkStates states) {
  DrainAssessor createAssessor(OperationBudget budget) {
    return new DrainAssessor(routing, loads, states, budget);
  }

  /** Returns whether {@code link} has an open alarm or advisory. */
  boolean isNamed(int link) {
    return states.impairedLinks().get(link);
  }

  /** Returns the links with an alarm or an advisory, including those that the window raises. */
  public static BitSet findImpairedLinks(
      Topology topology, Lifecycle lifecycle, Watchlist watchlist, List<AdvisoryChange> changes) {
    BitSet links =
        findLinks(
            topology,
            changes.stream()
                .filter(change -> change.reason() == null)
                .flatMap(change -> change.links().stream()));
    lifecycle.listImpairedLinks().forEach(links::set);
    watchlist.listOpenAlarms().alarms().forEach(alarm -> links.set(alarm.link()));
    return links;
  }

  /** Returns the links whose slow flows the window attributes to their load. */
  public static BitSet findCongestedLinks(Topology topology, Findings findings, Details details) {
    return findLinks(
        topology,
        Stream.concat(
            Objects.requireNonNullElse(details.findings(), findings).congestion().stream()
                .map(Findings.Congestion::link),
            details.links().stream()
                .filter(link -> link.status() == LinkExplanation.Status.CONGESTED)
                .map(LinkExplanation::link)));
  }

  private static BitSet findLinks(Topology topology, Stream<String> ids) {
    BitSet links = new BitSet();
    ids.mapToInt(topology::findLink).filter(link -> link != Topology.NONE).forEach(links::set);
    return links;
  }

  /**
   * A blackhole has no records either, but its bundle keeps sending on it. An idle cable is
   * therefore out of service only if its port is down, or if it is observed and impairs no flows.
   */
  public static LinkStates describeStates(
      Observation observation,
      Lifecycle lifecycle,
      Watchlist watchlist,
      CableUse cables,
      BitSet impairedLinks) {
    Topology topology = observation.getTopology();
    BitSet unobservedLinks = new BitSet();
    observation
        .listUnobservedLinks()
        .filter(observation::isUnobserved)
        .forEach(unobservedLinks::set);
    IntPredicate isOutOfService =
        link ->
            topology.isRedundantLink(link)
                && (unobservedLinks.get(link)
                    ? watchlist.describePorts(link, topology).isDown()
                    : (cables.isIdle(link) || lifecycle.isOutOfService(link))
                        && !lifecycle.hasRecentlyHarmedFlows(
                            link, DrainObserver.MIN_QUIET_WINDOW_COUNT));
    return new LinkStates(impairedLinks, unobservedLinks, isOutOfService, cables::findProof);
  }
}
