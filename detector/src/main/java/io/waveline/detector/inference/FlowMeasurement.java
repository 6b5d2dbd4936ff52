package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import io.waveline.detector.policy.FaultEvidence.Fold;
import io.waveline.detector.policy.FaultEvidence.StartInterval;
import io.waveline.detector.policy.FaultEvidence.Stratum;
import io.waveline.detector.scoring.GroupKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Splits the evidence for a link fault by the start, the direction and the attributes of the
 * sampled flows.
 */
final class FlowMeasurement {
  /** Another cause can slow a single flow, so none gives more nats than this. */
  private static final double MAX_FLOW_EVIDENCE = 4;

  /** TCP's initial window (RFC 6928), and the packets that open and close a connection. */
  private static final int MAX_SINGLE_ROUND_PACKETS = 14;

  /** A direction with fewer data flows than this multiple of the other's has only ACKs to shape. */
  private static final double MIN_DIRECTION_RATIO = 0.01;

  private static final int CHANNEL_TRAITS =
      LinkFlow.DATA_UP | LinkFlow.DATA_DOWN | LinkFlow.ACKS_UP | LinkFlow.ACKS_DOWN;

  /** A flow with less evidence either way, such as a paced one, cannot show the fault. */
  private static final double MIN_INFORMATIVE_EVIDENCE = 0.02;

  // The flows that must pass between blocked ones, and their share of both.
  private static final int MIN_PASSED_COUNT = 5;
  private static final double MIN_PASSED_SHARE = 0.25;

  private static final long INTERVAL_MS = 1000;
  private static final Fold NO_FLOWS = new Fold(0, 0);

  private FlowMeasurement() {}

