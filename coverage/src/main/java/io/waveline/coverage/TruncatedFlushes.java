package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.coverage.PeerGroup.Peer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Does the work of {@link LastSecondLoss} for sources that flush on a timer, whose earlier seconds
 * say nothing about the last one.
 *
 * <p>A whole flush mostly ends with a partly filled message, and a cut one with a full message. The
 * shortfall of such a flush against earlier ones is loss if the sum over all such flushes is
 * significant, and exceeds that over the others.
 */
final class TruncatedFlushes {
  /** A second with less activity lies between two flushes. */
  private static final double MAX_PAUSE_ACTIVITY = 0.1;

  private TruncatedFlushes() {}

  /** Sets {@link ExporterObservation#lastSecondShortfall} and {@code isTruncated}. */
  static void estimateAll(
      List<ActivityModel> models, List<ExporterObservation> observations, long windowSecond) {
    List<Peer> flushes =
        IntStream.range(0, models.size())
            .filter(index -> isFlushing(models.get(index), observations.get(index), windowSecond))
            .mapToObj(index -> new Peer(models.get(index), observations.get(index)))
            .toList();
    double fullShortfall = 0;
    double partialShortfall = 0;
    double variance = 0;
    for (Peer flush : flushes) {
      double expected = flush.model().getUsualRecords(windowSecond);
      if (flush.observation().endsWithFullMessage) {
        fullShortfall += computeShortfall(flush, expected);
      } else {
        partialShortfall += computeShortfall(flush, expected);
      }
      variance += HiddenLoss.computeMinVariance(expected);
    }
    boolean isWidespread =
        fullShortfall
            > Math.max(partialShortfall, HiddenLoss.MIN_STANDARD_SCORE * Math.sqrt(variance));
    for (Peer flush : flushes) {
      ExporterObservation observation = flush.observation();
      if (isWidespread && observation.endsWithFullMessage && !isEndOfSurge(flush, windowSecond)) {
        observation.lastSecondShortfall =
            computeShortfall(flush, flush.model().getUsualRecords(windowSecond));
        observation.isTruncated = true;
      }
    }
  }

  private static boolean isFlushing(
      ActivityModel model, ExporterObservation observation, long windowSecond) {
    return observation.getTailSecond() == WINDOW_SECONDS
        && observation.hasKnownVolume()
        && model.messagesPerActiveSecond >= 2
        && model.getActivity(windowSecond + WINDOW_SECONDS - 1) > 1 - MAX_PAUSE_ACTIVITY
        && IntStream.range(0, WINDOW_SECONDS)
            .anyMatch(
                second ->
                    !observation.isActive(second)
                        && model.getActivity(windowSecond + second) < MAX_PAUSE_ACTIVITY);
  }

  private static boolean isEndOfSurge(Peer flush, long windowSecond) {
    ActivityModel model = flush.model();
    double base =
        model.getUsualRecords(windowSecond) * model.baseVolume / model.recordsPerActiveSecond;
    return model.recordsPerActiveSecond > ActivityModel.SURGE_FACTOR * model.baseVolume
        && Math.abs(computeShortfall(flush, base))
            < HiddenLoss.MIN_STANDARD_SCORE * Math.sqrt(HiddenLoss.computeMinVariance(base));
  }

  private static double computeShortfall(Peer flush, double expected) {
    return expected - (double) flush.observation().recordCount - flush.observation().missingRecords;
  }
}
