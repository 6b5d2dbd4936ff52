package io.waveline.detector.candidate;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.causes.QueueDepths;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.budget.FairOrder;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.lifecycle.Advisories;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.lifecycle.RemovedAlarms;
import io.waveline.detector.lifecycle.WatchedLinks;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.MaintenanceTies;
import io.waveline.detector.localization.PortProfile;
import io.waveline.detector.localization.ReportedHops;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.OpenAlarms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The bounded set of links whose outlier flows are fetched and explained, open alarms included. */
public final class Watchlist implements WatchedLinks {
  public static final int MAX_CANDIDATE_COUNT = 2048;

  /** The host candidates that a warm-up window passes on to the next. */
  private static final int MAX_WARM_UP_HOST_COUNT = 128;

  /** The most that a new candidate inherits from the candidate filter, in nats. */
  private static final double MAX_INHERITED_SCORE = 4;

  /** From this score on, the links that are tied with a candidate are on the watchlist. */
  static final double MIN_COMPARED_SCORE = 8;

  /** Outside this many strongest candidates, {@link HashLimits} fetches fewer outliers. */
  private static final int UNTHINNED_CANDIDATE_COUNT = 192;

  // The operations of ranking a link, and of decoding, updating and encoding a candidate.
  private static final int HIT_COST = 100;
  private static final int CANDIDATE_COST = 5000;

  /**
   * The outliers of a link with this evidence and this multiple of its expected count are not
   * learned.
   */
  private static final double EXCLUSION_EVIDENCE = 10;

  private static final double EXCLUSION_RATIO = 2.5;

  private final TreeMap<Integer, Candidate> candidates = new TreeMap<>();

  private final RemovedAlarms removedAlarms = new RemovedAlarms();

  /** Stored in its own section of the checkpoint. */
  public Advisories advisories = new Advisories();

  /** It has its own sections of the checkpoint. */
  public SwitchEvidence switches = new SwitchEvidence();

  /** Stored in its own section of the checkpoint. */
  public SlowHosts slowHosts = new SlowHosts();

  /** Stored in its own section of the checkpoint. */
  public HostAudits audits = new HostAudits();

  /** Stored in its own section of the checkpoint. */
  public MaintenanceTies maintenanceTies = new MaintenanceTies();

  public PortProfile ports = new PortProfile();

  private final QueueDepths queueDepths = new QueueDepths();

  /** The end of the latest window without records, such as one that was skipped in an overload. */
  public long lastEmptyWindowEndMs;

  /** Returns the links whose fault or congestion accounts for the slow flows that cross them. */
  public BitSet findEstablishedCauses() {
    BitSet links = new BitSet();
    for (Candidate candidate : candidates.values()) {
      OpenAlarm alarm = candidate.getAlarm();
      // Behind an opaque hash, the flows that may cross a link are explained by its fitted rates,
      // which would be too low if only the flows that certainly cross it were masked.
      if (!candidate.getLocation().isOpaque()
          && (alarm != null
              ? !alarm.isRecovering()
              : (candidate.isCongested() && candidate.isCause()) || candidate.hasOwnFault())) {
        links.set(candidate.getLink());
      }
    }
    return links;
  }

  /**
   * Adds the candidate filter's hits, evicts the weakest candidates beyond the bound, and queries
   * the rest.
   */
  public EvidenceQuery selectCandidates(List<CandidateFilter.Hit> hits, Observation observation) {
    if (observation.isWarmingUp()) {
      dismissWeakerHosts(observation.getTopology());
    }
    candidates.values().forEach(candidate -> candidate.discardExcludedEvidence(observation));
    int[] leadingLinks = advisories.listLeadingLinks(observation.getTopology()).toArray();
    Arrays.stream(leadingLinks).forEach(link -> candidates.computeIfAbsent(link, Candidate::new));
    Map<Integer, Double> ranks = new HashMap<>();
    candidates.forEach(
        (link, candidate) ->
            ranks.put(
                link,
                candidate.hasAlarm()
                    ? Double.MAX_VALUE
                    : 2 * candidate.getScore()
                        + (candidate.isCause() ? candidate.getPriority() : 0)));
    addTiedLinks(ranks);
    Arrays.stream(leadingLinks).forEach(link -> ranks.put(link, Double.MAX_VALUE));
    admitHits(hits, observation.budget())
        .forEach(hit -> ranks.merge(hit.link(), hit.score(), Math::max));
    List<Integer> rankedLinks = evictLinks(ranks, observation);
    candidates.keySet().retainAll(ranks.keySet());
    for (CandidateFilter.Hit hit : hits) {
      if (ranks.containsKey(hit.link()) && !candidates.containsKey(hit.link())) {
        Candidate candidate = new Candidate(hit.link());
        candidate.fillScores(
            Hypotheses.getCount(observation.getTopology().isHostLink(hit.link())),
            Math.min(MAX_INHERITED_SCORE, hit.previousScore()));
        candidates.put(hit.link(), candidate);
      }
    }
    audits.getLinks().forEach(link -> candidates.computeIfAbsent(link, Candidate::new));
    candidates.forEach((link, candidate) -> candidate.setAudited(audits.findAudit(link) != null));

    candidates.keySet().forEach(observation.model()::adaptToLink);
    int[] links = candidates.keySet().stream().mapToInt(Integer::intValue).toArray();
    BitSet thinnedLinks = new BitSet();
    rankedLinks.stream().skip(UNTHINNED_CANDIDATE_COUNT).forEach(thinnedLinks::set);
    return new EvidenceQuery(
        links,
        HashLimits.computeHashLimits(listCandidates(), thinnedLinks, observation),
        findExcludedLinks(links, observation),
        SampleRequests.createRequests(
            candidates.values(), link -> isCongested(link, observation), observation));
  }