  /** Leaves out the later records of idle connections, which may still be backing off. */
  static List<StartInterval> measureTimeline(LinkFault fault) {
    Map<Long, Double> evidenceByStartMs = new TreeMap<>();
    for (int index : fault.flows().indexes()) {
      LinkFlow flow = fault.flows().model().getFlows().get(index);
      if (!flow.hasTrait(LinkFlow.CENSORED) || flow.hasTrait(LinkFlow.NEW_CONNECTION)) {
        evidenceByStartMs.merge(
            Math.floorDiv(flow.startMs(), INTERVAL_MS) * INTERVAL_MS,
            computeFlowEvidence(fault, index),
            Double::sum);
      }
    }
    return evidenceByStartMs.entrySet().stream()
        .map(entry -> new StartInterval(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns whether many flows completed between two blocked ones of the same channels that began
   * within a second.
   */
  static boolean passesFlowsMeanwhile(LinkFault fault) {
    long[] blockedMs = new long[CHANNEL_TRAITS + 1];
    int[] pendingCounts = new int[CHANNEL_TRAITS + 1];
    double[] pendingWeights = new double[CHANNEL_TRAITS + 1];
    int passedCount = 0;
    double passedWeight = 0;
    double blockedWeight = 0;
    for (LinkFlow flow : fault.flows().listFlows()) {
      int channels = flow.traits() & CHANNEL_TRAITS;
      if (flow.crossingProbability() < 1 || Stalls.isContinued(flow)) {
        continue;
      }
      if (Stalls.isAcknowledged(flow)) {
        pendingCounts[channels]++;
        pendingWeights[channels] += flow.getSampleWeight();
      } else if (Stalls.isBlocked(flow)) {
        if (flow.startMs() - blockedMs[channels] <= INTERVAL_MS) {
          passedCount += pendingCounts[channels];
          passedWeight += pendingWeights[channels];
        }
        blockedWeight += flow.getSampleWeight();
        blockedMs[channels] = flow.startMs();
        pendingCounts[channels] = 0;
        pendingWeights[channels] = 0;
      }
    }
    return passedCount >= MIN_PASSED_COUNT
        && passedWeight >= MIN_PASSED_SHARE * (passedWeight + blockedWeight);
  }

  /**
   * Returns the strata of each attribute that a cable cannot see, by the attribute's name.
   *
   * @param seesAddresses whether the suspect is a switch that can select flows by their hosts
   */
  static Map<String, List<Stratum>> measureStrata(
      LinkFault fault, boolean isHostLink, boolean seesAddresses) {
    FlowSelection flows = selectExposedFlows(fault);
    Map<String, List<Stratum>> strata = new TreeMap<>();
    strata.put(
        "service port", splitFlows(fault, flows, LinkFlow::servicePort, MIN_INFORMATIVE_EVIDENCE));
    // The class is known from a flow's peer group, which an unanswered attempt lacks. Schedulers
    // select by class every day, so a class that cannot show the fault still counts against it.
    if (!fault.blocksFlows()) {
      strata.put(
          "traffic class",
          splitFlows(
              fault,
              flows.filterFlows(flow -> !flow.hasTrait(LinkFlow.UNANSWERED)),
              flow -> GroupKey.getDscp(flow.groupKey()),
              0));
    }
    if (!seesAddresses) {
      strata.put(
          isHostLink ? "remote rack" : "server",
          splitFlows(fault, flows, LinkFlow::endpointGroup, MIN_INFORMATIVE_EVIDENCE));
    }
    return strata;
  }

  /**
   * A cable can tell its directions apart, and large packets from ACKs. Those correlate with the
   * attributes, so only the channels that show the fault are compared.
   */
  private static FlowSelection selectExposedFlows(LinkFault fault) {
    double[] evidences = new double[CHANNEL_TRAITS + 1];
    for (int index : fault.flows().indexes()) {
      evidences[fault.flows().model().getFlows().get(index).traits() & CHANNEL_TRAITS] +=
          computeFlowEvidence(fault, index);
    }
    return fault
        .flows()
        .filterFlows(
            flow ->
                evidences[flow.traits() & CHANNEL_TRAITS] >= MAX_FLOW_EVIDENCE
                    && (flow.hasTrait(LinkFlow.SLICE) || !Stalls.isContinued(flow)));
  }

  /**
   * Returns the evidence in the less impaired direction of a link between switches. The replies in
   * a tunnel have an unknown path, so they may take the other direction.
   */
  static double computeDirectionEvidence(LinkFault fault) {
    return IntStream.range(0, 2)
        .mapToObj(
            direction ->
                fault
                    .flows()
                    .filterFlows(
                        flow -> !flow.crossesDirection(1 - direction) && !flow.isTunneled()))
        .mapToDouble(flows -> flows.compareLikelihoods(fault.fit(), flows.createHealthyFit()))
        .min()
        .orElseThrow();
  }

  /** {@code usualFlowCounts} gives the new data flows of each direction in a healthy window. */
  static double measureWindowMegabytes(
      LinkFault fault, long onsetMs, IntToDoubleFunction usualFlowCounts) {
    double delayMs = fault.fit().impairment().getValue(Parameter.DELAY_MS);
    List<LinkFlow> flows =
        fault.flows().listFlows().stream()
            .filter(
                flow ->
                    flow.startMs() >= onsetMs
                        && flow.durationMs() > delayMs
                        && spansLocalRoundTrip(flow))
            .toList();
    return delayMs
        * IntStream.range(0, 2)
            .filter(
                direction ->
                    usualFlowCounts.applyAsDouble(direction)
                        >= MIN_DIRECTION_RATIO * usualFlowCounts.applyAsDouble(1 - direction))
            .mapToDouble(direction -> findMaxMegabytesPerMs(flows, LinkFlow.DATA_UP << direction))
            .min()
            .orElse(0);
  }

  private static boolean spansLocalRoundTrip(LinkFlow flow) {
    return (GroupKey.isTcp(flow.groupKey()) || flow.isTunneled())
        && (flow.hasTrait(LinkFlow.NEW_CONNECTION) || flow.dataPackets() > MAX_SINGLE_ROUND_PACKETS)
        && GroupKey.getDistanceClass(flow.groupKey()) <= GroupKey.MAX_LOCAL_DISTANCE_CLASS
        && !flow.hasTrait(LinkFlow.CENSORED | LinkFlow.UNANSWERED)
        && !flow.hasCoarseDuration();
  }

  private static double findMaxMegabytesPerMs(List<LinkFlow> flows, int dataTrait) {
    return flows.stream()
        .filter(flow -> flow.hasTrait(dataTrait))
        .mapToDouble(flow -> 1e-6 * flow.dataOctets() / (flow.durationMs() + flow.resolutionMs()))
        .max()
        .orElse(0);
  }

  /**
   * The flows alternate between the two folds in order of time. Those with less evidence than
   * {@code minEvidence} are left out.
   */
  private static List<Stratum> splitFlows(
      LinkFault fault, FlowSelection flows, ToIntFunction<LinkFlow> attribute, double minEvidence) {
    Map<Integer, Stratum> strataByValue = new TreeMap<>();
    int position = 0;
    for (int index : flows.indexes()) {
      LinkFlow flow = flows.model().getFlows().get(index);
      Fold fold = new Fold(flow.getSampleWeight(), (float) computeFlowEvidence(fault, index));
      if (Math.abs(fold.evidence()) < minEvidence) {
        continue;
      }
      strataByValue.merge(
          attribute.applyAsInt(flow),
          position++ % 2 == 0 ? new Stratum(fold, NO_FLOWS) : new Stratum(NO_FLOWS, fold),
          (sum, added) ->
              new Stratum(
                  addFolds(sum.first(), added.first()), addFolds(sum.second(), added.second())));
    }
    return List.copyOf(strataByValue.values());
  }

  private static Fold addFolds(Fold first, Fold second) {
    return new Fold(first.flowCount() + second.flowCount(), first.evidence() + second.evidence());
  }

  /**
   * Returns the log-likelihood ratio of a fault that reaches half as many flows as the fitted one,
   * which tolerates an inexact fit.
   */
  private static double computeFlowEvidence(LinkFault fault, int index) {
    double logRatio = fault.fit().logRatios()[index];
    return Math.min(MAX_FLOW_EVIDENCE, StrictMath.log((1 + StrictMath.exp(logRatio)) / 2));
  }
}
