package io.waveline.checker;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Everything that a run has recorded. Thread-safe. */
final class History {
  /** How many nodes answered HTTP at all, and how many of them were ready. */
  record Availability(int aliveCount, int readyCount) {}

  final Workload workload;
  final List<String> nodes;
  final EventLog eventLog;
  final Ledger ledger;
  final Publications windows;
  final Publications alarms;
  final Publications advisories;
  final Deliveries alarmDeliveries;
  final Deliveries advisoryDeliveries;
  final AtomicInteger verifiedCount = new AtomicInteger();
  final List<MaintenanceRules.Period> maintenance = new CopyOnWriteArrayList<>();
  final List<DrainRules.Answer> drainAnswers = new CopyOnWriteArrayList<>();

  /** The end of each stall of the route feed, by its start. */
  final ConcurrentSkipListMap<Long, Long> routeFeedStalls = new ConcurrentSkipListMap<>();

  /** By its start, the region of each stall that does not affect the whole fabric. */
  final Map<Long, Integer> stalledRegions = new ConcurrentHashMap<>();

  /** The end of each partition that has no side with a majority, by its start. */
  final ConcurrentSkipListMap<Long, Long> partitionsWithoutMajority = new ConcurrentSkipListMap<>();

  /** When three or more disks in several zones were lost, and so perhaps all copies of an index. */
  final NavigableSet<Long> indexLossTimesMs = new ConcurrentSkipListSet<>();

  /** One sample a second, by wall clock time. */
  final ConcurrentSkipListMap<Long, Availability> availability = new ConcurrentSkipListMap<>();

  History(Workload workload, List<String> nodes, boolean isRelayedOnly, EventLog eventLog) {
    this.workload = workload;
    this.nodes = nodes;
    this.eventLog = eventLog;
    ledger = new Ledger(workload, isRelayedOnly, eventLog);
    windows = new Publications("windows", "P2", eventLog);
    alarms = new Publications("alarm events", "P5", eventLog);
    advisories = new Publications("advisory events", "P5", eventLog);
    alarmDeliveries = new Deliveries("alarm", alarms, eventLog);
    advisoryDeliveries = new Deliveries("advisory", advisories, eventLog);
  }

  boolean isInMaintenance(String linkId, long windowStartMs) {
    return maintenance.stream().anyMatch(period -> period.covers(linkId, windowStartMs));
  }

  boolean isRouteFeedStalled(long timeMs) {
    Map.Entry<Long, Long> stall = routeFeedStalls.floorEntry(timeMs);
    return stall != null && timeMs < stall.getValue();
  }

  /** Returns whether a stall can have made the routes over {@code link} unknown. */
  boolean isRouteFeedStalled(int link, long timeMs) {
    if (!isRouteFeedStalled(timeMs)) {
      return false;
    }
    Integer region = stalledRegions.get(routeFeedStalls.floorKey(timeMs));
    return region == null || workload.fabric.isRoutedIn(link, region);
  }

  /** A valid request may fail only with the status 503 or without an answer. */
  void recordFailedRequest(IOException failure) {
    if (failure instanceof ApiClient.StatusException answer && answer.status != 503) {
      eventLog.recordViolation("protocol", failure.toString());
    } else {
      eventLog.recordEvent(failure.toString());
    }
  }

  int getMajority() {
    return nodes.size() / 2 + 1;
  }

  int getExpectedWindowCount() {
    return (int) ((workload.endMs - workload.startMs) / Workload.WINDOW_MS);
  }

  Map<Long, JsonNode> getWindowsByStart() {
    Map<Long, JsonNode> byStart = new HashMap<>();
    windows.getLines().forEach(line -> byStart.put(line.path("start_ms").asLong(0), line));
    return byStart;
  }

  List<Availability> getAvailability(long fromMs, long toMs) {
    return List.copyOf(availability.subMap(fromMs, Math.max(fromMs, toMs)).values());
  }

  /** Returns the seconds between two times in which a majority of the nodes was ready. */
  long countReadySeconds(long fromMs, long toMs) {
    return getAvailability(fromMs, toMs).stream()
        .filter(sample -> sample.readyCount() >= getMajority())
        .count();
  }
}
