package io.waveline.coverage;

import java.util.List;

/**
 * What the exporters that reported in a window say about those that did not.
 *
 * @param messageChange ratio of present to usual messages, up to each exporter's last one
 * @param idleShare share of seconds without a message, in the phases that were ever active
 * @param observedIdleShare like {@code idleShare}, but 0 until such a second has been observed
 * @param arePausesRare whether nearly all sources have sent in every observed second
 */
record FabricTrend(
    double messageChange, double idleShare, double observedIdleShare, boolean arePausesRare) {
  private static final double MAX_RARE_SHARE = 0.1;
  private static final double PRIOR_IDLE_SAMPLES = 0.5;

  static FabricTrend estimate(
      List<ActivityModel> exporters, List<ExporterObservation> observations, long windowSecond) {
    double presentMessages = 1;
    double usualMessages = 1;
    int pausingCount = 0;
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      int spanSeconds =
          observation.getTailSecond() - Integer.numberOfTrailingZeros(observation.activeSeconds);
      pausingCount +=
          exporter.hasPaused() || Integer.bitCount(observation.activeSeconds) < spanSeconds ? 1 : 0;
      if (observation.messageCount > 0 && exporter.recordsPerActiveSecond > 0) {
        presentMessages += observation.messageCount + observation.lostMessages;
        for (int second = observation.resumeSecond;
            second < observation.getTailSecond();
            second++) {
          usualMessages +=
              exporter.messagesPerActiveSecond * exporter.getActivity(windowSecond + second);
        }
      }
    }
    return new FabricTrend(
        presentMessages / usualMessages,
        ActivityModel.estimateIdleShare(exporters, PRIOR_IDLE_SAMPLES),
        ActivityModel.estimateIdleShare(exporters, 0),
        pausingCount <= MAX_RARE_SHARE * exporters.size());
  }
}
