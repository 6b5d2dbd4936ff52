package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.diagnostics.LossResponse;
import io.waveline.detector.exporters.ExporterReports;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.links.FilterReply;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.observation.CountGaps;
import io.waveline.detector.observation.LinkScanResults;
import io.waveline.detector.observation.LinkTables;
import io.waveline.detector.observation.LocalCoverage;
import io.waveline.detector.observation.MaintainedFlows;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.SilentRacks;
import io.waveline.detector.observation.UnknownRoutes;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.drain.DrainAssessor;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The partitions test all links against the fabric's rates, and the candidates are selected. */
final class FilterRound implements DetectorRound {
  /** In an incomplete window, the fabric's traffic is estimated from pods with this coverage. */
  private static final double MIN_POD_COVERAGE = 0.8;

  private final WindowScope scope;
  private final CountedWindow counted;
  private final FetchedView view;

  private final Map<Integer, Float> portSpeedsGbps;
  private final BitSet rankedLinks;
  private final RoundRequest request;

  // These need no reply, so they are computed during the round trip.
  private final Supplier<Runnable> peerShifts;
  private final Supplier<UnknownRoutes> unknownRoutes;
  private final Supplier<LossResponse> lossResponse;

  /**
   * It changes no state, so it can be discarded.
   *
   * @param knownCoverage empty to assume a complete window
   */
  FilterRound(
      WindowScope scope,
      CountedWindow counted,
      List<LinkReply> countReplies,
      Optional<WindowCoverage> knownCoverage) {
    this.scope = scope;
    this.counted = counted;
    PeerModel peers = scope.getState().peers();
    Parallelism parallelism = scope.getParallelism();
    peerShifts = parallelism.startTask(() -> peers.prepareShifts(counted.histograms()));
    unknownRoutes =
        parallelism.startTask(() -> new UnknownRoutes(counted.context(), counted.statistics()));
    lossResponse =
        parallelism.startTask(() -> new LossResponse(peers, counted.query().thresholds()));
    parallelism.prefillCaches(() -> DrainAssessor.prepareTables(counted.context().routing()));
    view = FetchedView.create(scope, counted, countReplies);
    Topology topology = counted.getTopology();
    Watchlist watchlist = scope.getState().watchlist();
    Optional<LocalCoverage> incomplete =
        knownCoverage
            .filter(coverage -> !coverage.isComplete())
            .map(coverage -> new LocalCoverage(topology, coverage));
    view.model()
        .adaptToWindow(
            view.links().getCounts(),
            counted.links().sums(),
            link ->
                incomplete.isEmpty() || incomplete.get().getPodCoverage(link) >= MIN_POD_COVERAGE);
    portSpeedsGbps = watchlist.switches.ports.findOverstatedLinks(topology);
    rankedLinks = watchlist.findRankedLinks(topology);
    LinkSelection rows =
        new LinkSelection(topology)
            .addLinks(rankedLinks.stream())
            .addLinks(watchlist.switches.listExaminedLinks())
            .addLinks(portSpeedsGbps.keySet().stream().mapToInt(Integer::intValue))
            .addLinks(
                knownCoverage
                    .map(coverage -> SilentRacks.listReadLinks(counted.context(), coverage))
                    .orElseGet(
                        () ->
                            scope.getExporters().getSwitchesWithoutRecords().stream()
                                .flatMap(topology::listLinks)
                                .filter(topology::isHostLink)));
    request =
        scope.createRequest(
            new LinkRequest.Filter(view.createParameters(), rankedLinks), rows, null);
  }

  @Override
  public RoundRequest getRequest() {
    return request;
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    view.links().addRows(replies);
    return FetchRound.fetchAbsentRows(
        scope,
        view.links(),
        new LinkSelection(counted.getTopology())
            .addLinks(
                SilentRacks.listReadLinks(counted.context(), scope.getExporters().getCoverage())),
        () -> selectCandidates(replies));
  }

  private EvidenceRound selectCandidates(List<LinkReply> replies) {
    FilterReply filtered = FilterReply.merge(replies, rankedLinks, counted.getTopology());
    DetectorState state = scope.getState();
    peerShifts.get().run();
    if (scope.getExporters().getCoverage().isComplete()) {
      state
          .exports()
          .learnWindow(counted.statistics(), scope.getExporters().getCoverage().recordCount());
    }

    Observation observation = createObservation(filtered);
    List<CandidateFilter.Hit> hits = new ArrayList<>(filtered.hits());
    hits.addAll(state.watchlist().switches.listHits(observation));
    return new EvidenceRound(
        scope,
        counted,
        view,
        observation,
        state.watchlist().selectCandidates(hits, observation),
        lossResponse);
  }

  private Observation createObservation(FilterReply filtered) {
    WindowContext context = counted.context();
    DetectorState state = scope.getState();
    CounterMap statistics = counted.statistics();
    LinkCounts counts = view.links().getCounts();
    LinkBaselines baselines = view.links().getBaselines();
    WindowCoverage windowCoverage = scope.getExporters().getCoverage();
    ExporterReports reports = scope.getExporters().getReports();
    Supplier<SliceLatencies> sliceLatencies =
        scope
            .getParallelism()
            .startTask(
                () ->
                    reports.estimateSliceLatencies(
                        windowCoverage.constantSequenceSwitches(), windowCoverage.coverage()));
    LocalCoverage coverage = new LocalCoverage(counted.getTopology(), windowCoverage);
    LinkTables links =
        new LinkTables(
            counts,
            baselines,
            view.model(),
            view.capacities()
                .withSwitchReports(
                    reports.findUnknownLoadSwitches(),
                    reports.findTransitSwitches(),
                    portSpeedsGbps),
            new LinkScanResults(
                counted.prepared().links().youngLinks(),
                filtered.floodedLinks(),
                filtered.fullDirectedLinks(),
                filtered.droppedDirectedLinks(),
                counted.links().sums().getHostRecordCount()));
    CountGaps gaps =
        new CountGaps(
            coverage,
            unknownRoutes.get(),
            state.outsideLoad().addFlows(context.routing(), statistics, coverage.isComplete()),
            new MaintainedFlows(statistics),
            SilentRacks.findSenders(context, windowCoverage, counts, baselines),
            sliceLatencies.get());
    return new Observation(
        context,
        counted.query(),
        links,
        gaps,
        state.peers(),
        state.isWarmingUp(),
        scope.getParallelism(),
        new WorkBudget(context.startMs()));
  }
}
