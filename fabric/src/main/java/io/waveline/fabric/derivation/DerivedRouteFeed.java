package io.waveline.fabric.derivation;

import static io.waveline.fabric.routes.LinkEventReader.MAX_DISORDER_MS;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Turns link events into a route feed. A live feed begins with a snapshot of every switch, so it
 * depends on nothing that an earlier or a redundant run has sent.
 */
public final class DerivedRouteFeed {
  private static final long WATERMARK_INTERVAL_MS = 1000;
  private static final long POLL_INTERVAL_MS = 10;
  private static final long MAX_CLOCK_STEP_MS = 10_000;

  /** No group of events that share a derivation spans a multiple of this time. */
  private static final long GROUP_INTERVAL_MS = 500;

  /** How many tables may be built for one interval; a derivation can rebuild every switch's. */
  private static final int MAX_INTERVAL_TABLE_COUNT = 50_000;

  /** The same for all events before a live feed's start. Older events enter its snapshots. */
  private static final int MAX_BACKLOG_TABLE_COUNT = 500_000;

  private final Topology topology;
  private final ShortestPathRoutes routes;
  private final RouteFeedWriter writer;
  private final Consumer<String> warnings;
  private final LinkStates linkStates = new LinkStates();
  private final Map<String, Set<Prefix>> replacedPrefixes = new LinkedHashMap<>();
  private BitSet unknownSwitches = new BitSet();
  private boolean isLive;
  private long startMs;
  private long latestClockMs;
  private long inputWatermarkMs = -1;
  private long watermarkMs = -1;

  /** When the latest events took effect, or the time of the full tables. */
  private long latestChangeMs;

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
   * Without snapshots, a longer prefix of an earlier topology would otherwise stay in force.
   */
  public void withdrawRoutes(RouteFeedReader previousFeed) throws IOException {
    for (RouteBatch batch; (batch = previousFeed.readBatch()) != null; ) {
      for (RouteUpdate update : batch.getUpdates()) {
        if (update.kind() == RouteUpdate.Kind.ROUTE) {
          replacedPrefixes
              .computeIfAbsent(update.deviceName(), _ -> new LinkedHashSet<>())
              .addAll(update.prefixes().toList());
        }
      }
    }
  }

  /** Converts all events to plain lines, and repeats their watermarks. */
  public void convertEvents(LinkEventReader events) throws IOException {
    for (LinkEvent event = events.readEvent(); event != null; event = events.readEvent()) {
      acceptEvent(event);
      writeWatermark(inputWatermarkMs);
    }
    finishFeed(Long.MAX_VALUE);
  }

