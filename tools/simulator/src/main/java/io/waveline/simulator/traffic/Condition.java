package io.waveline.simulator.traffic;

/**
 * What a fault or congestion does to the flows on one directed link.
 *
 * @param causeIndex the index of the fault, or the complement of a non-fault event's index
 * @param lossRate 1 blocks the flow
 * @param flowRateLimit the share of the link that one flow gets
 * @param admittedFraction the part of the offered load that fits; clients hold back the rest
 * @param flowFraction the part of the flows, selected by hash, to which the condition applies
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
    long serviceMask) {}
