package io.waveline.detector.exporters;

import static io.waveline.detector.exporters.ExporterModel.MAX_TIMEOUT_SECONDS;
import static io.waveline.detector.exporters.ExporterModel.REQUIRED_TIMEOUT_SECONDS;

import io.waveline.common.OrderStatistics;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The time from the start of a long flow to the export of its first slice, by link. A link has the
 * upper quartile of the exporters at or below its lower end, or that of the whole fabric if it is
 * longer, so a few slow exporters delay only their own links. Immutable.
 */
public final class SliceLatencies {
  /** The load of a switch with a longer active timeout is unknown. */
  public static final int MAX_SUPPORTED_TIMEOUT_SECONDS = MAX_TIMEOUT_SECONDS;

  private static final int PRIOR_DELAY_MS = 1500;

  /** Delays vary, so the wait covers more than their mean. */
  private static final double DELAY_FACTOR = 1.6;

  /** Fewer long timeouts than this say nothing about the switches that have no long records. */
  private static final int MIN_LONG_TIMEOUT_COUNT = 3;

  private static final double MIN_LONG_TIMEOUT_SHARE = 0.1;

  /** The slices to wait for from a switch that can lose a datagram without a sign. */
  private static final int UNRELIABLE_SLICE_COUNT = 6;

  /** Far from such a switch, enough slices are waited for that all are lost this rarely. */
  private static final double MAX_MISS_PROBABILITY = 0.02;

  private final Topology topology;
  private final ExporterReports reports;

  private final int fabricLatencyMs;

  /** By switch; 0 if neither it nor a switch below it exports. */
  private final int[] subtreeLatenciesMs;

  /** By switch: the latency of the slowest exporter at or below it. */
  private final int[] maxSubtreeLatenciesMs;

  /** The latency of the second slowest rack. One rack fills its uplink before a downward link. */
  private final int downwardLatencyMs;

  SliceLatencies(
      Topology topology,
      ExporterReports reports,
      BitSet constantSequenceSwitches,
      double coverage) {
    this.topology = topology;
    this.reports = reports;
    int fabricTimeoutSeconds = reports.getTimeoutSeconds();
    int fabricDelayMs =
        (int)
            (DELAY_FACTOR
                * reports
                    .listExporters()
                    .map(reports::getDelayMs)
                    .average()
                    .orElse(PRIOR_DELAY_MS));
    fabricLatencyMs = 1000 * fabricTimeoutSeconds + fabricDelayMs;

    subtreeLatenciesMs = new int[topology.getSwitchCount()];
    reports
        .listExporters()
        .forEach(
            device ->
                subtreeLatenciesMs[device] =
                    1000 * Math.max(fabricTimeoutSeconds, reports.getTimeoutSeconds(device))
                        + Math.max(fabricDelayMs, reports.getDelayMs(device)));
    // The other exporters' loss rate stands for theirs, unless they are the majority.
    int remoteSliceCount =
        2 * constantSequenceSwitches.cardinality() > reports.getExporterCount()
            ? UNRELIABLE_SLICE_COUNT
            : countSlices(1 - coverage);
    maxSubtreeLatenciesMs = subtreeLatenciesMs.clone();
    constantSequenceSwitches.stream().forEach(device -> extendLatency(device, remoteSliceCount));
    FabricLayout layout = FabricLayout.of(topology);
    for (int device : layout.getUpperSwitches()) {
      inheritLatency(device, layout.getLowerSwitches(device));
    }
    downwardLatencyMs = findSecondSlowestRackMs();
    constantSequenceSwitches.stream()
        .filter(device -> topology.getTier(device) == 1)
        .forEach(device -> extendLatency(device, UNRELIABLE_SLICE_COUNT));
  }

  private static int countSlices(double lossRate) {
    int sliceCount = 1;
    while (sliceCount < UNRELIABLE_SLICE_COUNT
        && StrictMath.pow(lossRate, sliceCount) > MAX_MISS_PROBABILITY) {
      sliceCount++;
    }
    return sliceCount;
  }

