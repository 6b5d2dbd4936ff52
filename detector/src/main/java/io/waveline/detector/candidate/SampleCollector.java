package io.waveline.detector.candidate;

import io.waveline.common.Windows;
import io.waveline.detector.attribution.model.HealthyDuration;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.LinkSample;
import io.waveline.detector.attribution.sample.LoadTimeline;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.localization.HopScan;
import io.waveline.detector.localization.ReportedHops;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.SampleRequest;
import io.waveline.detector.scoring.Severity;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Adds one window's flows and load to the sample of one candidate. */
public final class SampleCollector {

  /** The share of the link that one flow takes from which it is a bulk transfer. */
  private static final double MIN_BULK_SHARE = 0.005;

  // The operations of adding a record to a sample, and for each of its hops.
  private static final int RECORD_COST = 200;
  private static final int HOP_COST = 4;

  private final WindowEvidence evidence;
  private final Candidate candidate;
  private final SampleRequest request;
  private final Observation observation;
  private final Map<Integer, WindowEvidence> causesByLink;
  private final List<OutlierFlow> records = new ArrayList<>();

  private SampleCollector(
      Candidate candidate,
      WindowEvidence evidence,
      SampleRequest request,
      Map<Integer, WindowEvidence> causesByLink,
      Observation observation) {
    this.evidence = evidence;
    this.candidate = candidate;
    this.request = request;
    this.causesByLink = causesByLink;
    this.observation = observation;
  }

  /**
   * Extends the samples of the candidates that have a score, and discards the others.
   *
   * @param records the window's fetched records, in order of flow hash
   */
  public static void collectSamples(
      Watchlist watchlist,
      List<WindowEvidence> evidences,
      List<SampleRequest> requests,
      List<OutlierFlow> records,
      ReportedHops reportedHops,
      Observation observation) {
    Map<Integer, SampleRequest> requestsByLink = new HashMap<>();
    requests.forEach(request -> requestsByLink.put(request.link(), request));
    Int2ObjectOpenHashMap<WindowEvidence> causesByLink = new Int2ObjectOpenHashMap<>();
    Int2ObjectOpenHashMap<SampleCollector> collectors = new Int2ObjectOpenHashMap<>();
    for (WindowEvidence evidence : evidences) {
      Candidate candidate = watchlist.getCandidate(evidence.link);
      SampleRequest request = requestsByLink.get(candidate.getLink());
      if (evidence.isSelected()) {
        causesByLink.put(candidate.getLink(), evidence);
      }
      if (request != null
          && (candidate.isAudited() || candidate.getScore() >= SampleRequests.MIN_SAMPLED_SCORE)) {
        collectors.put(
            candidate.getLink(),
            new SampleCollector(candidate, evidence, request, causesByLink, observation));
      } else {
        candidate.discardSample();
      }
    }
    HopScan.forEachHop(
        records,
        collectors.keySet(),
        observation.parallelism(),
        (flowIndex, _, link) -> collectors.get(link).addRecord(records.get(flowIndex)));
    int maxFlowCount = SampleRequests.computeMaxFlowCount(collectors.size());
    observation
        .parallelism()
        .forEachElement(
            limitRequests(List.copyOf(collectors.values()), observation),
            entry -> entry.getKey().addWindow(entry.getValue(), maxFlowCount, reportedHops));
  }

  /** A record can have several hops on the link. */
  @SuppressWarnings("ReferenceEquality")
  private void addRecord(OutlierFlow record) {
    if (records.isEmpty() || records.getLast() != record) {
      records.add(record);
    }
  }

  /**
   * Returns each collector with the request that it can afford. The most expensive samples get
   * fewer flows of this window, because a window without any would look like an outage.
   */
  private static List<Map.Entry<SampleCollector, SampleRequest>> limitRequests(
      List<SampleCollector> collectors, Observation observation) {
    WorkBudget budget = observation.budget();
    long[] costs =
        observation
            .parallelism()
            .mapElements(collectors, collector -> collector.estimateCost(collector.request))
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
    long maxCost = WorkBudget.computeFairShare(costs, budget.getRemainingCount(Stage.SAMPLES));
    List<Map.Entry<SampleCollector, SampleRequest>> requests = new ArrayList<>();
    for (int index = 0; index < costs.length; index++) {
      SampleCollector collector = collectors.get(index);
      SampleRequest request = collector.request;
      long cost = costs[index];
      budget.addDeferredTasks(Stage.SAMPLES, cost > maxCost ? 1 : 0);
      while (cost > maxCost) {
        request = request.scaleHashLimits(hashLimit -> hashLimit / 2);
        cost = collector.estimateCost(request);
      }
      budget.spendOperations(Stage.SAMPLES, cost);
      requests.add(Map.entry(collector, request));
    }
    return requests;
  }

  private long estimateCost(SampleRequest limited) {
    return records.stream()
        .filter(limited::mayInclude)
        .mapToLong(record -> RECORD_COST + (long) HOP_COST * record.hops().length)
        .sum();
  }

