package io.waveline.detector;

import io.waveline.common.Windows;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.localization.MaintenanceTies;
import io.waveline.detector.localization.Positions;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.sensitivity.LinkRotation;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics.RecordCounts;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links that cannot raise an alarm in a complete window. One window has too few records
 * to measure a link's rate, so its baseline stands for it, unless this window's records have all
 * but vanished from the link or from its group: the host links, or the uplinks, of one switch. Each
 * direction is judged by itself, and stays in {@link StoppedLinks} until its records return.
 *
 * <p>While a link has its usual records, they are tested again only when {@link LinkRotation} makes
 * it due.
 */
final class LinkClassifier {
  /** Fewer scorable records than this cannot reach the alarm threshold within a minute. */
  static final double MIN_RECORDS_PER_MINUTE = 10;

  private static final double WINDOWS_PER_MINUTE = 60_000.0 / Windows.LENGTH_MS;
  private static final int MAX_EXAMPLE_COUNT = 20;

  /** A Poisson count is below a tenth of its mean with a probability of at most exp(-0.67 mean). */
  private static final double STOP_EVIDENCE_PER_RECORD = 0.67;

  /** The chance that any link of a healthy fabric appears stopped in a window. */
  private static final double FALSE_STOP_PROBABILITY = 0.05;

  private static final double STOPPED_SHARE = 0.1;

  /** A smaller share of unusable records does not explain why links lack records. */
  private static final double MIN_EXPLAINING_SHARE = 0.05;

  private static final int MIN_LINKS_PER_TASK = 1 << 12;

  private record ClassifiedRange(StoppedLinks stopped, Map<Cause, BitSet> linksByCause) {}

  /**
   * @param unusualLinks those that lack most of their records in a direction, or are unobserved
   */
  private record WindowSums(
      float[] expectedByGroup, float[] observedByGroup, BitSet unusualLinks) {}

  private final WindowContext context;
  private final LinkRotation rotation;
  private final BitSet unusualLinks;
  private final Topology topology;
  private final Observation observation;
  private final RecordCounts records;
  private final BitSet distrustedSwitches;
  private final Positions positions;
  private final IntPredicate showsLoss;
  private final MaintenanceTies maintenanceTies;
  private final BitSet stoppedLinks;
  private final BitSet busyLinks;
  private final Int2DoubleMap missingCounts;
  private final SilentLinks silentLinks;
  private final IdleCables idleCables;

  /** The links with an open alarm or advisory. */
  private final BitSet impairedLinks = new BitSet();

  /** The devices with a masked link, whose other links have many records without a score. */
  private final BitSet maskedDevices = new BitSet();

  // By direction of the link of the latest loadCounts.
  private final float[] observedCounts = new float[2];
  private final float[] meanCounts = new float[2];

  private final float[] expectedByGroup;
  private final float[] observedByGroup;
  private final double minExpectedCount;
  private final @Nullable Cause dominantCause;
  private final Cause stoppedCause;

  /** Classifies a range of the links, whose state is {@code stopped}, on one thread. */
  private LinkClassifier(
      Observation observation,
      RecordCounts records,
      DetectorState state,
      Positions positions,
      IntPredicate showsLoss,
      StoppedLinks stopped,
      WindowSums sums) {
    this.observation = observation;
    this.records = records;
    this.positions = positions;
    this.showsLoss = showsLoss;
    maintenanceTies = state.watchlist().getMaintenanceTies();
    distrustedSwitches = state.exports().findDistrustedSwitches();
    state.watchlist().ports.findContradictedSwitches().keySet().forEach(distrustedSwitches::set);
    stoppedLinks = stopped.directedLinks();
    busyLinks = stopped.busyLinks();
    missingCounts = stopped.missingCounts();
    silentLinks = stopped.silentLinks();
    idleCables = state.idleCables();
    context = observation.context();
    topology = context.topology();
    state.watchlist().listOpenAlarms().alarms().forEach(alarm -> impairedLinks.set(alarm.link()));
    state.watchlist().advisories.listLeadingLinks(topology).forEach(impairedLinks::set);
    observation.maskedLinks().stream()
        .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
        .map(topology::getSourceDevice)
        .forEach(maskedDevices::set);
    expectedByGroup = sums.expectedByGroup;
    observedByGroup = sums.observedByGroup;
    unusualLinks = sums.unusualLinks;
    rotation = state.rotation();
    minExpectedCount =
        computeMinExpectedCount(topology.getDirectedLinkCount())
            * observation.counts().getTraceStride();
    dominantCause = findUnusableCause(0.5);
    stoppedCause =
        Objects.requireNonNullElse(findUnusableCause(MIN_EXPLAINING_SHARE), Cause.STOPPED_RECORDS);
  }

