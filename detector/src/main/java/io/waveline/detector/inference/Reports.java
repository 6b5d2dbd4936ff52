package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.Location;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.LinkExplanation.SampleFlow;
import io.waveline.window.verdict.LinkExplanation.Status;
import io.waveline.window.verdict.Rounding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns one window's assessments into the findings and explanations of its verdict. */
public final class Reports {
  private static final int MAX_SET_SIZE = 64;
  private static final int MAX_EXPLANATION_COUNT = 40;
  private static final int MAX_SAMPLE_COUNT = 5;

  // The operations of an explanation, and of ranking each slow flow for its samples.
  private static final int EXPLANATION_COST = 25_000;
  private static final int MEMBER_COST = 20;

  /** After this many windows, slow hosts are listed only in the diagnostics. */
  private static final int START_UP_SUSPECT_WINDOWS = 24;

  private final List<Assessment> assessments;
  private final Watchlist watchlist;
  private final Observation observation;
  private final IntPredicate isPositionUnverified;
  private final Topology topology;
  private final double threshold;

  Reports(
      List<Assessment> assessments,
      Watchlist watchlist,
      Observation observation,
      IntPredicate isPositionUnverified) {
    this.isPositionUnverified = isPositionUnverified;
    this.assessments = assessments;
    this.watchlist = watchlist;
    this.observation = observation;
    topology = observation.getTopology();
    threshold = Hypotheses.computeThreshold(topology);
  }

  /**
   * A host that has always been slow may have had a link fault from the start, so it is a suspect.
   */
  public Findings createFindings(BitSet slowHostLinks) {
    List<Findings.Suspect> suspects = new ArrayList<>();
    List<Findings.Suspect> slowHosts = new ArrayList<>();
    List<Findings.Congestion> congestion = new ArrayList<>();
    List<Findings.SlowService> services = new ArrayList<>();
    Map<Integer, Double> floodedLinks =
        new TreeMap<>(observation.isWarmingUp() ? Map.of() : observation.scans().floodedLinks());
    floodedLinks.keySet().removeIf(observation.context().getMaintainedLinks()::containsLink);
    Set<Set<Integer>> publishedSets = new HashSet<>();
    Map<Integer, Integer> linkCountsBySwitch = new LinkedHashMap<>();
    for (Assessment assessment : observation.isWarmingUp() ? List.<Assessment>of() : assessments) {
      Candidate candidate = assessment.candidate();
      Status status = getStatus(assessment);
      int subject = assessment.findSubject();
      if (status == Status.CONGESTED) {
        floodedLinks.remove(candidate.getLink());
        congestion.add(
            new Findings.Congestion(
                topology.getLinkId(candidate.getLink()), getUtilization(candidate)));
      } else if (status == Status.EXPLAINED && assessment.hasObjection(Category.SWITCH)) {
        linkCountsBySwitch.merge(subject, 1 + countSlowSiblings(candidate, subject), Math::max);
      } else if (status == Status.EXPLAINED && assessment.hasObjection(Category.SERVICE)) {
        services.add(
            new Findings.SlowService(
                topology.getDeviceName(Siblings.getEndDevice(topology, candidate.getLink(), 0)),
                subject));
      } else if (status == Status.EXPLAINED) {
        slowHosts.add(
            new Findings.Suspect(
                List.of(topology.getLinkId(candidate.getLink())), describeStatus(assessment)));
      } else if (status == Status.SUSPECT) {
        List<Integer> links =
            assessment.evidence().findLocation().links().stream()
                .filter(link -> !watchlist.hasOpenAlarm(link))
                .limit(MAX_SET_SIZE)
                .toList();
        if (publishedSets.add(Set.copyOf(links))) {
          suspects.add(
              new Findings.Suspect(
                  links.stream().map(topology::getLinkId).toList(), describeStatus(assessment)));
        }
      }
    }
    suspects.addAll(slowHosts);
    if (!observation.isWarmingUp()) {
      slowHostLinks.stream()
          .filter(
              link ->
                  observation.baselines().getAge(link) < START_UP_SUSPECT_WINDOWS
                      && !observation.isExcluded(link)
                      && !watchlist.hasOpenAlarm(link))
          .limit(Findings.MAX_LINE_COUNT)
          .mapToObj(link -> List.of(topology.getLinkId(link)))
          .filter(links -> suspects.stream().noneMatch(suspect -> suspect.links().equals(links)))
          .toList()
          .forEach(
              links ->
                  suspects.add(
                      new Findings.Suspect(
                          links, "could be a slow host: its flows have been slow from the start")));
    }
    List<Findings.SlowSwitch> switches =
        linkCountsBySwitch.entrySet().stream()
            .map(
                entry ->
                    new Findings.SlowSwitch(
                        topology.getDeviceName(entry.getKey()), entry.getValue()))
            .toList();
    floodedLinks.forEach(
        (link, utilization) -> {
          String id = topology.getLinkId(link);
          if (utilization >= Incasts.FLOOD_UTILIZATION) {
            congestion.add(
                new Findings.Congestion(id, Rounding.roundFigure(Math.min(1, utilization))));
          } else if (!publishedSets.contains(Set.of(link)) && !watchlist.hasOpenAlarm(link)) {
            suspects.add(
                new Findings.Suspect(
                    List.of(id),
                    "could be an incast in bursts: the host receives far more flows than usual, at a mean load of "
                        + Math.round(100 * utilization)
                        + "%"));
          }
        });
    return new Findings(suspects, congestion, switches, services, listConfirmedAlarms());
  }

