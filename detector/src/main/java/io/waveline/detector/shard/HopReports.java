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
import java.util.Arrays;
import java.util.BitSet;

/** The core links that a worker's exporters report behind opaque hashes. */
final class HopReports {
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList levels = new IntArrayList();

  /** The directed links of the hops of {@link #addRecords}. */
  private final BitSet reportedLinks = new BitSet();

  /** By hop: the records that report it. Empty until there is one. */
  private int[] recordCounts = {};

  /** Follows {@link #addRecords} for the same hop. */
  void addReport(long outlierKey, int level) {
    keys.add(outlierKey);
    levels.add(level);
  }

  void addRecords(Topology topology, int hop, int count) {
    if (recordCounts.length < 2 * topology.getDirectedLinkCount()) {
      recordCounts = new int[2 * topology.getDirectedLinkCount()];
    }
    recordCounts[hop] += count;
    reportedLinks.set(ReportKeys.getDirectedLink(hop));
  }

  /** Keeps the arrays for the next window, unless a surge has left them too large. */
  void clearReports() {
    int capacity = 2 * keys.size();
    keys.clear();
    keys.trim(capacity);
    levels.clear();
    levels.trim(capacity);
    Arrays.fill(recordCounts, 0);
    reportedLinks.clear();
  }

  /** Adds the reports on candidates and on their parallel links, which exclude the candidates. */
  void collectReports(EvidenceQuery query, Topology topology, EvidenceSummary summary) {
    if (reportedLinks.isEmpty()) {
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
    BitSet sets = new BitSet();
    hashLimits.keySet().forEach((int key) -> sets.set(key / BAND_COUNT));
    sampleLimits.keySet().forEach((int set) -> sets.set(set));
    BitSet links = new BitSet();
    reportedLinks.stream().filter(link -> sets.get(parallel.getSet(link)[0])).forEach(links::set);
    for (int index = 0; index < keys.size(); index++) {
      long key = keys.getLong(index);
      int link = ReportKeys.getDirectedLink(ReportKeys.getHop(key));
      if (!links.get(link)) {
        continue;
      }
      int set = parallel.getSet(link)[0];
      int level = levels.getInt(index);
      int outlierLimit =
          level == 0 ? 0 : hashLimits.get(set * BAND_COUNT + Severity.getBand(level));
      if (ReportKeys.getFlowHash(key) < Math.max(outlierLimit, sampleLimits.get(set))) {
        summary.getLinkReports().add(key, 1);
      }
    }
    for (int link = links.nextSetBit(0); link >= 0; link = links.nextSetBit(link + 1)) {
      for (int role = 0;
          role < 2 && hashLimits.containsKey(parallel.getSet(link)[0] * BAND_COUNT);
          role++) {
        int hop = ReportKeys.encodeHop(link, role);
        summary.getLinkReports().add(ReportKeys.getRecordCountKey(hop), recordCounts[hop]);
      }
    }
  }
}
