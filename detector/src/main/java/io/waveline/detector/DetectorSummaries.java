package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.exporters.ExporterStatistics;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.fabric.Topology;
import java.util.List;

/** Merges and splits the detector's summaries of one round. */
public final class DetectorSummaries {
  private DetectorSummaries() {}

  /** Writes the localizer's part of a summary, and returns the parts of the partitions. */
  public static PartitionMessages split(
      BinaryReader reader, Topology topology, PartitionLayout layout, BinaryWriter localizerPart) {
    Round round = Round.readFrom(reader);
    localizerPart.writeRaw(round.createWriter().toByteArray());
    List<byte[]> linkParts = List.of();
    List<byte[]> exporterParts = List.of();
    if (round == Round.COUNT) {
      ExporterStatistics statistics =
          ExporterStatistics.splitStatistics(
              CountSummary.readStatistics(List.of(reader)), topology, layout);
      statistics.remainder().writeTo(localizerPart);
      exporterParts = statistics.regions();
      linkParts = CountSummary.splitRows(reader, layout, localizerPart);
    }
    localizerPart.writeRaw(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    return new PartitionMessages(linkParts, exporterParts);
  }

  /** Writes the merged summary of {@code readers}, which must not be empty. */
  public static void merge(List<BinaryReader> readers, BinaryWriter writer) {
    switch (Round.readFrom(readers)) {
      case COUNT -> {
        CountSummary.merge(readers, writer);
        HeaderSummary.merge(readers).writeTo(writer);
      }
      case EVIDENCE -> {
        writer.writeRaw(EvidenceSummary.merge(readers).encode());
        SwitchSummary.merge(readers).writeTo(writer);
      }
    }
  }
}