  private List<String> listConfirmedAlarms() {
    return watchlist.listCandidates().stream()
        .filter(candidate -> candidate.getAlarm() != null && candidate.getAlarm().isConfirmed())
        .map(candidate -> topology.getLinkId(candidate.getLink()))
        .sorted()
        .toList();
  }

  public Details createDetails(Diagnostics diagnostics) {
    // A status ranks all causes of the link, so the sort must not compute it in each comparison.
    record RankedAssessment(Assessment assessment, Status status) {}
    List<RankedAssessment> ranked =
        assessments.stream()
            .map(assessment -> new RankedAssessment(assessment, getStatus(assessment)))
            .toList();
    long raisedCount =
        ranked.stream()
            .filter(
                entry -> entry.status == Status.ALARM && entry.assessment.attribution().isPresent())
            .count();
    List<Assessment> explained =
        ranked.stream()
            .filter(
                entry ->
                    entry.status != Status.WATCHED
                        || entry.assessment.candidate().getSample() != null)
            // A link that has just got its alarm comes first, so that it is not truncated.
            .sorted(
                Comparator.comparing(RankedAssessment::status)
                    .thenComparing(entry -> entry.assessment.attribution().isEmpty()))
            .limit(Math.max(MAX_EXPLANATION_COUNT, raisedCount))
            .map(RankedAssessment::assessment)
            .toList();
    List<LinkExplanation> links =
        observation.budget().admitTasks(Stage.REPORTS, explained, Reports::estimateCost).stream()
            .map(this::explainLink)
            .map(this::markUnverifiedPosition)
            .toList();
    double maxScore =
        assessments.stream()
            .filter(
                assessment ->
                    !assessment.candidate().hasAlarm()
                        && assessment.candidate().getQuietWindowCount() == 0
                        && assessment.established().isEmpty()
                        && assessment.findObjection().isEmpty())
            .mapToDouble(assessment -> assessment.candidate().getScore())
            .max()
            .orElse(0);
    return new Details(
            links,
            Rounding.roundFigure(threshold),
            observation.isWarmingUp() ? 0 : Rounding.roundFigure(maxScore),
            diagnostics)
        .withWork(observation.budget().listWork());
  }

  private static long estimateCost(Assessment assessment) {
    return EXPLANATION_COST + (long) MEMBER_COST * assessment.evidence().members.size();
  }

  private LinkExplanation markUnverifiedPosition(LinkExplanation explanation) {
    int link = topology.findLink(explanation.link());
    return (observation.isRouted(link) && isPositionUnverified.test(link))
        ? explanation.withDrainSafety(
            false,
            "The fault may be on a parallel link: no switch reports this link's interface, and the order of next hops is not marked as verified.")
        : explanation;
  }

  private Status getStatus(Assessment assessment) {
    Candidate candidate = assessment.candidate();
    if (candidate.hasAlarm()) {
      return Status.ALARM;
    }
    if (observation.isExcluded(candidate.getLink())
        || watchlist.getMaintenanceTies().isTied(candidate.getLink())) {
      return Status.WATCHED;
    }
    if (candidate.isCongested() && candidate.isCause()) {
      return Status.CONGESTED;
    }
    if (!assessment.isAttributed()
        || (assessment.hasObjection(Category.SWITCH) && mayBeNearbyCongestion(assessment))) {
      return Status.WATCHED;
    }
    if (assessment.hasObjection(Category.SWITCH) && assessment.revision().isPresent()) {
      return Status.SUSPECT;
    }
    return Stream.of(Category.SWITCH, Category.SERVICE, Category.HOST)
            .anyMatch(assessment::hasObjection)
        ? Status.EXPLAINED
        : Status.SUSPECT;
  }

  /** Flows toward a full link are slow on all links of the switches that they pass. */
  private static boolean mayBeNearbyCongestion(Assessment assessment) {
    return assessment.listPossibleCountCauses().contains(CountCause.NEARBY_CONGESTION);
  }

  private int countSlowSiblings(Candidate candidate, int device) {
    int end = Siblings.getEndDevice(topology, candidate.getLink(), 0) == device ? 0 : 1;
    return candidate.getEpisode().getSiblings().countVotes(end).slowCount();
  }

