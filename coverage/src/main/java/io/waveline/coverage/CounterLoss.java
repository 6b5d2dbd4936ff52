package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.List;

/**
 * The loss after the last messages of {@link SeparateCounters}, which only a later window shows. At
 * a steady loss rate, a window shows as much of the loss before it as it hides of its own. When the
 * gaps per delivered message rise, each counter hides that many more messages.
 */
final class CounterLoss {
  private static final Section SECTION = new Section("counter_loss", 1);

  private static final double MIN_STANDARD_SCORE = 3;

  /** The expected number of lost messages for each delivered one. */
  private float lossOdds;

  /** Adds to {@link ExporterObservation#missingRecords}. */
  void addTrailingLoss(List<ExporterObservation> observations) {
    double lostMessages = 0;
    double deliveredMessages = 1;
    for (ExporterObservation observation : observations) {
      if (observation.counterRecords > 0 && !observation.isInMaintenance) {
        lostMessages += observation.lostMessages;
        deliveredMessages += observation.messageCount;
      }
    }
    double rise = lostMessages / deliveredMessages - lossOdds;
    double deviation = Math.sqrt(lostMessages + lossOdds * deliveredMessages) / deliveredMessages;
    boolean hasRisen = rise > MIN_STANDARD_SCORE * deviation;
    boolean isSteady =
        !hasRisen
            && lossOdds > MIN_STANDARD_SCORE * deviation
            && -rise < MIN_STANDARD_SCORE * deviation;
    // The next window shows the hidden part of a rise, which is then no further rise.
    lossOdds += (float) (rise * (hasRisen ? 2 : isSteady ? ActivityModel.VOLUME_WEIGHT : 1));
    for (ExporterObservation observation : observations) {
      double hiddenShare =
          observation.counterRecords
              / Math.max(observation.counterRecords + 1, (double) observation.recordCount);
      if (hasRisen) {
        // The hidden messages are missing from the measured rise too.
        observation.missingRecords += (1 + hiddenShare) * rise * observation.counterRecords;
      } else if (isSteady && rise < 0) {
        // Fewer gaps than usual, by chance, do not lower the hidden loss.
        observation.missingRecords -= rise * observation.counterRecords;
      }
    }
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(SECTION, writer -> writer.writeFloat(lossOdds));
  }

  void readFrom(Checkpoint checkpoint) {
    lossOdds = checkpoint.readSection(SECTION, BinaryReader::readFloat).orElse(0f);
  }
}