  private void addWindow(SampleRequest limited, int maxFlowCount, ReportedHops reportedHops) {
    LinkSample sample = candidate.getOrCreateSample();
    for (int direction = 0; direction < 2; direction++) {
      addLoad(sample.getLoad(direction), direction, reportedHops);
    }
    IntSet explainedHashes = findExplainedHashes();
    IntSet sampledHashes =
        IntOpenHashSet.toSet(
            records.stream().filter(limited::mayInclude).mapToInt(OutlierFlow::hash));
    records.removeIf(
        record ->
            !sampledHashes.contains(record.hash()) || explainedHashes.contains(record.hash()));
    LinkFlowFactory factory =
        new LinkFlowFactory(candidate.getLink(), limited, causesByLink, observation);
    List<LinkFlow> flows = new ArrayList<>();
    for (int first = 0, end = 0; first < records.size(); first = end) {
      while (end < records.size() && records.get(end).hash() == records.get(first).hash()) {
        end++;
      }
      List<OutlierFlow> connection =
          records.subList(first, end).stream()
              .map(record -> record.withWeights(reportedHops.narrowWeights(record)))
              .toList();
      factory
          .createFlow(connection)
          .filter(flow -> flow.crossingProbability() > 0)
          .filter(this::canShowImpairment)
          .ifPresent(flows::add);
    }
    sample.addWindow(flows, maxFlowCount);
  }

  /**
   * Returns the flow hashes of a core link's deep outliers that other causes explain. Those are not
   * masked in their first windows or behind an opaque hash, and their mechanism would be taken for
   * the candidate's.
   */
  private IntSet findExplainedHashes() {
    return observation.getTopology().isHostLink(candidate.getLink())
        ? IntSet.of()
        : IntOpenHashSet.toSet(
            evidence.members.stream()
                .filter(member -> member.flow.record.getBand() > Severity.MILD)
                .collect(
                    Collectors.toMap(
                        member -> member.flow.record.hash(),
                        member -> member.unexplainedShare,
                        Math::max))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() < 0.5)
                .mapToInt(Map.Entry::getKey));
  }

  /** On a core link, the paces of many hosts average out. */
  private boolean canShowImpairment(LinkFlow flow) {
    return !observation.getTopology().isHostLink(candidate.getLink())
        || !new HealthyDuration(flow, observation.peers()::findDistribution).isOftenIdle(flow);
  }

  /**
   * Behind an opaque hash, all bulk transfers that may cross the link may do so. Returns the share
   * of their uncertain bytes that the rise of the load on all their possible links allows.
   */
  private double estimateConcentration(int direction, double msPerByte) {
    int directedLink = 2 * candidate.getLink() + direction;
    double riseBytes =
        observation.counts().getLoadBytes(directedLink)
            - observation.capacities().getUsualUtilization(directedLink)
                * observation.capacities().getCapacityBytes(candidate.getLink());
    double uncertainBytes =
        records.stream()
            .mapToDouble(record -> getUncertainBytes(record, direction, msPerByte))
            .reduce(1, Double::sum);
    return Math.clamp(
        riseBytes
            * (observation.counts().getMultiplicity(candidate.getLink(), direction) - 1)
            / uncertainBytes,
        0,
        1);
  }

  /** Returns the bytes of a bulk transfer that may cross the link and count on other links. */
  private double getUncertainBytes(OutlierFlow record, int direction, double msPerByte) {
    if (!isBulkTransfer(record, msPerByte)) {
      return 0;
    }
    float probability = record.getCrossingProbability(candidate.getLink(), direction);
    return probability > 0 ? record.loadBytes() * (1 - probability) : 0;
  }

  /** Flows that last long because they are slow are many, and so are spread evenly. */
  private static boolean isBulkTransfer(OutlierFlow record, double msPerByte) {
    double octets =
        record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? record.loadBytes() : record.octets();
    return record.durationMs() >= LinkFlowFactory.LONG_RECORD_MS
        && octets * msPerByte >= MIN_BULK_SHARE * record.durationMs();
  }

  /** Places the largest records at their own times, and the rest of the load across the window. */
  private void addLoad(LoadTimeline timeline, int direction, ReportedHops reportedHops) {
    long windowStartMs = observation.context().startMs();
    double msPerByte =
        Windows.LENGTH_MS / observation.capacities().getCapacityBytes(candidate.getLink());
    double remainingBytes = observation.counts().getLoadBytes(2 * candidate.getLink() + direction);
    // An alarm must rule out the worst case; an advisory on several links need not.
    double concentration =
        candidate.getLocation().findTiedLinks().isEmpty()
            ? 1
            : estimateConcentration(direction, msPerByte);
    timeline.advanceTo(observation.context().getEndMs());
    for (OutlierFlow record : records) {
      if (record.loadBytes() >= request.minLoadBytes() && !record.hasFlag(OutlierFlow.ACK_ONLY)) {
        // The counts spread a record over its possible links, even if a later switch reports one.
        OutlierFlow narrowed = record.withWeights(reportedHops.narrowWeights(record));
        double bytes =
            record.loadBytes() * narrowed.getCrossingProbability(candidate.getLink(), direction)
                + concentration * getUncertainBytes(narrowed, direction, msPerByte);
        long endMs = windowStartMs + record.endOffsetMs();
        timeline.addLoad(
            endMs - (long) Math.max(record.durationMs(), record.resolutionUs() / 1000f),
            endMs,
            bytes * msPerByte,
            record.durationMs() >= LinkFlowFactory.LONG_RECORD_MS);
        remainingBytes -=
            record.loadBytes() * record.getCrossingProbability(candidate.getLink(), direction);
      }
    }
    long middleMs =
        windowStartMs
            + (long)
                records.stream()
                    .mapToInt(record -> Math.max(-(int) Windows.LENGTH_MS, record.endOffsetMs()))
                    .average()
                    .orElse(0);
    timeline.addLoad(
        middleMs - Windows.LENGTH_MS / 2,
        middleMs + Windows.LENGTH_MS / 2,
        Math.max(0, remainingBytes) * msPerByte,
        false);
  }
}
