package io.waveline.server.views;

import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where the open alarms and advisories are at one time.
 *
 * @param alarms described and ranked, like {@code advisories}. Each has a field "group", which is
 *     an index into {@code groups}, and a field "parts" with all parts that contain it
 * @param alarmWindowsMs the starts of the windows of the last 20 minutes that raised an alarm
 * @param alarmEventCount the length of the feed at that time, like {@code advisoryEventCount}
 */
public record Overview(
    List<PodSummary> pods,
    List<EventGroups.Part> groups,
    List<ObjectNode> alarms,
    List<ObjectNode> advisories,
    List<Maintenance> maintenance,
    List<Long> alarmWindowsMs,
    long alarmEventCount,
    long advisoryEventCount) {
  private static final long TIMELINE_SPAN_MS = 20 * 60_000;

  /** A link counts for the pod of its lower end, and one between regions for both ends. */
  record PodSummary(
      String name,
      String region,
      boolean core,
      int switchCount,
      int linkCount,
      int monitoredLinkCount,
      int alarmCount,
      int advisoryCount) {}

  public static Overview createOverview(NodeAccess node, FabricAtTime fabric, EventViews views) {
    FabricSnapshot snapshot = fabric.snapshot();
    Pods pods = new Pods(fabric.topology());
    List<FeedEvent> alarms = EventGroups.rankEvents(snapshot.openAlarms());
    List<FeedEvent> advisories = EventGroups.rankEvents(snapshot.openAdvisories());
    EventGroups eventGroups = new EventGroups(fabric.topology(), pods);
    List<EventGroups.Part> groups = new ArrayList<>();
    IdentityHashMap<FeedEvent, Integer> groupIndexByEvent = new IdentityHashMap<>();
    for (EventGroups.Group group :
        eventGroups.groupEvents(Stream.concat(alarms.stream(), advisories.stream()).toList())) {
      group.events().forEach(event -> groupIndexByEvent.put(event, groups.size()));
      groups.add(new EventGroups.Part(group.scope(), group.name()));
    }
    Function<FeedEvent, ObjectNode> describeEvent =
        event ->
            views
                .toDescribedJson(event)
                .put("group", groupIndexByEvent.get(event))
                .putPOJO("parts", eventGroups.listContainingParts(event));
    long startMs =
        snapshot.recentWindows().stream().mapToLong(WindowLine::startMs).findFirst().orElse(0);
    return new Overview(
        summarizePods(fabric, pods),
        groups,
        alarms.stream().map(describeEvent).toList(),
        advisories.stream().map(describeEvent).toList(),
        snapshot.maintenance(),
        PastEvents.loadEventsBetween(
                node,
                Feed.ALARMS,
                Math.max(0, startMs - TIMELINE_SPAN_MS),
                startMs,
                event -> event.type() == AlarmEvent.Type.RAISED)
            .stream()
            .map(event -> event.window().startMs())
            .distinct()
            .toList(),
        PastEvents.countEvents(node, Feed.ALARMS, startMs),
        PastEvents.countEvents(node, Feed.ADVISORIES, startMs));
  }

  private static List<PodSummary> summarizePods(FabricAtTime fabric, Pods pods) {
    Topology topology = fabric.topology();
    int[] linkCounts = new int[pods.listPods().size()];
    int[] monitoredCounts = new int[linkCounts.length];
    for (int link = 0; link < topology.getLinkCount(); link++) {
      int monitoredCount = fabric.health().isMonitored(link) ? 1 : 0;
      pods.listLinkPodIndexes(link)
          .forEach(
              index -> {
                linkCounts[index]++;
                monitoredCounts[index] += monitoredCount;
              });
    }
    int[] alarmCounts = countByPod(topology, pods, fabric.snapshot().openAlarms());
    int[] advisoryCounts = countByPod(topology, pods, fabric.snapshot().openAdvisories());
    List<PodSummary> summaries = new ArrayList<>();
    for (Pods.Pod pod : pods.listPods()) {
      int index = summaries.size();
      summaries.add(
          new PodSummary(
              pod.name(),
              pod.region(),
              pod.core(),
              pod.switches().size(),
              linkCounts[index],
              monitoredCounts[index],
              alarmCounts[index],
              advisoryCounts[index]));
    }
    return summaries;
  }

  private static int[] countByPod(Topology topology, Pods pods, List<? extends FeedEvent> events) {
    int[] counts = new int[pods.listPods().size()];
    for (FeedEvent event : events) {
      EventViews.listLinkIds(event).stream()
          .mapToInt(topology::findLink)
          .filter(link -> link != Topology.NONE)
          .flatMap(pods::listLinkPodIndexes)
          .distinct()
          .forEach(index -> counts[index]++);
    }
    return counts;
  }
}
