package io.waveline.detector.partition;

import org.jspecify.annotations.Nullable;

/**
 * What the localizer sends in one round.
 *
 * @param workerQuery the query for all workers, or null if they take no part in the round
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record RoundRequest(
    Stage stage, byte @Nullable [] workerQuery, PartitionMessages partitionRequests) {}
