package io.waveline.detector.policy;

import io.waveline.window.verdict.Signature;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a link in a window in which its fault is the most probable cause. Evidence is a
 * log-likelihood ratio in nats.
 *
 * @param onsetMs a time at which the impairment had begun
 * @param canAlarm whether the window is complete, and no other link can have the fault instead
 * @param failingSwitch null unless {@code extent} is {@link Extent#SWITCH}
 * @param isDownwardOnly whether only the direction toward the hosts is impaired
 * @param measuredLossRate the share of the packets that the switches' counts show to be lost, or 0
 * @param timeline the evidence of the sampled flows, in order of their start
 * @param flows null if only the counts of switches show the fault
 */
public record FaultEvidence(
    String linkId,
    long windowEndMs,
    long onsetMs,
    boolean canAlarm,
    Extent extent,
    @Nullable Switch failingSwitch,
    boolean isHostLink,
    boolean isDownwardOnly,
    Source source,
    double measuredLossRate,
    Symptom symptom,
    Load load,
    Controls controls,
    List<StartInterval> timeline,
    @Nullable Flows flows) {

  boolean hasBlockingSymptom() {
    return symptom == Symptom.BLACKHOLE || symptom == Symptom.FLAPPING;
  }

  Signature classifySignature() {
    return switch (source) {
      case PORT_COUNTERS -> Signature.PORT_COUNTERS;
      case MISSING_TRAFFIC, SAMPLED_SHARE -> Signature.MISSING_TRAFFIC;
      case PACKET_DEFICIT -> Signature.PACKET_DEFICIT;
      case SAMPLED_HEADERS, SAMPLED_CABLES -> Signature.SAMPLED_LOSS;
      case FLOW_DURATIONS ->
          switch (symptom) {
            case BLACKHOLE, FLAPPING ->
                isHostLink ? Signature.HOST_BLOCKING : Signature.CORE_BLOCKING;
            case LOSS -> isHostLink ? Signature.HOST_LOSS : Signature.CORE_LOSS;
            case LATENCY, REDUCED_RATE, UNKNOWN ->
                isHostLink ? Signature.HOST_SLOWDOWN : Signature.CORE_SLOWDOWN;
          };
    };
  }

  /** What can have the fault. Only a link can get an alarm. */
  public enum Extent {
    LINK,
    /** One of several links that the records do not tell apart. */
    LINK_SET,
    /** The link, its host, or a load that the records do not show. */
    HOST_OR_LINK,
    /** A switch, of which the link is one affected port. */
    SWITCH
  }

  /**
   * The switch whose ports are impaired.
   *
   * @param isShown false if faults of one or two of its cables could slow its other links as much
   */
  public record Switch(String name, boolean isShown, boolean hasHosts, boolean hasCongestedPort) {}

  /** The input that shows the fault. */
  public enum Source {
    FLOW_DURATIONS,
    /** A port counts damaged frames, or reports a lower speed. */
    PORT_COUNTERS,
    /** Flows have fewer packets at a later switch. */
    PACKET_DEFICIT,
    /** Sampled ACKs have SACK blocks. */
    SAMPLED_HEADERS,
    /** The link lacks its share of the sampled flows, which may have moved. */
    SAMPLED_SHARE,
    /** Sampled ACKs have SACK blocks, unlike those of the other cables of the bundle or host. */
    SAMPLED_CABLES,
    /** The link's sampled packets have ceased. */
    MISSING_TRAFFIC;

    /** Returns whether this input compares sampled headers or their shares. */
    public boolean isSampled() {
      return this == SAMPLED_HEADERS || this == SAMPLED_SHARE || this == SAMPLED_CABLES;
    }
  }

  /** What the port counters show of the time since the onset. */
  public enum PortState {
    UNKNOWN,
    /** The port sends counters, but they do not show its load and discards in that time. */
    PENDING,
    /** Both directions had spare capacity, and the sending port counted hardly any discards. */
    SPARE_CAPACITY,
    /** A direction was full. */
    FULL,
    /** A queue overflowed, although its mean load was low. */
    DISCARDING,
    DOWN
  }

  /**
   * The link's load.
   *
   * @param isKnown false if nearby records are missing, or a sampling interval or speed is in doubt
   * @param mayBeUnexported whether the records can lack a load, and a queue fits the slow flows
   * @param flowSamplingInterval N if one flow in N is exported, and 1 if no large flow is missed
   * @param discardRates the discarded share of the packets, for each direction whose port shows an
   *     overflowing queue
   * @param hasUnconfirmedPeak whether the link is among the busiest, and nothing confirms its speed
   *     and the sampling intervals
   * @param utilization the mean exported one since the onset, in the busier of the impaired
   *     directions
   * @param utilizationRise the same above the usual one for that many new flows
   * @param sliceLatencyMs the time from the start of a long flow to its first record
   */
  public record Load(
      double speedGbps,
      boolean isKnown,
      boolean mayBeUnexported,
      int flowSamplingInterval,
      PortState portState,
      List<Double> discardRates,
      boolean hasUnconfirmedPeak,
      double utilization,
      double utilizationRise,
      long sliceLatencyMs) {}

  /**
   * The links that a wider cause would impair too.
   *
   * @param ends the lower and the upper end of the link
   * @param parallelLinks those over which ECMP spreads the same traffic
   */
  public record Controls(List<End> ends, ControlGroup parallelLinks) {}

  /**
   * The other links of one of the link's two devices.
   *
   * @param peerLinks those to the same tier as the link
   * @param hasSuspectedPeer whether one of those has slow flows of its own, of whatever kind
   * @param hasHealthyCable whether another cable of the same bundle or host ends at the device, and
   *     is far less impaired than the link
   * @param localEvidence that the switch forwards the flows between its downlinks, if the link is
   *     its only uplink with flows; otherwise 0
   */
  public record End(
      String device,
      ControlGroup peerLinks,
      ControlGroup otherLinks,
      boolean hasSuspectedPeer,
      boolean hasHealthyCable,
      double localEvidence) {}

  /**
   * Links without an established fault of their own, judged by their flows that do not cross the
   * suspect.
   *
   * @param evidence that most of them are healthy rather than half as impaired as the suspect
   * @param hasHealthyMinority whether those that are certainly healthy outweigh the impaired ones
   */
  public record ControlGroup(
      int linkCount, int impairedCount, double evidence, boolean hasHealthyMinority) {
    public static final ControlGroup EMPTY = new ControlGroup(0, 0, 0, false);
  }

  /** The evidence of the flows that started in the second from {@code startMs}. */
  public record StartInterval(long startMs, double evidence) {}

  /**
   * What the durations of the sampled flows show.
   *
   * @param directionEvidence in the direction with less of it, from the flows that cross only that
   *     direction. It is 0 on a host's only link, which all flows cross in both
   * @param windowMegabytes the most that a flow moved per fitted delay, in the slower of the
   *     directions that carry data
   * @param passesFlowsMeanwhile whether many flows pass at the same times as others are blocked
   * @param strata by the name of each attribute that a cable cannot see
   */
  public record Flows(
      int flowCount,
      Impairment impairment,
      double directionEvidence,
      double windowMegabytes,
      boolean passesFlowsMeanwhile,
      Map<String, List<Stratum>> strata) {}

  /**
   * The fitted effect of the fault.
   *
   * @param affectedShare the share of the flows that it reaches
   * @param delayMs the time that it adds to each round trip
   * @param msPerMegabyte the inverse of its throughput ceiling, or 0
   * @param hasExactCeiling whether all flows get nearly the same ceiling
   * @param timeoutRate the probability of a retransmission timeout for a flow of one packet
   * @param heavyLossEvidence for more timeouts than a loss of about 1% causes
   * @param isDistinctOutage whether it blocks flows in a way that no queue imitates
   */
  public record Impairment(
      double affectedShare,
      double delayMs,
      double msPerMegabyte,
      boolean hasExactCeiling,
      double timeoutRate,
      double heavyLossEvidence,
      boolean isDistinctOutage) {}

  /**
   * The flows with one value of an attribute, in two halves that do not depend on their outcome.
   */
  public record Stratum(Fold first, Fold second) {}

  /**
   * Half of a {@link Stratum}.
   *
   * @param flowCount the flows that the sampled ones stand for, and that can show the fault
   * @param evidence that the fault reaches them
   */
  public record Fold(float flowCount, float evidence) {}
}