  /**
   * Converts all events, and writes a watermark {@code maxDelayMs} behind the clock every second,
   * once it has read all that {@code input} held at that time.
   */
  public void followEvents(
      String sourceName, InputStream input, InstantSource clock, long maxDelayMs)
      throws IOException, InterruptedException {
    isLive = true;
    try (LiveEventInput events = new LiveEventInput(sourceName, input, topology, warnings)) {
      while (true) {
        long nowMs = readClockMs(clock);
        // Bytes can be on their way to the parser during one check, but not during two.
        boolean isDrained = events.isDrained();
        Thread.sleep(POLL_INTERVAL_MS);
        isDrained &= events.isDrained();
        boolean hasEnded = events.hasEnded();
        for (LinkEvent event : events.removeEvents()) {
          checkEventTime(event, clock);
          acceptEvent(event);
        }
        if (hasEnded) {
          finishFeed(nowMs + MAX_DISORDER_MS);
          writeFinalSnapshots();
          return;
        }
        long dueMs = nowMs - maxDelayMs;
        boolean isDue = dueMs / WATERMARK_INTERVAL_MS > watermarkMs / WATERMARK_INTERVAL_MS;
        if (isDrained) {
          writeWatermark(isDue ? Math.max(dueMs, inputWatermarkMs) : inputWatermarkMs);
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

  private void checkEventTime(LinkEvent event, InstantSource clock) {
    if (event.timeMs() <= clock.millis() + MAX_DISORDER_MS) {
      return;
    }
    if (event.isWatermark()) {
      throw new InvalidInputException(
          "the watermark at time_ms %d is in the future, and would postpone all events"
              .formatted(event.timeMs()));
    }
    warnings.accept(describeEvent(event) + " is in the future and waits for that time");
  }

  private void acceptEvent(LinkEvent event) {
    if (event.isWatermark()) {
      inputWatermarkMs = Math.max(inputWatermarkMs, event.timeMs());
      return;
    }
    if (event.timeMs() <= watermarkMs) {
      warnings.accept(
          "%s arrived after watermark %d and takes effect then"
              .formatted(describeEvent(event), watermarkMs));
    }
    linkStates.addEvent(event);
  }

  private String describeEvent(LinkEvent event) {
    return "the event of link '%s' at time_ms %d"
        .formatted(topology.getLinkId(event.link()), event.timeMs());
  }

  private void finishFeed(long limitMs) throws IOException {
    long latestMs = linkStates.findLatestTimeMs(limitMs);
    long eventsMs = latestMs == Long.MIN_VALUE ? latestMs : Math.max(watermarkMs + 1, latestMs);
    writeWatermark(Math.max(Math.max(startMs, inputWatermarkMs), eventsMs));
  }

  /**
   * A feed that ends behind the cluster's watermark resets no table. Its changes alone would leave
   * the routes that a predecessor derived from only some of the events. The snapshots have the
   * stated time of the latest event, so they replace no route of a later one.
   */
  private void writeFinalSnapshots() throws IOException {
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (!unknownSwitches.get(device)) {
        writeSnapshot(device, watermarkMs, latestChangeMs);
      }
    }
    writer.writeWatermark(watermarkMs);
    writer.flush();
  }

  /** Writes the routes up to {@code timeMs}, and then the watermark. */
  private void writeWatermark(long timeMs) throws IOException {
    if (timeMs <= watermarkMs || timeMs < startMs) {
      return;
    }
    long fromMs = Math.max(startMs, watermarkMs + 1);
    List<List<LinkEvent>> groups = groupEvents(linkStates.removeEventsThrough(timeMs), fromMs);
    if (watermarkMs < startMs) {
      fromMs = writeFullTables(groups);
      latestChangeMs = fromMs;
    }
    for (List<LinkEvent> group : groups) {
      applyEvents(group);
      latestChangeMs = Math.max(fromMs, group.getLast().timeMs());
      for (RouteUpdate update : routes.deriveUpdates(latestChangeMs)) {
        writer.writeUpdate(update);
      }
    }
    BitSet doubtfulLinks = linkStates.findDoubtfulLinks();
    routes.setDoubtfulLinks(doubtfulLinks);
    doubtfulLinks.clear(0, topology.getHostLinkCount());
    for (RouteUpdate update : routes.deriveUpdates(timeMs)) {
      latestChangeMs = timeMs;
      writer.writeUpdate(update);
    }
    writeUnknownSwitches(doubtfulLinks, timeMs);
    watermarkMs = timeMs;
    writer.writeWatermark(timeMs);
    writer.flush();
  }

  /** Groups the events that share a derivation. None takes effect before {@code fromMs}. */
  private List<List<LinkEvent>> groupEvents(List<LinkEvent> events, long fromMs) {
    List<List<LinkEvent>> groups = new ArrayList<>();
    long previousMs = Long.MIN_VALUE;
    int groupCount = 0;
    for (LinkEvent event : events) {
      long timeMs = Math.max(fromMs, event.timeMs());
      if (timeMs / GROUP_INTERVAL_MS != previousMs / GROUP_INTERVAL_MS || previousMs == startMs) {
        groupCount = 0;
      }
      if (timeMs != previousMs && groupCount < countDerivations(MAX_INTERVAL_TABLE_COUNT)) {
        groups.add(new ArrayList<>());
        groupCount++;
      }
      groups.getLast().add(event);
      previousMs = timeMs;
    }
    return groups;
  }

  private int countDerivations(int tableCount) {
    return Math.max(1, tableCount / Math.max(1, topology.getSwitchCount()));
  }

  private void applyEvents(List<LinkEvent> events) {
    events.forEach(event -> routes.setLinkState(event.link(), event.isUp()));
  }

  /** Removes the groups that the tables include from {@code groups}, and returns their time. */
  private long writeFullTables(List<List<LinkEvent>> groups) throws IOException {
    int includedCount =
        !groups.isEmpty() && groups.getFirst().getLast().timeMs() <= startMs ? 1 : 0;
    if (isLive) {
      includedCount =
          Math.max(includedCount, groups.size() - countDerivations(MAX_BACKLOG_TABLE_COUNT));
    }
    long timeMs = startMs;
    for (List<LinkEvent> group : groups.subList(0, includedCount)) {
      applyEvents(group);
      timeMs = Math.max(timeMs, group.getLast().timeMs());
    }
    groups.subList(0, includedCount).clear();
    for (Map.Entry<String, Set<Prefix>> device : replacedPrefixes.entrySet()) {
      for (Prefix prefix : device.getValue()) {
        writer.writeUpdate(new RouteUpdate(timeMs, device.getKey(), prefix, new int[0]));
      }
    }
    replacedPrefixes.clear();
    List<RouteUpdate> tables = routes.deriveUpdates(timeMs);
    if (isLive) {
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        writeSnapshot(device, timeMs, timeMs);
      }
    } else {
      for (RouteUpdate update : tables) {
        writer.writeUpdate(update);
      }
    }
    return timeMs;
  }

  private void writeSnapshot(int device, long timeMs, long statedTimeMs) throws IOException {
    writer.writeSnapshot(
        timeMs,
        statedTimeMs,
        topology.getDeviceName(device),
        routes.listRoutes(device, timeMs),
        /* isOrderVerified= */ false);
  }

  /** Keeps the switches at both ends of a link unknown while its state is in doubt. */
  private void writeUnknownSwitches(BitSet doubtfulLinks, long timeMs) throws IOException {
    BitSet switches = new BitSet();
    for (int link : doubtfulLinks.stream().toArray()) {
      for (int directedLink = 2 * link; directedLink <= 2 * link + 1; directedLink++) {
        int device = topology.getSourceDevice(directedLink);
        if (!switches.get(device) && !unknownSwitches.get(device)) {
          writer.writeUnknown(timeMs, topology.getDeviceName(device));
          warnings.accept(
              "an event of link '%s' is over %d ms newer than a later line; the routes of '%s' are unknown until the link's events agree again"
                  .formatted(
                      topology.getLinkId(link), MAX_DISORDER_MS, topology.getDeviceName(device)));
        }
        switches.set(device);
      }
    }
    unknownSwitches.andNot(switches);
    for (int device : unknownSwitches.stream().toArray()) {
      writeSnapshot(device, timeMs, timeMs);
    }
    unknownSwitches = switches;
  }
}
