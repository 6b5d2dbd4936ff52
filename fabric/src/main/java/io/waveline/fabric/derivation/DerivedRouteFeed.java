package io.waveline.fabric.derivation;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns link events into a route feed. Each line states a route as it is after the events up to its
 * stated time, so the lines of restarted and redundant feeds agree.
 */
public final class DerivedRouteFeed {
  private static final long WATERMARK_INTERVAL_MS = 1000;
  private static final long POLL_INTERVAL_MS = 10;
  private static final long MAX_CLOCK_STEP_MS = 10_000;

  private final Topology topology;
  private final ShortestPathRoutes routes;
  private final RouteFeedWriter writer;
  private final Consumer<String> warnings;

  private final LinkEventQueue pendingEvents;
  private final IntermediateRoutes intermediateRoutes;
  private final TiedUpdates tiedUpdates = new TiedUpdates();
  private final Map<String, Set<Prefix>> replacedPrefixes = new LinkedHashMap<>();

  private @Nullable EventBacklog backlog;
  private Predicate<List<LinkEvent>> splitGroupPredicate = _ -> false;
  private LongSupplier committedWatermarkMs = () -> Long.MIN_VALUE;
  private boolean isLive;
  private long startMs;
  private long previousRunEndMs = -1;
  private long latestClockMs;
  private final IdleTimer idleTimer = new IdleTimer(WATERMARK_INTERVAL_MS, System.nanoTime());

  private long watermarkMs = -1;
  private boolean hasLinesAfterWatermark;

