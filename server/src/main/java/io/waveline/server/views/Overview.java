package io.waveline.server.views;

import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.window.Maintenance;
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
 *     an index into {@code groups}
 * @param alarmEventCount the length of the feed at that time, like {@code advisoryEventCount}
 */
public record Overview(
    List<PodSummary> pods,
    List<GroupSummary> groups,
    List<ObjectNode> alarms,
    List<ObjectNode> advisories,
    List<Maintenance> maintenance,
    long alarmEventCount,
    long advisoryEventCount) {

  /** A link counts for the pod of its lower end. */
  record PodSummary(
      String name,
      String region,
      boolean core,
      int switchCount,
      int linkCount,
      int monitoredLinkCount,
      int alarmCount,
      int advisoryCount) {}

  record GroupSummary(EventGroups.Scope scope, String name) {}

  public static Overview createOverview(NodeAccess node, FabricAtTime fabric, EventViews views) {
    FabricSnapshot snapshot = fabric.snapshot();
    Pods pods = new Pods(fabric.topology());
    List<FeedEvent> alarms = EventGroups.rankEvents(snapshot.openAlarms());
    List<FeedEvent> advisories = EventGroups.rankEvents(snapshot.openAdvisories());
    List<GroupSummary> groups = new ArrayList<>();
    IdentityHashMap<FeedEvent, Integer> groupIndexByEvent = new IdentityHashMap<>();
    for (EventGroups.Group group :
        new EventGroups(fabric.topology(), pods)
            .groupEvents(Stream.concat(alarms.stream(), advisories.stream()).toList())) {
      group.events().forEach(event -> groupIndexByEvent.put(event, groups.size()));
      groups.add(new GroupSummary(group.scope(), group.name()));
    }
    Function<FeedEvent, ObjectNode> describeEvent =
        event -> views.toDescribedJson(event).put("group", groupIndexByEvent.get(event));
    long startMs =
        snapshot.recentWindows().stream().mapToLong(WindowLine::startMs).findFirst().orElse(0);
    return new Overview(
        summarizePods(fabric, pods),
        groups,
        alarms.stream().map(describeEvent).toList(),
        advisories.stream().map(describeEvent).toList(),
        snapshot.maintenance(),
        PastEvents.countEvents(node, Feed.ALARMS, startMs),
        PastEvents.countEvents(node, Feed.ADVISORIES, startMs));
  }

  private static List<PodSummary> summarizePods(FabricAtTime fabric, Pods pods) {
    Topology topology = fabric.topology();
    int[] linkCounts = new int[pods.listPods().size()];
    int[] monitoredCounts = new int[linkCounts.length];
    for (int link = 0; link < topology.getLinkCount(); link++) {
      linkCounts[pods.getLinkPodIndex(link)]++;
      monitoredCounts[pods.getLinkPodIndex(link)] += fabric.health().isMonitored(link) ? 1 : 0;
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
          .map(pods::getLinkPodIndex)
          .distinct()
          .forEach(index -> counts[index]++);
    }
    return counts;
  }
}
