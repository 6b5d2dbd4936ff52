package io.waveline.detector.policy;

import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a link in a window in which its fault is the most probable cause.
 *
 * @param episodeStartMs the start of the first window with evidence against the link
 * @param onsetMs a time at which the impairment had begun
 * @param canAlarm whether the window is complete, and no other link can have the fault instead
 * @param isHostLink whether a host can have slowed the flows; false if {@code isIsolatedHostCable}
 * @param isIsolatedHostCable whether the link is one of a host's cables, and another one is healthy
 * @param measuredLossRate the share of the packets that a {@link Source#PACKET_DEFICIT} lacks, or 0
 * @param flows null if only the counts of switches show the fault
 */
public record FaultEvidence(
    String linkId,
    long windowEndMs,
    long episodeStartMs,
    long onsetMs,
    boolean canAlarm,
    boolean isHostLink,
    boolean isIsolatedHostCable,
    Source source,
    double measuredLossRate,
    Symptom symptom,
    Load load,
    @Nullable Flows flows) {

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

    /** Returns whether this is one of the sources of {@link Signature#SAMPLED_LOSS}. */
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
   * @param hasRisen whether a direction exports a quarter of its speed more than usual
   * @param hasFlowSurge whether a direction has had far more new flows than usual in the episode
   * @param hasUnconfirmedPeak whether the link is among the busiest, and nothing confirms its speed
   *     and the sampling intervals
   */
  public record Load(
      double speedGbps,
      boolean isKnown,
      boolean mayBeUnexported,
      int flowSamplingInterval,
      PortState portState,
      List<Double> discardRates,
      boolean hasRisen,
      boolean hasFlowSurge,
      boolean hasUnconfirmedPeak) {}

  /**
   * What the durations of the sampled flows show. Evidence is a log-likelihood ratio in nats.
   *
   * @param hostActivityEvidence for a host that starts flows during the outages of its link
   * @param ownStallsUntilMs the latest time from which on the flows that began, with all unanswered
   *     ones, show the fault; {@link Long#MAX_VALUE} if the link has no redundant cable
   * @param mayBeStoppedSwitch whether the link is its switch's only uplink with flows, and the
   *     flows do not rule out a stop of that switch
   * @param latestImpairmentMs the time of the latest flow that adds to the evidence for the fault
   * @param margins by the name of each other cause: the evidence for the fault against it
   */
  public record Flows(
      int flowCount,
      boolean isPacketSampled,
      boolean hasSubmillisecondDurations,
      Impairment impairment,
      Breadth breadth,
      RoundTrips roundTrips,
      Queues queues,
      HostFactor hostFactor,
      Controls controls,
      double hostActivityEvidence,
      long ownStallsUntilMs,
      boolean mayBeStoppedSwitch,
      long latestImpairmentMs,
      Map<String, Double> margins) {}

  /**
   * The fitted effect of the fault.
   *
   * @param evidence against a healthy link
   * @param affectedShare the share of the flows that it reaches
   * @param delayMs the time that it adds to each round trip
   * @param msPerMegabyte the inverse of its throughput ceiling, or 0
   * @param timeoutRate the probability of a retransmission timeout for a flow of one packet
   * @param heavyLossEvidence for more timeouts than a loss of about 1% causes
   * @param backoffEvidence for repeated timeouts in most flows, against a standing queue and a
   *     fixed wait; 0 with fewer timeouts
   * @param hasDistinctTimeouts whether a minority of the flows of every size waits for a long
   *     timeout
   * @param isDistinctOutage whether it blocks flows in a way that no queue imitates
   */
  public record Impairment(
      double evidence,
      double affectedShare,
      double delayMs,
      double msPerMegabyte,
      double timeoutRate,
      double heavyLossEvidence,
      double backoffEvidence,
      boolean hasDistinctTimeouts,
      boolean isDistinctOutage) {}

  /**
   * The evidence for the impairment in parts of the flows.
   *
   * @param directionEvidence in the direction with less of it. Between switches, a flow belongs to
   *     the one direction that its data or ACKs take, and on a host link to that of its data
   * @param serviceEvidences for each service port, in descending order; the last has all others
   * @param serviceShares the shares of the flows, in the same order
   */
  public record Breadth(
      double directionEvidence, List<Double> serviceEvidences, List<Double> serviceShares) {}

  /**
   * What the TCP flows within a region show that began after the onset and span a round trip.
   *
   * @param smallFlowCount those that end within slow start
   * @param undelayedCount the small ones that are as fast as on a healthy link; if there are few
   *     small ones, the flows of any size that are
   * @param undelayedShare their share of the flows of those sizes
   * @param windowMegabytes the most that a flow moved per fitted delay, in the slower of the
   *     directions that carry data
   */
  public record RoundTrips(
      int smallFlowCount, int undelayedCount, double undelayedShare, double windowMegabytes) {}

  /**
   * The full queues that other links of the fabric have had.
   *
   * @param weight their number, where one that is less certain counts as a fraction
   * @param similarWeight the same for those that would add about the fitted delay to this link
   */
  public record Queues(double weight, double similarWeight) {}

  /**
   * What a fault leaves unchanged.
   *
   * @param loadRise the mean exported utilization since the onset above the usual one for that many
   *     new flows, in the direction with more of it. It is 0 for a link that was idle
   * @param hasShiftedTraffic whether the fabric's traffic was far from its baseline in the episode
   */
  public record Controls(double loadRise, boolean hasShiftedTraffic) {}

  /**
   * The signs of a host that multiplies the durations of all its flows.
   *
   * @param knownFactor an earlier slowdown of the host that was divided out before the fit, or 1
   * @param evidence for a further factor, against a healthy link
   */
  public record HostFactor(double knownFactor, double evidence) {
    public static final HostFactor NONE = new HostFactor(1, 0);
  }
}
