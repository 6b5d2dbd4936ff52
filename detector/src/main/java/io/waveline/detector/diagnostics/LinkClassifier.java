package io.waveline.detector.diagnostics;

import io.waveline.common.Windows;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links of one pod that cannot raise an alarm in a complete window. One window has too
 * few records to measure a link's rate, so its baseline stands for it, unless this window's records
 * have all but vanished from the link or from its group: the host links, or the uplinks, of one
 * switch. Each direction is judged by itself, and stays in {@link StoppedLinks} until its records
 * return.
 *
 * <p>While a link has its usual records, they are tested again only when {@link LinkRotation} makes
 * it due.
 */
public final class LinkClassifier {
  /** Fewer scorable records than this cannot reach the alarm threshold within a minute. */
  static final double MIN_RECORDS_PER_MINUTE = 10;

  private static final double WINDOWS_PER_MINUTE = 60_000.0 / Windows.LENGTH_MS;

  /** A Poisson count is below a tenth of its mean with a probability of at most exp(-0.67 mean). */
  private static final double STOP_EVIDENCE_PER_RECORD = 0.67;

  /** The chance that any link of a healthy fabric appears stopped in a window. */
  private static final double FALSE_STOP_PROBABILITY = 0.05;

  private static final double STOPPED_SHARE = 0.1;

  /** Host links or uplinks, in either direction. */
  private static final int GROUPS_PER_SWITCH = 4;

  private final LinkView view;
  private final WindowContext context;
  private final Topology topology;
  private final RangeIndex links;
  private final boolean isWarmingUp;
  private final DiagnosticsRequest.Fabric fabric;
  private final BitSet unobservedLinks;
  private final BitSet impairedLinks;

  // The pod's state, by slot.
  private final LinkRotation rotation;
  private final BitSet stoppedLinks;
  private final BitSet busyLinks;
  private final Int2DoubleMap missingCounts;
  private final SilentLinks silentLinks;

  /** By slot: those that lack most of their records in a direction, or are unobserved. */
  private final BitSet deviatingSlots = new BitSet();

  // By direction of the link of the latest loadCounts.
  private final float[] observedCounts = new float[2];
  private final float[] meanCounts = new float[2];

  /** By slot: the group of direction 0, which that of direction 1 follows. */
  private final int[] groups;

  private final float[] expectedByGroup;
  private final float[] observedByGroup;
  private final double minExpectedCount;
  private final @Nullable Cause dominantCause;
  private final Cause stoppedCause;

  LinkClassifier(
      LinkView view,
      PodDiagnostics pod,
      boolean isWarmingUp,
      DiagnosticsRequest.Window window,
      DiagnosticsRequest.Fabric fabric) {
    this.view = view;
    this.isWarmingUp = isWarmingUp;
    this.fabric = fabric;
    context = view.context();
    topology = context.topology();
    links = pod.links();
    unobservedLinks = window.unobservedLinks();
    impairedLinks = window.impairedLinks();
    rotation = pod.rotation();
    stoppedLinks = pod.stopped().directedLinks();
    busyLinks = pod.stopped().busyLinks();
    missingCounts = pod.stopped().missingCounts();
    silentLinks = pod.stopped().silentLinks();
    groups = new int[links.getLinkCount()];
    expectedByGroup = new float[GROUPS_PER_SWITCH * numberGroups()];
    observedByGroup = new float[expectedByGroup.length];
    minExpectedCount =
        computeMinExpectedCount(topology.getDirectedLinkCount()) * view.counts().getTraceStride();
    dominantCause = fabric.dominantCause();
    stoppedCause = fabric.stoppedCause();
  }

  /** Fills {@link #groups}, and returns the number of their switches. */
  private int numberGroups() {
    Int2IntMap indexesBySwitch = new Int2IntOpenHashMap();
    int device = Topology.NONE;
    int switchIndex = 0;
    for (int slot = 0; slot < groups.length; slot++) {
      int link = links.getLink(slot);
      if (getLowerSwitch(link) != device) {
        device = getLowerSwitch(link);
        switchIndex = indexesBySwitch.computeIfAbsent(device, _ -> indexesBySwitch.size());
      }
      groups[slot] = GROUPS_PER_SWITCH * switchIndex + (topology.isHostLink(link) ? 0 : 2);
    }
    return indexesBySwitch.size();
  }

  private int getLowerSwitch(int link) {
    return topology.isHostLink(link)
        ? topology.getTargetDevice(2 * link)
        : topology.getSourceDevice(2 * link);
  }

