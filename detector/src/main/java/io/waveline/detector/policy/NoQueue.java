package io.waveline.detector.policy;

import io.waveline.detector.attribution.causes.NetworkStack;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Impairment;
import io.waveline.detector.policy.FaultEvidence.Load;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.window.verdict.Symptom;
import java.util.Objects;
import java.util.Optional;

/**
 * Tests that no queue causes the impairment. A few flows that sampling misses can keep a queue
 * full, and bursts can fill it at any mean load. So either the load must be measured, or the
 * impairment must be one that a queue does not have.
 */
final class NoQueue {
  private static final double MAX_UTILIZATION = 0.7;
  private static final double MAX_UTILIZATION_RISE = 0.2;

  /** TCP's window is then 12 packets, with which a few flows cannot keep a link full. */
  private static final double HEAVY_LOSS_RATE = 0.01;

  /** In nats, for timeouts of more than that loss. */
  private static final double MIN_HEAVY_LOSS_EVIDENCE = 40;

  /** The timeouts of a flow of one packet at about twice that loss. */
  private static final double HEAVY_TIMEOUT_RATE = 0.05;

  /** Only external packet memory holds a larger queue. */
  private static final double MAX_QUEUE_MEGABYTES = 300;

  /** A fitted ceiling can be this many times below the share of the flows that fill a link. */
  private static final double CEILING_ERROR_FACTOR = 10;

  /** Flows that would leave this many records cannot hide their load. */
  private static final double MIN_EXPECTED_RECORD_COUNT = 50;

  /** In nats, from the flows that cross only the less impaired direction. */
  private static final double MIN_DIRECTION_EVIDENCE = 10;

  /** A shaper that queues all flows of a port leaves each a smaller window. */
  private static final double MIN_UNSHAPED_WINDOW_MEGABYTES = 0.12;

  /** Bursts that drop no packets leave TCP 250 kB, and a fitted ceiling can be 3 times too low. */
  private static final double MIN_LOSSLESS_WINDOW_MEGABYTES = 0.08;

  /** The error of the fit gives each flow up to this many nats. */
  private static final double FLOW_ERROR_EVIDENCE = 0.01;

  // The most that bursts or a few copies do in a port's share of an on-chip buffer.
  private static final double MAX_MILD_DELAY_MS = 1;
  private static final double MAX_MILD_MS_PER_MEGABYTE = 35;

  /** The rounds that loss adds fit a delay of up to this. */
  private static final double MAX_LOSS_DELAY_MS = 0.15;

  private NoQueue() {}

  /**
   * Nothing is confirmed while counters are due, and sampled ACKs give only a rough rate of loss.
   */
  static Outcome testEvidence(FaultEvidence evidence) {
    Outcome outcome = testPresentEvidence(evidence);
    boolean awaitsCounters =
        evidence.load().portState() == PortState.PENDING
            && NamingRules.awaitsCounters(evidence.windowEndMs() - evidence.onsetMs());
    if (outcome.status() == Outcome.Status.FAILED) {
      return outcome;
    }
    if (awaitsCounters
        && (outcome.status() != Outcome.Status.PASSED || evidence.source().isSampled())) {
      return Outcome.fail("the port's next counters will show whether its queue is full");
    }
    if (outcome.status() == Outcome.Status.AMBIGUOUS && mayBeScheduler(evidence)) {
      return Outcome.markCommon("a scheduler can slow a share of the flows in the same way");
    }
    if (mayBeSharedBuffer(evidence)) {
      return Outcome.markCommon("a full shared buffer or slow hosts impair many ports too");
    }
    return isMild(evidence) && (outcome.status() != Outcome.Status.PASSED || mayBeInHost(evidence))
        ? Outcome.markCommon("short bursts or a few unsampled copies impair flows as much")
        : outcome;
  }

  /** A faulty member of a set slows a share of the flows too. */
  private static boolean mayBeScheduler(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    return evidence.extent() == Extent.LINK
        && !evidence.symptom().dropsPackets()
        && flows != null
        && flows.impairment().affectedShare() < 1;
  }

