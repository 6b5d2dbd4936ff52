package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.links.LearnCommand;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.links.PrepareReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The partitions learn the previous window, and return their part of the count query. */
final class PrepareRound implements DetectorRound {
  private final WindowScope scope;
  private final LearnCommand command;
  private final Optional<byte[]> earlierModel;
  private final RoundRequest request;

  PrepareRound(WindowScope scope, Checkpoint previous, WindowContext context) {
    this.scope = scope;
    command = LearnCommand.readPending(previous);
    earlierModel =
        previous
            .readSection(PreparedWindow.NEXT_MODEL, BinaryReader::readBytes)
            .filter(_ -> !context.hasNewTopology());
    request =
        scope.createRequest(
            new LinkRequest.Prepare(scope.getState().rates().listBandRates(), command),
            new LinkSelection(context.topology()),
            null);
  }

  @Override
  public RoundRequest getRequest() {
    return request;
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    DetectorState state = scope.getState();
    Topology topology = context.topology();
    PrepareReply links = PrepareReply.merge(replies, topology, scope.getLayout());
    links.learned().applyTo(state.watchlist(), command);
    BitSet slowHostLinks = links.excesses().findSlowHostLinks(topology);

    CountQuery latestQuery = CountRound.createQuery(scope, topology, links, slowHostLinks);
    byte[] latestModel = latestQuery.encode();
    // Each window of the warm-up changes the model so much that the next one must have it.
    boolean isDelayed =
        context.settings().selectModelLag(state.traffic().getRecordCount(), topology.getLinkCount())
                == 2
            && !state.isWarmingUp()
            && !latestQuery.isSampleOnly();
    PreparedWindow prepared =
        new PreparedWindow(
            links,
            slowHostLinks,
            earlierModel.orElse(latestModel),
            isDelayed ? Optional.of(latestModel) : Optional.empty());
    return new CountRound(
        scope,
        topology,
        prepared,
        earlierModel.map(CountQuery::decode).orElse(latestQuery),
        prepared.firstQuery(),
        /* isFirstCount= */ true);
  }
}
