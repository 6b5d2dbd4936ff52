package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.FalseAlarm;
import io.waveline.evaluation.RunResult.Fault;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What each signature of the alarm policy gains and costs in replayed runs. */
final class SignatureTable {
  private SignatureTable() {}

  static Table createTable(List<RunResult> runs) {
    Table table =
        new Table(
            "Alarms by signature",
            "signature",
            "faults inside the promise",
            "p50 s",
            "p95 s",
            "false alarms",
            "a week",
            "95% interval",
            "their causes");
    EventSample sample = new EventSample(runs);
    List<Fault> alarmedFaults =
        runs.stream()
            .flatMap(run -> run.faults().stream())
            .filter(fault -> fault.isPromised() && fault.hasAlarm())
            .toList();
    List<String> signatures =
        Stream.concat(
                alarmedFaults.stream().map(Fault::signature),
                runs.stream().flatMap(run -> run.falseAlarms().stream()).map(FalseAlarm::signature))
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList();
    for (String signature : signatures) {
      List<Fault> faults =
          alarmedFaults.stream().filter(fault -> signature.equals(fault.signature())).toList();
      Function<RunResult, Stream<String>> listKinds =
          run ->
              run.falseAlarms().stream()
                  .filter(alarm -> signature.equals(alarm.signature()))
                  .map(alarm -> EventSample.getCauseKind(alarm.nearbyEvents()));
      WeeklyRate rate = sample.estimateRate(listKinds);
      table.addRow(
          signature,
          faults.size(),
          Report.formatQuantile(faults, Fault::alarmS, 0.5),
          Report.formatQuantile(faults, Fault::alarmS, 0.95),
          runs.stream().flatMap(listKinds).count(),
          rate.formatEstimate(),
          rate.formatInterval(),
          sample.countByKind(listKinds).entrySet().stream()
              .map(entry -> entry.getValue() + " " + entry.getKey())
              .collect(Collectors.joining(", ")));
    }
    return table;
  }
}
