package io.waveline.fabric.routes;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Streams JSON lines that say when links go down and up, with watermarks as in the route feed. */
public final class LinkEventReader implements Closeable {
  /** A change of one link's state, or a watermark if {@code link} is {@link Topology#NONE}. */
  public record LinkEvent(long timeMs, int link, boolean isUp) {}

  private final TimedJsonLines lines;
  private final Topology topology;
  private final Map<Integer, LinkEventLine> latestByLink = new HashMap<>();
  private long newestTimeMs;
  private long previousTimeMs;
  private @Nullable String linkId;
  private @Nullable String state;
  private @Nullable Consumer<String> unknownLinkWarnings;
  private Consumer<String> orderWarnings = _ -> {};
  private @Nullable FutureEventBuffer futureEvents;

  public LinkEventReader(String sourceName, InputStream input, Topology topology) {
    this.lines = new TimedJsonLines(sourceName, input);
    this.topology = topology;
  }

  /** Reports and skips the events of links that the topology lacks, instead of refusing them. */
  public void skipUnknownLinks(Consumer<String> warnings) {
    unknownLinkWarnings = warnings;
  }

  /**
   * Reports and accepts lines that are over 10 s out of order, instead of refusing them. They are
   * still refused after a watermark in the future, which would postpone them to its own time. An
   * event in the future is returned shortly before its time, or once that time proves wrong.
   */
  public void acceptLateLines(InstantSource clock, Consumer<String> warnings) {
    FutureEventBuffer buffer = new FutureEventBuffer(this::readLine, clock);
    lines.setDisorderPolicy(watermarkMs -> !buffer.isInFuture(watermarkMs));
    futureEvents = buffer;
    orderWarnings = warnings;
  }

  /** Returns the result of a read in another thread, or throws its exception. */
  public static <T extends @Nullable Object> T awaitRead(Future<T> read, long timeoutMs)
      throws IOException, InterruptedException, TimeoutException {
    try {
      return read.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RuntimeException invalidInput) {
        throw invalidInput;
      }
      throw new IOException("cannot read link events", failure.getCause());
    }
  }

  /**
   * Returns null at the end of the input. An event that is older than an earlier one is dated 1 ms
   * after the newest, and does not change the state that a newer event gave its link.
   */
  public @Nullable LinkEvent readEvent() throws IOException {
    LinkEventLine line = futureEvents == null ? readLine() : futureEvents.readLine();
    if (line == null) {
      return null;
    }
    return line.isWatermark()
        ? new LinkEvent(line.timeMs(), Topology.NONE, /* isUp= */ false)
        : orderEvent(line);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private @Nullable LinkEventLine readLine() throws IOException {
    LinkEvent event;
    do {
      linkId = null;
      state = null;
      if (!lines.readLine(this::readField)) {
        return null;
      }
      event = createEvent();
    } while (event == null);
    return new LinkEventLine(lines.getLineNumber(), event, lines.getTimeMs());
  }

  private void readField(String name, JsonParser parser) {
    switch (name) {
      case "link" -> linkId = TimedJsonLines.readString(name, parser).strip();
      case "state" -> state = TimedJsonLines.readString(name, parser).strip();
      default -> {}
    }
  }

  private @Nullable LinkEvent createEvent() {
    if (lines.isWatermark()) {
      if (linkId != null) {
        throw lines.createError("a watermark line must not have link");
      }
      return new LinkEvent(lines.getStatedTimeMs(), Topology.NONE, /* isUp= */ false);
    }
    if (linkId == null || state == null) {
      throw lines.createError((linkId == null ? "link" : "state") + " is missing");
    }
    int link = topology.findLink(linkId);
    if (link == Topology.NONE) {
      InvalidInputException error = lines.createError("unknown link '" + linkId + "'");
      if (unknownLinkWarnings == null) {
        throw error;
      }
      unknownLinkWarnings.accept(error.getMessage() + "; the event is skipped");
      return null;
    }
    boolean isUp =
        switch (state.toLowerCase(Locale.ROOT)) {
          case "up" -> true;
          case "down" -> false;
          default -> throw lines.createError("state is \"" + state + "\"; expected up or down");
        };
    return new LinkEvent(lines.getStatedTimeMs(), link, isUp);
  }

  private LinkEvent orderEvent(LinkEventLine line) {
    LinkEvent stated = line.stated();
    LinkEventLine latest =
        latestByLink.merge(
            stated.link(),
            line,
            (known, added) -> known.stated().timeMs() > stated.timeMs() ? known : added);
    if (latest.isBackdated() && latest.stated().isUp() != stated.isUp()) {
      // A feed that restarts after the wrong time would take this line for the older of the two.
      throw lines.createError(
          latest.lineNumber(),
          "time_ms %d is in the future, and line %d gives the link another state at %d; correct it"
              .formatted(latest.stated().timeMs(), line.lineNumber(), stated.timeMs()));
    }
    reportDisorder(line);
    long timeMs = line.timeMs();
    newestTimeMs = Math.max(newestTimeMs, timeMs);
    previousTimeMs = Math.max(previousTimeMs, timeMs < newestTimeMs ? newestTimeMs + 1 : timeMs);
    return new LinkEvent(previousTimeMs, stated.link(), latest.stated().isUp());
  }

  private void reportDisorder(LinkEventLine line) {
    long statedTimeMs = line.stated().timeMs();
    long earlierLineMs = Math.max(newestTimeMs, line.timeMs() - 1);
    String cause;
    if (line.isBackdated()) {
      cause =
          "time_ms %d is in the future and is taken as %d; correct it before a restart"
              .formatted(statedTimeMs, line.timeMs());
    } else if (statedTimeMs + TimedJsonLines.MAX_DISORDER_MS < earlierLineMs) {
      cause =
          "time_ms %d is before an earlier line's %d; it counts only if its link has no newer event"
              .formatted(statedTimeMs, earlierLineMs);
    } else {
      return;
    }
    orderWarnings.accept(String.valueOf(lines.createError(line.lineNumber(), cause).getMessage()));
  }
}
