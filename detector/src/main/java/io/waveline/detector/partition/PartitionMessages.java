package io.waveline.detector.partition;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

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

  /** The inverse of {@link #toMap}. Of each kind, {@code messages} has all partitions or none. */
  public static PartitionMessages fromMap(PartitionLayout layout, Map<Integer, byte[]> messages) {
    SortedMap<Integer, byte[]> sorted = new TreeMap<>(messages);
    int exporterCount = layout.getExporterPartitionCount();
    return new PartitionMessages(
        selectRange(sorted, exporterCount, layout.getPartitionCount()),
        selectRange(sorted, 0, exporterCount));
  }

  /** Returns the messages by the partition indexes of {@code layout}. */
  public SortedMap<Integer, byte[]> toMap(PartitionLayout layout) {
    SortedMap<Integer, byte[]> messages = new TreeMap<>();
    for (int index = 0; index < exporters.size(); index++) {
      messages.put(index, exporters.get(index));
    }
    for (int index = 0; index < links.size(); index++) {
      messages.put(layout.getExporterPartitionCount() + index, links.get(index));
    }
    return messages;
  }

  private static List<byte[]> selectRange(SortedMap<Integer, byte[]> messages, int start, int end) {
    SortedMap<Integer, byte[]> selected = messages.subMap(start, end);
    if (!selected.isEmpty() && selected.size() != end - start) {
      throw new IllegalArgumentException(
          "expected messages of the partitions %d to %d, got %s"
              .formatted(start, end - 1, selected.keySet()));
    }
    return List.copyOf(selected.values());
  }
}
