package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The localizer's state for packet deficits. Its indexes refer to one topology. */
public final class DeficitMonitor {
  private static final int MAX_RECORD_COUNT = 1 << 15;

  /** While under {@link #MIN_MATCHED_SHARE} of the sample has a match, it only probes for them. */
  private static final int PROBE_RECORD_COUNT = 256;

  private static final double MIN_MATCHED_SHARE = 0.05;

  /** The priority limit admits this multiple of the sample's size, since traffic varies. */
  private static final double LIMIT_HEADROOM = 1.25;

  private static final int MAX_DEFICITS_PER_WINDOW = 2048;
  private static final int MAX_SITE_COUNT = 2048;
  private static final int MAX_FOCUSED_LINK_COUNT = 16;

  /** Focused switches may be at most one in this many, or they would displace the others. */
  private static final int SWITCHES_PER_FOCUSED_LINK = 512;

  /** A lost first packet delays the later switch's record by a retransmission timeout. */
  private static final long RETRANSMISSION_MS = 1000;

  /** The operations of adding a passage to one of its sites. */
  private static final int CROSSING_COST = 4;

  private final RecordMatcher matcher = new RecordMatcher();
  private final HealthyRates rates = new HealthyRates();
  private final DeficitHistory history = new DeficitHistory();
  private DeficitQuery query =
      new DeficitQuery(PROBE_RECORD_COUNT, DeficitSampler.MAX_PRIORITY, List.of());

  /** The sites of the previous window's losses, from which no healthy rate is learned. */
  private List<Integer> lossySites = List.of();

  public DeficitQuery getQuery() {
    return query;
  }

  /**
   * Takes in one window's sample and returns the links that lose packets, strongest first.
   *
   * @param distrustedSwitches those whose hash or interfaces contradict the inventory
   */
  public List<PacketLoss> advanceWindow(
      DeficitSample sample, WindowContext context, BitSet distrustedSwitches, WorkBudget budget) {
    List<MeteredFlow> records = sample.listRecords();
    int pendingCount = matcher.getPendingCount();
    List<List<MeteredFlow>> matches =
        matcher.matchRecords(records, 2 * context.settings().clockBoundMs() + RETRANSMISSION_MS);
    List<PathSegment> passages =
        matches.isEmpty()
            ? List.of()
            : admitPassages(
                tracePassages(matches, new PathSegmentTracer(context, distrustedSwitches)), budget);
    Set<Integer> excludedSites = Set.copyOf(lossySites);
    rates.learnWindow(
        excludedSites.isEmpty()
            ? passages
            : passages.stream()
                .filter(
                    passage ->
                        passage.crossings().stream()
                            .noneMatch(crossing -> excludedSites.contains(crossing.site())))
                .toList());
    history.addWindow(passages, rates);
    List<SiteEvidence> sites = selectSites(context.topology());

    int matchedCount = matches.stream().mapToInt(List::size).sum();
    int recordCount =
        matchedCount > MIN_MATCHED_SHARE * pendingCount ? MAX_RECORD_COUNT : PROBE_RECORD_COUNT;
    query =
        new DeficitQuery(
            recordCount,
            estimatePriorityLimit(records, recordCount),
            selectFocusedSwitches(sites, context.topology()));

    LossLocator.Result result = LossLocator.locateLosses(sites, context.topology(), budget);
    lossySites = result.sites().stream().filter(site -> site != Site.FABRIC.encode(0)).toList();
    return result.losses();
  }

  /**
   * Keeps the healthy rates and the sample's size, and the located deficits if {@code keepsPaths}.
   */
  public void changeTopology(TopologyChange change, boolean keepsPaths) {
    matcher.changeTopology(change);
    history.changeTopology(change, keepsPaths);
    query = new DeficitQuery(query.maxRecordCount(), query.priorityLimit(), List.of());
    lossySites =
        lossySites.stream()
            .map(site -> Site.mapSite(site, change))
            .filter(site -> site >= 0)
            .toList();
  }