  /**
   * Updates the stopped links of {@code state}. {@code observation} is null for a window that is
   * not analyzed.
   */
  static UnmonitoredLinks classifyLinks(
      Topology topology,
      boolean hasRecords,
      @Nullable Observation observation,
      RecordCounts records,
      DetectorState state,
      Positions positions,
      IntPredicate showsLoss) {
    if (topology.getHostCount() == 0) {
      return UnmonitoredLinks.ofAll(topology.getLinkCount(), Cause.NO_HOSTS);
    }
    if (observation == null || !observation.coverage().isComplete()) {
      return UnmonitoredLinks.ofAll(
          topology.getLinkCount(), hasRecords ? Cause.INCOMPLETE_WINDOW : Cause.NO_RECORDS);
    }
    int groupCount = 4 * topology.getSwitchCount();
    WindowSums sums = new WindowSums(new float[groupCount], new float[groupCount], new BitSet());
    Function<StoppedLinks, LinkClassifier> createClassifier =
        stopped ->
            new LinkClassifier(observation, records, state, positions, showsLoss, stopped, sums);
    createClassifier.apply(state.stopped()).sumGroups();
    Parallelism parallelism = observation.parallelism();
    List<ClassifiedRange> ranges =
        parallelism.mapRanges(
            topology.getLinkCount(),
            Math.max(
                MIN_LINKS_PER_TASK,
                Math.ceilDiv(topology.getLinkCount(), parallelism.threadCount())),
            (firstLink, endLink) -> {
              StoppedLinks stopped = state.stopped().copyRange(firstLink, endLink);
              return new ClassifiedRange(
                  stopped, createClassifier.apply(stopped).findCauses(firstLink, endLink));
            });
    state.stopped().replaceAll(ranges.stream().map(ClassifiedRange::stopped).toList());
    return groupLinks(topology, ranges);
  }

  /** Returns the least mean count from which one window can show that records have stopped. */
  static double computeMinExpectedCount(int directedLinkCount) {
    return StrictMath.log(directedLinkCount / FALSE_STOP_PROBABILITY) / STOP_EVIDENCE_PER_RECORD;
  }

  static double getRecordsPerMinute(LinkBaselines baselines, int link) {
    return (baselines.getMeanExposure(2 * link, Severity.MILD)
            + baselines.getMeanExposure(2 * link + 1, Severity.MILD))
        * WINDOWS_PER_MINUTE;
  }

  private void sumGroups() {
    unusualLinks.or(impairedLinks);
    for (int link = 0; link < topology.getLinkCount(); link++) {
      loadCounts(link);
      // The flows of a drained link move to the others of its group.
      int group = getGroup(2 * link);
      boolean isUnobserved = observation.isUnobserved(link);
      for (int direction = 0; direction < 2; direction++) {
        expectedByGroup[group + direction] += isUnobserved ? 0 : meanCounts[direction];
        observedByGroup[group + direction] += observedCounts[direction];
        if (isUnobserved || observedCounts[direction] <= STOPPED_SHARE * meanCounts[direction]) {
          unusualLinks.set(link);
        }
      }
    }
  }