  private void extendLatency(int device, int sliceCount) {
    maxSubtreeLatenciesMs[device] =
        Math.max(
            subtreeLatenciesMs[device],
            Math.min(1000 * MAX_TIMEOUT_SECONDS, sliceCount * subtreeLatenciesMs[device]));
  }

  private int findSecondSlowestRackMs() {
    int slowestMs = 0;
    int secondSlowestMs = 0;
    for (int device = 0; device < maxSubtreeLatenciesMs.length; device++) {
      int latencyMs = topology.getTier(device) == 1 ? maxSubtreeLatenciesMs[device] : 0;
      secondSlowestMs = Math.max(secondSlowestMs, Math.min(slowestMs, latencyMs));
      slowestMs = Math.max(slowestMs, latencyMs);
    }
    return secondSlowestMs;
  }

  /** Returns the active timeout of the switch {@code device}, or 0 if no record has shown it. */
  public int getMeasuredTimeoutSeconds(int device) {
    return reports.getMeasuredTimeoutSeconds(device);
  }

  /** Returns the time after which a long flow on {@code link} has been exported. */
  public long getLatencyMs(int link) {
    return Math.max(fabricLatencyMs, subtreeLatenciesMs[getFirstSwitch(2 * link)]);
  }

  /** Returns the latency of the slowest exporter whose flows can fill {@code directedLink}. */
  public long getMaxLatencyMs(int directedLink) {
    boolean isUpward =
        topology.isHostLink(directedLink >> 1)
            ? (directedLink & 1) == 0
            : topology.getTier(topology.getSourceDevice(directedLink))
                <= topology.getTier(topology.getTargetDevice(directedLink));
    return isUpward ? maxSubtreeLatenciesMs[getFirstSwitch(directedLink)] : downwardLatencyMs;
  }

  private int getFirstSwitch(int directedLink) {
    return topology.isHostLink(directedLink >> 1)
        ? topology.getTargetDevice(directedLink)
        : topology.getSourceDevice(directedLink);
  }

  /** Returns the upper quartile of the exporters' active timeouts, of which 0 is unknown. */
  static int estimateFabricTimeoutSeconds(int[] timeoutsSeconds) {
    IntArrayList timeouts = new IntArrayList();
    int longCount = 0;
    for (int seconds : timeoutsSeconds) {
      longCount += seconds > REQUIRED_TIMEOUT_SECONDS ? 1 : 0;
      if (seconds > 0) {
        timeouts.add(seconds);
      }
    }
    int exporterCount = timeoutsSeconds.length;
    return longCount >= Math.max(MIN_LONG_TIMEOUT_COUNT, MIN_LONG_TIMEOUT_SHARE * exporterCount)
            || 2 * longCount > exporterCount
        ? findUpperQuartile(timeouts)
        : REQUIRED_TIMEOUT_SECONDS;
  }

  static int estimateDelayMs(ExporterModel model) {
    return (int)
        ((model.sums[ExporterCounts.EXPORT_DELAY_MS] + PRIOR_DELAY_MS)
            / (model.sums[ExporterCounts.LONG_RECORDS] + 1));
  }

  /** Load is counted at a path's first exporter, so the switches below take precedence. */
  private void inheritLatency(int device, int[] lowerSwitches) {
    IntArrayList latenciesMs = new IntArrayList(lowerSwitches.length);
    int maxLatencyMs = 0;
    for (int neighbor : lowerSwitches) {
      if (subtreeLatenciesMs[neighbor] > 0) {
        latenciesMs.add(subtreeLatenciesMs[neighbor]);
        maxLatencyMs = Math.max(maxLatencyMs, maxSubtreeLatenciesMs[neighbor]);
      }
    }
    if (!latenciesMs.isEmpty()) {
      subtreeLatenciesMs[device] = findUpperQuartile(latenciesMs);
      maxSubtreeLatenciesMs[device] = maxLatencyMs;
    }
  }

  /** Returns the least value that at most a quarter of {@code values} exceed. */
  private static int findUpperQuartile(IntArrayList values) {
    return OrderStatistics.selectValue(
        values.elements(), values.size(), values.size() - 1 - values.size() / 4);
  }
}
