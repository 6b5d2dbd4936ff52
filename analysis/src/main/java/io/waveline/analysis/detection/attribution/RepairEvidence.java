package io.waveline.analysis.detection.attribution;

import io.waveline.analysis.detection.attribution.Attribution.Alternative;
import io.waveline.analysis.detection.attribution.causes.Cause;
import io.waveline.analysis.detection.attribution.causes.Cause.Category;
import io.waveline.analysis.detection.attribution.causes.LinkFault;
import io.waveline.analysis.detection.attribution.causes.Suspect;
import io.waveline.analysis.detection.attribution.model.FlowSelection;
import io.waveline.analysis.detection.attribution.model.Harm;
import io.waveline.analysis.detection.attribution.model.Parameter;
import io.waveline.analysis.detection.attribution.model.ServiceFactors;
import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import io.waveline.analysis.detection.scoring.FastLog;

/** Tests whether a link's fault has ended although another cause keeps its flows slow. */
public final class RepairEvidence {
  /** A fault that blocks flows or is intermittent may hurt only this share of them over time. */
  private static final double MIN_ACTIVE_SHARE = 0.1;

  private static final double MAX_HARM_EVIDENCE = -FastLog.log(Cause.MIN_ODDS);

  /** A harm that a slow host hides can be opposed by this many nats of model error. */
  private static final double MODEL_ERROR_PER_FLOW = 0.03;

  private RepairEvidence() {}

  /** Returns whether flows that would have shown {@code harm} show no fault at all. */
  public static boolean isRepaired(Suspect suspect, FlowSelection flows, Harm harm) {
    return (suspect.isHostLink() && isRepairedBesideSlowHost(flows, harm))
        || isRepairedBesideService(suspect, flows, harm);
  }

  /** The cheaper tests come first. */
  private static boolean isRepairedBesideSlowHost(FlowSelection sampled, Harm harm) {
    FlowSelection flows = sampled.rescoreFlows(_ -> 0, _ -> 1);
    ServiceFactors.Estimate slowdown = ServiceFactors.fitFlows(flows);

    return slowdown.logPosterior() > Math.max(0, flows.computeSteadyEvidence(harm))
        && computeJointEvidence(flows, slowdown.factors(), harm)
            <= MAX_HARM_EVIDENCE - MODEL_ERROR_PER_FLOW * flows.indexes().length
        && !showsFault(flows.rescoreFlows(_ -> 0, slowdown.factors()::getFactor))
        && slowdown.logPosterior() > LinkFault.fitFlows(flows).fit().computeLogPosterior();
  }

  /**
   * Returns the evidence for {@code harm} beside a slow host, against the host alone. The fitted
   * {@code factors} include the harm if it lasts, so each service may have any smaller one.
   */
  private static double computeJointEvidence(
      FlowSelection flows, ServiceFactors factors, Harm harm) {
    double evidence = 0;
    for (FlowSelection service : ServiceFactors.groupByClass(flows).values()) {
      double maxHostLikelihood = Double.NEGATIVE_INFINITY;
      double maxJointLikelihood = Double.NEGATIVE_INFINITY;
      for (double factor : factors.listFactorsUpTo(service.listFlows().getFirst())) {
        FlowSelection corrected = service.rescoreFlows(_ -> 0, _ -> factor);
        double logLikelihood = corrected.model().computeHealthyLogLikelihood();
        maxHostLikelihood = Math.max(maxHostLikelihood, logLikelihood);
        maxJointLikelihood =
            Math.max(maxJointLikelihood, logLikelihood + computeHarmEvidence(corrected, harm));
      }
      evidence += maxJointLikelihood - maxHostLikelihood;
    }
    return evidence;
  }

  /** An attribution tries thousands of harms, so it runs only if some port could be the service. */
  private static boolean isRepairedBesideService(Suspect suspect, FlowSelection flows, Harm harm) {
    double maxPortEvidence =
        flows.listFlows().stream()
            .mapToInt(LinkFlow::servicePort)
            .distinct()
            .mapToDouble(
                port ->
                    computeHarmEvidence(
                        flows.filterFlows(flow -> flow.servicePort() == port), harm))
            .reduce(0, Math::max);
    if (computeHarmEvidence(flows, harm) - maxPortEvidence > MAX_HARM_EVIDENCE) {
      return false;
    }
    Attribution attribution = Attribution.attributeCause(suspect, flows);
    if (attribution.isLinkFault()) {
      return false;
    }
    Alternative service = attribution.findLeadingAlternative();
    FlowSelection others =
        flows.filterFlows(flow -> flow.servicePort() != service.comparison().subject());
    return service.comparison().category() == Category.SERVICE
        && service.computeLogOdds() < 0
        && computeHarmEvidence(others, harm) <= MAX_HARM_EVIDENCE
        && !showsFault(others);
  }

  private static double computeHarmEvidence(FlowSelection flows, Harm harm) {
    double exposure =
        harm.isIntermittent() || harm.getValue(Parameter.BLOCKING) > 0
            ? Math.min(1, MIN_ACTIVE_SHARE / harm.getValue(Parameter.SHARE))
            : 1;
    return flows.scaleExposures(_ -> exposure).computeSteadyEvidence(harm);
  }

  private static boolean showsFault(FlowSelection flows) {
    return flows.hasExcessOutliers() && LinkFault.fitFlows(flows).isEvident();
  }
}
