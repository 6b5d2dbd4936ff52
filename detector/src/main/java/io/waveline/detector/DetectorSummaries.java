package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.sampling.HeaderSummary;
import java.util.List;

/** Merges the detector's summaries of one round. */
public final class DetectorSummaries {
  private DetectorSummaries() {}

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
