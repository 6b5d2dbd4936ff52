package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.Optional;

/**
 * The exporter partitions complete the coverage, which decides how the window is used. Nearly all
 * windows are complete, so the filter round of such a window shares this round trip.
 */
final class CoverageRound implements DetectorRound {
  private final WindowScope scope;
  private final CountedWindow counted;
  private final List<LinkReply> countReplies;
  private final Optional<FilterRound> completeFilter;

  CoverageRound(WindowScope scope, CountedWindow counted, List<LinkReply> countReplies) {
    this.scope = scope;
    this.counted = counted;
    this.countReplies = countReplies;
    completeFilter =
        counted.query().isSampleOnly()
            ? Optional.empty()
            : Optional.of(new FilterRound(scope, counted, countReplies, Optional.empty()));
  }

  @Override
  public RoundRequest getRequest() {
    return new RoundRequest(
        Stage.COVERAGE,
        null,
        completeFilter
            .map(filter -> filter.getRequest().partitionRequests())
            .orElse(PartitionMessages.NONE));
  }

  @Override
  public DetectorPhase accept(
      WindowContext context, List<BinaryReader> summaries, List<LinkReply> replies) {
    WindowCoverage coverage = scope.getExporters().getCoverage();
    if (coverage.recordCount() == 0 || (!coverage.isComplete() && scope.getState().isWarmingUp())) {
      return new UnusableWindow(scope, counted, FetchedView.create(scope, counted, countReplies));
    }
    learnTraffic(coverage);
    if (completeFilter.isPresent()) {
      return coverage.isComplete()
          ? completeFilter.get().accept(context, summaries, replies)
          : new FilterRound(scope, counted, countReplies, Optional.of(coverage));
    }
    PreparedWindow prepared = counted.prepared();
    CountQuery query =
        CountRound.createQuery(
            scope, counted.getTopology(), prepared.links(), prepared.slowHostLinks());
    return new CountRound(
        scope, counted.getTopology(), prepared, query, query.encode(), /* isFirstCount= */ false);
  }

  private void learnTraffic(WindowCoverage coverage) {
    CounterMap statistics = counted.statistics();
    scope.getState().traffic().learnWindow(statistics, coverage);
    if (coverage.isComplete()) {
      int[] countsByPort = new int[1 << 16];
      statistics.forEachCounter(
          Statistic.SAMPLED_PORT, (port, count) -> countsByPort[port] = (int) count);
      scope
          .getState()
          .ports()
          .learnWindow(countsByPort, statistics.get(Statistic.SAMPLED_RECORDS.getKey()));
    }
  }
}
