package io.waveline.simulator.traffic;

import io.waveline.simulator.scenario.SeededRandom;

/**
 * What a fault or congestion does to the flows on one directed link.
 *
 * @param causeIndex the index of the fault, or the complement of a non-fault event's index
 * @param lossRate 1 blocks the flow
 * @param flowRateLimit the share of the link that one flow gets
 * @param admittedFraction the part of the offered load that fits; clients hold back the rest
 * @param flowFraction the part of the flows, selected by hash, to which the condition applies
 * @param byDestination whether that hash is of the host to which the packets go, not of the flow
 * @param serviceMask the services to which it applies, see {@link ServiceMasks}
 */
public record Condition(
    Interval interval,
    int causeIndex,
    double lossRate,
    double addedLatencyUs,
    double flowRateLimit,
    double admittedFraction,
    double flowFraction,
    boolean byDestination,
    long serviceMask) {
  public Condition(
      Interval interval,
      int causeIndex,
      double lossRate,
      double addedLatencyUs,
      double flowRateLimit,
      double admittedFraction,
      double flowFraction,
      long serviceMask) {
    this(
        interval,
        causeIndex,
        lossRate,
        addedLatencyUs,
        flowRateLimit,
        admittedFraction,
        flowFraction,
        /* byDestination= */ false,
        serviceMask);
  }

  /** Returns whether the hash selects the data packets of {@code flow}, or else its ACKs. */
  boolean selectsFlow(Flow flow, boolean isData) {
    if (flowFraction >= 1) {
      return true;
    }
    // The links of one failing switch have one interval, and so select the same hosts.
    return (byDestination
            ? SeededRandom.deriveFraction(
                interval.startUs(), isData ? flow.destination : flow.source)
            : SeededRandom.deriveFraction(flow.id, causeIndex))
        < flowFraction;
  }
}
