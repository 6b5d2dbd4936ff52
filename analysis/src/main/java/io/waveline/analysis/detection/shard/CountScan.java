package io.waveline.analysis.detection.shard;

import static io.waveline.analysis.detection.shard.RecordTraits.ACK_ONLY;
import static io.waveline.analysis.detection.shard.RecordTraits.KNOWN_HOSTS;
import static io.waveline.analysis.detection.shard.RecordTraits.LONE_PACKET;
import static io.waveline.analysis.detection.shard.RecordTraits.LONG;
import static io.waveline.analysis.detection.shard.RecordTraits.PACKET_SAMPLED;
import static io.waveline.analysis.detection.shard.RecordTraits.RANKED;
import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.detection.deficit.DeficitSample;
import io.waveline.analysis.detection.deficit.DeficitSampler;
import io.waveline.analysis.detection.rounds.CountQuery;
import io.waveline.analysis.detection.rounds.CountSummary;
import io.waveline.analysis.detection.rounds.CounterMap;
import io.waveline.analysis.detection.rounds.EvidenceQuery;
import io.waveline.analysis.detection.rounds.EvidenceSummary;
import io.waveline.analysis.detection.rounds.ExporterCorrection;
import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.analysis.detection.scoring.GroupHistograms;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Scores every record of a worker and counts it on its host links, counts the traced ones on their
 * core links, and keeps the outliers. Each stage is a short loop over a chunk, and what only some
 * records need runs over a list of them (journal/record-loop.md).
 */
public final class CountScan {
  private final CountQuery query;
  private final RecordChunks chunks;
  private final RecordColumns columns;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final MeteringPoints points;
  private final TracedRecords traced;
  private final FlowBatch batch;
  private final HopCounters counters;
  private final ExportTally tally;
  private final RetainedRecords retained;
  private final MaskedFlows masked;
  private final OutlierRecorder outliers;
  private final DeficitSampler deficits;
  private final InterfaceScan interfaces;
  private final TrafficSample trafficSample = new TrafficSample();

  /** By row: what a record adds to its host links. All zero for one that does not count. */
  private final HopCounters.Increments recordIncrements = new HopCounters.Increments();

  /** By flow: what a traced record adds to its core links. */
  private final HopCounters.Increments flowIncrements = new HopCounters.Increments();

  /** By row: 1 if the record counts as load, and otherwise 0. */
  private final int[] loadCounts = new int[CAPACITY];

  private final int[] ackOnlyCounts = new int[CAPACITY];
  private final int[] selection = new int[CAPACITY];

  private boolean isSummarized;

  public CountScan(WindowContext context, CountQuery query, CounterPool pool) {
    this.query = query;
    deficits = new DeficitSampler(context.topology(), query.deficits());
    Int2ObjectMap<ExporterCorrection> corrections = query.corrections();
    tally = new ExportTally(context.topology().getSwitchCount(), corrections);
    chunks =
        new RecordChunks(
            new RecordNormalizer(context.topology(), corrections, tally), this::countChunk);
    columns = chunks.columns;
    GroupTable groups = new GroupTable(query.thresholds());
    traits = new RecordTraits(context.routing(), chunks, query.isLonePacketStalled());
    scorer = new RecordScorer(columns, traits, query.servicePorts(), groups);
    points = new MeteringPoints(context.topology(), corrections, chunks, traits, scorer);
    traced = new TracedRecords(context, query, chunks, traits, scorer, points);
    batch = traced.batch;
    BitSet fullyTracedHosts =
        MaskedFlows.findNearbyHostLinks(context.topology(), query.maskedLinks());
    fullyTracedHosts.or(query.watchedLinks());
    counters = new HopCounters(context.topology(), query.hostOffsets(), fullyTracedHosts, pool);
    retained = new RetainedRecords(context.topology(), traced.tracer, groups, pool);
    masked = new MaskedFlows(context.topology(), query.maskedLinks(), traits, scorer, traced);
    outliers =
        new OutlierRecorder(context, masked, columns, traits, scorer, traced, retained.outliers);
    interfaces =
        new InterfaceScan(context.topology(), chunks, traits, scorer, traced, retained.hopReports);
  }

  /** The routes must reach {@code AnalysisSettings.getTracedToMs} of the export time. */
  public void addMessage(FlowMessage message, int exporter) {
    boolean isSampled =
        Integer.remainderUnsigned((int) message.hashId(), query.messageStride()) == 0;
    if (isSampled || !query.isSampleOnly()) {
      chunks.addMessage(message, exporter, isSampled);
    }
  }

  void extendRoutes(RoutingView routing) {
    traced.tracer.extendView(routing);
  }

  /** Returns the links' counts so far, which {@link #createSummary} then leaves out. */
  CountSummary takeLinkCounts() {
    chunks.flushChunk();
    return counters.createSummary(new CounterMap(), new GroupHistograms(), traced.tracer);
  }

