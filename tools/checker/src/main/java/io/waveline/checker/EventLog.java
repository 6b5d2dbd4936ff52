package io.waveline.checker;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The timestamped events and the distinct violations of a run. Thread-safe. */
final class EventLog {
  private static final int MAX_VIOLATIONS = 2000;

  private final PrintWriter console;
  private final PrintWriter file;
  private final Set<String> recordedEvents = new HashSet<>();
  private final List<String> violations = new ArrayList<>();

  EventLog(PrintWriter console, PrintWriter file) {
    this.console = console;
    this.file = file;
  }

  synchronized void recordEvent(String text) {
    file.println(Instant.ofEpochMilli(System.currentTimeMillis()) + " " + text);
    file.flush();
  }

  synchronized void recordEventOnce(String text) {
    if (recordedEvents.add(text)) {
      recordEvent(text);
    }
  }

  synchronized void printEvent(String text) {
    recordEvent(text);
    console.println(text);
    console.flush();
  }

  synchronized void recordViolation(String promise, String text) {
    String violation = promise + ": " + text;
    if (violations.size() < MAX_VIOLATIONS && recordedEvents.add(violation)) {
      violations.add(violation);
      printEvent("VIOLATION " + violation);
    }
  }

  synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }
}
