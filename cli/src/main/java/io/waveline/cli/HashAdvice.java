package io.waveline.cli;

import io.waveline.window.verdict.HashReport;
import java.util.ArrayList;
import java.util.List;

/** Describes the learned hashes for {@code waveline doctor}. */
final class HashAdvice {
  static final String LEARNED_HASHES = "learned_hashes";
  static final String UNLEARNED_HASHES = "unlearned_hashes";

  private HashAdvice() {}

  static List<Diagnosis.Problem> listNotes(HashReport report) {
    List<Diagnosis.Problem> notes = new ArrayList<>();
    if (report.learnedSwitchCount() > 0) {
      double labelCount = (double) Math.max(1, report.labelCount());
      notes.add(
          new Diagnosis.Problem(
              LEARNED_HASHES,
              "the hashes of %,d switches were learned; they predict %s of the reported selections, and contradict %s"
                  .formatted(
                      report.learnedSwitchCount(),
                      AlarmTable.formatPercent(report.confirmedCount() / labelCount),
                      AlarmTable.formatPercent(report.contradictedCount() / labelCount)),
              "Keep exporting interfaces, which verify them. 'waveline trace' shows the hashes on a flow's path.",
              report.families().stream()
                  .map(
                      family ->
                          "%s: %,d switches, such as %s"
                              .formatted(family.hash(), family.switchCount(), family.example()))
                  .toList()));
    }
    if (report.switchCount() > report.learnedSwitchCount()) {
      notes.add(
          new Diagnosis.Problem(
              UNLEARNED_HASHES,
              "no hash has been learned for %,d switches whose selections are reported"
                  .formatted(report.switchCount() - report.learnedSwitchCount()),
              "Learning needs a few hundred flows and a CRC or XOR hash of fields that the records have. Otherwise state ecmp_hash and ecmp_seed if you can.",
              report.unlearnedSwitches()));
    }
    return notes;
  }
}
