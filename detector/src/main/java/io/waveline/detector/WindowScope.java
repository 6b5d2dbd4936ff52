package io.waveline.detector;

import io.waveline.detector.exporters.ExporterView;
import io.waveline.detector.links.FetchedLinks;
import io.waveline.detector.links.LinkReply;
import io.waveline.detector.links.LinkRequest;
import io.waveline.detector.links.LinkSelection;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all rounds of one pass over a window share. A pass that missed a row is discarded with it.
 */
final class WindowScope {
  private final PartitionLayout layout;
  private final DetectorState state;
  private final ExporterView exporters;
  private final Parallelism parallelism;
  private final AlarmPolicy policy;
  private final DrainAnalysis drains;
  private final List<LinkReply> fetchedRows;
  private Optional<FetchedLinks> links = Optional.empty();

  /** {@code fetchedRows} are those that earlier passes have missed. */
  WindowScope(
      PartitionLayout layout,
      DetectorState state,
      ExporterView exporters,
      Parallelism parallelism,
      AlarmPolicy policy,
      DrainAnalysis drains,
      List<LinkReply> fetchedRows) {
    this.layout = layout;
    this.state = state;
    this.exporters = exporters;
    this.parallelism = parallelism;
    this.policy = policy;
    this.drains = drains;
    this.fetchedRows = List.copyOf(fetchedRows);
  }

  PartitionLayout getLayout() {
    return layout;
  }

  DetectorState getState() {
    return state;
  }

  ExporterView getExporters() {
    return exporters;
  }

  Parallelism getParallelism() {
    return parallelism;
  }

  DrainAnalysis getDrains() {
    return drains;
  }

  AlarmPolicy getPolicy() {
    return policy;
  }

  /** Creates the sparse tables from the {@code replies} of the window's last count. */
  FetchedLinks createTables(
      Topology topology, boolean hasOpaqueFlows, TraceSample sample, List<LinkReply> replies) {
    FetchedLinks tables = new FetchedLinks(topology, hasOpaqueFlows, sample, parallelism);
    tables.addRows(Stream.concat(replies.stream(), fetchedRows.stream()).toList());
    links = Optional.of(tables);
    return tables;
  }

  BitSet findMissedLinks() {
    return links.map(FetchedLinks::copyMissedLinks).orElseGet(BitSet::new);
  }

  /** Returns a request that also asks for those of {@code rows} that have not arrived. */
  RoundRequest createRequest(
      LinkRequest request, LinkSelection rows, byte @Nullable [] workerQuery) {
    BitSet rowLinks =
        links.map(tables -> tables.findAbsentLinks(rows.getLinks())).orElseGet(rows::getLinks);
    return new RoundRequest(
        request.getStage(),
        workerQuery,
        new PartitionMessages(request.encodeMessages(layout, rowLinks), List.of()));
  }
}