  private static String describeStatus(Assessment assessment) {
    Candidate candidate = assessment.candidate();
    if (!candidate.hasAlarm()) {
      Location location = assessment.evidence().findLocation();
      return assessment.describeConclusion()
          + (location.isSingleLink() ? "" : "; " + location.description());
    }
    if (candidate.countQuietWindows() > 0 && assessment.attribution().isEmpty()) {
      return "the link has not proved healthy since its alarm";
    }
    return candidate.getAlarmReason().isEmpty()
        ? "the link's flows are still slow"
        : candidate.getAlarmReason();
  }

  private LinkExplanation explainLink(Assessment assessment) {
    Candidate candidate = assessment.candidate();
    int link = candidate.getLink();
    List<SampleFlow> samples =
        assessment.evidence().members.stream()
            .sorted(Comparator.comparingDouble((Member member) -> -member.responsibility))
            .map(member -> member.flow)
            .distinct()
            .limit(MAX_SAMPLE_COUNT)
            .map(flow -> describeFlow(flow.record))
            .toList();
    return new LinkExplanation(
        topology.getLinkId(link),
        getStatus(assessment),
        describeStatus(assessment),
        Rounding.roundFigure(candidate.getScore()),
        describeDirection(assessment),
        candidate.summarizeEvidence(),
        getUtilization(candidate),
        Rounding.roundFigure(observation.coverage().getSubtreeCoverage(link)),
        List.copyOf(candidate.getHistory()),
        samples,
        !candidate.hasAlarm()
            ? assessment.describeAlternatives()
            : candidate.getAlarmAlternatives());
  }

  /**
   * Returns the direction of the load, if there is one: an incast's own flows are a peer group
   * without outliers, so its slow flows are those whose ACKs meet it. On a host link, slow flows in
   * both directions can also be one direction's data and ACKs.
   */
  private String describeDirection(Assessment assessment) {
    Candidate candidate = assessment.candidate();
    Optional<Integer> measured = findMeasuredDirection(assessment);
    boolean isUpward = hasExcessLoad(candidate, 2 * candidate.getLink());
    boolean isDownward = hasExcessLoad(candidate, 2 * candidate.getLink() + 1);
    if (candidate.hasAlarm()
        || measured.isPresent()
        || !(isUpward || isDownward || candidate.isCongested())) {
      // Without slow flows, the best pattern is arbitrary.
      boolean usesPattern =
          measured.isEmpty() || candidate.getScore() >= Hypotheses.computeSuspectScore(topology);
      IntPredicate isImpaired =
          direction ->
              measured.equals(Optional.of(direction))
                  || (usesPattern && Hypotheses.hasDirection(candidate.getPattern(), direction));
      isUpward = isImpaired.test(0);
      isDownward = isImpaired.test(1);
    } else if (!isUpward && !isDownward) {
      return "unknown";
    }
    int directedLink = 2 * candidate.getLink() + (isUpward ? 0 : 1);
    return isUpward && isDownward
        ? "both"
        : topology.getDeviceName(topology.getSourceDevice(directedLink))
            + " -> "
            + topology.getDeviceName(topology.getTargetDevice(directedLink));
  }

  /** Returns the direction of the switches' counts that the explanation gives as its reason. */
  private static Optional<Integer> findMeasuredDirection(Assessment assessment) {
    OpenAlarm alarm = assessment.candidate().getAlarm();
    return alarm != null
        ? alarm.findMeasuredDirection()
        : assessment.revision().flatMap(Conclusion::measurement).map(Measurement::direction);
  }

  private boolean hasExcessLoad(Candidate candidate, int directedLink) {
    return Incasts.isFlooded(directedLink, observation.getUtilization(directedLink), observation)
        || (candidate.isCongested()
            && observation.getUtilization(directedLink) >= Incasts.FLOOD_UTILIZATION);
  }

  private SampleFlow describeFlow(OutlierFlow record) {
    return new SampleFlow(
        topology.getDeviceName(record.sourceHost()),
        topology.getDeviceName(record.destinationHost()),
        record.ports() >>> Short.SIZE,
        record.ports() & 0xffff,
        (long) record.octets(),
        Rounding.roundFigure(record.durationMs()),
        record.level(),
        listLinks(record, 0),
        listLinks(record, 1));
  }

  private List<String> listLinks(OutlierFlow record, int role) {
    return IntStream.range(0, record.hops().length)
        .filter(index -> record.isCertain(index) && (record.hops()[index] >> 1 & 1) == role)
        .mapToObj(index -> topology.getLinkId(record.hops()[index] >> 2))
        .toList();
  }

  private double getUtilization(Candidate candidate) {
    return Rounding.roundFigure(
        candidate.isCongested()
            ? candidate.getPeakUtilization()
            : observation.getHigherUtilization(candidate.getLink()));
  }
}
