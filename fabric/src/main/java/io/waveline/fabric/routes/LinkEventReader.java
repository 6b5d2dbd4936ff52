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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Streams JSON lines that say when links go down and up, with watermarks as in the route feed. */
public final class LinkEventReader implements Closeable {
  /** A change of one link's state, or a watermark if {@code link} is {@link Topology#NONE}. */
  public record LinkEvent(long timeMs, int link, boolean isUp) {}

  private final TimedJsonLines lines;
  private final Topology topology;
  private final Map<Integer, LinkEvent> latestByLink = new HashMap<>();
  private long newestTimeMs;
  private long previousTimeMs;
  private @Nullable String linkId;
  private @Nullable String state;
  private @Nullable Consumer<String> unknownLinkWarnings;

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
   * still refused after a line in the future, which would postpone them to its own time.
   */
  public void acceptLateLines(InstantSource clock, Consumer<String> warnings) {
    lines.setDisorderPolicy(
        (timeMs, earlierLineMs) -> {
          if (isInFuture(earlierLineMs, clock.millis())) {
            return false;
          }
          String cause =
              "time_ms %d is before an earlier line's %d; it counts only if its link has no newer event"
                  .formatted(timeMs, earlierLineMs);
          warnings.accept(String.valueOf(lines.createError(cause).getMessage()));
          return true;
        });
  }

  /** Returns whether a line of the present after one at {@code timeMs} would be refused. */
  public static boolean isInFuture(long timeMs, long nowMs) {
    return timeMs > nowMs + TimedJsonLines.MAX_DISORDER_MS;
  }

  /**
   * Returns null at the end of the input. An event that is older than an earlier one is dated 1 ms
   * after the newest, and does not change the state that a newer event gave its link.
   */
  public @Nullable LinkEvent readEvent() throws IOException {
    LinkEvent event;
    do {
      linkId = null;
      state = null;
      if (!lines.readLine(this::readField)) {
        return null;
      }
      event = createEvent();
    } while (event == null);
    return event;
  }

  @Override
  public void close() throws IOException {
    lines.close();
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
      return new LinkEvent(lines.getTimeMs(), Topology.NONE, /* isUp= */ false);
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
    LinkEvent latest =
        latestByLink.merge(
            link,
            new LinkEvent(lines.getStatedTimeMs(), link, isUp),
            (known, added) -> known.timeMs() > added.timeMs() ? known : added);
    long timeMs = lines.getTimeMs();
    newestTimeMs = Math.max(newestTimeMs, timeMs);
    previousTimeMs = Math.max(previousTimeMs, timeMs < newestTimeMs ? newestTimeMs + 1 : timeMs);
    return new LinkEvent(previousTimeMs, link, latest.isUp());
  }
}
