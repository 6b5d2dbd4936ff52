package io.waveline.analysis.coverage;

import java.util.List;

/**
 * What the exporters that reported in a window say about those that did not.
 *
 * @param messageChange ratio of present to usual messages, up to each exporter's last one
 * @param idleShare share of seconds without a message, in the phases that were ever active
 */
record FabricTrend(double messageChange, double idleShare) {
  static FabricTrend estimate(
      List<ActivityModel> exporters, List<ExporterObservation> observations, long windowSecond) {
    double presentMessages = 1;
    double usualMessages = 1;
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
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
        presentMessages / usualMessages, ActivityModel.estimateIdleShare(exporters));
  }
}
