package io.waveline.evaluation;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.simulator.Simulation;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The admitted messages of a simulation, for tests that run the step themselves. */
final class SimulatedBatches {
  private SimulatedBatches() {}

  /** Returns the messages by the start of their window. */
  static Map<Long, BinaryWriter> readBatches(Simulation simulation) throws IOException {
    Map<Long, BinaryWriter> batches = new TreeMap<>();
    try (MessageFeed feed =
        FeedAnalysis.createFeed(
            simulation.openSource(),
            AdmissionSettings.DEFAULTS,
            message ->
                message.writeTo(
                    batches.computeIfAbsent(
                        Windows.getStartMs(message.getExportTimeMs()), _ -> new BinaryWriter())),
            1)) {
      while (feed.advance()) {
        // The sink collects the messages.
      }
    }
    return batches;
  }
}
