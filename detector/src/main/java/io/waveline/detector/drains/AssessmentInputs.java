package io.waveline.detector.drains;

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
import org.jspecify.annotations.Nullable;

/** What the advice or the requests of one window are assessed on. */
public final class AssessmentInputs {
  /** A cable without records that has harmed flows within this many windows is a blackhole. */
  private static final int MIN_QUIET_WINDOW_COUNT = 4;

  private final DrainWindow window;
  private final CableUse cables;
  private final BitSet impairedLinks;
  private final BitSet congestedLinks;
  private final boolean includesRequestedRows;
  private @Nullable DrainLoads loads;

  /** Creates the inputs of the verdict, which lack the loads that only drains have asked for. */
  public AssessmentInputs(
      DrainWindow window,
      CableUse cables,
      List<AdvisoryChange> advisoryChanges,
      Findings findings,
      Details details) {
    this(
        window,
        cables,
        findImpairedLinks(window, advisoryChanges),
        findCongestedLinks(window.observation().getTopology(), findings, details),
        false);
  }

  private AssessmentInputs(
      DrainWindow window,
      CableUse cables,
      BitSet impairedLinks,
      BitSet congestedLinks,
      boolean includesRequestedRows) {
    this.window = window;
    this.cables = cables;
    this.impairedLinks = impairedLinks;
    this.congestedLinks = congestedLinks;
    this.includesRequestedRows = includesRequestedRows;
  }

  public AssessmentInputs withRequestedRows() {
    return new AssessmentInputs(window, cables, impairedLinks, congestedLinks, true);
  }

  RoutingView getRouting() {
    return window.observation().context().routing();
  }

  FabricLoads getLoads() {
    if (loads == null) {
      loads = window.loadReplies().decodeLoads(includesRequestedRows);
      loads.addCongestedLinks(congestedLinks);
    }
    return loads;
  }

  DrainAssessor createAssessor(OperationBudget budget) {
    return new DrainAssessor(getRouting(), getLoads(), describeStates(), budget);
  }

  /** Returns whether {@code link} has an open alarm or advisory. */
  boolean isNamed(int link) {
    return impairedLinks.get(link);
  }

  /** Returns whether the window attributes the slow flows of {@code link} to its load. */
  boolean isCongested(int link) {
    return congestedLinks.get(link);
  }

  private static BitSet findImpairedLinks(DrainWindow window, List<AdvisoryChange> changes) {
    BitSet links =
        findLinks(
            window.observation().getTopology(),
            changes.stream()
                .filter(change -> change.reason() == null)
                .flatMap(change -> change.links().stream()));
    window.lifecycle().listImpairedLinks().forEach(links::set);
    window.watchlist().listOpenAlarms().alarms().forEach(alarm -> links.set(alarm.link()));
    return links;
  }

  private static BitSet findCongestedLinks(Topology topology, Findings findings, Details details) {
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
  private LinkStates describeStates() {
    Observation observation = window.observation();
    Lifecycle lifecycle = window.lifecycle();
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
                    ? window.watchlist().describePorts(link, topology).isDown()
                    : (cables.isIdle(link) || lifecycle.isOutOfService(link))
                        && !lifecycle.hasRecentlyHarmedFlows(link, MIN_QUIET_WINDOW_COUNT));
    return new LinkStates(
        impairedLinks,
        unobservedLinks,
        isOutOfService,
        link -> cables.findProof(link, cable -> getLoads().getLatestUtilization(2 * cable) > 0));
  }
}
