package io.waveline.detector.attribution;

import io.waveline.detector.attribution.Attribution.Alternative;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.model.ServiceFactors;
import io.waveline.detector.attribution.sample.Interruption;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tests whether a link's fault has ended although another cause keeps its flows slow. */
public final class RepairEvidence {
  /** A fault that blocks flows or is intermittent may affect only this share of them over time. */
  private static final double MIN_ACTIVE_SHARE = 0.1;

  private static final double MAX_IMPAIRMENT_EVIDENCE = -FastLog.log(Cause.MIN_ODDS);

  /** An impairment that a slow host hides can be opposed by this many nats of model error. */
  private static final double MODEL_ERROR_PER_FLOW = 0.03;

  /** Slow start sends this many octets in three round trips. */
  private static final double MAX_SMALL_FLOW_OCTETS = 100_000;

  private static final int TESTED_SIZE_COUNT = 6;

  /** The outages of one sample that are set aside. More frequent ones count as a fault. */
  private static final int MAX_OUTAGE_COUNT = 4;

  private RepairEvidence() {}

  /** What the flows of a link with an open alarm show about its fault. */
  public enum Review {
    /** No other cause accounts for the slow flows. */
    PRESENT,
    /** Another cause accounts for the slow flows, and could hide the fault. */
    HIDDEN,
    REPAIRED
  }

  public static Review reviewFlows(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    if (isRepaired(input, flows, impairment)) {
      return Review.REPAIRED;
    }
    return (isHiddenByOutages(input, flows, impairment)
            || isHiddenByCongestion(input, flows, impairment))
        ? Review.HIDDEN
        : Review.PRESENT;
  }

  /** A host that pauses and a link that has begun to flap leave the flows between them healthy. */
  private static boolean isHiddenByOutages(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    if (!input.isHostLink()
        || impairment.isIntermittent()
        || impairment.getValue(Parameter.BLOCKING) > 0) {
      return false;
    }
    FlowSelection others = flows;
    for (int remaining = MAX_OUTAGE_COUNT; remaining > 0; remaining--) {
      Optional<Interruption> outage = Interruption.findLongest(others.listFlows());
      if (outage.isEmpty() || outage.get().isOngoing()) {
        break;
      }
      others = others.filterFlows(flow -> !outage.get().explainsFlow(flow));
    }
    return others.indexes().length < flows.indexes().length
        && computeImpairmentEvidence(others, impairment) <= MAX_IMPAIRMENT_EVIDENCE
        && !showsFault(others);
  }

  /**
   * The flows are too fast for {@code impairment}, and what still slows them fits congestion better
   * than a milder fault, or is confined to a direction with a surge of flows. Unless {@code
   * impairment} blocks flows, the other direction may refute it alone. Congestion that merely fits
   * ends no alarm, since an unrepaired link under that load has the same records.
   */
  private static boolean isHiddenByCongestion(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    Optional<FlowSelection> others = selectFlowsBesideSurge(input, flows);
    boolean isRefuted = computeImpairmentEvidence(flows, impairment) <= MAX_IMPAIRMENT_EVIDENCE;
    boolean isRefutedBesideSurge =
        impairment.getValue(Parameter.BLOCKING) == 0
            && others.isPresent()
            && computeImpairmentEvidence(others.get(), impairment) <= MAX_IMPAIRMENT_EVIDENCE;
    if (!isRefuted && !isRefutedBesideSurge) {
      return false;
    }
    Attribution attribution = Attribution.attributeCause(input, flows);
    if (attribution.isLinkFault() || attribution.fault().blocksFlows()) {
      return false;
    }
    boolean fitsCongestion =
        attribution
            .findFirst(
                other ->
                    other.comparison().category() == Category.CONGESTION
                        && other.computeLogOdds() < 0)
            .isPresent();
    return (isRefuted && fitsCongestion) || (others.isPresent() && !showsFault(others.get()));
  }

  /** Returns the flows whose data avoids the direction with a surge, if exactly one has a surge. */
  private static Optional<FlowSelection> selectFlowsBesideSurge(
      AttributionInput input, FlowSelection flows) {
    boolean isUpLoaded = input.load().directions().get(0).hasArrivalSurge();
    return isUpLoaded == input.load().directions().get(1).hasArrivalSurge()
        ? Optional.empty()
        : Optional.of(flows.filterFlows((isUpLoaded ? Scope.DOWN : Scope.UP)::reachesData));
  }

  /** Returns whether flows that would have shown {@code impairment} show no fault at all. */
  private static boolean isRepaired(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    return (input.isHostLink() && isRepairedBesideSlowHost(flows, impairment))
        || isRepairedBesideService(input, flows, impairment)
        || isRepairedBesideCongestion(input, flows, impairment);
  }

  /**
   * A queue only adds to a fault's impairment, so flows that are faster than {@code impairment}
   * allows refute it. A fault of one direction can have been fitted as one of both, so each must
   * refute it.
   */
  private static boolean isRepairedBesideCongestion(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    List<Scope> scopes =
        impairment.scope() == Scope.BOTH_DIRECTIONS
            ? List.of(Scope.UP, Scope.DOWN)
            : List.of(impairment.scope());
    if (!scopes.stream()
        .allMatch(scope -> refutesAnySize(flows.filterFlows(scope::reachesData), impairment))) {
      return false;
    }
    Attribution attribution = Attribution.attributeCause(input, flows);
    return !attribution.isLinkFault()
        && !attribution.fault().blocksFlows()
        && attribution.findLeadingAlternative().comparison().category() == Category.CONGESTION;
  }

