package io.waveline.detector.shard;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.rounds.SampleRequest;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FixedBundles;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.Tracer;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a worker keeps after counting: the outliers, a sample of the other records, and the
 * histograms.
 */
final class RetainedRecords {

  final GroupTable groups;
  final OutlierStore outliers;

  private final Topology topology;
  private final Tracer tracer;

  final HopReports hopReports;
  private final CounterPool pool;

  RetainedRecords(Topology topology, Tracer tracer, GroupTable groups, CounterPool pool) {

    this.topology = topology;
    this.tracer = tracer;
    this.groups = groups;
    this.pool = pool;
    hopReports = pool.borrowReports();
    outliers = new OutlierStore(pool, topology.hasHostPrefixes());
  }

  /** Answers {@code query} and releases the records. {@code rescan} counts all messages again. */
  EvidenceSummary collectEvidence(EvidenceQuery query, Runnable rescan) {
    Collector collector = new Collector(query);
    outliers.forEachCrossing(collector.hopBits, collector::visitOutlier, rescan);
    outliers.releasePages();
    EvidenceSummary summary = collector.summary;
    for (int level = 1; level < Severity.LEVEL_COUNT; level++) {
      summary.getLevelCounts().add(level, collector.levelCounts[level]);
    }
    groups.addHistograms(collector.excludedCounts, summary.getExcludedHistograms());
    hopReports.collectReports(query, topology, summary);
    pool.returnReports(hopReports);
    return summary;
  }

  /** Selects the outliers of one query. */
  private final class Collector {
    final EvidenceSummary summary = new EvidenceSummary();
    final BitSet candidates = new BitSet();
    final long[] levelCounts = outliers.unmaskedCounts.clone();

    /** The hops that the query is about: the candidates' directions, and their bundles. */
    final long[] hopBits;

    /** By histogram counter. */
    final int[] excludedCounts = new int[groups.getCounterCount()];

    private final EvidenceQuery query;
    private final int directedLinkCount = topology.getDirectedLinkCount();
    private final Int2IntOpenHashMap candidateIndexes = new Int2IntOpenHashMap();

    /** By bundle with a candidate, and by band: the highest hash limit among its links. */
    private final Int2ObjectOpenHashMap<int[]> limitsByBundle = new Int2ObjectOpenHashMap<>();

    private final BitSet selectedHops = new BitSet();
    private final BitSet excludedBundles = new BitSet();

    /** By directed link and by bundle: the requests for samples of its flows. */
    private final Int2ObjectOpenHashMap<List<SampleRequest>> requestsByHop =
        new Int2ObjectOpenHashMap<>();

    // Those of the flow that is being created.
    private final IntArrayList hops = new IntArrayList();
    private final IntArrayList weights = new IntArrayList();

    Collector(EvidenceQuery query) {
      this.query = query;
      for (int index = 0; index < query.links().length; index++) {
        selectedHops.set(2 * query.links()[index], 2 * query.links()[index] + 2);
        candidates.set(query.links()[index]);
        candidateIndexes.put(query.links()[index], index);
      }
      for (SampleRequest request : query.samples()) {
        requestsByHop.put(2 * request.link(), List.of(request));
        requestsByHop.put(2 * request.link() + 1, List.of(request));
      }
      FixedBundles fixed = tracer.getFixedBundles();
      IntStream.concat(candidates.stream(), query.excludedLinks().stream())
          .distinct()
          .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
          .forEach(link -> fixed.listBundles(link).forEach(hop -> addMember(hop, link)));
      int hopCount = directedLinkCount + tracer.getBundleCount();
      for (int hop = fixed.getEndHop(); hop < hopCount; hop++) {
        for (int directedLink : tracer.getBundle(hop).directedLinks()) {
          addMember(hop, directedLink);
        }
      }
      hopBits = Arrays.copyOf(selectedHops.toLongArray(), Math.ceilDiv(hopCount, Long.SIZE));
    }

    private void addMember(int bundleHop, int directedLink) {
      if (query.excludedLinks().get(directedLink >> 1)) {
        excludedBundles.set(bundleHop - directedLinkCount);
      }
      if (!candidates.get(directedLink >> 1)) {
        return;
      }
      selectedHops.set(bundleHop);
      int[] limits = limitsByBundle.computeIfAbsent(bundleHop, _ -> new int[BAND_COUNT]);
      Arrays.setAll(limits, band -> Math.max(limits[band], getHashLimit(directedLink, band)));
      requestsByHop
          .computeIfAbsent(bundleHop, _ -> new ArrayList<>())
          .addAll(requestsByHop.getOrDefault(directedLink, List.of()));
    }