  /**
   * One full port can exhaust the buffer that all share, which then drops in all directions. The
   * hosts of a rack can all slow down together.
   */
  private static boolean mayBeSharedBuffer(FaultEvidence evidence) {
    FaultEvidence.Switch device = evidence.failingSwitch();
    return device != null
        && !evidence.hasBlockingSymptom()
        && !hasHeavyLoss(evidence)
        && (device.hasCongestedPort() || (device.hasHosts() && evidence.symptom() != Symptom.LOSS));
  }

  /** Returns whether the queue of any port gives this impairment now and then. */
  private static boolean isMild(FaultEvidence evidence) {
    // A host's own queue delays its senders, and drops no packets.
    Flows flows = evidence.flows();
    boolean isLossFromHost =
        evidence.isHostLink()
            && evidence.symptom() == Symptom.LOSS
            && !evidence.isDownwardOnly()
            && (flows == null || flows.impairment().delayMs() < MAX_LOSS_DELAY_MS);
    if (isLossFromHost
        || evidence.hasBlockingSymptom()
        || evidence.source() == Source.SAMPLED_CABLES
        || describeDifferenceFromQueue(evidence).isPresent()) {
      return false;
    }
    double maxDelayMs = evidence.isHostLink() ? NetworkStack.MAX_BRIEF_DELAY_MS : MAX_MILD_DELAY_MS;
    return flows == null
        || (flows.impairment().delayMs() <= maxDelayMs
            && flows.impairment().msPerMegabyte() <= MAX_MILD_MS_PER_MEGABYTE);
  }

  /** No switch counts the load or the discards of the queues inside a host. */
  private static boolean mayBeInHost(FaultEvidence evidence) {
    return evidence.isHostLink()
        && evidence.source() != Source.PACKET_DEFICIT
        && !evidence.controls().ends().getFirst().hasHealthyCable();
  }

  private static Outcome testPresentEvidence(FaultEvidence evidence) {
    Load load = evidence.load();
    if (evidence.source() == Source.MISSING_TRAFFIC) {
      return Outcome.pass("the link's packets have ceased");
    }
    if (mayBeShaper(evidence)) {
      String detail = "a shaper in the host could slow the flows in the same way";
      return Objects.requireNonNull(evidence.flows()).impairment().timeoutRate()
              > HEAVY_TIMEOUT_RATE
          ? Outcome.leaveAmbiguous(detail)
          : Outcome.markCommon(detail);
    }
    if (load.portState() == PortState.SPARE_CAPACITY && !isBriefDelay(evidence)) {
      return Outcome.pass("the port's counters show spare capacity and no discards");
    }
    if (load.mayBeUnexported() && !load.isKnown()) {
      return Outcome.fail(
          "the link may be full, since the records that would show its load are unreliable");
    }
    Optional<String> unlikeQueue = describeDifferenceFromQueue(evidence);
    Optional<String> signOfQueue = describeSignOfQueue(evidence);
    if (signOfQueue.isPresent()) {
      return unlikeQueue.isPresent()
          ? Outcome.leaveAmbiguous(signOfQueue.get())
          : Outcome.fail(signOfQueue.get());
    }
    long percent = Math.round(100 * load.utilization());
    if (unlikeQueue.isPresent()) {
      return Outcome.pass("%s, at an exported load of %d%%".formatted(unlikeQueue.get(), percent));
    }
    if (load.flowSamplingInterval() > 1 || !isLoadReliable(load)) {
      return Outcome.leaveAmbiguous(
          "bulk transfers that the records do not show could fill the link");
    }
    return isBriefDelay(evidence)
            || (evidence.symptom() == Symptom.LOSS && evidence.source() != Source.SAMPLED_CABLES)
        ? Outcome.leaveAmbiguous("short bursts could fill the link's queue at any mean load")
        : Outcome.pass(
            "the export misses no large flow, and shows a load of %d%%".formatted(percent));
  }