  /** Ends the scan. */
  public CountSummary createSummary() {
    chunks.flushChunk();
    CounterMap statistics = interfaces.addStatistics(tally.finishStatistics());
    trafficSample.addStatistics(statistics);
    CountSummary summary =
        counters.createSummary(statistics, retained.groups.createHistograms(), traced.tracer);
    isSummarized = true;
    if (!retained.outliers.hasOverflowed()) {
      counters.releaseTables();
    }
    return summary;
  }

  /** Follows {@link #createSummary}, once. {@code addMessages} adds all messages again. */
  EvidenceSummary collectEvidence(EvidenceQuery evidenceQuery, Runnable addMessages) {
    return retained.collectEvidence(
        evidenceQuery,
        () -> {
          addMessages.run();
          chunks.flushChunk();
          counters.releaseTables();
        });
  }

  public DeficitSample getDeficitSample() {
    return deficits.getSample();
  }

  private void countChunk() {
    int rowCount = columns.size;
    traits.classifyChunk();

    counters.readHostProfiles(traits.senderLinks, rowCount, scorer.senderProfiles);
    counters.readHostProfiles(traits.receiverLinks, rowCount, scorer.receiverProfiles);
    scorer.scoreChunk();
    points.classifyChunk(tally);
    traced.traceChunk();
    counters.ensureBundleCapacity(traced.tracer.getBundleCount());
    sketchFlows(rowCount);
    computeIncrements(rowCount);
    tally.recordCount += rowCount;
    countLaterRecords();
    if (!isSummarized) {
      deficits.addRecords(columns, chunks.exporters, traits.hashes);
      trafficSample.addChunk(chunks, traits);
      interfaces.scanChunk();
    }
    checkPaths(batch.size());
    weighIncrements(batch.size());
    masked.maskFlows(counters);
    outliers.recordOutliers(counters, flowIncrements, loadCounts);
    counters.addRecords(traits.senderLinks, rowCount, recordIncrements);
    counters.addRecords(traits.receiverLinks, rowCount, recordIncrements);
    counters.addCoreHops(batch.getDataPaths(), 0, ackOnlyCounts, flowIncrements);
    counters.addCoreHops(batch.getAckPaths(), 1, ackOnlyCounts, flowIncrements);
    countRareRecords(selectRareRecords(rowCount));
    countRareFlows(selectRareFlows(batch.size()));
  }

  private void sketchFlows(int rowCount) {
    int hashLimit = OutlierFlow.HASH_RANGE >> query.sketchShift();
    int lonePacketCount = 0;
    for (int row = 0; row < rowCount; row++) {
      lonePacketCount += traits.testTrait(row, LONE_PACKET);
      if (traits.getFlowHash(row) < hashLimit) {
        sketchFlow(row);
      }
    }
    tally.lonePacketCount += lonePacketCount;
  }

  private void sketchFlow(int row) {
    if (traits.hasTrait(row, RANKED)
        && !traits.hasTrait(row, ACK_ONLY)
        && !points.isRepetition(row)) {
      int side = traits.senderLinks[row] + 1 < traits.receiverLinks[row] ? 1 : 0;
      tally.addSketchFlow(traits.getFlowHash(row) << 1 | side);
    }
  }

