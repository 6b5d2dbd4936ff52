package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Optional;

/**
 * An incast whose flows spend most of their time in retransmission timeouts. Its blocks then take
 * far longer than an active timeout, and the exported load rises only as unfinished blocks
 * accumulate: it reaches the link's capacity after the duration of one block.
 */
public final class IncastCollapse implements Cause {
  /** The largest block of one sender, as in a distributed file system. */
  private static final double MAX_BLOCK_MEGABYTES = 64;

  /** Limits the wait for a notable rise of the load to 30 s after the first slices are due. */
  private static final double MAX_BLOCK_MS = 30_000 / Congestion.NOTABLE_SHARE;

  /** With later slices, the wait would outlast a fault of one minute, which must be named. */
  private static final long MAX_SLICE_LATENCY_MS = 30_000;

  @Override
  public String getName() {
    return "an incast whose flows wait for timeouts";
  }

  @Override
  public double getWeeklyCount() {
    return 200;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()
        || fault.getSymptom() != Symptom.LOSS
        || fault.fit().impairment().scope() == Scope.UP
        || fault.flows().isPacketSampled()
        || input.load().sliceLatencyMs() >= MAX_SLICE_LATENCY_MS
        || input.load().samplingInterval() == 1) {
      return Optional.empty();
    }
    double blockMs =
        Math.min(
            MAX_BLOCK_MS,
            PathImpairments.estimateTransferMs(fault.fit().impairment(), MAX_BLOCK_MEGABYTES));
    long sliceLatencyMs = input.load().sliceLatencyMs();
    long exportedMs = Math.max(0, input.nowMs() - input.onsetMs() - sliceLatencyMs);
    AttributionInput.Direction inbound = input.load().directions().getLast();
    double loadShare =
        Congestion.estimateFullShare(input, inbound, input.nowMs() - sliceLatencyMs / 2);
    if (blockMs <= sliceLatencyMs || exportedMs / blockMs > loadShare + Congestion.NOTABLE_SHARE) {
      return Optional.empty();
    }
    double expectedCount =
        Math.max(0, 1 - inbound.usualUtilization())
            * (double) exportedMs
            / (MAX_BLOCK_MEGABYTES * input.getMsPerMegabyte())
            / input.load().samplingInterval();
    double evidence = computeDeficitEvidence(fault, expectedCount);
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            isRuledOut(evidence)
                ? "too few long flows go to the host to fill its link"
                : "large flows to the host are too slow to have shown their load yet"));
  }

  /**
   * Returns the Poisson deviance of fewer long flows to the host than {@code expectedCount}. If
   * they are most of its flows, the sample's size may limit their number.
   */
  private static double computeDeficitEvidence(LinkFault fault, double expectedCount) {
    List<LinkFlow> flows =
        fault.flows().model().getFlows().stream()
            .filter(flow -> flow.hasTrait(LinkFlow.DATA_DOWN))
            .toList();
    double longCount =
        flows.stream()
            .filter(flow -> flow.hasTrait(LinkFlow.SLICE | LinkFlow.CENSORED))
            .mapToDouble(LinkFlow::getSampleWeight)
            .reduce(1, Double::sum);
    return longCount >= Math.min(expectedCount, flows.size() / 2.0)
        ? 0
        : expectedCount - longCount + longCount * FastLog.log(longCount / expectedCount);
  }
}
