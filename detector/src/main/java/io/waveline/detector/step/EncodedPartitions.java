package io.waveline.detector.step;

import io.waveline.common.ContentHash;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The encoded checkpoints of all partitions after a window, in partition order. */
public record EncodedPartitions(List<Part> exporters, List<Part> pods) {
  /** The checkpoint of one exporter partition or pod. */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  public record Part(byte[] bytes, ContentHash hash) {
    static Part of(byte[] bytes) {
      return new Part(bytes, ContentHash.of(bytes));
    }
  }

  /** {@code states} has every partition of {@code layout}. */
  public static EncodedPartitions of(PartitionLayout layout, Map<Integer, PartitionState> states) {
    List<Part> parts =
        IntStream.range(0, layout.getPartitionCount())
            .mapToObj(
                index ->
                    Objects.requireNonNull(
                        states.get(index), () -> "no state of partition " + index))
            .flatMap(state -> state.parts().stream())
            .toList();
    int exporterCount = layout.getExporterPartitionCount();
    return new EncodedPartitions(
        parts.subList(0, exporterCount), parts.subList(exporterCount, parts.size()));
  }

  public List<ContentHash> listHashes() {
    return Stream.concat(exporters.stream(), pods.stream()).map(Part::hash).toList();
  }

  /** Returns one encoded checkpoint with these parts and the sections of {@code localizer}. */
  public byte[] encodeWith(Checkpoint localizer) {
    Checkpoint combined = localizer.copyWithoutParts();
    combined.putParts(PartKind.EXPORTERS, exporters.stream().map(Part::bytes).toList());
    combined.putParts(PartKind.POD, pods.stream().map(Part::bytes).toList());
    return combined.encode();
  }
}