  /** A hit that is deferred keeps its sums in the candidate filter. */
  private static List<CandidateFilter.Hit> admitHits(
      List<CandidateFilter.Hit> hits, WorkBudget budget) {
    return budget.admitTasks(
        Stage.CANDIDATES,
        hits.stream().sorted(Comparator.comparingDouble(hit -> -hit.score())).toList(),
        _ -> HIT_COST,
        budget.getRemainingCount(Stage.CANDIDATES) - (long) CANDIDATE_COST * MAX_CANDIDATE_COUNT);
  }

  /**
   * Removes the links beyond the bound from {@code ranks}, and returns the others from the
   * strongest. Links with an alarm or an advisory are neither removed nor returned.
   */
  private List<Integer> evictLinks(Map<Integer, Double> ranks, Observation observation) {
    List<Integer> rankedLinks =
        ranks.entrySet().stream()
            .filter(entry -> entry.getValue() < Double.MAX_VALUE)
            .sorted(
                Map.Entry.<Integer, Double>comparingByValue(Comparator.reverseOrder())
                    .thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .toList();
    List<Integer> keptLinks =
        FairOrder.selectItems(
            rankedLinks,
            MAX_CANDIDATE_COUNT,
            link -> link,
            link -> isCongested(link, observation),
            observation.getTopology());
    Set<Integer> keptSet = Set.copyOf(keptLinks);
    rankedLinks.stream().filter(link -> !keptSet.contains(link)).forEach(ranks::remove);
    WorkBudget budget = observation.budget();
    budget.spendOperations(Stage.CANDIDATES, (long) CANDIDATE_COST * keptLinks.size());
    budget.addDeferredTasks(Stage.CANDIDATES, rankedLinks.size() - keptLinks.size());
    return keptLinks;
  }

  /** Returns whether this window's load or an earlier fit shows a full queue on {@code link}. */
  private boolean isCongested(int link, Observation observation) {
    return observation.scans().floodedLinks().containsKey(link)
        || (containsLink(link) && getCandidate(link).isCongested());
  }

  /**
   * Finds the links in maintenance that have gone out of service, and discards the evidence that
   * they may have caused before.
   */
  public void advanceMaintenance(ReportedHops reportedHops, Observation observation) {
    BitSet settledLinks =
        maintenanceTies.advanceWindow(
            listCandidates(),
            reportedHops,
            link -> isOutOfService(link, observation.getTopology()),
            observation);
    for (Candidate candidate : settledLinks.isEmpty() ? List.<Candidate>of() : listCandidates()) {
      if (!candidate.hasAlarm()
          && (settledLinks.get(candidate.getLink())
              || candidate.getLocation().findTiedLinks().stream().anyMatch(settledLinks::get))) {
        candidate.resetEvidence();
      }
    }
  }

  /** A link that is tied with a cause must be a candidate to be compared with it. */
  private void addTiedLinks(Map<Integer, Double> ranks) {
    for (Candidate cause : List.copyOf(candidates.values())) {
      if (!cause.hasAlarm() && cause.getScore() >= MIN_COMPARED_SCORE) {
        for (int link : cause.getLocation().findTiedLinks()) {
          candidates.computeIfAbsent(link, Candidate::new);
          ranks.merge(link, cause.getScore(), Math::max);
        }
      }
    }
  }

  /**
   * Until the hosts' offsets and baselines are learned, every chronically slow host is a cause, and
   * a large fabric has thousands. Their scores would take a minute to decay, while their flows are
   * fetched in every window. The candidate filter selects again those that are slower than their
   * baseline.
   */
  private void dismissWeakerHosts(Topology topology) {
    candidates.headMap(topology.getHostLinkCount()).values().stream()
        .filter(candidate -> !candidate.hasAlarm())
        .map(candidate -> Map.entry(candidate.getLink(), candidate.getScore()))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .skip(MAX_WARM_UP_HOST_COUNT)
        .toList()
        .forEach(entry -> candidates.remove(entry.getKey()));
  }

  /** Returns the host links whose flows are being sampled for attribution. */
  public BitSet findSampledHostLinks(Topology topology) {
    BitSet links = new BitSet();
    candidates
        .headMap(topology.getHostLinkCount())
        .forEach((link, candidate) -> links.set(link, candidate.getSample() != null));
    return links;
  }

  private BitSet findExcludedLinks(int[] links, Observation observation) {
    BitSet excluded = new BitSet();
    for (int link : links) {
      excluded.set(link, Objects.requireNonNull(candidates.get(link)).isChanging());
      for (int cell = 0; cell < Cells.COUNT; cell++) {
        int channel = cell / BAND_COUNT;
        int band = cell % BAND_COUNT;
        double count = observation.counts().getOutlierCount(link, channel, band);
        double expected =
            observation.counts().getExposure(link, channel, band)
                * observation.model().getBandRate(link, band);
        if (count >= EXCLUSION_RATIO * expected
            && FastLog.computeExcessEvidence(count, expected) >= EXCLUSION_EVIDENCE) {
          excluded.set(link);
        }
      }
    }
    return excluded;
  }

  /** Estimates the share of {@code recordCount} flows that cross none of {@code links}. */
  public static double estimateHealthyShare(
      BitSet links, Observation observation, double recordCount) {
    return estimateAvoidingShare(links, observation.counts(), recordCount, _ -> 1);
  }

  /**
   * Estimates the share of {@code recordCount} flows that are not known to cross any of {@code
   * links}. A flow that only may cross a link is taken to do so with a probability of at most half.
   */
  public static double estimateUnimplicatedShare(
      BitSet links, Observation observation, double recordCount) {
    return estimateAvoidingShare(
        links,
        observation.counts(),
        recordCount,
        multiplicity -> Math.max(0, 2 / multiplicity - 1));
  }

  private static double estimateAvoidingShare(
      BitSet links,
      LinkCounts counts,
      double recordCount,
      DoubleUnaryOperator weightByMultiplicity) {
    double share = 1;
    for (int link = links.nextSetBit(0); link >= 0; link = links.nextSetBit(link + 1)) {
      double flowCount = 0;
      for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
        flowCount +=
            (channel < 2 ? 1 : 0.75)
                * counts.getExposure(link, channel, Severity.STALLED)
                * weightByMultiplicity.applyAsDouble(counts.getMultiplicity(link, channel));
      }
      share *= 1 - Math.min(0.9, flowCount / Math.max(1, recordCount));
    }
    return share;
  }

