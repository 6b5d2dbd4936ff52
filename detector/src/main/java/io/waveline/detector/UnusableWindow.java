package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.diagnostics.DiagnosticsPass;
import io.waveline.detector.drains.LoadPass;
import io.waveline.detector.links.EvidenceReply;
import io.waveline.detector.links.LearnCommand;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Findings;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The filter round of a window without records, or of an incomplete one in the warm-up. Such a
 * window feeds neither evidence, baselines nor recovery, so only its diagnostics remain.
 */
final class UnusableWindow implements DetectorRound {
  private final WindowScope scope;
  private final CountedWindow counted;
  private final FetchedView view;

  UnusableWindow(WindowScope scope, CountedWindow counted, FetchedView view) {
    this.scope = scope;
    this.counted = counted;
    this.view = view;
  }

  @Override
  public RoundRequest getRequest() {
    return new RoundRequest(Stage.FILTER, null, PartitionMessages.NONE);
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    scope.getState().watchlist().lastEmptyWindowEndMs = context.getEndMs();
    return new DiagnosticsRound();
  }

  /** Takes the place of the evidence round, without the workers. */
  private final class DiagnosticsRound implements DetectorRound {
    private final Map<Integer, Float> portSpeedsGbps =
        scope.getState().watchlist().switches.ports.findOverstatedLinks(counted.getTopology());

    private final RoundRequest request =
        scope.createRequest(
            new LinkRequest.Evidence(
                view.createParameters(),
                /* isFiltered= */ false,
                /* mayBeLearned= */ false,
                new BitSet(),
                List.of(
                    scope
                        .getState()
                        .diagnostics()
                        .createRequests(
                            scope.getLayout(),
                            counted.getTopology(),
                            scope.getState().isWarmingUp()),
                    LoadPass.createEmptyRequests(scope.getLayout()))),
            new LinkSelection(counted.getTopology())
                .addLinks(portSpeedsGbps.keySet().stream().mapToInt(Integer::intValue)),
            null);

    @Override
    public RoundRequest getRequest() {
      return request;
    }

    @Override
    public DetectorPhase accept(
        WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
      view.links().addRows(replies);

      Diagnostics diagnostics =
          counted.createDiagnostics(
              scope,
              scope
                  .getState()
                  .diagnostics()
                  .createReport(
                      scope.getLayout(),
                      EvidenceReply.merge(replies).listReplies(DiagnosticsPass.INDEX),
                      context,
                      scope.getExporters().getCoverage().recordCount() > 0),
              view.capacities().withSwitchReports(new BitSet(), new BitSet(), portSpeedsGbps),
              /* isAnalyzed= */ false);
      return new ConcludedWindow(
          new Detection(
              List.of(), List.of(), Findings.NONE, new Details(List.of(), 0, 0, diagnostics)),
          LearnCommand.createEmpty());
    }
  }
}