  /** If there are too many deficits, only the passages of some pairs of hosts are kept. */
  private static List<PathSegment> tracePassages(
      List<List<MeteredFlow>> matches, PathSegmentTracer tracer) {
    List<PathSegment> passages =
        matches.stream().flatMap(match -> tracer.tracePassages(match).stream()).toList();
    long stride =
        Math.ceilDiv(
            passages.stream().filter(PathSegment::hasDeficit).count(), MAX_DEFICITS_PER_WINDOW);
    return stride <= 1
        ? passages
        : passages.stream().filter(passage -> passage.hashHosts() % stride == 0).toList();
  }

  /**
   * A deficit pays for its fits in all windows that keep it. The passages of a pair of hosts are
   * admitted together, so that those with a deficit keep their share.
   */
  private static List<PathSegment> admitPassages(List<PathSegment> passages, WorkBudget budget) {
    Map<Integer, Long> costsByPair = new TreeMap<>();
    for (PathSegment passage : passages) {
      long crossingCost =
          CROSSING_COST
              + (passage.hasDeficit()
                  ? (long) DeficitHistory.WINDOW_COUNT * SiteEvidence.MEMBER_COST
                  : 0);
      costsByPair.merge(passage.hashHosts(), crossingCost * passage.crossings().size(), Long::sum);
    }
    Set<Integer> admittedPairs =
        budget
            .admitTasks(
                Stage.DEFICITS,
                List.copyOf(costsByPair.entrySet()),
                Map.Entry::getValue,
                budget.getRemainingCount(Stage.DEFICITS) / 2)
            .stream()
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return passages.stream()
        .filter(passage -> admittedPairs.contains(passage.hashHosts()))
        .toList();
  }

  /**
   * Returns the sites with the highest scores, links first among equals, and forgets the others.
   */
  private List<SiteEvidence> selectSites(Topology topology) {
    List<SiteEvidence> sites = history.collectEvidence(rates, topology);
    sites.forEach(SiteEvidence::fitDeficits);
    List<SiteEvidence> selected =
        sites.stream()
            .filter(site -> site.score > 0)
            .sorted(
                Comparator.<SiteEvidence>comparingDouble(site -> -site.score)
                    .thenComparing(site -> !Site.isLink(site.site)))
            .limit(MAX_SITE_COUNT)
            .toList();
    history.retainSites(
        selected.stream()
            .flatMap(site -> Site.listWithSwitches(site.site, topology))
            .collect(Collectors.toSet()));
    return selected;
  }

  /** The number of records below a priority is about proportional to it. */
  private static long estimatePriorityLimit(List<MeteredFlow> records, int recordCount) {
    if (records.isEmpty()) {
      return DeficitSampler.MAX_PRIORITY;
    }
    double limit =
        LIMIT_HEADROOM * (double) (records.getLast().priority() + 1) * recordCount / records.size();
    return Math.min(DeficitSampler.MAX_PRIORITY, (long) limit);
  }

  private static List<Integer> selectFocusedSwitches(List<SiteEvidence> sites, Topology topology) {
    FabricLayout layout = FabricLayout.of(topology);
    return sites.stream()
        .filter(site -> Site.isLink(site.site))
        .map(site -> Site.getIndex(site.site))
        .map(link -> List.of(topology.getSourceDevice(link), topology.getTargetDevice(link)))
        .filter(ends -> ends.stream().allMatch(layout::isExporting))
        .limit(
            Math.min(MAX_FOCUSED_LINK_COUNT, topology.getSwitchCount() / SWITCHES_PER_FOCUSED_LINK))
        .flatMap(List::stream)
        .toList();
  }

  public void writeTo(BinaryWriter writer) {
    query.writeTo(writer);
    matcher.writeTo(writer);
    rates.writeTo(writer);
    history.writeTo(writer);
    writer.writeList(lossySites, (site, _) -> writer.writeVarLong(site));
  }

  public static DeficitMonitor readFrom(BinaryReader reader) {
    DeficitMonitor monitor = new DeficitMonitor();
    monitor.query = DeficitQuery.readFrom(reader);
    monitor.matcher.readFrom(reader);
    monitor.rates.readFrom(reader);
    monitor.history.readFrom(reader);
    monitor.lossySites = reader.readList(BinaryReader::readVarInt);
    return monitor;
  }
}