  /**
   * Keeps each open alarm unless its link id passes to another cable, and the evidence of unchanged
   * links unless it rests on paths that the change corrects.
   */
  public void changeTopology(TopologyChange change) {
    Topology previous = change.previous();
    Topology current = change.current();
    boolean keepsPaths = !change.hasCorrectedPaths();
    switches = switches.changeTopology(change, keepsPaths);
    slowHosts.changeTopology(change);
    audits.changeTopology(change);
    maintenanceTies.changeTopology(change);
    advisories.changeTopology(change);
    removedAlarms.changeTopology(change);
    ports.renumberSwitches(device -> keepsPaths ? change.mapSwitch(device) : Topology.NONE);
    List<Candidate> oldCandidates = List.copyOf(candidates.values());
    candidates.clear();
    for (Candidate old : oldCandidates) {
      int link = current.findLink(previous.getLinkId(old.getLink()));
      OpenAlarm alarm = old.getAlarm();
      if (link != Topology.NONE
          && link == change.mapLink(old.getLink())
          && (keepsPaths || current.isHostLink(link))) {
        old.changeTopology(change);
        candidates.put(link, old);
      } else if (alarm != null && link == Topology.NONE) {
        removedAlarms.addAlarm(old.getLink(), alarm, change);
      } else if (alarm != null && change.reassignsId(old.getLink())) {
        removedAlarms.addExpiredAlarm(previous.getLinkId(old.getLink()), alarm);
      } else if (alarm != null) {
        candidates.put(link, old.copyAlarm(link));
      }
    }
    removedAlarms
        .removeReturnedAlarms(change)
        .forEach(
            (link, alarm) -> candidates.computeIfAbsent(link, Candidate::new).openAlarm(alarm));
  }

  /** Discards the evidence of a candidate whose host's offsets have changed. */
  public void discardEvidence(int link) {
    Optional.ofNullable(candidates.get(link)).ifPresent(Candidate::resetEvidence);
  }