  private Map<Cause, BitSet> findCauses(int firstLink, int endLink) {
    Map<Cause, BitSet> linksByCause = new EnumMap<>(Cause.class);
    int group = -1;
    boolean isGroupUsual = false;
    for (int link = firstLink; link < endLink; link++) {
      if (getGroup(2 * link) != group) {
        group = getGroup(2 * link);
        isGroupUsual = isGroupUsual(link);
      }
      boolean isUsual = isGroupUsual && !unusualLinks.get(link);
      Cause cause;
      if (isUsual && rotation.isSteady(link)) {
        cause = findCauseWithUsualRecords(link);
      } else {
        cause = findCause(link);
        rotation.setSteady(link, isUsual && cause == findCauseWithUsualRecords(link));
      }

      if ((cause == Cause.STOPPED_RECORDS || cause == Cause.ONE_DIRECTION) && isStandby(link)) {
        cause =
            getObservedCount(2 * link) + getObservedCount(2 * link + 1) > 0
                ? null
                : Cause.UNROUTED_LINKS;
      }
      if (cause == null && idleCables.isIdle(link)) {
        cause = Cause.UNCOVERED_LINKS;
      }
      if (maintenanceTies.isTied(link)) {
        cause = Cause.MAINTENANCE;
      }
      if (cause != null) {
        linksByCause.computeIfAbsent(cause, _ -> new BitSet()).set(link);
      }
    }
    return linksByCause;
  }

  /** Returns whether this window gives no cause to the whole group of {@code link}. */
  private boolean isGroupUsual(int link) {
    int group = getGroup(2 * link);
    return !observation.isWarmingUp()
        && records.scored() > 0
        && observation.coverage().isCovered(link)
        && !distrustedSwitches.get(topology.getSourceDevice(2 * link))
        && !hasStopped(observedByGroup[group], expectedByGroup[group])
        && !hasStopped(observedByGroup[group + 1], expectedByGroup[group + 1]);
  }

  private static UnmonitoredLinks groupLinks(Topology topology, List<ClassifiedRange> ranges) {
    Map<Cause, BitSet> linksByCause = new EnumMap<>(Cause.class);
    for (ClassifiedRange range : ranges) {
      range.linksByCause.forEach(
          (cause, links) -> linksByCause.computeIfAbsent(cause, _ -> new BitSet()).or(links));
    }
    List<UnmonitoredLinks.Group> groups = new ArrayList<>();
    linksByCause.forEach(
        (cause, links) ->
            groups.add(
                new UnmonitoredLinks.Group(
                    cause,
                    links.cardinality(),
                    links.stream()
                        .limit(MAX_EXAMPLE_COUNT)
                        .mapToObj(topology::getLinkId)
                        .toList())));
    BitSet allLinks = new BitSet();
    linksByCause.values().forEach(allLinks::or);
    return new UnmonitoredLinks(topology.getLinkCount(), groups, LinkSet.encodeLinks(allLinks));
  }

