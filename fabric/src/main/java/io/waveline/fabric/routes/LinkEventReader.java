package io.waveline.fabric.routes;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Streams JSON lines that say when links go down and up, with watermarks as in the route feed. */
public final class LinkEventReader implements Closeable {
  /** How much older than an earlier line a line may be. */
  public static final long MAX_DISORDER_MS = LineTimes.MAX_DISORDER_MS;

  /**
   * A change of one link's state, or a watermark if {@code link} is {@link Topology#NONE}.
   *
   * @param index the position in the input
   */
  public record LinkEvent(long timeMs, int link, boolean isUp, long index) {
    public boolean isWatermark() {
      return link == Topology.NONE;
    }
  }

  private final TimedJsonLines lines;
  private final LineTimes times = new LineTimes();
  private final Topology topology;
  private long eventCount;
  private @Nullable String linkId;
  private @Nullable String state;
  private @Nullable Consumer<String> unknownLinkWarnings;

  public LinkEventReader(String sourceName, InputStream input, Topology topology) {
    this.lines = new TimedJsonLines(sourceName, input);
    this.topology = topology;
  }

  /**
   * Accepts lines in any order, and reports and skips the events of links that the topology lacks.
   */
  public void tolerateLiveInput(Consumer<String> warnings) {
    unknownLinkWarnings = warnings;
  }

  /** Returns null at the end of the input. */
  public @Nullable LinkEvent readEvent() throws IOException {
    LinkEvent event;
    do {
      linkId = null;
      state = null;
      if (!lines.readLine(this::readField)) {
        return null;
      }
      validateOrder();
      event = createEvent();
    } while (event == null);
    return event;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private void validateOrder() {
    try {
      if (unknownLinkWarnings == null) {
        var _ = times.recordLine(lines.getTimeMs(), lines.isWatermark());
      }
    } catch (IllegalArgumentException failure) {
      throw lines.createError(String.valueOf(failure.getMessage()));
    }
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
      return new LinkEvent(lines.getTimeMs(), Topology.NONE, /* isUp= */ false, eventCount++);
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
    return new LinkEvent(lines.getTimeMs(), link, isUp, eventCount++);
  }
}
