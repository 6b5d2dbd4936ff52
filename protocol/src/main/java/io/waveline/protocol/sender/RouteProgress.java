package io.waveline.protocol.sender;

/**
 * The state of a sender's route feed.
 *
 * @param committedMs the cluster's watermark for its switches, or {@link Long#MIN_VALUE}
 * @param waitMs the age of the request that has no answer yet, or 0
 */
public record RouteProgress(boolean isWriter, long committedMs, long waitMs) {}
