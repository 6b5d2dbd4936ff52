package io.waveline.detector.shard;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.SampleRequest;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The core links that a worker's exporters report behind opaque hashes. */
final class HopReports {
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList levels = new IntArrayList();

  /** By hop: the records that report it. Empty until there is one. */
  private int[] recordCounts = {};

  void addReport(long outlierKey, int level) {
    keys.add(outlierKey);
    levels.add(level);
  }

  void addRecords(Topology topology, int hop, int count) {
    if (recordCounts.length == 0) {
      recordCounts = new int[2 * topology.getDirectedLinkCount()];
    }
    recordCounts[hop] += count;
  }

  /** Adds the reports on candidates and on their parallel links, which exclude the candidates. */
  void collectReports(EvidenceQuery query, Topology topology, EvidenceSummary summary) {
    if (recordCounts.length == 0) {
      return;
    }
    ParallelLinks parallel = ParallelLinks.of(topology);
    // By set of parallel links and band.
    Int2IntOpenHashMap hashLimits = new Int2IntOpenHashMap();
    for (int index = 0; index < query.links().length * BAND_COUNT; index++) {
      int link = query.links()[index / BAND_COUNT];
      for (int direction = 0; direction < 2 && ParallelLinks.hasSet(topology, link); direction++) {
        hashLimits.mergeInt(
            parallel.getSet(2 * link + direction)[0] * BAND_COUNT + index % BAND_COUNT,
            query.hashLimits()[index],
            Math::max);
      }
    }
    // By set of parallel links.
    Int2IntOpenHashMap sampleLimits = new Int2IntOpenHashMap();
    for (SampleRequest request : query.samples()) {
      for (int direction = 0;
          direction < 2 && ParallelLinks.hasSet(topology, request.link());
          direction++) {
        sampleLimits.mergeInt(
            parallel.getSet(2 * request.link() + direction)[0],
            request.normalHashLimit(),
            Math::max);
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      long key = keys.getLong(index);
      int set = parallel.getSet(ReportKeys.getDirectedLink(ReportKeys.getHop(key)))[0];
      int level = levels.getInt(index);
      int outlierLimit =
          level == 0 ? 0 : hashLimits.get(set * BAND_COUNT + Severity.getBand(level));
      if (ReportKeys.getFlowHash(key) < Math.max(outlierLimit, sampleLimits.get(set))) {
        summary.getLinkReports().add(key, 1);
      }
    }
    for (int hop = 0; hop < recordCounts.length; hop++) {
      if (recordCounts[hop] > 0
          && hashLimits.containsKey(
              parallel.getSet(ReportKeys.getDirectedLink(hop))[0] * BAND_COUNT)) {
        summary.getLinkReports().add(ReportKeys.getRecordCountKey(hop), recordCounts[hop]);
      }
    }
  }
}
