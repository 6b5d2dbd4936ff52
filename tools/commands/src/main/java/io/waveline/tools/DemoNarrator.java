package io.waveline.tools;

import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.simulator.Truth;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Prints what the demo's cluster publishes, beside what the simulator injected. */
final class DemoNarrator {
  private final PrintWriter output;
  private final ClusterClient cluster;
  private final Truth truth;
  private final long originMs;
  private final Set<String> raisedLinks = new TreeSet<>();
  private long nextWindowMs;

  DemoNarrator(PrintWriter output, ClusterClient cluster, Truth truth, long originMs) {
    this.output = output;
    this.cluster = cluster;
    this.truth = truth;
    this.originMs = originMs;
  }

  void printNewResults() throws IOException {
    for (WindowLine window :
        cluster.getJsonLines("/api/v1/windows?from_ms=" + nextWindowMs, WindowLine.class)) {
      nextWindowMs = window.endMs();
      printInjections(truth.events(), window, "not a fault");
      printInjections(truth.faults(), window, "a fault");
      output.printf(
          "%4d s  %,7d records, coverage %5.1f%%%s%n",
          (window.endMs() - originMs) / 1000,
          window.recordCount(),
          100 * window.coverage(),
          formatFindings(window.findings()));
      for (AlarmEvent event : cluster.getJsonLines("/api/v1/alarms", AlarmEvent.class)) {
        if (event.window().startMs() == window.startMs()) {
          printAlarm(event);
        }
      }
    }
  }

  /** Prints and returns whether exactly the injected faults were named. */
  boolean printOutcome() {
    Set<String> faultyLinks =
        truth.faults().stream()
            .map(Truth.Entry::link)
            .collect(Collectors.toCollection(TreeSet::new));
    boolean isCorrect = raisedLinks.equals(faultyLinks);
    output.println(
        isCorrect
            ? "Named the injected fault and nothing else."
            : "Expected alarms on " + faultyLinks + ", got " + raisedLinks + ".");
    return isCorrect;
  }

  private void printInjections(
      List<Truth.Entry> entries, WindowLine window, String classification) {
    for (Truth.Entry entry : entries) {
      if (entry.startMs() >= window.startMs() && entry.startMs() < window.endMs()) {
        output.printf(
            "%4d s  [simulator] %s starts on link %s: %s%n",
            (entry.startMs() - originMs) / 1000, entry.kind(), entry.link(), classification);
      }
    }
  }

  private void printAlarm(AlarmEvent event) {
    if (event.type() == AlarmEvent.Type.RAISED) {
      raisedLinks.add(event.link());
      output.printf(
          "%n        ALARM raised on link %s: %,d of %,d flows are slow, where %.1f would be normal%n        Why: %s%n        %s to drain. %s%n%n",
          event.link(),
          event.evidence().outlierFlows(),
          event.evidence().flows(),
          event.evidence().expectedOutlierFlows(),
          Objects.requireNonNull(event.explanation()).reason(),
          Boolean.TRUE.equals(event.safeToDrain()) ? "Safe" : "NOT safe",
          event.drainReason());
    } else {
      output.printf(
          "%n        Alarm on link %s superseded: %s%n%n",
          event.link(), Json.MAPPER.convertValue(event.reason(), String.class));
    }
  }

  private static String formatFindings(Findings findings) {
    StringBuilder text = new StringBuilder();
    findings
        .congestion()
        .forEach(congestion -> text.append("; congestion on ").append(congestion.link()));
    findings
        .suspects()
        .forEach(suspect -> text.append("; suspect ").append(String.join(" or ", suspect.links())));
    return text.toString();
  }
}
