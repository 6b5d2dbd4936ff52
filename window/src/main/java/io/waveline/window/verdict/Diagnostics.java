package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What limits the detector in one window. The lists are truncated, worst first.
 *
 * @param warmingUp whether too few windows have been learned to raise an alarm
 * @param activeTimeoutSeconds the active timeout estimated from record durations
 * @param contradictions switches whose reported egress interfaces contradict their routes or hash
 * @param longTimeouts exporters whose records last longer than the 10 s active timeout required
 * @param uncoveredLinks routed links with too few scorable records to name a fault in time
 * @param slowHosts hosts whose flows have been slow since their baseline began
 * @param inputProblems exporters and links whose figures are misstated or impossible
 * @param unverifiedLoad a busy link whose load rests on a speed or on sampling intervals that the
 *     inventory does not mark as verified; absent if there is none
 * @param unmonitored absent if the detector did not run, and in verdicts of analysis version 2
 * @param hashes absent if no record shows a selection by an unknown hash
 * @param detectableLosses absent during the warm-up, and if the window has no records
 */
public record Diagnostics(
    boolean warmingUp,
    RecordCounts records,
    int activeTimeoutSeconds,
    int contradictionCount,
    List<Contradiction> contradictions,
    int longTimeoutCount,
    List<LongTimeout> longTimeouts,
    int uncoveredLinkCount,
    List<UncoveredLink> uncoveredLinks,
    int slowHostCount,
    List<String> slowHosts,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<InputProblem> inputProblems,
    @Nullable LinkLoad unverifiedLoad,
    @Nullable UnmonitoredLinks unmonitored,
    @Nullable HashReport hashes,
    @Nullable DetectableLosses detectableLosses) {
  public static final Diagnostics NONE =
      new Diagnostics(
          true,
          new RecordCounts(0, 0, 0, 0, 0, 0, 0),
          0,
          0,
          List.of(),
          0,
          List.of(),
          0,
          List.of(),
          0,
          List.of(),
          List.of(),
          null,
          null,
          null,
          null);

  /**
   * The window's records by use. The first four counts are disjoint; the last three are subsets of
   * the scored and unscorable records, and estimates in a window that is large enough to be traced
   * by sample. Records that maintenance excludes are in none of them.
   *
   * @param unscorable records without a throughput, or whose peer group has not been learned yet
   * @param redundant records of flows that an earlier switch on the path exports too
   * @param unknownHost records with an address that is not in the inventory
   */
  public record RecordCounts(
      long scored,
      long unscorable,
      long redundant,
      long unknownHost,
      long untraceable,
      long ambiguous,
      long opaque) {}

  /** {@code share} is the recent fraction of the switch's records that contradict the trace. */
  public record Contradiction(String device, double share) {}

  /** {@code utilization} is the usual share of the speed in the busier direction. */
  public record LinkLoad(String link, double utilization) {}

  public record LongTimeout(String device, int longestRecordSeconds) {}

  public record UncoveredLink(String link, double recordsPerMinute) {}
}
