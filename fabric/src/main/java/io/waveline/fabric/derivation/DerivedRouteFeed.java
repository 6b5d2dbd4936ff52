package io.waveline.fabric.derivation;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns link events into a route feed. The stated time of each line depends on the events alone,
 * not on when they arrive, so a restart that reads the events again repeats only lines that a
 * cluster ignores.
 */
public final class DerivedRouteFeed {
  private static final long WATERMARK_INTERVAL_MS = 1000;
  private static final long MAX_CLOCK_STEP_MS = 10_000;

  private final Topology topology;
  private final ShortestPathRoutes routes;
  private final RouteFeedWriter writer;
  private final Consumer<String> warnings;

  /** The events that no watermark has followed yet, in time order. */
  private final Deque<LinkEvent> pendingEvents = new ArrayDeque<>();

  private long startMs;
  private long latestClockMs;

  private long watermarkMs = -1;

  public DerivedRouteFeed(Topology topology, RouteFeedWriter writer, Consumer<String> warnings) {
    this.topology = topology;
    this.routes = new ShortestPathRoutes(topology);
    this.writer = writer;
    this.warnings = warnings;
  }

  /**
   * Dates the full tables {@code timeMs}, with the link states of all events until then. Call it
   * before any other method.
   */
  public void setStartMs(long timeMs) {
    startMs = timeMs;
  }

  /**
   * Withdraws every entry of {@code previousFeed} at the time of the full tables, which follow.
   * Otherwise a longer prefix of an earlier topology would stay in force.
   */
  public void withdrawRoutes(RouteFeedReader previousFeed) throws IOException {
    Map<String, Set<Prefix>> prefixesByDevice = new HashMap<>();
    for (RouteBatch batch; (batch = previousFeed.readBatch()) != null; ) {
      for (RouteUpdate update : batch.getUpdates()) {
        String device = update.deviceName();
        if (topology.findDevice(device) != Topology.NONE
            && prefixesByDevice
                .computeIfAbsent(device, _ -> new HashSet<>())
                .add(update.prefix())) {
          writer.writeUpdate(new RouteUpdate(startMs, device, update.prefix(), new int[0]));
        }
      }
    }
  }

  /** Converts all events, and repeats their watermarks. */
  public void convertEvents(LinkEventReader events) throws IOException {
    for (LinkEvent event = events.readEvent(); event != null; event = events.readEvent()) {
      acceptEvent(event);
    }
    finishFeed();
  }

  /**
   * Converts all events, and writes a watermark {@code maxDelayMs} behind the clock every second.
   * While events arrive, it stays before the latest, so it does not overtake a backlog.
   */
  public void followEvents(LinkEventReader events, InstantSource clock, long maxDelayMs)
      throws IOException, InterruptedException {
    while (true) {
      FutureTask<@Nullable LinkEvent> nextEvent = new FutureTask<>(events::readEvent);
      Thread.ofVirtual().start(nextEvent);
      LinkEvent event = waitForEvent(nextEvent, clock, maxDelayMs);
      if (event == null) {
        finishFeed();
        return;
      }
      acceptEvent(event);
      // An event completes the time before it. A late one must not delay the watermark.
      long completeTimeMs =
          Math.min(
              event.timeMs() < watermarkMs ? Long.MAX_VALUE : event.timeMs() - 1,
              readClockMs(clock) - maxDelayMs);
      if (completeTimeMs / WATERMARK_INTERVAL_MS > watermarkMs / WATERMARK_INTERVAL_MS) {
        writeWatermark(completeTimeMs);
      }
    }
  }

  private @Nullable LinkEvent waitForEvent(
      FutureTask<@Nullable LinkEvent> nextEvent, InstantSource clock, long maxDelayMs)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return nextEvent.get(WATERMARK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        writeWatermark(readClockMs(clock) - maxDelayMs);
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof RuntimeException invalidInput) {
          throw invalidInput;
        }
        throw new IOException("cannot read link events", failure.getCause());
      }
    }
  }

  /** After a step back, the watermarks that were written would postpone every event. */
  private long readClockMs(InstantSource clock) throws IOException {
    long nowMs = clock.millis();
    latestClockMs = Math.max(latestClockMs, nowMs);
    if (latestClockMs - nowMs > MAX_CLOCK_STEP_MS) {
      throw new IOException(
          "the clock stepped back by %d ms; restart the route feed"
              .formatted(latestClockMs - nowMs));
    }
    return nowMs;
  }

  private void acceptEvent(LinkEvent event) throws IOException {
    if (event.link() == Topology.NONE) {
      writeWatermark(event.timeMs());
      return;
    }
    if (event.timeMs() <= watermarkMs) {
      warnings.accept(
          "the event of link '%s' at time_ms %d arrived after watermark %d and takes effect then"
              .formatted(topology.getLinkId(event.link()), event.timeMs(), watermarkMs));
    }
    pendingEvents.add(event);
  }

  private void finishFeed() throws IOException {
    writeWatermark(
        pendingEvents.isEmpty()
            ? startMs
            : Math.max(Math.max(startMs, watermarkMs + 1), pendingEvents.getLast().timeMs()));
  }

  /** Writes the routes up to {@code timeMs}, and then the watermark. */
  private void writeWatermark(long timeMs) throws IOException {
    if (timeMs <= watermarkMs || timeMs < startMs) {
      return;
    }
    if (watermarkMs < startMs) {
      writeUpdates(startMs);
    }
    while (hasEventThrough(timeMs)) {
      writeUpdates(Math.max(startMs, pendingEvents.getFirst().timeMs()));
    }
    watermarkMs = timeMs;
    writer.writeWatermark(timeMs);
    writer.flush();
  }

  /** Applies the events up to {@code statedTimeMs}, and writes the routes that they change. */
  private void writeUpdates(long statedTimeMs) throws IOException {
    while (hasEventThrough(statedTimeMs)) {
      LinkEvent event = pendingEvents.remove();
      routes.setLinkState(event.link(), event.isUp());
    }
    for (RouteUpdate update : routes.deriveUpdates(statedTimeMs)) {
      writer.writeUpdate(update.withTimeMs(Math.max(statedTimeMs, watermarkMs + 1)));
    }
  }

  private boolean hasEventThrough(long timeMs) {
    return !pendingEvents.isEmpty() && pendingEvents.getFirst().timeMs() <= timeMs;
  }
}
