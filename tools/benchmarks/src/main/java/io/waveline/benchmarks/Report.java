package io.waveline.benchmarks;

import io.waveline.benchmarks.Measurement.Fault;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.server.views.StageSummary;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run, and its failed checks.
 *
 * @param phases each phase, and last the whole run
 */
public record Report(List<Column> phases, List<FaultResult> faults, List<String> failures) {
  private static final long ALARM_DEADLINE_MS = 120_000;

  /** A fault that was seen for less than this may go unnamed without failing the run. */
  private static final long MIN_FAULT_SPAN_MS = 60_000;

  /** The figures of one phase, and the stages of its analyzed windows. */
  public record Column(String name, Map<String, Double> figures, List<StageSummary> stages) {}

  /**
   * How long after its onset a fault was named, if it was.
   *
   * @param namedBy {@code alarm}, {@code confirmed} or {@code link_set}
   * @param windowEndS in simulated time, to the end of the event's window
   * @param publishedS by the wall clock; null without pacing
   */
  public record FaultResult(
      String link,
      double onsetS,
      @Nullable String namedBy,
      @Nullable Double windowEndS,
      @Nullable Double publishedS) {}

  /** Combines the measurements of all parts of one run, given in any order. */
  public static Report create(List<Measurement> measurements) {
    List<Measurement> parts =
        measurements.stream().sorted(Comparator.comparingInt(Measurement::partIndex)).toList();
    Measurement observer = parts.getFirst();
    if (!IntStream.range(0, parts.size())
        .allMatch(
            index ->
                parts.get(index).partIndex() == index
                    && parts.get(index).partCount() == parts.size()
                    && parts.get(index).schedule().equals(observer.schedule())
                    && parts.get(index).deliveredCounts().length
                        == observer.deliveredCounts().length
                    && parts.get(index).phases().size() == observer.phases().size())) {
      throw new InvalidInputException(
          "expected each of the %d parts of one run exactly once".formatted(observer.partCount()));
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < observer.phases().size(); index++) {
      columns.add(
          PhaseFigures.computeColumn(
              observer.phases().get(index).phase().name(), parts, index, index + 1));
    }
    columns.add(PhaseFigures.computeColumn("all", parts, 0, observer.phases().size()));
    List<String> failures = new ArrayList<>();
    checkRecordCounts(parts, failures);
    return new Report(columns, checkAlarms(observer, failures), failures);
  }

  public String formatTable() {
    StringBuilder text = new StringBuilder("%-32s".formatted(""));
    phases.forEach(column -> text.append("%15s".formatted(column.name())));
    for (String name : phases.getLast().figures().keySet()) {
      text.append("%n%-32s".formatted(name));
      phases.forEach(
          column -> text.append("%15s".formatted(formatNumber(column.figures().get(name)))));
    }
    text.append('\n');
    phases.forEach(column -> appendStages(text, column));
    for (FaultResult fault : faults) {
      text.append("%nfault on %s at %.0f s: ".formatted(fault.link(), fault.onsetS()));
      text.append(
          fault.windowEndS() == null
              ? "not named"
              : "named by %s in the window ending %s s after onset, published %s s after onset"
                  .formatted(
                      fault.namedBy(),
                      formatNumber(fault.windowEndS()),
                      formatNumber(fault.publishedS())));
    }
    failures.forEach(failure -> text.append("\nFAILED: ").append(failure));
    return text.append(failures.isEmpty() ? "\nRecord counts and alarms are correct." : "")
        .toString();
  }

  private static void appendStages(StringBuilder text, Column column) {
    if (column.stages().isEmpty()) {
      return;
    }
    text.append("\nStages, ").append(column.name()).append(":\n");
    Stream.concat(
            Stream.of(StageSummary.HEADER), column.stages().stream().map(StageSummary::formatCells))
        .map(cells -> "%-16s%8s%9s%9s%11s%9s%9s%8s  %s".formatted(cells.toArray()))
        .forEach(line -> text.append(line.stripTrailing()).append('\n'));
  }

