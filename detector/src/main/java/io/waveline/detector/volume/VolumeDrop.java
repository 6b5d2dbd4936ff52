package io.waveline.detector.volume;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.baseline.LinkScans;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Rounding;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The counts of a directed link since most of its packet-sampled records disappeared.
 *
 * @param usualCount the records of a window before the onset
 * @param usualProbeCount the {@link RouteProbes} that crossed the link before the onset; {@link
 *     #UNMEASURED} at first, and 0 if it cannot be known
 * @param isRerouted whether routes, or a long gap in the records, may account for the drop
 * @param selectiveWindowCount the windows in which the parallel links kept their connections, and
 *     this one lost both those whose data and those whose ACKs the hashes assign to it
 * @param attemptWindowCount the windows with a sampled connection attempt
 * @param missingCount the records that are missing since the onset
 */
public record VolumeDrop(
    long onsetMs,
    float usualCount,
    float usualProbeCount,
    boolean isRerouted,
    int selectiveWindowCount,
    int attemptWindowCount,
    float recordCount,
    float missingCount,
    float attemptCount,
    float expectedAttemptCount) {

  /** A direction has dropped below this share of its usual records, and recovered at twice it. */
  private static final double DROPPED_SHARE = 0.2;

  /** With fewer traced records in a usual window, a drop is too often chance. */
  private static final double MIN_USUAL_COUNT = 15;

  /** Under packet sampling, at least this share of the records has one packet and so no score. */
  private static final double MIN_UNSCORED_SHARE = 0.25;

  /** The evidence, in nats, that the remaining records have more attempts than usual ones. */
  private static final double MIN_ATTEMPT_EVIDENCE = 10;

  /** Traffic is uneven, so routes may explain a drop if they keep less of the probes. */
  private static final double MIN_ROUTED_SHARE = 0.95;

  /** Either sign of a blackhole must show in this many windows. */
  private static final int MIN_WINDOW_COUNT = 3;

  /** Bounds the work of {@link #hasUsualRoutes}. An older drop is not published. */
  private static final int MAX_PROBE_STEP_COUNT = 10;

  private static final float UNMEASURED = -1;

  /** Returns the directed links of a partition that have lost most of their records. */
  public static IntStream findDroppedLinks(LinkView view) {
    return LinkScans.findDrops(view.baselines(), view.counts(), DROPPED_SHARE, MIN_USUAL_COUNT / 2)
        .filter(link -> hasDropped(link, view));
  }

  private static boolean hasDropped(int directedLink, LinkView view) {
    float usualCount = getUsualCount(directedLink, view);
    // A link in series with one that just has enough records may have slightly fewer.
    return usualCount >= getMinUsualCount(directedLink, view) / 2
        && countRecords(directedLink, 0, view) < DROPPED_SHARE * usualCount
        && view.baselines().getMeanExposure(directedLink, Severity.MILD)
            <= (1 - MIN_UNSCORED_SHARE) * usualCount;
  }

  static VolumeDrop create(int directedLink, Observation observation) {
    return new VolumeDrop(
        observation.context().startMs(),
        getUsualCount(directedLink, observation),
        UNMEASURED,
        false,
        0,
        0,
        0,
        0,
        0,
        0);
  }

  boolean isUnmeasured() {
    return usualProbeCount == UNMEASURED;
  }

  /** Returns the drop with its {@link #usualProbeCount}. */
  VolumeDrop measureRoutes(int directedLink, Observation observation) {
    return isUnmeasured()
        ? withProbeCount(countUsualProbes(directedLink, onsetMs, observation))
        : this;
  }

  /** Returns the probes that crossed the link before {@code onsetMs}. It reads no link's row. */
  static double countUsualProbes(int directedLink, long onsetMs, Observation observation) {
    RoutingView routing = observation.context().routing();
    long exportMs = observation.getSliceLatencyMs(directedLink >> 1);
    return onsetMs - exportMs < routing.getFromMs()
        ? 0
        : new RouteProbes(observation, directedLink)
            .countCrossings(
                LongStream.of(routing.getFromMs(), onsetMs - 4 * exportMs, onsetMs - exportMs)
                    .map(timeMs -> Math.max(routing.getFromMs(), timeMs)))
            .max()
            .orElseThrow();
  }

  VolumeDrop withProbeCount(double probeCount) {
    return new VolumeDrop(
        onsetMs,
        usualCount,
        (float) probeCount,
        isRerouted,
        selectiveWindowCount,
        attemptWindowCount,
        recordCount,
        missingCount,
        attemptCount,
        expectedAttemptCount);
  }

  /**
   * Returns whether the routes send the usual traffic over the link from {@code sinceMs} until now.
   * A short drain may have begun and ended in between.
   */
  boolean hasUsualRoutes(int directedLink, long sinceMs, Observation observation) {
    if (usualProbeCount <= 0) {
      return false;
    }
    RoutingView routing = observation.context().routing();
    RouteProbes probes = new RouteProbes(observation, directedLink);
    long fromMs = Math.max(routing.getFromMs(), sinceMs);
    long spanMs = observation.context().getEndMs() - fromMs;
    int stepCount = Math.clamp(spanMs / Windows.LENGTH_MS, 1, MAX_PROBE_STEP_COUNT);
    return probes
        .countCrossings(
            LongStream.rangeClosed(0, stepCount).map(step -> fromMs + spanMs * step / stepCount))
        .allMatch(count -> count > MIN_ROUTED_SHARE * usualProbeCount);
  }

  /** A drop without a blackhole also ends when the baseline has learned it. */
  boolean hasEnded(int directedLink, Observation observation) {
    return countRecords(directedLink, 0, observation) >= 2 * DROPPED_SHARE * usualCount
        || (!isBlackhole()
            && getUsualCount(directedLink, observation) < 2 * DROPPED_SHARE * usualCount
            && !hasDropped(directedLink, observation));
  }

  VolumeDrop addWindow(int directedLink, Observation observation) {
    int link = directedLink >> 1;
    boolean isComplete = observation.coverage().isComplete();
    float records = countRecords(directedLink, 0, observation);
    float attempts = countAttempts(directedLink, observation);
    double attemptRate = observation.model().getRate(link, directedLink & 1, Severity.STALLED);
    boolean isSelective = isComplete && isSelective(directedLink, observation);
    boolean hasAttempts = isComplete && attempts >= 1;
    return new VolumeDrop(
        onsetMs,
        usualCount,
        usualProbeCount,
        isRerouted || !observation.context().routing().isRouted(directedLink),
        selectiveWindowCount + (isSelective ? 1 : 0),
        attemptWindowCount + (hasAttempts ? 1 : 0),
        recordCount + records,
        missingCount + usualCount - records,
        attemptCount + attempts,
        expectedAttemptCount + records * (float) attemptRate);
  }

  VolumeDrop markRerouted() {
    return new VolumeDrop(onsetMs, usualCount, usualProbeCount, true, 0, 0, 0, 0, 0, 0);
  }

  VolumeDrop restartAt(long timeMs) {
    return new VolumeDrop(timeMs, usualCount, usualProbeCount, false, 0, 0, 0, 0, 0, 0);
  }

  boolean isBlackhole() {
    return !isRerouted
        && (selectiveWindowCount >= MIN_WINDOW_COUNT
            || (attemptWindowCount >= MIN_WINDOW_COUNT
                && FastLog.computeExcessEvidence(attemptCount, expectedAttemptCount)
                    >= MIN_ATTEMPT_EVIDENCE));
  }

  /** Links in series recover together, but may not reach {@link #hasEnded} in the same window. */
  boolean isRecovering(int directedLink, Observation observation) {
    return countRecords(directedLink, 0, observation) - countAttempts(directedLink, observation)
        >= DROPPED_SHARE / 2 * usualCount;
  }

  boolean mayBeBlackhole() {
    return !isRerouted && selectiveWindowCount + attemptWindowCount > 0;
  }

  /** The missing records count as flows and as outliers. */
  Evidence summarizeEvidence() {
    return new Evidence(
        Math.round(recordCount + missingCount),
        Math.round(attemptCount + missingCount),
        Rounding.roundFigure(expectedAttemptCount));
  }

  /**
   * A route change that the feed missed moves the reported data paths, but not the traced ACK
   * paths. The records of masked flows do not count, but their load does. Shutting down a member of
   * a bundle changes no route, so the records of all members must be missing.
   */
  private boolean isSelective(int directedLink, Observation observation) {
    return !observation.getTopology().isHostLink(directedLink >> 1)
        && listOtherMembers(directedLink, observation.getTopology())
            .allMatch(member -> countRecords(member, 0, observation) < DROPPED_SHARE * usualCount)
        && observation.getUtilization(directedLink)
            < 2 * DROPPED_SHARE * observation.capacities().getUsualUtilization(directedLink)
        && IntStream.of(0, 2)
            .allMatch(
                channel -> {
                  double expectedCount =
                      usualCount
                          * Math.min(1, computeParallelShare(directedLink, channel, observation));
                  return expectedCount >= getMinUsualCount(directedLink, observation)
                      && countRecords(directedLink, channel, observation)
                          < DROPPED_SHARE / 2 * expectedCount;
                });
  }

  private static IntStream listOtherMembers(int directedLink, Topology topology) {
    return topology.isRedundantLink(directedLink >> 1)
        ? IntStream.of(ControlLinks.of(topology).listDirectedControls(directedLink))
        : IntStream.empty();
  }

  /** Returns whether the parallel links of a core link have not dropped with it. */
  static boolean hasHealthyParallelLinks(int directedLink, Observation observation) {
    return computeParallelShare(directedLink, 0, observation) >= 2 * DROPPED_SHARE;
  }

  /** Returns the records of the parallel links over their usual ones. */
  private static double computeParallelShare(
      int directedLink, int firstChannel, Observation observation) {
    double count = 0;
    double usualCount = 1;
    for (int link : ParallelLinks.of(observation.getTopology()).getSet(directedLink)) {
      if (link != directedLink) {
        count += countRecords(link, firstChannel, observation);
        usualCount += getUsualCount(link, observation);
      }
    }
    return count / usualCount;
  }

  /** {@code firstChannel} is 0 for the flows whose data crosses the link, and 2 for their ACKs. */
  private static float countRecords(int directedLink, int firstChannel, LinkView view) {
    return view.counts()
        .getExposure(directedLink >> 1, firstChannel + (directedLink & 1), Severity.STALLED);
  }

  private static float countAttempts(int directedLink, Observation observation) {
    return observation
        .counts()
        .getOutlierCount(directedLink >> 1, directedLink & 1, Severity.STALLED);
  }

  private static float getUsualCount(int directedLink, LinkView view) {
    return view.baselines().getMeanExposure(directedLink, Severity.STALLED);
  }

  private static double getMinUsualCount(int directedLink, LinkView view) {
    return MIN_USUAL_COUNT
        * (view.getTopology().isHostLink(directedLink >> 1) ? 1 : view.counts().getTraceStride());
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(onsetMs)
        .writeFloat(usualCount)
        .writeFloat(usualProbeCount)
        .writeBoolean(isRerouted)
        .writeVarLong(selectiveWindowCount)
        .writeVarLong(attemptWindowCount)
        .writeFloat(recordCount)
        .writeFloat(missingCount)
        .writeFloat(attemptCount)
        .writeFloat(expectedAttemptCount);
  }

  static VolumeDrop readFrom(BinaryReader reader, int version) {
    return new VolumeDrop(
        reader.readLong(),
        reader.readFloat(),
        version == 1 ? UNMEASURED : reader.readFloat(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat());
  }
}
