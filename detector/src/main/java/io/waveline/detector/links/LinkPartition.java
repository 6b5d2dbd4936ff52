package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.baseline.ExcessRates;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.diagnostics.DiagnosticsPass;
import io.waveline.detector.drains.LoadPass;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.LinkPass;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The state and the counts of some consecutive pods during one window. It learns the previous
 * window in its first round, so its checkpoints hold the state before this window and its counts.
 */
public final class LinkPartition implements Partition {
  private final LinkRange range;
  private final RangeIndex links;
  private final List<LinkRange> pods;
  private final List<Checkpoint> previousCheckpoints;
  private final LinkState state;
  private final List<LinkPass> passes;
  private WindowContext context;

  // The results of the rounds, in their order.
  private ExcessRates excesses = new ExcessRates();
  private Optional<byte[]> unfilteredStatistics = Optional.empty();
  private Optional<LinkCounts> counts = Optional.empty();
  private Optional<PendingWindow> pendingWindow = Optional.empty();

  private record View(
      WindowContext context,
      LinkCounts counts,
      LinkBaselines baselines,
      NullModel model,
      Capacities capacities)
      implements LinkView {}

  /** {@code podCheckpoints} are those of the partition's pods, for the context's topology. */
  public LinkPartition(
      WindowContext context, PartitionLayout layout, int index, List<Checkpoint> podCheckpoints) {
    this.context = context;
    range = layout.getLinks(index);
    links = RangeIndex.of(range);
    IndexRange podIndexes = layout.getPodIndexes(index);
    pods = layout.getPods().subList(podIndexes.start(), podIndexes.end());
    previousCheckpoints = podCheckpoints;
    state = LinkState.joinPods(links, pods, podCheckpoints);
    passes = List.of(new DiagnosticsPass(pods, podCheckpoints), new LoadPass(pods, podCheckpoints));
  }

  @Override
  public void setContext(WindowContext context) {
    this.context = context;
  }

  @Override
  public byte[] answerRequest(Stage stage, byte[] request, List<byte[]> summaries) {
    BinaryReader reader = new BinaryReader(request);
    BitSet rowLinks = RangeIndex.readLinks(reader);
    BinaryWriter body = new BinaryWriter();
    switch (stage) {
      case PREPARE -> prepareWindow(LinkRequest.Prepare.readFrom(reader)).writeTo(body, links);
      case COUNT ->
          CountReply.writeReply(
              body,
              context.topology(),
              sumCounts(LinkRequest.Count.readFrom(reader), summaries),
              links);
      case COVERAGE, FILTER -> {
        resetFilter();
        LinkRequest.Filter filter = LinkRequest.Filter.readFrom(reader);
        FilterReply reply =
            FilterReply.scanLinks(createView(filter.parameters()), links, filter.rankedLinks());
        reply.hits().forEach(hit -> rowLinks.set(hit.link()));
        reply.writeTo(body, links);
      }
      case EVIDENCE ->
          EvidenceReply.writeReply(body, concludeWindow(LinkRequest.Evidence.readFrom(reader)));
      case FETCH -> {}
    }
    byte[] rows =
        stage == Stage.PREPARE
            ? new byte[0]
            : FetchedLinks.encodeRows(rowLinks, links, getCounts(), state.baselines());
    return new LinkReply(rows, body.toByteArray()).encode();
  }

  @Override
  public List<Checkpoint> createCheckpoints() {
    return pods.stream().map(this::createCheckpoint).toList();
  }

  private Checkpoint createCheckpoint(LinkRange pod) {
    Checkpoint checkpoint = state.createPodCheckpoint(pod, context.getEndMs());
    pendingWindow.ifPresent(window -> window.writeTo(checkpoint, pod));
    passes.forEach(pass -> pass.writeTo(checkpoint, pod));
    return checkpoint;
  }

  private PrepareReply prepareWindow(LinkRequest.Prepare request) {
    LearnResult learned =
        new LinkLearner(context.topology(), state)
            .applyCommand(
                request.command(), () -> PendingWindow.joinPods(links, pods, previousCheckpoints));
    excesses = ExcessRates.estimateRates(state.baselines(), request.pooledRates());
    return PrepareReply.describeState(state, learned, excesses);
  }

  private LinkCounts sumCounts(LinkRequest.Count request, List<byte[]> summaries) {
    counts =
        Optional.of(
            LinkCounts.sumParts(links, summaries, request.traceStride(), request.mildStride()));
    return getCounts();
  }

  /** Undoes the candidate filter of an earlier request, which assumed a complete window. */
  private void resetFilter() {
    unfilteredStatistics.ifPresentOrElse(
        state.baselines()::setFilterStatistics,
        () -> unfilteredStatistics = Optional.of(state.baselines().copyFilterStatistics()));
  }

  private List<byte[]> concludeWindow(LinkRequest.Evidence request) {
    if (!request.isFiltered()) {
      resetFilter();
    }
    LinkView view = createView(request.parameters());
    for (int link : request.candidateLinks().stream().toArray()) {
      CandidateFilter.resetLink(state.baselines(), link);
      view.model().adaptToLink(link);
    }
    if (request.mayBeLearned()) {
      pendingWindow = Optional.of(PendingWindow.create(view, links));
    }
    return IntStream.range(0, passes.size())
        .mapToObj(
            pass ->
                passes.get(pass).runPass(request.passRequests().get(pass).getFirst(), view, range))
        .toList();
  }

  private LinkView createView(LinkRequest.ViewParameters parameters) {
    Topology topology = context.topology();
    return new View(
        context,
        getCounts(),
        state.baselines(),
        NullModel.decodeParameters(parameters.model(), topology, state.baselines(), _ -> excesses),
        Capacities.decode(parameters.capacities(), topology, state.baselines()));
  }

  private LinkCounts getCounts() {
    return counts.orElseThrow(
        () -> new IllegalStateException("the request arrived before stage " + Stage.COUNT));
  }
}
