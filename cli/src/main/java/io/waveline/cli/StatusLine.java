package io.waveline.cli;

import java.io.Console;
import java.io.PrintWriter;
import java.util.Optional;

/** Progress of work whose total is unknown, rewritten in place. Silent unless on a terminal. */
final class StatusLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\u001b[K";

  private final PrintWriter output;
  private final boolean isTerminal = isOnTerminal();

  StatusLine(PrintWriter output) {
    this.output = output;
  }

  static boolean isOnTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  void update(String text) {
    if (isTerminal) {
      output.append(ERASE_LINE).append(text).flush();
    }
  }

  void clear() {
    update("");
  }

  @Override
  public void close() {
    clear();
  }
}
