package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.detector.baseline.ExportProfile;
import io.waveline.detector.baseline.SampledLinks;
import io.waveline.detector.links.CountReply;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.links.PrepareReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The workers count their records, and the partitions return sums and the sampled links' rows. */
final class CountRound implements DetectorRound {
  private final WindowScope scope;
  private final PreparedWindow prepared;
  private final CountQuery query;
  private final boolean isFirstCount;
  private final RoundRequest request;

  CountRound(
      WindowScope scope,
      Topology topology,
      PreparedWindow prepared,
      CountQuery query,
      byte[] encodedQuery,
      boolean isFirstCount) {
    this.scope = scope;
    this.prepared = prepared;
    this.query = query;
    this.isFirstCount = isFirstCount;
    request =
        scope.createRequest(
            new LinkRequest.Count(query.traceSample().stride(), query.traceSample().mildStride()),
            new LinkSelection(topology).addLinks(SampledLinks.listAllLinks(topology)),
            encodedQuery);
  }

  static CountQuery createQuery(
      WindowScope scope, Topology topology, PrepareReply links, BitSet slowHostLinks) {
    DetectorState state = scope.getState();
    ExportProfile exports = state.exports();
    BitSet maskedLinks = state.watchlist().findEstablishedCauses();
    maskedLinks.or(slowHostLinks);
    return new CountQuery(
        state.traffic().getMessageStride(topology.getHostCount()),
        state.traffic().isUnknown(),
        links.hostOffsets(),
        scope.getExporters().getCorrections(),
        state.ports().selectPorts(),
        state.peers().createThresholds(scope.getParallelism()),
        maskedLinks,
        state.watchlist().findSampledHostLinks(topology),
        exports.findDistrustedSwitches(),
        exports.usesLaterEvidence(),
        exports.usesLaterLoad(),
        exports.isLonePacketStalled(),
        state.traffic().getSketchShift(),
        state.traffic().selectTraceSample(topology),
        state.watchlist().switches.getQuery(),
        state.hashes().createQuery(state.traffic().getRecordCount()));
  }

  PreparedWindow getPreparedWindow() {
    return prepared;
  }

  @Override
  public RoundRequest getRequest() {
    return request;
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    Round.COUNT.requireSummaries(summaries);
    CounterMap statistics = CountSummary.readStatistics(summaries);
    GroupHistograms histograms = CountSummary.readHistograms(summaries);
    CountSummary.skipEmptyRows(summaries);
    CountedWindow counted =
        new CountedWindow(
            context.withPredictor(query.hashing().hashes()),
            prepared,
            query,
            statistics,
            histograms,
            HeaderSummary.merge(summaries),
            CountReply.merge(replies, context.topology()));
    return isFirstCount
        ? new CoverageRound(scope, counted, replies)
        : new FilterRound(scope, counted, replies, Optional.of(scope.getExporters().getCoverage()));
  }
}
