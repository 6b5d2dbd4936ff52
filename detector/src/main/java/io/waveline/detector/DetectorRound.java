package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.window.WindowContext;
import java.util.List;

/** One round trip of the {@link Detector}. It holds what the earlier rounds have established. */
non-sealed interface DetectorRound extends DetectorPhase {
  RoundRequest getRequest();

  /**
   * Consumes the replies, which advances the {@link DetectorState}, and returns the next phase.
   *
   * @param context the latest one, which has all routes from the count round on
   * @param summaries the localizer's parts of the workers' answers
   */
  DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies);
}
