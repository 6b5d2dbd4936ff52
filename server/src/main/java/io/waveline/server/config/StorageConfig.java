package io.waveline.server.config;

import io.waveline.cluster.pipeline.PipelineConfig;
import io.waveline.cluster.pipeline.node.StepFactory;
import io.waveline.runtime.Endpoint;
import io.waveline.storage.segment.CopyPolicy;
import io.waveline.storage.segment.CopyPolicy.Coding;
import io.waveline.storage.segment.Retention;
import org.jspecify.annotations.Nullable;

/** The limits on a node's memory and disk for flow records. None of them changes a verdict. */
public record StorageConfig(
    @Nullable Long bufferMib,
    @Nullable Long retentionMinutes,
    @Nullable Long retentionMib,
    @Nullable Long minFreeMib,
    @Nullable Boolean erasureCoding,
    @Nullable Boolean copiesAcrossZones) {
  static final StorageConfig DEFAULT = new StorageConfig(null, null, null, null, null, null);

  private static final long MAX_MIB = 1L << 30;

  public StorageConfig {
    if (bufferMib != null) {
      ConfigChecks.requireRange("buffer_mib", bufferMib, 16, MAX_MIB);
    }
    if (retentionMinutes != null) {
      ConfigChecks.requireRange("retention_minutes", retentionMinutes, 1, 60);
    }
    if (retentionMib != null) {
      ConfigChecks.requireRange("retention_mib", retentionMib, 16, MAX_MIB);
    }
    if (minFreeMib != null) {
      ConfigChecks.requireRange("min_free_mib", minFreeMib, 0, MAX_MIB);
    }
  }

  PipelineConfig toPipelineConfig(Endpoint ingestListenAddress) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new PipelineConfig(
        ingestListenAddress,
        bufferMib == null ? heapBytes / 5 * 2 : bufferMib << 20,
        heapBytes,
        new Retention(
            retentionMinutes == null ? Retention.DEFAULT.maxAgeMs() : retentionMinutes * 60_000,
            retentionMib == null ? Retention.DEFAULT.maxBytes() : retentionMib << 20,
            minFreeMib == null ? Retention.DEFAULT.minFreeBytes() : minFreeMib << 20),
        new CopyPolicy(
            copiesAcrossZones == null ? CopyPolicy.DEFAULT.acrossZones() : copiesAcrossZones,
            erasureCoding == null
                ? CopyPolicy.DEFAULT.coding()
                : erasureCoding ? Coding.ALWAYS : Coding.NEVER),
        StepFactory.DEFAULT);
  }
}
