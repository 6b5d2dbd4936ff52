package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.attribution.causes.NetworkStack;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.localization.CableComparison;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.scoring.LogThroughput;

/**
 * Tests whether the slow flows that a host has learned are those of a link fault. Healthy hosts
 * differ and drift, so only the shape of the impairment shows a fault that had no sudden onset.
 *
 * @param level the departure from the host's reference, or 0 for an audit against its peers
 * @param offsets those that the host would have without the fault
 */
public record HostAudit(long startMs, int level, HostOffsets.Pair offsets) {
  private static final long REVIEW_INTERVAL_MS = 20_000;

  /** Latency without large flows beats a queue only after 45 s. */
  private static final long TIMEOUT_MS = 80_000;

  /**
   * Flows that are within an eighth of an octave of the expected throughput need no attribution.
   */
  private static final int MIN_OFFSET_FALL = LogThroughput.UNITS_PER_OCTAVE / 8;

  /** On fewer flows, the host often wins by chance. */
  private static final int MIN_FLOW_COUNT = 100;

  public enum Result {
    FAULT,
    NO_FAULT,
    UNDECIDED
  }

  public boolean isReviewDue(long nowMs) {
    return (nowMs - startMs) % REVIEW_INTERVAL_MS == 0;
  }

  /**
   * Judges {@code flows}, which are scored with {@link #offsets}.
   *
   * @param cables the comparison with the host's other links, which share its network stack
   */
  public Result reviewFlows(AttributionInput input, FlowSelection flows, CableComparison cables) {
    boolean isOverdue = input.nowMs() - startMs >= TIMEOUT_MS;
    if (flows.indexes().length < MIN_FLOW_COUNT && !isOverdue) {
      return Result.UNDECIDED;
    }
    if (!flows.hasExcessOutliers() && flows.findOffsetFall() < MIN_OFFSET_FALL) {
      return Result.NO_FAULT;
    }
    Attribution attribution =
        Attribution.attributeCause(
            input.withoutBaseline(startMs, direction -> hasSurge(flows, direction)), flows);
    var objections =
        attribution.alternatives().stream()
            .filter(other -> !other.isRuledOut() && !(other.cause() instanceof CountCause))
            .toList();
    Result withoutFault = (isOverdue || !cables.hasContrast()) ? Result.NO_FAULT : Result.UNDECIDED;
    if (!hasFastReference()
        && !cables.isIsolated()
        && NetworkStack.canExplainChronicImpairment(input, attribution.fault())) {
      return withoutFault;
    }
    if (objections.isEmpty()) {
      return Result.FAULT;
    }
    boolean hasHostWon =
        objections.stream()
            .map(Attribution.Alternative::comparison)
            .anyMatch(
                other ->
                    other.evidence() < 0
                        && (other.category() == Category.HOST
                            || other.category() == Category.SERVICE));
    return hasHostWon || isOverdue ? withoutFault : Result.UNDECIDED;
  }

  /** A host that has always had an incast or a scan has far more flows in one direction. */
  private boolean hasSurge(FlowSelection flows, int direction) {
    return level == 0
        && Incasts.isSurge(countFlows(flows, direction), countFlows(flows, 1 - direction));
  }

  private static int countFlows(FlowSelection flows, int direction) {
    return flows.filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_UP << direction)).indexes().length;
  }

  /** Returns whether the host's network stack is known to have been fast. */
  private boolean hasFastReference() {
    return level > 0 && Math.min(offsets.up(), offsets.down()) > -LogThroughput.UNITS_PER_OCTAVE;
  }

  void writeTo(BinaryWriter writer) {
    offsets.writeTo(writer.writeVarLong(startMs).writeVarLong(level));
  }

  static HostAudit readFrom(BinaryReader reader) {
    return new HostAudit(
        reader.readVarLong(), reader.readVarInt(), HostOffsets.Pair.readFrom(reader));
  }
}
