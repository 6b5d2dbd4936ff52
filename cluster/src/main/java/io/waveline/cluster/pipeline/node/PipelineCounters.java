package io.waveline.cluster.pipeline.node;

/** The running totals behind {@link PipelineStatistics}. */
public final class PipelineCounters {
  public long receivedBytes;
  public long ackedMessageCount;
  public long lateMessageCount;
  public long expiredMessageCount;
  public long shedMessageCount;
  public long refusedBatchCount;
  public long localizedWindowCount;
  public long publicationTimeMs;
  public long prefetchMissCount;
}
