package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.diagnostics.DiagnosticsPass;
import io.waveline.detector.diagnostics.LinkReport;
import io.waveline.detector.diagnostics.LossResponse;
import io.waveline.detector.drains.DrainWindow;
import io.waveline.detector.drains.LoadPass;
import io.waveline.detector.drains.LoadReplies;
import io.waveline.detector.inference.Inference;
import io.waveline.detector.inference.Reports;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.links.EvidenceReply;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.localization.PortProfile;
import io.waveline.detector.localization.Positions;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.ports.WorkingPorts;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.sampling.HeaderWindow;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Findings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * The workers return the candidates' flows, and the partitions the rows that inference reads. The
 * replies conclude the window.
 */
final class EvidenceRound implements DetectorRound {
  private final WindowScope scope;
  private final DetectorState state;
  private final CountedWindow counted;
  private final FetchedView view;
  private final Observation observation;
  private final EvidenceQuery query;
  private final HeaderWindow headers;
  private final BitSet candidateLinks = new BitSet();
  private final RoundRequest request;

  EvidenceRound(
      WindowScope scope,
      CountedWindow counted,
      FetchedView view,
      Observation observation,
      EvidenceQuery query,
      Supplier<LossResponse> lossResponse) {
    this.scope = scope;
    state = scope.getState();
    this.counted = counted;
    this.view = view;
    this.observation = observation;
    this.query = query;
    headers =
        new HeaderWindow(
            counted.headers(), counted.context(), counted.query().distrustedSwitches());
    Arrays.stream(query.links()).forEach(candidateLinks::set);

    BinaryWriter workerQuery = new BinaryWriter().writeRaw(query.encode());
    headers.getQuery().writeTo(workerQuery);
    state.hashes().verifyModels(counted.statistics()).writeTo(workerQuery);
    Supplier<List<byte[]>> diagnosticsRequests =
        scope
            .getParallelism()
            .startTask(
                () ->
                    state
                        .diagnostics()
                        .createRequests(
                            scope.getLayout(),
                            observation,
                            counted.statistics(),
                            lossResponse,
                            state.watchlist(),
                            state.exports().findDistrustedSwitches()));
    Supplier<List<byte[]>> loadRequests =
        scope
            .getParallelism()
            .startTask(
                () ->
                    scope
                        .getDrains()
                        .createLoadRequests(
                            scope, observation, counted.statistics(), candidateLinks));
    LinkSelection rows = selectRows();
    request =
        scope.createRequest(
            new LinkRequest.Evidence(
                new LinkRequest.ViewParameters(observation.model(), observation.capacities()),
                /* isFiltered= */ true,
                observation.coverage().isComplete(),
                candidateLinks,
                List.of(diagnosticsRequests.get(), loadRequests.get())),
            rows,
            workerQuery.toByteArray());
    state.watchlist().switches.startProbes(observation);
  }

  @Override
  public RoundRequest getRequest() {
    return request;
  }

  private LinkSelection selectRows() {
    PreparedWindow prepared = counted.prepared();
    BitSet opaqueSwitches = state.exports().findDistrustedSwitches();
    state.watchlist().ports.findContradictedSwitches().keySet().forEach(opaqueSwitches::set);
    return new LinkSelection(counted.getTopology())
        .addNeighborhoods(candidateLinks.stream())
        .addNeighborhoods(
            observation.scans().droppedDirectedLinks().stream().map(link -> link >> 1))
        .addNeighborhoods(state.watchlist().switches.listDroppedLinks())
        .addParallelLinks(prepared.links().comparedLinks().stream())
        .addLinks(observation.maskedLinks().stream())
        .addLinks(prepared.listSlowHostLinks().stream())
        .addLinks(state.attachments().listReadLinks(counted.statistics()))
        .addLinks(headers.listCrossedLinks())
        .addLinks(state.watchlist().switches.listReadLinks(counted.context(), opaqueSwitches))
        .addLinks(scope.getDrains().listObservedLinks(counted.getTopology()));
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    Round.EVIDENCE.requireSummaries(summaries);
    Supplier<EvidenceSummary> merged =
        scope
            .getParallelism()
            .startTask(
                () -> EvidenceSummary.merge(summaries).decodeInAdvance(scope.getParallelism()));
    view.links().addRows(replies);
    EvidenceSummary summary = merged.get();
    SwitchSummary switches = SwitchSummary.merge(summaries);
    LinkSelection portRows =
        new LinkSelection(counted.getTopology())
            .addLinks(switches.ports().listComparedLinks(counted.getTopology()));
    return FetchRound.fetchAbsentRows(
        scope, view.links(), portRows, () -> concludeWindow(summary, switches, replies));
  }