  /** Returns the least mean count from which one window can show that records have stopped. */
  public static double computeMinExpectedCount(int directedLinkCount) {
    return StrictMath.log(directedLinkCount / FALSE_STOP_PROBABILITY) / STOP_EVIDENCE_PER_RECORD;
  }

  static double getRecordsPerMinute(LinkBaselines baselines, int link) {
    return (baselines.getMeanExposure(2 * link, Severity.MILD)
            + baselines.getMeanExposure(2 * link + 1, Severity.MILD))
        * WINDOWS_PER_MINUTE;
  }

  /** Updates the pod's stopped links, and adds each link with a cause to {@code reply}. */
  void classifyLinks(DiagnosticsReply reply) {
    sumGroups();
    int group = -1;
    boolean isGroupAtBaseline = false;
    for (int slot = 0; slot < groups.length; slot++) {
      int link = links.getLink(slot);
      if (groups[slot] != group) {
        group = groups[slot];
        isGroupAtBaseline = isGroupAtBaseline(link);
      }
      boolean isAtBaseline = isGroupAtBaseline && !deviatingSlots.get(slot);
      Cause cause;
      if (isAtBaseline && rotation.isSteady(slot)) {
        cause = findCauseAtBaseline(link);
      } else {
        cause = findCause(link);
        rotation.setSteady(slot, isAtBaseline && cause == findCauseAtBaseline(link));
      }
      if ((cause == Cause.STOPPED_RECORDS || cause == Cause.ONE_DIRECTION) && isStandby(link)) {
        cause =
            getObservedCount(2 * link) + getObservedCount(2 * link + 1) > 0
                ? null
                : Cause.UNROUTED_LINKS;
      }
      if (cause != null) {
        reply.getLinks(cause).set(link);
      }
    }
  }

  private void sumGroups() {
    for (int slot = 0; slot < groups.length; slot++) {
      int link = links.getLink(slot);
      loadCounts(link);
      // The flows of a drained link move to the others of its group.
      boolean isUnobserved = unobservedLinks.get(link);
      for (int direction = 0; direction < 2; direction++) {
        expectedByGroup[groups[slot] + direction] += isUnobserved ? 0 : meanCounts[direction];
        observedByGroup[groups[slot] + direction] += observedCounts[direction];
        if (isUnobserved
            || impairedLinks.get(link)
            || observedCounts[direction] <= STOPPED_SHARE * meanCounts[direction]) {
          deviatingSlots.set(slot);
        }
      }
    }
  }

  /** Returns whether this window gives no cause to the whole group of {@code link}. */
  private boolean isGroupAtBaseline(int link) {
    int group = getGroup(2 * link);
    return !isWarmingUp
        && fabric.hasScoredRecords()
        && isCovered(link)
        && !fabric.distrustedSwitches().get(topology.getSourceDevice(2 * link))
        && !hasStopped(observedByGroup[group], expectedByGroup[group])
        && !hasStopped(observedByGroup[group + 1], expectedByGroup[group + 1]);
  }

  private boolean isCovered(int link) {
    return !fabric.uncoveredSwitches().get(getLowerSwitch(link));
  }

  private boolean showsLoss(int link) {
    return !isWarmingUp && rotation.isMonitored(links.getSlot(link));
  }

  /** Returns the index of {@code directedLink} in {@link StoppedLinks}. */
  private int getDirectedSlot(int directedLink) {
    return 2 * links.getSlot(directedLink >> 1) + (directedLink & 1);
  }

