package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Groups open alarms and advisories by the smallest part of the fabric that they share. */
final class EventGroups {
  private static final Comparator<FeedEvent> BY_RANK =
      Comparator.comparingInt(Precision::rankEvent)
          .thenComparingLong(event -> -event.evidence().outlierFlows())
          .thenComparingLong(event -> -event.window().startMs());

  private final Topology topology;
  private final Pods pods;

  /** From the smallest part to the largest. */
  enum Scope {
    @JsonProperty("device")
    DEVICE,
    /** The links between the same two regions. */
    @JsonProperty("region_pair")
    REGION_PAIR,
    @JsonProperty("pod")
    POD,
    @JsonProperty("region")
    REGION,
    /** The events that share nothing with another. */
    @JsonProperty("none")
    NONE
  }

  /** One part of the fabric. */
  record Part(Scope scope, String name) {}

  /** {@code events} are ranked, and are those of the part that no smaller group has. */
  record Group(Scope scope, String name, List<FeedEvent> events) {}

  EventGroups(Topology topology, Pods pods) {
    this.topology = topology;
    this.pods = pods;
  }

  /** Returns groups that have each event once. Those with the best-ranked events come first. */
  List<Group> groupEvents(List<FeedEvent> events) {
    List<FeedEvent> ranked = rankEvents(events);
    BitSet ungrouped = new BitSet();
    ungrouped.set(0, ranked.size());
    List<Group> groups = new ArrayList<>();
    for (Scope scope : Scope.values()) {
      Map<String, List<Integer>> indexesByName = new TreeMap<>();
      for (int index = 0; index < ranked.size(); index++) {
        for (String name : listSharedParts(scope, ranked.get(index))) {
          indexesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(index);
        }
      }
      indexesByName.values().removeIf(indexes -> indexes.size() == 1 && scope != Scope.NONE);
      // A greedy cover. A part that has lost events to a larger one is queued again.
      PriorityQueue<Map.Entry<String, List<Integer>>> parts =
          new PriorityQueue<>(Comparator.comparingInt(part -> -part.getValue().size()));
      parts.addAll(indexesByName.entrySet());
      while (!parts.isEmpty()) {
        Map.Entry<String, List<Integer>> part = parts.remove();
        List<Integer> indexes = part.getValue();
        if (indexes.removeIf(index -> !ungrouped.get(index))) {
          parts.add(part);
        } else if (!indexes.isEmpty()) {
          indexes.forEach(ungrouped::clear);
          groups.add(new Group(scope, part.getKey(), indexes.stream().map(ranked::get).toList()));
        }
      }
    }
    groups.sort(
        Comparator.comparingInt((Group group) -> Precision.rankEvent(group.events.getFirst()))
            .thenComparing(group -> group.scope.compareTo(Scope.REGION) >= 0)
            .thenComparingLong(
                group -> -group.events.stream().filter(AlarmEvent.class::isInstance).count())
            .thenComparingInt(group -> -group.events.size()));
    return groups;
  }

  /** Returns the parts that contain {@code event}, whether or not another event shares them. */
  List<Part> listContainingParts(FeedEvent event) {
    return Stream.of(Scope.values())
        .filter(scope -> scope != Scope.NONE)
        .flatMap(scope -> listSharedParts(scope, event).stream().map(name -> new Part(scope, name)))
        .toList();
  }

  /** Orders by kind, and then by the number of slow flows. */
  static List<FeedEvent> rankEvents(List<? extends FeedEvent> events) {
    return List.<FeedEvent>copyOf(events).stream().sorted(BY_RANK).toList();
  }

  /** Returns the parts that contain all of the event's links. */
  private List<String> listSharedParts(Scope scope, FeedEvent event) {
    if (scope == Scope.NONE) {
      return List.of("");
    }
    return EventViews.listLinkIds(event).stream()
        .map(topology::findLink)
        .filter(link -> link != Topology.NONE)
        .map(link -> listParts(scope, link))
        .reduce((first, second) -> first.stream().filter(second::contains).toList())
        .orElse(List.of());
  }

  private List<String> listParts(Scope scope, int link) {
    List<Integer> ends =
        List.of(topology.getSourceDevice(2 * link), topology.getTargetDevice(2 * link));
    List<String> regions = ends.stream().map(topology::getRegionName).distinct().sorted().toList();
    return switch (scope) {
      case DEVICE -> ends.stream().map(topology::getDeviceName).toList();
      case REGION_PAIR -> regions.size() == 1 ? List.of() : List.of(String.join(" and ", regions));
      case POD ->
          pods.listLinkPodIndexes(link)
              .mapToObj(index -> pods.listPods().get(index).name())
              .toList();
      case REGION, NONE -> regions;
    };
  }
}
