package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Writes the retained part of a routing history as a route feed that gives the same views. */
public final class HistoryExport {
  private interface Lines {
    void writeTo(RouteFeedWriter writer) throws IOException;
  }

  private final SortedMap<Long, List<Lines>> linesByTimeMs = new TreeMap<>();
  private final RouteValidator validator;
  private final long fromMs;
  private final long toMs;

  private HistoryExport(RoutingHistory history, Topology topology) {
    validator = new RouteValidator(topology);
    fromMs = Math.max(0, history.getRetainedFromMs());
    toMs = history.getWatermarkMs();
  }

  /** Writes the routes of the switches of {@code topology}, dated when they took effect. */
  public static void writeFeed(RoutingHistory history, Topology topology, RouteFeedWriter writer)
      throws IOException {
    HistoryExport export = new HistoryExport(history, topology);
    if (export.toMs < export.fromMs) {
      return;
    }
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      RouteSlot slot = history.getSlot(topology.getDeviceName(device));
      export.addSwitch(
          slot, history.findUnknownSpans(slot, topology.getDevice(device).routeFeed()));
    }
    for (Map.Entry<Long, List<Lines>> entry : export.linesByTimeMs.entrySet()) {
      for (Lines lines : entry.getValue()) {
        lines.writeTo(writer);
      }
      writer.writeWatermark(entry.getKey());
    }
    writer.writeWatermark(export.toMs);
  }

  private void addSwitch(RouteSlot slot, TimeSpans allUnknownSpans) {
    addRoutes(fromMs, listRoutes(slot, fromMs));
    for (RouteChange change : slot.routes.listChanges(fromMs, toMs)) {
      addRoutes(
          change.timeMs(),
          List.of(createUpdate(slot, change.timeMs(), change.prefixes(), change.nextHops())));
    }
    TimeSpans unknownSpans = allUnknownSpans.slice(fromMs, toMs);
    TimeSpans verifiedSpans = slot.verifiedSpans.slice(fromMs, toMs);
    LongStream.concat(unknownSpans.streamBounds(), verifiedSpans.streamBounds())
        .map(timeMs -> Math.max(fromMs, timeMs))
        .distinct()
        .forEach(
            timeMs ->
                addLines(
                    timeMs,
                    writer -> writeState(slot, timeMs, unknownSpans.contains(timeMs), writer)));
  }

  private void addRoutes(long timeMs, List<RouteUpdate> routes) {
    routes.forEach(route -> addLines(timeMs, writer -> writer.writeUpdate(route)));
  }

  private void addLines(long timeMs, Lines lines) {
    linesByTimeMs.computeIfAbsent(timeMs, _ -> new ArrayList<>()).add(lines);
  }

  private void writeState(RouteSlot slot, long timeMs, boolean isUnknown, RouteFeedWriter writer)
      throws IOException {
    writer.writeSnapshot(
        timeMs, slot.deviceName, listRoutes(slot, timeMs), slot.verifiedSpans.contains(timeMs));
    if (isUnknown) {
      writer.writeUnknown(timeMs, slot.deviceName);
    }
  }

  private List<RouteUpdate> listRoutes(RouteSlot slot, long timeMs) {
    return slot.routes.getTable(timeMs).listGroups().stream()
        .map(group -> createUpdate(slot, timeMs, group.getValue(), group.getKey()))
        .toList();
  }

  private RouteUpdate createUpdate(
      RouteSlot slot, long timeMs, PrefixSet prefixes, NextHops nextHops) {
    int[] ifindexes = validator.restrictToLinks(slot.deviceName, nextHops).ifindexes;
    return new RouteUpdate(timeMs, slot.deviceName, prefixes, ifindexes);
  }
}
