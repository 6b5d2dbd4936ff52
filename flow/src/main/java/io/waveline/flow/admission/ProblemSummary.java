package io.waveline.flow.admission;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.Refusal.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts refusals, missing templates and warnings by exporter, for a few lines on a terminal. */
public final class ProblemSummary implements AdmissionSink {
  private static final int MAX_EXPORTERS_PER_PROBLEM = 100_000;
  private static final int MAX_LINES_PER_PROBLEM = 10;

  private static final class Tally {
    final IpAddress exporter;
    final String firstDetail;
    long count;

    Tally(IpAddress exporter, String firstDetail) {
      this.exporter = exporter;
      this.firstDetail = firstDetail;
    }
  }

  private final Map<String, Map<IpAddress, Tally>> talliesByProblem = new TreeMap<>();
  private final Consumer<FlowMessage> messageConsumer;

  public ProblemSummary() {
    this(_ -> {});
  }

  /** Passes every message on to {@code messageConsumer}. */
  public ProblemSummary(Consumer<FlowMessage> messageConsumer) {
    this.messageConsumer = messageConsumer;
  }

  @Override
  public void onMessage(FlowMessage message) {
    messageConsumer.accept(message);
    if (message.getUndecodedBytes() > 0) {
      countMissingTemplate(message.getExporter());
    }
  }

  @Override
  public void onRefusal(Refusal refusal) {
    if (refusal.reason() == Reason.NO_TEMPLATE) {
      countMissingTemplate(refusal.exporter());
    } else if (refusal.reason() != Reason.NO_WINDOW) {
      String problem = "datagrams refused as " + refusal.reason().getLabel();
      countProblem(problem, refusal.exporter(), "; in the first, " + refusal.detail());
    }
  }

  @Override
  public void onWarning(IpAddress exporter, String warning) {
    countProblem("datagrams in which " + warning, exporter, "");
  }

  /**
   * Returns, for each kind of problem, a line for each of the exporters that have it most often.
   */
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    talliesByProblem.forEach(
        (problem, tallies) -> {
          tallies.values().stream()
              .sorted(
                  Comparator.<Tally>comparingLong(tally -> -tally.count)
                      .thenComparing(tally -> tally.exporter))
              .limit(MAX_LINES_PER_PROBLEM)
              .map(
                  tally ->
                      "exporter %s: %d %s%s"
                          .formatted(tally.exporter, tally.count, problem, tally.firstDetail))
              .forEach(lines::add);
          if (tallies.size() > MAX_LINES_PER_PROBLEM) {
            long total = tallies.values().stream().mapToLong(tally -> tally.count).sum();
            lines.add("%d exporters in all: %d %s".formatted(tallies.size(), total, problem));
          }
        });
    return lines;
  }

  private void countMissingTemplate(IpAddress exporter) {
    countProblem("datagrams with data whose template did not arrive", exporter, "");
  }

  private void countProblem(String problem, IpAddress exporter, String detail) {
    Map<IpAddress, Tally> tallies = talliesByProblem.computeIfAbsent(problem, _ -> new HashMap<>());
    if (tallies.size() < MAX_EXPORTERS_PER_PROBLEM || tallies.containsKey(exporter)) {
      tallies.computeIfAbsent(exporter, _ -> new Tally(exporter, detail)).count++;
    }
  }
}
