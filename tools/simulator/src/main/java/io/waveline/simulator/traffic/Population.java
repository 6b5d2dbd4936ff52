package io.waveline.simulator.traffic;

import io.waveline.simulator.scenario.TrafficSpec.ServiceSpec;

/**
 * The flows of one service in one direction, as the switch above the local hosts exports them. The
 * local host sends the data, or only the ACKs.
 *
 * @param flowRate transfers that begin per microsecond, or open persistent connections, for each
 *     slot of {@code localHosts}, after sampling
 * @param byteRate bytes per microsecond for each slot of {@code localHosts}, before sampling
 */
record Population(
    int serviceIndex,
    ServiceSpec service,
    HostPool localHosts,
    HostPool remoteHosts,
    boolean isResponse,
    boolean isAckOnly,
    SizeDistribution sizes,
    double flowRate,
    double byteRate,
    long startUs,
    long endUs) {}
