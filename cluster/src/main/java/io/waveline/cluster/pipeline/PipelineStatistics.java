package io.waveline.cluster.pipeline;

/**
 * One node's data path, for metrics and status. Counts are since the start of the process.
 *
 * @param attempt the attempt that this node takes part in, or 0
 * @param localizerId the localizer of that attempt, or -1
 * @param bufferedBytes the memory of batches that await their commit
 * @param shedMessageCount messages dropped, unacknowledged, because one window exceeded the memory
 * @param localizedWindowCount the windows that this node committed as localizer
 * @param publicationTimeMs the time from freezing to commit, summed over those windows
 * @param prefetchMissCount how often this node repeated its part of a step as localizer, because it
 *     had not requested all rows that it read
 */
public record PipelineStatistics(
    long attempt,
    int localizerId,
    int ownedShardCount,
    int senderConnectionCount,
    long bufferedBytes,
    long receivedBytes,
    long ackedMessageCount,
    long lateMessageCount,
    long expiredMessageCount,
    long shedMessageCount,
    long refusedBatchCount,
    long localizedWindowCount,
    long publicationTimeMs,
    long prefetchMissCount,
    long storedSegmentBytes,
    long repairedSegmentCount) {}