  public DerivedRouteFeed(Topology topology, RouteFeedWriter writer, Consumer<String> warnings) {
    this.topology = topology;
    this.routes = new ShortestPathRoutes(topology);
    this.pendingEvents = new LinkEventQueue(topology.getSwitchCount());
    this.intermediateRoutes = new IntermediateRoutes(topology, warnings);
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

  /** States that an earlier run of the feed may have ended after any event up to {@code timeMs}. */
  public void setPreviousRunEndMs(long timeMs) {
    previousRunEndMs = timeMs;
  }

  /**
   * Lets {@link #followEvents} date the full tables later, where {@code committedRoutes} agree with
   * the events of the previous run, and withdraw what that run left of a large burst. Each call of
   * the supplier returns a new history.
   */
  public void setCommittedRoutes(Supplier<RoutingHistory> committedRoutes) {
    backlog = new EventBacklog(topology, committedRoutes);
    committedWatermarkMs = backlog::loadCommittedWatermarkMs;
    intermediateRoutes.setCommittedRoutes(committedRoutes);
  }

  /**
   * Withdraws every entry of {@code previousFeed} at the time of the full tables, which follow.
   * Otherwise a longer prefix of an earlier topology would stay in force, as would all routes of a
   * switch that a later topology has again.
   */
  public void withdrawRoutes(RouteFeedReader previousFeed) throws IOException {
    for (RouteBatch batch; (batch = previousFeed.readBatch()) != null; ) {
      for (RouteUpdate update : batch.getUpdates()) {
        replacedPrefixes
            .computeIfAbsent(update.deviceName(), _ -> new LinkedHashSet<>())
            .add(update.prefix());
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
   * While events with increasing times after it arrive, it stays before the latest, so it does not
   * overtake a backlog.
   */
  public void followEvents(LinkEventReader events, InstantSource clock, long maxDelayMs)
      throws IOException, InterruptedException {
    isLive = true;
    long newestEventMs = -1;
    boolean hasTimeAdvanced = true;
    while (true) {
      if (hasTimeAdvanced) {
        idleTimer.restartInterval(System.nanoTime());
      } else {
        // Events that are late or out of order cause no watermark themselves.
        idleTimer.resumeInterval(System.nanoTime());
      }
      FutureTask<@Nullable LinkEvent> nextEvent = new FutureTask<>(events::readEvent);
      Thread.ofVirtual().start(nextEvent);
      LinkEvent event = waitForEvent(nextEvent, clock, maxDelayMs);
      hasTimeAdvanced = event != null && event.timeMs() > Math.max(newestEventMs, watermarkMs);
      if (event != null) {
        newestEventMs = Math.max(newestEventMs, event.timeMs());
      }
      if (backlog != null && event != null && event.timeMs() <= previousRunEndMs) {
        backlog.addEvent(event);
        continue;
      }
      followBacklog(clock, maxDelayMs);
      if (event == null) {
        finishFeed();
        return;
      }
      followEvent(event, clock, maxDelayMs);
    }
  }

  private void followBacklog(InstantSource clock, long maxDelayMs) throws IOException {
    if (backlog != null) {
      startMs = backlog.findStartMs(startMs);
      splitGroupPredicate = backlog.createSplitGroupPredicate();
      for (LinkEvent event : backlog.removeEvents()) {
        followEvent(event, clock, maxDelayMs);
      }
      backlog = null;
    }
  }

  private void followEvent(LinkEvent event, InstantSource clock, long maxDelayMs)
      throws IOException {
    acceptEvent(event);
    // An event completes only the time before it: after a pause, timely events can wait behind it.
    long completeTimeMs = Math.min(event.timeMs() - 1, readClockMs(clock) - maxDelayMs);
    if (completeTimeMs / WATERMARK_INTERVAL_MS > watermarkMs / WATERMARK_INTERVAL_MS) {
      writeWatermark(completeTimeMs, /* keepsLastGroup= */ true);
    }
  }

  private @Nullable LinkEvent waitForEvent(
      FutureTask<@Nullable LinkEvent> nextEvent, InstantSource clock, long maxDelayMs)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return LinkEventReader.awaitRead(nextEvent, POLL_INTERVAL_MS);
      } catch (TimeoutException _) {
        if (idleTimer.pollInterval(System.nanoTime())) {
          long nowMs = readClockMs(clock);
          // The second poll notices a pause just before the clock was read.
          if (backlog == null && idleTimer.pollInterval(System.nanoTime())) {
            writeWatermark(nowMs - maxDelayMs);
          }
          followBacklog(clock, maxDelayMs);
          idleTimer.restartInterval(System.nanoTime());
        } else if (intermediateRoutes.hasNextStep() && !idleTimer.wasInterrupted()) {
          writeUpdates(intermediateRoutes.runNextStep());
        }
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
    if (event.timeMs() <= startMs && watermarkMs < startMs) {
      routes.setLinkState(event.link(), event.isUp());
      intermediateRoutes.addGroup(List.of(event));
    } else {
      pendingEvents.addEvent(
          new LinkEvent(Math.max(startMs, event.timeMs()), event.link(), event.isUp()),
          watermarkMs);
    }
  }

  private void finishFeed() throws IOException {
    writeWatermark(
        pendingEvents.isEmpty()
            ? startMs
            : Math.max(Math.max(startMs, watermarkMs + 1), pendingEvents.getLatestTimeMs()));
    writeIntermediateRoutes();
    if (hasLinesAfterWatermark) {
      writer.writeWatermark(watermarkMs);
      writer.flush();
    }
  }

  private void writeWatermark(long timeMs) throws IOException {
    writeWatermark(timeMs, /* keepsLastGroup= */ false);
  }

  /** Writes the routes up to {@code timeMs}, and then the watermark. */
  private void writeWatermark(long timeMs, boolean keepsLastGroup) throws IOException {
    if (timeMs <= watermarkMs || timeMs < startMs) {
      return;
    }
    if (watermarkMs < startMs) {
      writeFullTables();
    }
    for (List<LinkEvent> group : pendingEvents.removeGroupsThrough(timeMs, keepsLastGroup)) {
      writeUpdates(deriveGroup(group));
      if (group.getFirst().timeMs() <= previousRunEndMs) {
        intermediateRoutes.addGroup(group);
        tiedUpdates.addGroup(group);
        if (splitGroupPredicate.test(group)) {
          // Otherwise the watermark would confirm the prefixes that the previous run left.
          writeIntermediateRoutes();
        }
      }
    }
    for (RouteUpdate update :
        tiedUpdates.takeDueUpdates(watermarkMs, timeMs, committedWatermarkMs, previousRunEndMs)) {
      writeUpdate(update);
    }
    watermarkMs = timeMs;
    hasLinesAfterWatermark = false;
    writer.writeWatermark(timeMs);
    writer.flush();
  }

  /**
   * A redundant feed may have ended after a part of {@code group}. So where the limit allows, a
   * live feed also restates the routes that change only in between.
   */
  private Collection<RouteUpdate> deriveGroup(List<LinkEvent> group) {
    long timeMs = group.getLast().timeMs();
    if (!isLive || !pendingEvents.reserveDerivations(group) || group.size() == 1) {
      group.forEach(event -> routes.setLinkState(event.link(), event.isUp()));
      return routes.deriveUpdates(timeMs);
    }
    Map<RouteKey, RouteUpdate> updates = new LinkedHashMap<>();
    for (LinkEvent event : group) {
      routes.setLinkState(event.link(), event.isUp());
      routes.deriveUpdates(timeMs).forEach(update -> updates.put(RouteKey.of(update), update));
    }
    return updates.values();
  }

  private void writeIntermediateRoutes() throws IOException {
    while (intermediateRoutes.hasNextStep()) {
      List<RouteUpdate> updates = intermediateRoutes.runNextStep();
      writeUpdates(updates);
      updates.forEach(tiedUpdates::addUpdate);
    }
  }

  private void writeFullTables() throws IOException {
    for (Map.Entry<String, Set<Prefix>> device : replacedPrefixes.entrySet()) {
      for (Prefix prefix : device.getValue()) {
        writer.writeUpdate(new RouteUpdate(startMs, device.getKey(), prefix, new int[0]));
      }
    }
    replacedPrefixes.clear();
    writeUpdates(routes.deriveUpdates(startMs));
  }

  private void writeUpdates(Collection<RouteUpdate> updates) throws IOException {
    for (RouteUpdate update : updates) {
      tiedUpdates.removeReplacedUpdate(update);
      writeUpdate(update);
    }
  }

  private void writeUpdate(RouteUpdate update) throws IOException {
    writer.writeUpdate(update.withTimeMs(Math.max(update.timeMs(), watermarkMs + 1)));
    hasLinesAfterWatermark = true;
  }
}