    void visitOutlier(OutlierStore.Page storePage, int offset, int firstHop) {
      int[] page = storePage.entries;
      int[] pageHops = storePage.hops;
      int level = OutlierStore.getLevel(page, offset);
      int band = Severity.getBand(level);
      int endHop = page[offset + OutlierStore.END_HOP];
      int hashLimit = 0;
      boolean isExcluded = false;
      for (int index = firstHop; index < endHop && level > 0; index++) {
        int hop = pageHops[index] >> 1;
        if (hop < directedLinkCount) {
          hashLimit = Math.max(hashLimit, getHashLimit(hop, band));
          isExcluded |= query.excludedLinks().get(hop >> 1);
        } else {
          if (OutlierStore.isSelectedHop(pageHops[index], hopBits)) {
            hashLimit = Math.max(hashLimit, limitsByBundle.get(hop)[band]);
          }
          isExcluded |= band != Severity.MILD && excludedBundles.get(hop - directedLinkCount);
        }
      }
      if (isExcluded && !OutlierStore.isMasked(page, offset)) {
        excludedCounts[page[offset + OutlierStore.SIZE_COUNTER]]++;
        excludedCounts[page[offset + OutlierStore.LONG_COUNTER]]++;
        levelCounts[level]--;
      }
      hashLimit = Math.max(hashLimit, findRequestedLimit(page, offset, pageHops, firstHop));
      if (page[offset + OutlierStore.HASH] < hashLimit) {
        summary.addFlow(createFlow(storePage, offset, firstHop, endHop), hashLimit);
      }
    }

    /** Returns the highest hash limit that a request for a sample has for the entry, or 0. */
    private int findRequestedLimit(int[] page, int offset, int[] pageHops, int firstHop) {
      int hashLimit = 0;
      int level = OutlierStore.getLevel(page, offset);
      boolean isReference = (OutlierStore.getFlags(page, offset) & OutlierFlow.REFERENCE) != 0;
      float loadBytes = Float.intBitsToFloat(page[offset + OutlierStore.LOAD_BYTES_BITS]);
      for (int index = firstHop; index < page[offset + OutlierStore.END_HOP]; index++) {
        if (!OutlierStore.isSelectedHop(pageHops[index], hopBits)) {
          continue;
        }
        for (SampleRequest request : requestsByHop.getOrDefault(pageHops[index] >> 1, List.of())) {
          if (loadBytes >= request.minLoadBytes()) {
            return OutlierFlow.HASH_RANGE;
          }
          hashLimit = Math.max(hashLimit, request.getHashLimit(level, isReference));
        }
      }
      return hashLimit;
    }

    private int getHashLimit(int directedLink, int band) {
      int link = directedLink >> 1;
      return candidates.get(link)
          ? query.hashLimits()[candidateIndexes.get(link) * BAND_COUNT + band]
          : 0;
    }

    private OutlierFlow createFlow(
        OutlierStore.Page storePage, int offset, int firstHop, int endHop) {
      int[] page = storePage.entries;
      int[] pageHops = storePage.hops;
      hops.clear();
      weights.clear();
      for (int index = firstHop; index < endHop; index++) {
        int hop = pageHops[index] >> 1;
        int role = pageHops[index] & 1;
        if (hop < directedLinkCount) {
          hops.add(ReportKeys.encodeHop(hop, role));
          weights.add(LinkRows.FULL_WEIGHT);
          continue;
        }
        if (!OutlierStore.isSelectedHop(pageHops[index], hopBits)) {
          continue;
        }
        LinkBundle bundle = tracer.getBundle(hop);
        for (int member = 0; member < bundle.directedLinks().length; member++) {
          if (candidates.get(bundle.directedLinks()[member] >> 1)) {
            hops.add(ReportKeys.encodeHop(bundle.directedLinks()[member], role));
            weights.add(BundleShares.computeWeight(bundle.probabilities()[member]));
          }
        }
      }
      return new OutlierFlow(
          page[offset + OutlierStore.HASH],
          page[offset + OutlierStore.SOURCE_HOST],
          page[offset + OutlierStore.DESTINATION_HOST],
          OutlierStore.getAddresses(storePage, offset),
          page[offset + OutlierStore.PORTS],
          OutlierStore.getServicePort(page, offset),
          OutlierStore.getLevel(page, offset),
          Math.max(
              groups.getDepthBins(page[offset + OutlierStore.SIZE_COUNTER]),
              groups.getDepthBins(page[offset + OutlierStore.LONG_COUNTER])),
          OutlierStore.getFlags(page, offset),
          groups.getKey(page[offset + OutlierStore.SIZE_COUNTER]),
          page[offset + OutlierStore.CORRECTION],
          page[offset + OutlierStore.RESOLUTION_US],
          page[offset + OutlierStore.PACKETS],
          Float.intBitsToFloat(page[offset + OutlierStore.LOAD_BYTES_BITS]),
          page[offset + OutlierStore.END_OFFSET_MS],
          Float.intBitsToFloat(page[offset + OutlierStore.DURATION_MS_BITS]),
          Float.intBitsToFloat(page[offset + OutlierStore.OCTETS_BITS]),
          page[offset + OutlierStore.SAMPLING_INTERVAL],
          hops.toIntArray(),
          weights.toIntArray());
    }
  }
}
