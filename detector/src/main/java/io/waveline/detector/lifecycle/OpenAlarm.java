package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.RepairEvidence.Review;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.AlarmReason;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An open alarm. Evidence of health or a drain closes it; a link without flows stays in alarm. */
public final class OpenAlarm {
  /** An alarm outlasts this many windows of an inventory or of routes that may be a mistake. */
  static final int GRACE_WINDOWS = 24;

  /** A withdrawal of fewer windows is a route flap, and not a drain. */
  private static final int DRAIN_WINDOWS = 6;

  /** The consecutive reviews that another cause must win to end the alarm. */
  private static final int MIN_LOST_REVIEW_COUNT = 4;

  private static final int UNMEASURED = -1;

  private final Recovery recovery;
  private int lostReviewCount;

  /** The consecutive reviews that found the fault repaired or hidden. */
  private int unsupportedReviewCount;

  /** Whether the present window shows the fault. It is not part of the checkpoint. */
  private boolean isConfirmed;

  /** What the fault did to flows when it first won an attribution. */
  private @Nullable Impairment impairment;

  /** Consecutive windows in which the link was withdrawn and no traffic met the fault. */
  private int drainedWindowCount;

  /** The {@link LinkPorts#faults} that no later counter sample has refuted. */
  private int portFaults;

  /** The direction in which the switches' counts showed the fault, or {@link #UNMEASURED}. */
  private int measuredDirection = UNMEASURED;

  /** Whether the addresses of flows located the fault, rather than the ifindex of a port. */
  private boolean isTraced = true;

  OpenAlarm(int hypothesis, Conclusion conclusion) {
    this(hypothesis);
    measuredDirection = conclusion.measurement().map(Measurement::direction).orElse(UNMEASURED);
    isTraced = conclusion.isTraced();
  }

  public OpenAlarm(int hypothesis) {
    this(new Recovery(hypothesis));
  }

  private OpenAlarm(Recovery recovery) {
    this.recovery = recovery;
  }

  public int getHypothesis() {
    return recovery.hypothesis;
  }

  public Optional<Integer> findMeasuredDirection() {
    return Optional.of(measuredDirection).filter(direction -> direction != UNMEASURED);
  }

  boolean isTraced() {
    return isTraced;
  }

  /** Returns whether the link's slow flows have ceased. */
  public boolean isRecovering() {
    return recovery.isRecovering();
  }

  /** See {@link Recovery#countRemainingPauseWindows}. */
  int countRemainingPauseWindows() {
    return recovery.countRemainingPauseWindows();
  }

  /** See {@link Recovery#inheritPauses}. */
  void inheritPauses(OpenAlarm former, int elapsedWindowCount) {
    recovery.inheritPauses(former.recovery, elapsedWindowCount);
  }

  /** Slow flows that return after a healthy period need a review too. */
  public boolean needsSample() {
    return !recovery.isRecovering() || recovery.hasRecurred();
  }

  /** Keeps only the first impairment, since a later fit can include the flows of another cause. */
  public void setImpairmentIfAbsent(Attribution attribution) {
    if (impairment == null && attribution.isLinkFault()) {
      impairment = attribution.fault().fit().impairment();
    }
  }

  /** In an alarm's first minute, the sample still has the flows that showed its impairment. */
  public boolean needsReview() {
    return impairment == null || recovery.hasLasted();
  }

  public @Nullable Impairment getImpairment() {
    return impairment;
  }

  public void addReview(Review review) {
    lostReviewCount = review == Review.REPAIRED ? lostReviewCount + 1 : 0;
    unsupportedReviewCount = review == Review.PRESENT ? 0 : unsupportedReviewCount + 1;
  }