  private @Nullable Cause findCause(int link) {
    if (observation.isUnobserved(link)) {
      return context.getMaintainedLinks().containsLink(link)
          ? Cause.MAINTENANCE
          : Cause.UNKNOWN_ROUTES;
    }
    loadCounts(link);
    float observedCount = getObservedCount(2 * link) + getObservedCount(2 * link + 1);
    // A sample of the traces can miss all records of a link between switches.
    boolean isSampled = !topology.isHostLink(link) && observation.counts().getTraceStride() > 1;
    silentLinks.addWindow(link, context.startMs(), observedCount > 0 || isSampled);
    if (observedCount == 0 && isUnrouted(link)) {
      return stoppedCause == Cause.UNTRACEABLE ? Cause.UNTRACEABLE : Cause.UNROUTED_LINKS;
    }
    if (observation.isWarmingUp() || records.scored() == 0) {
      return Objects.requireNonNullElse(
          dominantCause, observation.isWarmingUp() ? Cause.WARM_UP : Cause.SCORABLE_RECORDS);
    }
    if (!observation.coverage().isCovered(link)) {
      return Cause.LOCAL_COVERAGE;
    }

    updateStopped(2 * link);
    updateStopped(2 * link + 1);
    // An impairment that lets few flows start is no defect of the export.
    if (impairedLinks.get(link)
        && topology.isHostLink(link)
        && isExported(2 * link)
        && isExported(2 * link + 1)) {
      return null;
    }
    if (stoppedLinks.get(2 * link)
        || stoppedLinks.get(2 * link + 1)
        || hasStopped(observedCount, getMeanCount(2 * link) + getMeanCount(2 * link + 1))) {
      return hasOnlyExcludedFlows(link) ? Cause.MAINTENANCE : stoppedCause;
    }
    if (!topology.isHostLink(link) && distrustedSwitches.get(topology.getSourceDevice(2 * link))) {
      return Cause.CONTRADICTIONS;
    }
    if (getRecordsPerMinute(observation.baselines(), link) < MIN_RECORDS_PER_MINUTE
        && !showsLoss.test(link)) {
      // Records that were never usable leave the whole group without any.
      return stoppedCause != Cause.STOPPED_RECORDS
              && observedByGroup[getGroup(2 * link)] + observedByGroup[getGroup(2 * link + 1)] == 0
          ? stoppedCause
          : Objects.requireNonNullElse(dominantCause, Cause.UNCOVERED_LINKS);
    }
    if (lacksRecords(2 * link) || lacksRecords(2 * link + 1)) {
      return Cause.ONE_DIRECTION;
    }
    if (silentLinks.isSilent(link)) {
      // Its baseline would take minutes to fall below the limit.
      return Cause.UNCOVERED_LINKS;
    }
    return findCauseWithUsualRecords(link);
  }

  private boolean isUnrouted(int link) {
    return !context.routing().isRoutedEitherWay(link) || context.routing().isDrained(link);
  }

  private @Nullable Cause findCauseWithUsualRecords(int link) {
    if (!showsLoss.test(link)) {
      return Cause.UNDETECTABLE_LOSS;
    }
    return positions.isIndistinguishable(link) ? Cause.LINK_SETS : null;
  }

  /** Returns whether hosts may have chosen other links, which have records in both directions. */
  private boolean isStandby(int link) {
    return topology.hasMultihomedHosts()
        && topology.getTier(topology.getSourceDevice(2 * link)) <= 1
        && ParallelLinks.hasSet(topology, link)
        && IntStream.of(2 * link, 2 * link + 1)
            .allMatch(
                own ->
                    IntStream.of(ParallelLinks.of(topology).getSet(own))
                        .anyMatch(parallel -> isParallelInUse(link, parallel)));
  }

  /** Restores the loaded counts of {@code link}. Reads no state that another range updates. */
  private boolean isParallelInUse(int link, int directedParallel) {
    loadCounts(directedParallel >> 1);
    int group = getGroup(directedParallel);
    boolean isInUse =
        getObservedCount(directedParallel) > 0
            || (getMeanCount(directedParallel) > 0
                && !lacksRecords(directedParallel)
                && !hasStopped(observedByGroup[group], expectedByGroup[group]));
    loadCounts(link);
    return isInUse;
  }

  /** Flows that cross a link in maintenance leave only their load on the other links. */
  private boolean hasOnlyExcludedFlows(int link) {
    return stoppedCause == Cause.STOPPED_RECORDS
        && !context.getMaintainedLinks().isEmpty()
        && IntStream.of(2 * link, 2 * link + 1)
            .allMatch(
                directedLink ->
                    observation.getUtilization(directedLink)
                        > STOPPED_SHARE
                            * observation.capacities().getUsualUtilization(directedLink));
  }

  private boolean isExported(int directedLink) {
    int group = getGroup(directedLink);
    return getObservedCount(directedLink) > 0
        && !hasStopped(observedByGroup[group], expectedByGroup[group]);
  }

