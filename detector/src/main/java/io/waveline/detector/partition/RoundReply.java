package io.waveline.detector.partition;

import java.util.List;

/**
 * What the localizer receives in one round.
 *
 * @param summaries the localizer's parts of the workers' summaries, of which any may have been
 *     merged; empty in a round without a query for the workers
 */
public record RoundReply(List<byte[]> summaries, PartitionMessages partitionReplies) {}