  /** Returns the links that {@link #selectCandidates} considers even without a hit. */
  public BitSet findRankedLinks(Topology topology) {
    BitSet links = audits.copyLinks();
    advisories.listLeadingLinks(topology).forEach(links::set);
    for (Candidate candidate : candidates.values()) {
      links.set(candidate.getLink());
      if (!candidate.hasAlarm() && candidate.getScore() >= MIN_COMPARED_SCORE) {
        candidate.getLocation().findTiedLinks().forEach(links::set);
      }
    }
    return links;
  }

  public boolean containsLink(int link) {
    return candidates.containsKey(link);
  }

  /** {@code link} must be on the watchlist. */
  public Candidate getCandidate(int link) {
    return Objects.requireNonNull(candidates.get(link));
  }

  /** Returns the candidates in order of their links. */
  public List<Candidate> listCandidates() {
    return List.copyOf(candidates.values());
  }

  public QueueDepths getQueueDepths() {
    return queueDepths;
  }

  @Override
  public Advisories getAdvisories() {
    return advisories;
  }

  @Override
  public MaintenanceTies getMaintenanceTies() {
    return maintenanceTies;
  }

  @Override
  public RemovedAlarms getRemovedAlarms() {
    return removedAlarms;
  }

  @Override
  public @Nullable OpenAlarm findAlarm(int link) {
    Candidate candidate = candidates.get(link);
    return candidate == null ? null : candidate.getAlarm();
  }

  @Override
  public void openAlarm(int link, OpenAlarm alarm) {
    getCandidate(link).openAlarm(alarm);
  }

  @Override
  public void closeAlarm(int link) {
    getCandidate(link).closeAlarm();
    switches.discardEvidence(link);
  }

  @Override
  public void recordRecovery(int link) {
    Optional.ofNullable(candidates.get(link)).ifPresent(Candidate::resetFrozenWindowCount);
  }

  @Override
  public LinkPorts describePorts(int link, Topology topology) {
    return switches.describePorts(link, topology);
  }

  @Override
  public boolean isOutOfService(int link, Topology topology) {
    return switches.isOutOfService(link, topology);
  }

  @Override
  public boolean hasHostSlowdown(int link) {
    return slowHosts.hasSlowdown(link);
  }

  @Override
  public boolean hasLearnedAdvisory(int link) {
    return slowHosts.hasLearnedAdvisory(link);
  }

  @Override
  public boolean hasRecurringOutages(int link, long nowMs) {
    return containsLink(link) && getCandidate(link).getOutages().isRecurring(nowMs);
  }

  void removeCandidate(int link) {
    candidates.remove(link);
  }

  public void writeTo(BinaryWriter writer) {
    removedAlarms.writeTo(writer);
    ports.writeTo(writer);
    writer.writeList(candidates.values(), Candidate::writeTo);
    queueDepths.writeTo(writer);
    writer.writeVarLong(lastEmptyWindowEndMs);
  }

  /** Decodes a checkpoint section of {@code version}. */
  public static Watchlist readFrom(BinaryReader reader, int version) {
    Watchlist watchlist = new Watchlist();
    watchlist.removedAlarms.readFrom(reader, version);
    watchlist.ports = PortProfile.readFrom(reader);
    reader
        .readList(_ -> Candidate.readFrom(reader, version))
        .forEach(candidate -> watchlist.candidates.put(candidate.getLink(), candidate));
    watchlist.queueDepths.readFrom(reader);
    watchlist.lastEmptyWindowEndMs = version > 4 ? reader.readVarLong() : 0;
    return watchlist;
  }

  public OpenAlarms listOpenAlarms() {
    List<OpenAlarms.Entry> alarms = new ArrayList<>();
    for (Candidate candidate : candidates.values()) {
      OpenAlarm alarm = candidate.getAlarm();
      if (alarm != null) {
        alarms.add(new OpenAlarms.Entry(candidate.getLink(), alarm.getHypothesis()));
      }
    }
    return new OpenAlarms(alarms, removedAlarms.listLinkIds());
  }

  /** Returns the watchlist that has only the alarms of another version of the detector. */
  public static Watchlist restoreAlarms(OpenAlarms open) {
    Watchlist watchlist = new Watchlist();
    for (OpenAlarms.Entry entry : open.alarms()) {
      Candidate candidate = new Candidate(entry.link());
      candidate.openAlarm(new OpenAlarm(entry.hypothesis()));
      watchlist.candidates.put(candidate.getLink(), candidate);
    }
    open.removedLinkIds().forEach(id -> watchlist.removedAlarms.addAlarm(id, new OpenAlarm(0)));
    return watchlist;
  }
}