  private ConcludedWindow concludeWindow(
      EvidenceSummary summary, SwitchSummary switches, List<LinkReply> replies) {
    Topology topology = counted.getTopology();
    Watchlist watchlist = state.watchlist();
    LoadReplies loadReplies =
        new LoadReplies(observation, EvidenceReply.merge(replies).listReplies(LoadPass.INDEX));
    state.hashes().fitModels(switches.labels(), topology);
    observation.counts().setDeferredCounts(query.links(), summary.getDeferredCounts());
    WindowLearner learner = new WindowLearner(scope, counted, observation, query, summary);
    learner.setLevelRates();

    Positions positions = learnPositions(switches);
    watchlist.switches.advanceWindow(
        switches.records(),
        switches.ports(),
        headers.joinHops(switches.sampledHops()),
        state.exports().findDistrustedSwitches(),
        watchlist.ports.findContradictedSwitches().keySet(),
        watchlist::containsLink,
        observation);
    boolean isComplete = observation.coverage().isComplete();
    Lifecycle lifecycle = new Lifecycle(watchlist, observation, positions, isComplete);
    Inference inference =
        Inference.runStages(watchlist, lifecycle, scope.getPolicy(), observation, query, summary);
    LinkReport linkReport =
        state
            .diagnostics()
            .createReport(
                scope.getLayout(),
                EvidenceReply.merge(replies).listReplies(DiagnosticsPass.INDEX),
                observation,
                watchlist,
                WorkingPorts.findUpLinks(switches.ports()));
    Detection detection =
        scope
            .getDrains()
            .annotateDetection(
                createDetection(inference.reports(), lifecycle, linkReport),
                new DrainWindow(
                    observation,
                    counted.statistics(),
                    lifecycle,
                    watchlist,
                    WorkingPorts.findUpLinks(switches.ports()),
                    loadReplies),
                view.links());
    return new ConcludedWindow(
        detection, learner.learnWindow(inference, lifecycle, candidateLinks, view.capacities()));
  }

  private Positions learnPositions(SwitchSummary switches) {
    WindowContext context = counted.context();
    PortProfile ports = state.watchlist().ports;
    ports.staleIfindexes.advanceWindow(
        switches.mismatches(), context.topology(), context.startMs());
    ports.learnWindow(counted.statistics());
    state
        .attachments()
        .learnWindow(
            counted.statistics(),
            observation.counts(),
            ports.findContradictedSwitches().keySet(),
            context.topology());
    return new Positions(
        context.routing(),
        counted.query().distrustedSwitches(),
        ports,
        state.attachments(),
        counted.statistics(),
        state.hashes().findRefutedSwitches());
  }

  private Detection createDetection(Reports reports, Lifecycle lifecycle, LinkReport linkReport) {
    BitSet slowHostLinks = counted.prepared().listSlowHostLinks();
    Diagnostics diagnostics =
        counted.createDiagnostics(
            scope, linkReport, observation.capacities(), /* isAnalyzed= */ true);
    Findings allFindings = reports.createFindings(slowHostLinks);
    Findings findings = allFindings.truncateLists(Findings.MAX_LINE_COUNT);
    Details details = reports.createDetails(diagnostics).withFindings(allFindings, slowHostLinks);
    return new Detection(
        lifecycle.getAlarmChanges(), lifecycle.advanceAdvisories(), findings, details);
  }
}
