package io.waveline.consensus;

/**
 * A caught-up process that answers the leader.
 *
 * @param incarnation a random number drawn at the start of the process
 * @param coreCount the size of its compute pool
 * @param slow whether its machine computes far too slowly for a role
 */
public record LiveMember(
    Member member, long incarnation, int coreCount, boolean slow, int analysisVersion) {}
