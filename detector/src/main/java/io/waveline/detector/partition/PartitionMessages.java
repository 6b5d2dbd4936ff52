package io.waveline.detector.partition;

import java.util.Collections;
import java.util.List;

/**
 * The requests or replies of one round, in partition order. A list is empty if the partitions of
 * its kind take no part in the round.
 */
public record PartitionMessages(List<byte[]> links, List<byte[]> exporters) {
  public static final PartitionMessages NONE = new PartitionMessages(List.of(), List.of());

  /** Returns {@code request} once for each of {@code partitionCount} partitions. */
  public static List<byte[]> repeatRequest(int partitionCount, byte[] request) {
    return Collections.nCopies(partitionCount, request);
  }
}
