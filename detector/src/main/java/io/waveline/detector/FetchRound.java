package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.links.FetchedLinks;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.function.Supplier;

/**
 * Fetches the rows that the workers' last answers have shown to be necessary, before inference
 * begins. Unlike a miss, it costs only a round trip.
 */
record FetchRound(RoundRequest request, FetchedLinks links, Supplier<DetectorPhase> continuation)
    implements DetectorRound {
  @Override
  public RoundRequest getRequest() {
    return request;
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    links.addRows(replies);
    return continuation.get();
  }
}
