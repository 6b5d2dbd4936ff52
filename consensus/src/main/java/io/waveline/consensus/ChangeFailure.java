package io.waveline.consensus;

/**
 * Why a change of the members was not confirmed.
 *
 * @param refused true if the change will never take effect, and false if its outcome is unknown
 */
public record ChangeFailure(String reason, boolean refused) {}
