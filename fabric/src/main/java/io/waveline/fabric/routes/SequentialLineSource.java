package io.waveline.fabric.routes;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Parses each line on the caller's thread. An object may span several lines. */
final class SequentialLineSource implements LineRun.Source {
  private final TimedJsonLines lines;
  private final RouteLineReader reader;
  private PrefixIndex index = new PrefixIndex();

  SequentialLineSource(TimedJsonLines lines, LongConsumer onAllocation) {
    this.lines = lines;
    reader = new RouteLineReader(lines, onAllocation);
  }

  @Override
  public @Nullable LineRun readRun() throws IOException {
    RouteLine line = reader.readLine();
    index = index.isFull() ? new PrefixIndex() : index;
    return line == null ? null : LineRun.ofLine(line, line.lineNumber, index);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