  private @Nullable Cause findCause(int link) {
    if (unobservedLinks.get(link)) {
      return context.getMaintainedLinks().containsLink(link)
          ? Cause.MAINTENANCE
          : Cause.UNKNOWN_ROUTES;
    }
    loadCounts(link);
    float observedCount = getObservedCount(2 * link) + getObservedCount(2 * link + 1);
    // A sample of the traces can miss all records of a link between switches.
    boolean isSampled = !topology.isHostLink(link) && view.counts().getTraceStride() > 1;
    silentLinks.addWindow(links.getSlot(link), context.startMs(), observedCount > 0 || isSampled);
    if (observedCount == 0 && isUnrouted(link)) {
      return stoppedCause == Cause.UNTRACEABLE ? Cause.UNTRACEABLE : Cause.UNROUTED_LINKS;
    }
    if (isWarmingUp || !fabric.hasScoredRecords()) {
      return Objects.requireNonNullElse(
          dominantCause, isWarmingUp ? Cause.WARM_UP : Cause.SCORABLE_RECORDS);
    }
    if (!isCovered(link)) {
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
    if (stoppedLinks.get(getDirectedSlot(2 * link))
        || stoppedLinks.get(getDirectedSlot(2 * link + 1))
        || hasStopped(observedCount, getMeanCount(2 * link) + getMeanCount(2 * link + 1))) {
      return hasOnlyExcludedFlows(link) ? Cause.MAINTENANCE : stoppedCause;
    }
    if (!topology.isHostLink(link)
        && fabric.distrustedSwitches().get(topology.getSourceDevice(2 * link))) {
      return Cause.CONTRADICTIONS;
    }
    if (getRecordsPerMinute(view.baselines(), link) < MIN_RECORDS_PER_MINUTE && !showsLoss(link)) {
      // Records that were never usable leave the whole group without any.
      return stoppedCause != Cause.STOPPED_RECORDS
              && observedByGroup[getGroup(2 * link)] + observedByGroup[getGroup(2 * link + 1)] == 0
          ? stoppedCause
          : Objects.requireNonNullElse(dominantCause, Cause.UNCOVERED_LINKS);
    }
    if (lacksRecords(2 * link) || lacksRecords(2 * link + 1)) {
      return Cause.ONE_DIRECTION;
    }
    if (silentLinks.isSilent(links.getSlot(link))) {
      // Its baseline would take minutes to fall below the limit.
      return Cause.UNCOVERED_LINKS;
    }
    return findCauseAtBaseline(link);
  }

  private boolean isUnrouted(int link) {
    return !context.routing().isRoutedEitherWay(link) || context.routing().isDrained(link);
  }

  private @Nullable Cause findCauseAtBaseline(int link) {
    if (!showsLoss(link)) {
      return Cause.UNDETECTABLE_LOSS;
    }
    return fabric.interfaces().isIndistinguishable(topology, link) ? Cause.LINK_SETS : null;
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
                        .filter(parallel -> links.containsLink(parallel >> 1))
                        .anyMatch(parallel -> isParallelInUse(link, parallel)));
  }

  /** Restores the loaded counts of {@code link}. */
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
                    view.getUtilization(directedLink)
                        > STOPPED_SHARE * view.capacities().getUsualUtilization(directedLink));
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
        stoppedLinks.set(getDirectedSlot(directedLink));
      }
    } else if (observedCount >= (isCovered ? meanCount / 2 : minExpectedCount)) {
      stoppedLinks.clear(getDirectedSlot(directedLink));
    }
    updateFaded(directedLink, isCovered);
  }

  /** A baseline follows fading records until no single window can show that they have stopped. */
  private void updateFaded(int directedLink, boolean isCovered) {
    float meanCount = getMeanCount(directedLink);
    if (meanCount >= minExpectedCount) {
      busyLinks.set(getDirectedSlot(directedLink));
    }
    if (!busyLinks.get(getDirectedSlot(directedLink))) {
      return;
    }
    double missingCount = missingCounts.remove(getDirectedSlot(directedLink)) + meanCount;
    float observedCount =
        topology.isHostLink(directedLink >> 1)
            ? getObservedCount(directedLink)
            : observedByGroup[getGroup(directedLink)];
    if (observedCount > 0 || stoppedLinks.get(getDirectedSlot(directedLink))) {
      return;
    }
    if (!isCovered || missingCount >= minExpectedCount) {
      stoppedLinks.set(getDirectedSlot(directedLink));
    } else {
      missingCounts.put(getDirectedSlot(directedLink), missingCount);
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
        && oppositeCount * view.baselines().getAge(directedLink >> 1) >= minExpectedCount;
  }

  private boolean hasStopped(float observedCount, float expectedCount) {
    return expectedCount >= minExpectedCount
        && observedCount < Math.min(STOPPED_SHARE * expectedCount, minExpectedCount);
  }

  private int getGroup(int directedLink) {
    return groups[links.getSlot(directedLink >> 1)] + (directedLink & 1);
  }

  private void loadCounts(int link) {
    boolean isNearMask =
        fabric.maskedDevices().get(topology.getSourceDevice(2 * link))
            || fabric.maskedDevices().get(topology.getTargetDevice(2 * link));
    for (int direction = 0; direction < 2; direction++) {
      observedCounts[direction] =
          view.counts().getExposure(link, direction, isNearMask ? Severity.STALLED : Severity.MILD);
      meanCounts[direction] = view.baselines().getMeanExposure(2 * link + direction, Severity.MILD);
    }
  }

  private float getObservedCount(int directedLink) {
    return observedCounts[directedLink & 1];
  }

  private float getMeanCount(int directedLink) {
    return meanCounts[directedLink & 1];
  }
}