  private void updateStopped(int directedLink) {
    float observedCount = getObservedCount(directedLink);
    float meanCount = getMeanCount(directedLink);
    int group = getGroup(directedLink);
    boolean isCovered = 2 * meanCount * WINDOWS_PER_MINUTE >= MIN_RECORDS_PER_MINUTE;
    // A route change can move all flows of a core link to the others of its group.
    if ((topology.isHostLink(directedLink >> 1) && hasStopped(observedCount, meanCount))
        || hasStopped(observedByGroup[group], expectedByGroup[group])) {
      if (isCovered) {
        stoppedLinks.set(directedLink);
      }
    } else if (observedCount >= (isCovered ? meanCount / 2 : minExpectedCount)) {
      stoppedLinks.clear(directedLink);
    }
    updateFaded(directedLink, isCovered);
  }

  /** A baseline follows fading records until no single window can show that they have stopped. */
  private void updateFaded(int directedLink, boolean isCovered) {
    float meanCount = getMeanCount(directedLink);
    if (meanCount >= minExpectedCount) {
      busyLinks.set(directedLink);
    }
    if (!busyLinks.get(directedLink)) {
      return;
    }
    double missingCount = missingCounts.remove(directedLink) + meanCount;
    float observedCount =
        topology.isHostLink(directedLink >> 1)
            ? getObservedCount(directedLink)
            : observedByGroup[getGroup(directedLink)];
    if (observedCount > 0 || stoppedLinks.get(directedLink)) {
      return;
    }
    if (!isCovered || missingCount >= minExpectedCount) {
      stoppedLinks.set(directedLink);
    } else {
      missingCounts.put(directedLink, missingCount);
    }
  }

  /** Returns whether a direction has lost its records, or has few and the opposite one far more. */
  private boolean lacksRecords(int directedLink) {
    float meanCount = getMeanCount(directedLink);
    float oppositeCount = getMeanCount(directedLink ^ 1);
    if (hasStopped(getObservedCount(directedLink), meanCount)) {
      return true;
    }
    return 2 * meanCount * WINDOWS_PER_MINUTE < MIN_RECORDS_PER_MINUTE
        && meanCount < STOPPED_SHARE * oppositeCount
        && oppositeCount * observation.baselines().getAge(directedLink >> 1) >= minExpectedCount;
  }

  private boolean hasStopped(float observedCount, float expectedCount) {
    return expectedCount >= minExpectedCount
        && observedCount < Math.min(STOPPED_SHARE * expectedCount, minExpectedCount);
  }

  private @Nullable Cause findUnusableCause(double minShare) {
    long largestCount =
        Math.max(records.unknownHost(), Math.max(records.untraceable(), records.ambiguous()));
    long totalCount = records.scored() + records.unscorable() + records.unknownHost();
    if ((double) largestCount <= minShare * (double) totalCount) {
      return null;
    }
    if (largestCount == records.untraceable()) {
      return Cause.UNTRACEABLE;
    }
    if (largestCount == records.unknownHost()) {
      return Cause.UNKNOWN_HOSTS;
    }
    return observation.unknownRoutes().hasRecentSpan() ? Cause.UNKNOWN_ROUTES : Cause.AMBIGUOUS;
  }

  private int getGroup(int directedLink) {
    int link = directedLink >> 1;
    int upwardGroup =
        topology.isHostLink(link)
            ? 4 * topology.getTargetDevice(2 * link)
            : 4 * topology.getSourceDevice(2 * link) + 2;
    return upwardGroup + (directedLink & 1);
  }

  private void loadCounts(int link) {
    boolean isNearMask =
        maskedDevices.get(topology.getSourceDevice(2 * link))
            || maskedDevices.get(topology.getTargetDevice(2 * link));
    for (int direction = 0; direction < 2; direction++) {
      observedCounts[direction] =
          observation
              .counts()
              .getExposure(link, direction, isNearMask ? Severity.STALLED : Severity.MILD);
      meanCounts[direction] =
          observation.baselines().getMeanExposure(2 * link + direction, Severity.MILD);
    }
  }

  private float getObservedCount(int directedLink) {
    return observedCounts[directedLink & 1];
  }

  private float getMeanCount(int directedLink) {
    return meanCounts[directedLink & 1];
  }
}
