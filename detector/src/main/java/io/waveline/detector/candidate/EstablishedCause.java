package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Symptom;
import java.util.List;

/**
 * The result of a link's latest attribution, in which another cause beat the fault. It stands in
 * for the fits of the next windows (journal/decisions/deferred-fits.md).
 *
 * @param subject the service port or the switch that the cause concerns, if it has one
 */
public record EstablishedCause(
    Conclusion conclusion,
    Category category,
    int subject,
    List<LinkExplanation.Alternative> alternatives,
    Schedule schedule) {

  /**
   * What the counts of outliers show of a link in one window.
   *
   * @param possibleCauses those that the counts do not rule out, in their natural order
   * @param severeCount the outliers that are severely slow or stalled
   */
  public record Counts(List<CountCause> possibleCauses, float outlierCount, float severeCount) {
    /** A count has risen if it exceeds this multiple of the earlier one by the second value. */
    private static final double RISE_FACTOR = 1.5;

    private static final double MIN_RISE = 6;

    private boolean showsChangeFrom(Counts earlier) {
      return !possibleCauses.containsAll(earlier.possibleCauses)
          || outlierCount > RISE_FACTOR * earlier.outlierCount + MIN_RISE
          || severeCount > RISE_FACTOR * earlier.severeCount + MIN_RISE;
    }
  }

  /**
   * When the link is fitted again.
   *
   * @param fitCount the consecutive fits that the fault has lost since the counts last changed
   * @param fittedWindow the window of the episode that had the latest of them
   * @param dueWindow the window of the next fit
   * @param peakCounts the highest counts of those fits
   */
  public record Schedule(int fitCount, int fittedWindow, int dueWindow, Counts peakCounts) {
    private static final int MAX_INTERVAL_WINDOWS = 5;

    public static Schedule create(int window, Counts counts) {
      return new Schedule(1, window, window + 1, counts);
    }

    public boolean isDue(int window, Counts counts) {
      return window >= dueWindow || counts.showsChangeFrom(peakCounts);
    }

    /** Adds a further lost fit. A conclusion that {@code isNew} is checked in the next window. */
    public Schedule addFit(int window, Counts counts, boolean isNew) {
      if (counts.showsChangeFrom(peakCounts)) {
        return create(window, mergeCounts(counts));
      }
      int interval = isNew ? 1 : Math.min(MAX_INTERVAL_WINDOWS, fitCount + 1);
      return new Schedule(fitCount + 1, window, window + interval, mergeCounts(counts));
    }

    private Counts mergeCounts(Counts counts) {
      return new Counts(
          counts.possibleCauses,
          Math.max(counts.outlierCount, peakCounts.outlierCount),
          Math.max(counts.severeCount, peakCounts.severeCount));
    }
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeString(conclusion.kind().name())
        .writeString(conclusion.symptom().name())
        .writeLong(conclusion.onsetMs())
        .writeSignedVarLong(conclusion.device())
        .writeString(conclusion.description())
        .writeString(category.name())
        .writeSignedVarLong(subject)
        .writeList(
            alternatives,
            (other, _) ->
                writer
                    .writeString(other.cause())
                    .writeBoolean(other.rejected())
                    .writeString(other.detail()))
        .writeVarLong(schedule.fitCount)
        .writeVarLong(schedule.fittedWindow)
        .writeVarLong(schedule.dueWindow)
        .writeList(
            schedule.peakCounts.possibleCauses, (cause, _) -> writer.writeString(cause.name()))
        .writeFloat(schedule.peakCounts.outlierCount)
        .writeFloat(schedule.peakCounts.severeCount);
  }

  static EstablishedCause readFrom(BinaryReader reader) {
    return new EstablishedCause(
        new Conclusion(
            Conclusion.Kind.valueOf(reader.readString()),
            Symptom.valueOf(reader.readString()),
            reader.readLong(),
            (int) reader.readSignedVarLong(),
            reader.readString()),
        Category.valueOf(reader.readString()),
        (int) reader.readSignedVarLong(),
        reader.readList(
            _ ->
                new LinkExplanation.Alternative(
                    reader.readString(), reader.readBoolean(), reader.readString())),
        new Schedule(
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readVarInt(),
            new Counts(
                reader.readList(_ -> CountCause.valueOf(reader.readString())),
                reader.readFloat(),
                reader.readFloat())));
  }
}