  /** The fault may have become milder since its impairment was fitted. */
  private static boolean refutesAnySize(FlowSelection flows, Impairment impairment) {
    return Stream.iterate(impairment, RepairEvidence::halveImpairment)
        .limit(TESTED_SIZE_COUNT)
        .distinct()
        .allMatch(size -> refutesImpairment(flows, size));
  }

  private static Impairment halveImpairment(Impairment impairment) {
    Impairment halved = impairment;
    for (Parameter parameter :
        List.of(Parameter.DELAY_MS, Parameter.MS_PER_MEGABYTE, Parameter.TIMEOUT_RATE)) {
      if (impairment.getValue(parameter) > 0) {
        halved = halved.withValue(parameter, impairment.getValue(parameter) / 2);
      }
    }
    return halved;
  }

  /** A queue's ceiling spares the small flows, and a factor approximates its delay on those. */
  private static boolean refutesImpairment(FlowSelection flows, Impairment impairment) {
    FlowSelection small =
        flows
            .filterFlows(flow -> flow.dataOctets() <= MAX_SMALL_FLOW_OCTETS)
            .rescoreFlows(_ -> 0, _ -> 1);
    return computeImpairmentEvidence(flows, impairment) <= MAX_IMPAIRMENT_EVIDENCE
        || refutesImpairment(small, ServiceFactors.fitFlows(small).factors(), impairment);
  }

  private static boolean refutesImpairment(
      FlowSelection flows, ServiceFactors factors, Impairment impairment) {
    return computeJointEvidence(flows, factors, impairment)
        <= MAX_IMPAIRMENT_EVIDENCE - MODEL_ERROR_PER_FLOW * flows.indexes().length;
  }

  /** The cheaper tests come first. */
  private static boolean isRepairedBesideSlowHost(FlowSelection sampled, Impairment impairment) {
    FlowSelection flows = sampled.rescoreFlows(_ -> 0, _ -> 1);
    ServiceFactors.Estimate slowdown = ServiceFactors.fitFlows(flows);

    return slowdown.logPosterior() > Math.max(0, flows.computeSteadyEvidence(impairment))
        && refutesImpairment(flows, slowdown.factors(), impairment)
        && !showsFault(flows.rescoreFlows(_ -> 0, slowdown.factors()::getFactor))
        && slowdown.logPosterior() > LinkFault.fitFlows(flows).fit().computeLogPosterior();
  }

  /**
   * Returns the evidence for {@code impairment} beside a slow host, against the host alone. The
   * fitted {@code factors} include the impairment if it lasts, so each service may have any smaller
   * one.
   */
  private static double computeJointEvidence(
      FlowSelection flows, ServiceFactors factors, Impairment impairment) {
    double evidence = 0;
    for (FlowSelection service : ServiceFactors.groupByClass(flows).values()) {
      double maxHostLikelihood = Double.NEGATIVE_INFINITY;
      double maxJointLikelihood = Double.NEGATIVE_INFINITY;
      for (double factor : factors.listFactorsUpTo(service.listFlows().getFirst())) {
        FlowSelection corrected = service.rescoreFlows(_ -> 0, _ -> factor);
        double logLikelihood = corrected.model().computeHealthyLogLikelihood();
        maxHostLikelihood = Math.max(maxHostLikelihood, logLikelihood);
        maxJointLikelihood =
            Math.max(
                maxJointLikelihood,
                logLikelihood + computeImpairmentEvidence(corrected, impairment));
      }
      evidence += maxJointLikelihood - maxHostLikelihood;
    }
    return evidence;
  }

  /**
   * An attribution tries thousands of impairments, so it runs only if some port could be the
   * service.
   */
  private static boolean isRepairedBesideService(
      AttributionInput input, FlowSelection flows, Impairment impairment) {
    double maxPortEvidence =
        flows.listFlows().stream()
            .mapToInt(LinkFlow::servicePort)
            .distinct()
            .mapToDouble(
                port ->
                    computeImpairmentEvidence(
                        flows.filterFlows(flow -> flow.servicePort() == port), impairment))
            .reduce(0, Math::max);
    if (computeImpairmentEvidence(flows, impairment) - maxPortEvidence > MAX_IMPAIRMENT_EVIDENCE) {
      return false;
    }
    Attribution attribution = Attribution.attributeCause(input, flows);
    if (attribution.isLinkFault()) {
      return false;
    }
    Alternative service = attribution.findLeadingAlternative();
    FlowSelection others =
        flows.filterFlows(flow -> flow.servicePort() != service.comparison().subject());
    return service.comparison().category() == Category.SERVICE
        && service.computeLogOdds() < 0
        && computeImpairmentEvidence(others, impairment) <= MAX_IMPAIRMENT_EVIDENCE
        && !showsFault(others);
  }

  private static double computeImpairmentEvidence(FlowSelection flows, Impairment impairment) {
    double exposure =
        impairment.isIntermittent() || impairment.getValue(Parameter.BLOCKING) > 0
            ? Math.min(1, MIN_ACTIVE_SHARE / impairment.getValue(Parameter.SHARE))
            : 1;
    return flows.scaleExposures(_ -> exposure).computeSteadyEvidence(impairment);
  }

  private static boolean showsFault(FlowSelection flows) {
    return flows.hasExcessOutliers() && LinkFault.fitFlows(flows).isEvident();
  }
}