  /** Assumes that every record counts in full. */
  private void computeIncrements(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      float bytes = traits.loadBytes[row];
      float isSampled = Math.min(1, traits.samplingIntervals[row] - 1);
      recordIncrements.loads[row] = (long) (bytes * 0x1p-10f + 0.5f);
      recordIncrements.variances[row] = (long) (bytes * bytes * 0x1p-40f * isSampled);
    }
    Arrays.fill(recordIncrements.counts, 1);
    Arrays.fill(loadCounts, 1);
    if (traits.hasAnyTrait(PACKET_SAMPLED)) {
      divideVariances(rowCount);
    }
  }

  /** Each sampled packet is an independent sample. */
  private void divideVariances(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (traits.hasTrait(row, PACKET_SAMPLED)) {
        recordIncrements.variances[row] /= Math.max(1, columns.packets[row]);
      }
    }
  }

  private void countLaterRecords() {
    for (int position = 0; position < points.laterRowCount; position++) {
      int row = points.laterRows[position];
      if (!traits.hasTrait(row, KNOWN_HOSTS)) {
        tally.unknownHostCount++;
        recordIncrements.counts[row] = 0;
        removeLoad(row);
      } else if (points.isRepetition(row)) {
        tally.laterExporterCount++;
        removeLoad(row);
        removeEvidence(row);
      } else if (!traced.isFirstExporter(row)) {
        tally.laterExporterCount++;
        if (!query.usesLaterLoad()) {
          removeLoad(row);
        }
        if (!query.usesLaterEvidence()) {
          removeEvidence(row);
        }
      }
    }
  }

  private void removeEvidence(int row) {
    tally.redundantCount++;
    recordIncrements.counts[row] = 0;
    // An outlier is traced, and discarded after its egress link has been kept.
    if (scorer.levels[row] == 0) {
      scorer.discardScore(row);
    }
  }

  private void removeLoad(int row) {
    loadCounts[row] = 0;
    recordIncrements.loads[row] = 0;
    recordIncrements.variances[row] = 0;
  }

  private void checkPaths(int flowCount) {
    for (int flow = 0; flow < flowCount; flow++) {
      int row = traced.rows[flow];
      tally.addInterfaceCheck(
          chunks.exporters[row], ~traced.pinnedLinks[flow] >>> 31, batch.isContradicted(flow));
      TraceStatus status = batch.getDataPaths().getStatus(flow);
      if (recordIncrements.counts[row] == 0) {
        scorer.discardScore(row);
        continue;
      }
      if (status != TraceStatus.EXACT) {
        tally.addStatus(status, traced.weights[flow]);
      }
      if (status == TraceStatus.AMBIGUOUS
          || batch.getAckPaths().getStatus(flow) == TraceStatus.AMBIGUOUS) {
        // No link could clear the host links of this flow, so it counts only as load.
        int untracedCount = (traced.weights[flow] - 1) * scorer.scoredCounts[row];
        counters.addUntracedAmbiguous(traits.senderLinks[row], untracedCount);
        counters.addUntracedAmbiguous(traits.receiverLinks[row], untracedCount);
        scorer.discardScore(row);
      }
    }
  }

  /** The variance of a weighted load is that of the record's own and that of its selection. */
  private void weighIncrements(int flowCount) {
    for (int flow = 0; flow < flowCount; flow++) {
      int row = traced.rows[flow];
      long weight = traced.weights[flow];
      long load = recordIncrements.loads[row];
      flowIncrements.counts[flow] = weight * recordIncrements.counts[row];
      flowIncrements.loads[flow] = weight * load;
      flowIncrements.variances[flow] =
          weight * (recordIncrements.variances[row] + (weight - 1) * ((load * load) >> 20));
      ackOnlyCounts[flow] = traits.testTrait(row, ACK_ONLY);
    }
  }

  /** Returns 1 for a record that is not the scored arrival of a short flow, and otherwise 0. */
  private int testRare(int row) {
    return traits.testTrait(row, LONG) | ((scorer.scoredCounts[row] & loadCounts[row]) ^ 1);
  }

  private int selectRareRecords(int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[count] = row;
      count += testRare(row);
    }
    return count;
  }

  private void countRareRecords(int count) {
    for (int position = 0; position < count; position++) {
      int row = selection[position];
      if (traits.hasTrait(row, LONG)) {
        tally.addLongRecord(
            chunks.exporters[row],
            columns.endUs[row] - columns.startUs[row],
            chunks.exportTimesMs[row] - columns.endUs[row] / 1000);
      }
      if (recordIncrements.counts[row] != 0) {
        tally.unscorableCount += 1 - scorer.scoredCounts[row];
        addRareCounts(traits.senderLinks[row], row, 1);
        addRareCounts(traits.receiverLinks[row], row, 1);
      }
    }
  }

  private int selectRareFlows(int flowCount) {
    int count = 0;
    for (int flow = 0; flow < flowCount; flow++) {
      selection[count] = flow;
      count += testRare(traced.rows[flow]) & (int) recordIncrements.counts[traced.rows[flow]];
    }
    return count;
  }

  private void countRareFlows(int count) {
    for (int position = 0; position < count; position++) {
      int flow = selection[position];
      int row = traced.rows[flow];
      PathColumns dataPaths = traced.getPaths(flow, 0);
      for (int index = 1; index < dataPaths.getHopCount(flow) - 1; index++) {
        addRareCounts(dataPaths.getHop(flow, index), row, traced.weights[flow]);
      }
      if (scorer.scoredCounts[row] == 0) {
        PathColumns ackPaths = traced.getPaths(flow, 1);
        for (int index = 1; index < ackPaths.getHopCount(flow) - 1; index++) {
          counters.addUnscoredAcks(ackPaths.getHop(flow, index), traced.weights[flow]);
        }
      }
    }
  }

  private void addRareCounts(int hop, int row, int weight) {
    int isLong = traits.testTrait(row, LONG);
    int isStalled = scorer.levels[row] == Severity.STALLED_LEVEL ? 1 : 0;
    counters.addRareCounts(
        hop,
        weight * (1 - scorer.scoredCounts[row]),
        weight * (isLong | isStalled | (1 - loadCounts[row])));
  }
}
