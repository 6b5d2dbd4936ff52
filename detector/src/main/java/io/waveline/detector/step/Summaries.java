package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.DetectorSummaries;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges answers to one query. An answer is a flag, the {@link InputSummary} if the flag is set (in
 * the first round), and the detector's summary.
 */
public final class Summaries {
  private Summaries() {}

  /** Merges one or more answers or merged answers. Associative and commutative. */
  public static byte[] merge(List<byte[]> summaries) {
    return mergeWithInput(summaries, DetectorSummaries::merge);
  }

  /** Merges one or more parts for {@code partition}. Associative and commutative. */
  public static byte[] mergeParts(PartitionLayout layout, int partition, List<byte[]> parts) {
    if (layout.isExporterPartition(partition)) {
      return mergeWithInput(
          parts, (readers, writer) -> CountSummary.readStatistics(readers).writeTo(writer));
    }
    return parts.size() == 1 ? parts.getFirst() : CountSummary.mergeRowParts(parts);
  }

  /** Divides one or more answers by destination, and merges the parts of each destination. */
  public static SummaryParts splitAnswers(
      List<byte[]> answers, Topology topology, PartitionLayout layout, Parallelism parallelism) {
    List<SummaryParts> summaries =
        parallelism.mapElements(answers, answer -> split(answer, topology, layout));
    return parallelism.combineResults(
        () ->
            parallelism
                .mapElements(
                    List.copyOf(SummaryParts.groupByPartition(summaries, layout).entrySet()),
                    parts ->
                        Map.entry(
                            parts.getKey(), mergeParts(layout, parts.getKey(), parts.getValue())))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        () -> merge(summaries.stream().map(SummaryParts::localizer).toList()),
        (parts, localizerPart) ->
            new SummaryParts(localizerPart, PartitionMessages.fromMap(layout, parts)));
  }

  /** Divides an answer or a merged answer by destination. The localizer's part can be merged. */
  public static SummaryParts split(byte[] summary, Topology topology, PartitionLayout layout) {
    BinaryReader reader = new BinaryReader(summary);
    InputSummary input = readInput(List.of(reader));
    BinaryWriter localizerPart = new BinaryWriter().writeBoolean(input != null);
    List<BinaryWriter> exporterParts =
        Stream.generate(() -> new BinaryWriter().writeBoolean(input != null))
            .limit(layout.getExporterPartitionCount())
            .toList();
    if (input != null) {
      input.writeParts(topology, layout, localizerPart, exporterParts);
    }
    PartitionMessages parts = DetectorSummaries.split(reader, topology, layout, localizerPart);
    return new SummaryParts(
        localizerPart.toByteArray(),
        new PartitionMessages(
            parts.links(),
            IntStream.range(0, parts.exporters().size())
                .mapToObj(
                    index ->
                        exporterParts
                            .get(index)
                            .writeRaw(parts.exporters().get(index))
                            .toByteArray())
                .toList()));
  }

  /** Advances to the detector's summaries, and returns the merged input summary if there is one. */
  static @Nullable InputSummary readInput(List<BinaryReader> readers) {
    List<BinaryReader> inputs = new ArrayList<>();
    for (BinaryReader reader : readers) {
      if (reader.readBoolean()) {
        inputs.add(reader);
      }
    }
    return inputs.isEmpty() ? null : InputSummary.readSum(inputs);
  }

  private static byte[] mergeWithInput(
      List<byte[]> summaries, BiConsumer<List<BinaryReader>, BinaryWriter> mergeRemainder) {
    if (summaries.size() == 1) {
      return summaries.getFirst();
    }
    List<BinaryReader> readers = summaries.stream().map(BinaryReader::new).toList();
    InputSummary input = readInput(readers);
    BinaryWriter writer =
        new BinaryWriter(summaries.stream().mapToInt(summary -> summary.length).sum())
            .writeBoolean(input != null);
    if (input != null) {
      input.writeTo(writer);
    }
    mergeRemainder.accept(readers, writer);
    return writer.toByteArray();
  }
}
