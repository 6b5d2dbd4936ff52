package io.waveline.detector.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A worker's summary, or a merged one, divided by destination.
 *
 * @param localizer the part for the localizer
 */
@SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
public record SummaryParts(byte[] localizer, PartitionMessages partitions) {
  /** Returns the parts of {@code summaries} by the partition indexes of {@code layout}. */
  public static SortedMap<Integer, List<byte[]>> groupByPartition(
      List<SummaryParts> summaries, PartitionLayout layout) {
    SortedMap<Integer, List<byte[]>> groups = new TreeMap<>();
    for (SummaryParts summary : summaries) {
      summary
          .partitions
          .toMap(layout)
          .forEach(
              (partition, part) ->
                  groups.computeIfAbsent(partition, _ -> new ArrayList<>()).add(part));
    }
    return groups;
  }
}
