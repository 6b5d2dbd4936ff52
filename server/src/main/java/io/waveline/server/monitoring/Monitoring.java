package io.waveline.server.monitoring;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The links on which a fault could raise an alarm now.
 *
 * @param medianDetectableLoss the smallest loss that would be named within 120 s on the median
 *     link; absent if none would be
 * @param gaps why the others could not, worst first; several states of the cluster can each affect
 *     all links
 */
public record Monitoring(
    Status status,
    double monitoredShare,
    int linkCount,
    int monitoredLinkCount,
    @Nullable Long windowStartMs,
    @Nullable Double medianDetectableLoss,
    List<Gap> gaps) {
  private static final double MAX_IMPAIRED_SHARE = 0.05;
  private static final double MIN_MONITORED_SHARE = 0.5;

  public enum Status {
    @JsonProperty("ok")
    OK,
    /** Over 5% of the links are unmonitored for a cause that is not routine, or half for any. */
    @JsonProperty("degraded")
    DEGRADED,
    @JsonProperty("none")
    NONE
  }

  /** {@code subjects} are examples of the links, or the route feeds concerned. */
  public record Gap(
      String cause,
      int linkCount,
      double share,
      String summary,
      String remedy,
      List<String> subjects) {
    static Gap of(GapCause cause, int linkCount, int totalCount, List<String> subjects) {
      return new Gap(
          cause.getLabel(),
          linkCount,
          totalCount == 0 ? 1 : computeShare(linkCount, totalCount),
          cause.getSummary(),
          cause.getRemedy(),
          subjects);
    }

    public String formatSummary() {
      return linkCount == 0
          ? summary
          : String.format(Locale.ROOT, "%s (%,d links, %.1f%%)", summary, linkCount, 100 * share);
    }
  }

  /** {@code linkCount} is used if the verdict does not state it. */
  public static Monitoring ofVerdict(Verdict verdict, int linkCount) {
    return ofVerdict(verdict, linkCount, Map.of());
  }

  /** Returns the ids of those {@code links} that are in {@code topology}, by index. */
  public static Map<Integer, String> indexLinks(Topology topology, Collection<String> links) {
    Map<Integer, String> idByIndex = new TreeMap<>();
    links.forEach(link -> idByIndex.put(topology.findLink(link), link));
    idByIndex.remove(Topology.NONE);
    return idByIndex;
  }

  /** {@code mutedLinks} has link ids by index. */
  public static Monitoring ofVerdict(
      Verdict verdict, int linkCount, Map<Integer, String> mutedLinks) {
    long startMs = verdict.window().startMs();
    if (verdict.window().skipped() != null) {
      return ofOutage(linkCount, startMs, Map.of(GapCause.SKIPPED_WINDOWS, List.of()));
    }
    UnmonitoredLinks links = verdict.details().diagnostics().unmonitored();
    if (links == null) {
      boolean isComplete = verdict.window().status() == WindowLine.Status.COMPLETE;
      return ofOutage(
          linkCount,
          startMs,
          Map.of(
              isComplete ? GapCause.VERDICT_UNAVAILABLE : GapCause.INCOMPLETE_WINDOW, List.of()));
    }
    List<Gap> gaps = new ArrayList<>();
    int monitoredCount = links.linkCount();
    int impairedCount = 0;
    for (UnmonitoredLinks.Group group : links.groups()) {
      GapCause cause = GapCause.valueOf(group.cause().name());
      gaps.add(Gap.of(cause, group.linkCount(), links.linkCount(), group.examples()));
      monitoredCount -= group.linkCount();
      impairedCount += cause.isRoutine() ? 0 : group.linkCount();
    }
    BitSet unmonitored =
        mutedLinks.isEmpty() || links.links() == null ? new BitSet() : links.links().decodeLinks();
    List<String> mutedIds =
        mutedLinks.entrySet().stream()
            .filter(link -> !unmonitored.get(link.getKey()))
            .limit(Math.max(0, monitoredCount))
            .map(Map.Entry::getValue)
            .toList();
    if (!mutedIds.isEmpty()) {
      gaps.add(Gap.of(GapCause.MUTED_LINKS, mutedIds.size(), links.linkCount(), mutedIds));
      monitoredCount -= mutedIds.size();
    }
    gaps.sort(Comparator.comparingInt(Gap::linkCount).reversed());
    double share = computeShare(monitoredCount, links.linkCount());
    boolean isDegraded =
        share < MIN_MONITORED_SHARE || impairedCount > MAX_IMPAIRED_SHARE * links.linkCount();
    Status status = monitoredCount == 0 ? Status.NONE : isDegraded ? Status.DEGRADED : Status.OK;
    DetectableLosses losses = verdict.details().diagnostics().detectableLosses();
    return new Monitoring(
        status,
        share,
        links.linkCount(),
        monitoredCount,
        startMs,
        losses == null || links.links() == null ? null : losses.median(),
        gaps);
  }

  static Monitoring ofOutage(
      int linkCount, @Nullable Long windowStartMs, Map<GapCause, List<String>> subjectsByCause) {
    List<Gap> gaps = new ArrayList<>();
    subjectsByCause.forEach(
        (cause, subjects) -> gaps.add(Gap.of(cause, linkCount, linkCount, subjects)));
    return new Monitoring(Status.NONE, 0, linkCount, 0, windowStartMs, null, gaps);
  }

  /** Returns this assessment for a window between those that an overloaded cluster skips. */
  public Monitoring withOverload() {
    List<Gap> allGaps = new ArrayList<>(gaps);
    allGaps.addFirst(Gap.of(GapCause.SKIPPED_WINDOWS, linkCount, linkCount, List.of()));
    return new Monitoring(
        status == Status.OK ? Status.DEGRADED : status,
        monitoredShare,
        linkCount,
        monitoredLinkCount,
        windowStartMs,
        medianDetectableLoss,
        allGaps);
  }

  /** Returns whether publication has stopped or lags, so that no window describes the present. */
  @JsonProperty(value = "stale", access = JsonProperty.Access.READ_ONLY)
  public boolean isStale() {
    return Stream.of(GapCause.values())
        .filter(GapCause::isStale)
        .anyMatch(cause -> gaps.stream().anyMatch(gap -> gap.cause.equals(cause.getLabel())));
  }

  public String formatSummary() {
    return status == Status.NONE
        ? "no link can raise an alarm"
        : String.format(
            Locale.ROOT,
            "%,d of %,d links (%.1f%%) can raise an alarm",
            monitoredLinkCount,
            linkCount,
            100 * monitoredShare);
  }

  private static double computeShare(int count, int totalCount) {
    return Math.rint(1e4 * count / Math.max(1, totalCount)) / 1e4;
  }
}