  /** Returns whether the present window has evidence of the fault that no other cause explains. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /**
   * Takes in one complete window and returns the reason to supersede the alarm, if any.
   *
   * @param hasLeftBundle whether the link's siblings have taken over all of its traffic
   */
  @Nullable AlarmReason advanceWindow(
      WindowEvidence evidence, LinkPorts ports, boolean hasLeftBundle, Observation observation) {
    portFaults = (portFaults & ~ports.refutedFaults()) | ports.faults();
    if (hasLeftBundle) {
      return ++drainedWindowCount >= DRAIN_WINDOWS ? AlarmReason.DRAINED : null;
    }
    if (observation.unknownRoutes().containsLink(evidence.link)
        || !isWithdrawn(evidence, observation)) {
      drainedWindowCount = 0;
      if (observation.hidesRecovery(evidence.link)) {
        return null;
      }
      boolean isUnobserved = isAwaitingCounts(evidence.link, observation);
      boolean hasSwitchEvidence = evidence.candidate.hasSwitchEvidence();
      if (!hasSwitchEvidence && !isUnobserved) {
        if (lostReviewCount >= MIN_LOST_REVIEW_COUNT) {
          return AlarmReason.RELOCALIZED;
        }
        if (unsupportedReviewCount >= MIN_LOST_REVIEW_COUNT && lostReviewCount == 0) {
          return AlarmReason.INCONCLUSIVE;
        }
      }
      int faultyWindowCount = recovery.getFaultyWindowCount();
      AlarmReason reason = recovery.advanceWindow(evidence, isUnobserved, observation);
      isConfirmed =
          hasSwitchEvidence
              || (recovery.getFaultyWindowCount() > faultyWindowCount
                  && unsupportedReviewCount == 0);
      return reason;
    }
    RoutingView routing = observation.context().routing();
    int link = evidence.link;
    boolean isRerouted = isRerouted(routing, 2 * link) || isRerouted(routing, 2 * link + 1);
    drainedWindowCount++;
    return drainedWindowCount >= (isRerouted ? DRAIN_WINDOWS : GRACE_WINDOWS)
        ? AlarmReason.DRAINED
        : null;
  }

  /**
   * Healthy flows refute port errors or deficits only if slow flows raised the alarm, and never a
   * reduced speed.
   */
  private boolean isAwaitingCounts(int link, Observation observation) {
    boolean isFromCounts =
        IntStream.range(0, 2)
            .anyMatch(direction -> getHypothesis() == Hypotheses.getWidespreadFault(direction));
    return (portFaults & LinkPorts.SPEED_FAULTS) != 0
        || (isFromCounts && (portFaults != 0 || observation.coverage().hasUncoveredEnd(link)));
  }

  /** Returns whether the link has an unrouted direction, and no traffic meets the fault. */
  boolean isWithdrawn(WindowEvidence evidence, Observation observation) {
    boolean isWithdrawn = false;
    for (int direction = 0; direction < 2; direction++) {
      if (!observation.context().routing().isRouted(2 * evidence.link + direction)) {
        isWithdrawn = true;
      } else if (recovery.isImpaired(evidence, direction)
          && hasTraffic(evidence, direction, observation)) {
        return false;
      }
    }
    return isWithdrawn;
  }

  /** The flows of a link in maintenance are excluded from its exposure, but not from its load. */
  private static boolean hasTraffic(
      WindowEvidence evidence, int direction, Observation observation) {
    int directedLink = 2 * evidence.link + direction;
    return Recovery.hasFlows(evidence, direction, observation)
        || (observation.isExcluded(evidence.link)
            && (observation.counts().getLoadBytes(directedLink) > 0
                || observation.maintainedFlows().getTestedCount(directedLink) > 0));
  }

  /**
   * A drain moves traffic to parallel links. A route feed that lost a switch's routes leaves none
   * of those, or leaves the switch no link to that tier.
   */
  private static boolean isRerouted(RoutingView routing, int directedLink) {
    Topology topology = routing.getTopology();
    int source = topology.getSourceDevice(directedLink);
    int targetTier = topology.getTier(topology.getTargetDevice(directedLink));
    return !routing.isRouted(directedLink)
        && Arrays.stream(ParallelLinks.of(topology).getSet(directedLink))
            .anyMatch(routing::isRouted)
        && IntStream.range(0, topology.getPortCount(source))
            .map(port -> topology.getEgressLink(source, port))
            .filter(link -> topology.getTier(topology.getTargetDevice(link)) == targetTier)
            .anyMatch(routing::isRouted);
  }

  public void writeTo(BinaryWriter writer) {
    recovery.writeTo(writer);
    writer.writeVarLong(drainedWindowCount).writeVarLong(portFaults).writeVarLong(lostReviewCount);
    writer.writeBoolean(impairment != null);
    if (impairment != null) {
      impairment.writeTo(writer);
    }
    writer.writeVarLong(unsupportedReviewCount).writeInt(measuredDirection).writeBoolean(isTraced);
  }

  public static OpenAlarm readFrom(BinaryReader reader, int version) {
    OpenAlarm alarm = new OpenAlarm(Recovery.readFrom(reader));
    alarm.drainedWindowCount = reader.readVarInt();
    if (version > 1) {
      alarm.portFaults = reader.readVarInt();
      alarm.lostReviewCount = reader.readVarInt();
      alarm.impairment = reader.readBoolean() ? Impairment.readFrom(reader) : null;
    }
    alarm.unsupportedReviewCount = version > 4 ? reader.readVarInt() : alarm.lostReviewCount;
    alarm.measuredDirection = version > 8 ? reader.readInt() : UNMEASURED;
    alarm.isTraced = version > 8 ? reader.readBoolean() : alarm.portFaults == 0;
    return alarm;
  }
}
