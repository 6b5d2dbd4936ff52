package io.waveline.analysis.detection.policy;

import io.waveline.analysis.verdict.Symptom;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a link in a window in which its fault is the most probable cause.
 *
 * @param episodeStartMs the start of the first window with evidence against the link
 * @param onsetMs a time at which the impairment had begun
 * @param canAlarm whether the window is complete, and no other link can have the fault instead
 * @param flows null if only the counts of switches show the fault
 */
public record FaultEvidence(
    String linkId,
    long windowEndMs,
    long episodeStartMs,
    long onsetMs,
    boolean canAlarm,
    boolean isHostLink,
    Source source,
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
    /** The link's sampled packets have ceased. */
    MISSING_TRAFFIC
  }

  /** What the port counters show of the time since the onset. */
  public enum PortState {
    UNKNOWN,
    /** Both directions had spare capacity, and hardly any discards. */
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
   * @param flowSamplingInterval N if one flow in N is exported, and 1 if no large flow is missed
   */
  public record Load(
      double speedGbps, boolean isKnown, int flowSamplingInterval, PortState portState) {}

  /**
   * What the durations of the sampled flows show.
   *
   * @param affectedShare the share of the flows that the fitted impairment reaches
   * @param delayMs the fitted time that is added to each round trip
   * @param msPerMegabyte the inverse of the fitted throughput ceiling, or 0
   * @param timeoutRate the fitted probability of a retransmission timeout for a flow of one packet
   * @param margins by the name of each other cause: the log-likelihood ratio of the fault, in nats
   */
  public record Flows(
      int flowCount,
      boolean isPacketSampled,
      boolean affectsBothDirections,
      double affectedShare,
      double delayMs,
      double msPerMegabyte,
      double timeoutRate,
      Map<String, Double> margins) {}
}