  private static Optional<String> describeDifferenceFromQueue(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    if (hasHeavyLoss(evidence)) {
      return Optional.of("over 1% of the packets are lost");
    }
    if (flows == null) {
      return Optional.empty();
    }
    Impairment impairment = flows.impairment();
    if (impairment.isDistinctOutage()) {
      return Optional.of("flows are blocked");
    }
    if (flows.directionEvidence()
        >= MIN_DIRECTION_EVIDENCE + FLOW_ERROR_EVIDENCE * flows.flowCount()) {
      return Optional.of("both directions are impaired");
    }
    // A scheduler can give some of the flows any delay or ceiling.
    if (impairment.affectedShare() < 1) {
      return Optional.empty();
    }
    Load load = evidence.load();
    double megabytesPerMs = load.speedGbps() / Byte.SIZE;
    if (impairment.delayMs() * megabytesPerMs > MAX_QUEUE_MEGABYTES && isLoadReliable(load)) {
      return Optional.of("the delay exceeds that of a switch's buffer");
    }
    double fillingFlowCount = impairment.msPerMegabyte() * megabytesPerMs / CEILING_ERROR_FACTOR;
    return fillingFlowCount / load.flowSamplingInterval() >= MIN_EXPECTED_RECORD_COUNT
            && isLoadReliable(load)
        ? Optional.of("flows that are this slow could not fill the link without being sampled")
        : Optional.empty();
  }

  private static boolean hasHeavyLoss(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    return evidence.measuredLossRate() >= HEAVY_LOSS_RATE
        || (flows != null && hasHeavyLoss(flows.impairment(), evidence.symptom()));
  }

  /** Random loss gives no two flows the same throughput, unlike a scheduler. */
  private static boolean hasHeavyLoss(Impairment impairment, Symptom symptom) {
    return symptom == Symptom.LOSS
        && (impairment.heavyLossEvidence() >= MIN_HEAVY_LOSS_EVIDENCE
            || (impairment.timeoutRate() > HEAVY_TIMEOUT_RATE
                && impairment.affectedShare() == 1
                && !impairment.hasExactCeiling()));
  }

  private static boolean isLoadReliable(Load load) {
    return load.isKnown() && !load.hasUnconfirmedPeak();
  }

  private static Optional<String> describeSignOfQueue(FaultEvidence evidence) {
    Load load = evidence.load();
    if (load.portState() == PortState.FULL) {
      return Optional.of("the port's counters show a full link");
    }
    double minDiscardRate = PortTraffic.MIN_DISCARDED_SHARE * evidence.measuredLossRate();
    if (load.discardRates().stream().anyMatch(rate -> rate >= minDiscardRate)) {
      return Optional.of("the port counts enough discards for its queue to be the cause");
    }
    if (load.utilization() > MAX_UTILIZATION) {
      return Optional.of("the link is nearly full");
    }
    return load.utilizationRise() > MAX_UTILIZATION_RISE
        ? Optional.of("the link's load has risen, and a fault adds no load")
        : Optional.empty();
  }

  /** A host's own queue is full below the speed of its port, and no switch counts its discards. */
  private static boolean mayBeShaper(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    return evidence.isHostLink()
        && evidence.source() == Source.FLOW_DURATIONS
        && flows != null
        && (evidence.symptom() == Symptom.REDUCED_RATE
            || (evidence.symptom() == Symptom.LATENCY
                && flows.windowMegabytes() < MIN_UNSHAPED_WINDOW_MEGABYTES));
  }

  /** Returns whether the impairment is only a delay that bursts can cause without discards. */
  private static boolean isBriefDelay(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    if (flows == null || evidence.source() != Source.FLOW_DURATIONS) {
      return false;
    }
    Impairment impairment = flows.impairment();
    return (evidence.symptom() == Symptom.LATENCY || evidence.symptom() == Symptom.REDUCED_RATE)
        && impairment.delayMs() <= NetworkStack.MAX_BRIEF_DELAY_MS
        && impairment.delayMs() >= MIN_LOSSLESS_WINDOW_MEGABYTES * impairment.msPerMegabyte();
  }
}