  private static void checkRecordCounts(List<Measurement> parts, List<String> failures) {
    Measurement observer = parts.getFirst();
    Map<Long, Long> countByWindow =
        observer.windows().stream()
            .collect(Collectors.toMap(WindowLine::startMs, WindowLine::recordCount));
    List<String> mismatches = new ArrayList<>();
    for (int index = 0; index < observer.deliveredCounts().length; index++) {
      int windowIndex = index;
      long expected = parts.stream().mapToLong(part -> part.deliveredCounts()[windowIndex]).sum();
      long startMs = observer.phases().getFirst().phase().startMs() + index * Windows.LENGTH_MS;
      long actual = countByWindow.getOrDefault(startMs, 0L);
      if (actual != expected) {
        mismatches.add(
            "the window at %d counts %d instead of %d".formatted(startMs, actual, expected));
      }
    }
    if (!mismatches.isEmpty()) {
      failures.add(
          mismatches.size() + " windows have a wrong record count; " + mismatches.getFirst());
    }
    parts.stream()
        .flatMap(part -> part.statuses().entrySet().stream())
        .filter(entry -> !entry.getKey().equals(OutcomeCounts.ACKED))
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().recordCount(), Long::sum))
        .forEach(
            (status, recordCount) ->
                failures.add(recordCount + " records have the status " + status));
  }

  private static List<FaultResult> checkAlarms(Measurement observer, List<String> failures) {
    List<AlarmEvent> raised =
        observer.alarms().stream().filter(alarm -> alarm.type() == AlarmEvent.Type.RAISED).toList();
    raised.stream()
        .filter(alarm -> observer.faults().stream().noneMatch(fault -> isExplainedBy(alarm, fault)))
        .forEach(
            alarm ->
                failures.add(
                    "false alarm on %s in the window at %d"
                        .formatted(alarm.link(), alarm.window().startMs())));
    observer.advisories().stream()
        .filter(AdvisoryEvent::raisesConfirmedAdvisory)
        .filter(
            advisory ->
                observer.faults().stream().noneMatch(fault -> containsFault(advisory, fault)))
        .forEach(
            advisory ->
                failures.add(
                    "false confirmed advisory on %s in the window at %d"
                        .formatted(
                            String.join(", ", advisory.links()), advisory.window().startMs())));
    long endMs = observer.phases().getLast().phase().endMs();
    Schedule schedule = observer.schedule();
    List<FaultResult> results = new ArrayList<>();
    for (Fault fault : observer.faults()) {
      Optional<FeedEvent> first =
          Stream.<FeedEvent>concat(
                  raised.stream().filter(alarm -> isExplainedBy(alarm, fault)),
                  observer.advisories().stream()
                      .filter(
                          advisory ->
                              namesBundle(advisory, fault) || confirmsFault(advisory, fault)))
              .min(Comparator.comparingLong(event -> event.window().endMs()));
      if (Math.min(endMs, fault.endMs()) - fault.startMs() >= MIN_FAULT_SPAN_MS
          && first
              .filter(event -> event.window().endMs() - fault.startMs() <= ALARM_DEADLINE_MS)
              .isEmpty()) {
        failures.add("the fault on " + fault.link() + " was not named in time");
      }
      results.add(
          new FaultResult(
              fault.link(),
              (fault.startMs() - schedule.simulatedStartMs()) / 1e3,
              first.map(Report::formatKind).orElse(null),
              first.map(event -> (event.window().endMs() - fault.startMs()) / 1e3).orElse(null),
              first
                  .filter(_ -> schedule.isPaced())
                  .map(
                      event ->
                          schedule.computeDelayMs(
                                  fault.startMs(), Objects.requireNonNull(event.publishedMs()))
                              / 1e3)
                  .orElse(null)));
    }
    return results;
  }

  private static boolean isExplainedBy(AlarmEvent alarm, Fault fault) {
    return alarm.link().equals(fault.link()) && followsFault(alarm, fault);
  }

  private static String formatKind(FeedEvent event) {
    if (event instanceof AdvisoryEvent advisory) {
      return advisory.raisesConfirmedAdvisory() ? "confirmed" : "link_set";
    }
    return "alarm";
  }

  private static boolean containsFault(AdvisoryEvent advisory, Fault fault) {
    return advisory.links().contains(fault.link()) && followsFault(advisory, fault);
  }

  private static boolean confirmsFault(AdvisoryEvent advisory, Fault fault) {
    return advisory.raisesConfirmedAdvisory()
        && advisory.links().equals(List.of(fault.link()))
        && followsFault(advisory, fault);
  }

  /** The members of a bundle that no record tells apart are the most exact answer possible. */
  private static boolean namesBundle(AdvisoryEvent advisory, Fault fault) {
    return advisory.type() == AlarmEvent.Type.RAISED
        && advisory.cause() == AdvisoryCause.LINK_SET
        && advisory.links().contains(fault.link())
        && fault.unreportedMembers().containsAll(advisory.links())
        && followsFault(advisory, fault);
  }

  private static boolean followsFault(FeedEvent event, Fault fault) {
    return fault.startMs() < event.window().endMs()
        && fault.endMs() > event.window().endMs() - ALARM_DEADLINE_MS;
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, value >= 100 ? "%,.0f" : "%.2f", value);
  }
}
