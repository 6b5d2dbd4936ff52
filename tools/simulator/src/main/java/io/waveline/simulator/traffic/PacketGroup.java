package io.waveline.simulator.traffic;

/**
 * Packets of one direction of a connection that have like headers.
 *
 * @param details their {@code SampleDetails} beyond what the flags show
 * @param blockedHop the index in the route of the link that they do not get past
 */
record PacketGroup(
    long packetCount,
    long octetCount,
    int tcpFlags,
    int details,
    long fromUs,
    long toUs,
    int blockedHop) {}
