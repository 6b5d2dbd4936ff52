package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.links.FetchedLinks;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.function.Supplier;

/**
 * Fetches the rows that the replies of a round have shown to be necessary, before they are read.
 * Unlike a miss, it costs only a round trip.
 */
record FetchRound(RoundRequest request, FetchedLinks links, Supplier<DetectorPhase> continuation)
    implements DetectorRound {
  /** Runs {@code continuation} at once if all of {@code rows} have arrived. */
  static DetectorPhase fetchAbsentRows(
      WindowScope scope,
      FetchedLinks links,
      LinkSelection rows,
      Supplier<DetectorPhase> continuation) {
    return links.findAbsentLinks(rows.getLinks()).isEmpty()
        ? continuation.get()
        : new FetchRound(
            scope.createRequest(new LinkRequest.Fetch(), rows, null), links, continuation);
  }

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
