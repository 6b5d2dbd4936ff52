package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.Health.State;
import io.waveline.server.views.HostPaths.PathLink;
import io.waveline.server.views.HostPaths.RouteProblem;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Whether the network impaired the traffic between two hosts.
 *
 * @param summary one sentence
 * @param nearbyEvents described events of these links, nearest in time first; truncated
 */
public record PathReport(
    Conclusion conclusion, String summary, HostPaths paths, List<JsonNode> nearbyEvents) {
  private static final long NEARBY_SPAN_MS = 30 * 60_000;
  private static final int MAX_NEARBY_EVENT_COUNT = 20;

  /** In order of precedence. */
  public enum Conclusion {
    @JsonProperty("fault")
    FAULT,
    @JsonProperty("no_route")
    NO_ROUTE,
    @JsonProperty("possible_fault")
    POSSIBLE_FAULT,
    @JsonProperty("congestion")
    CONGESTION,
    @JsonProperty("unknown")
    UNKNOWN,
    @JsonProperty("no_fault")
    NO_FAULT
  }

  private record Finding(Conclusion conclusion, String summary) {}

  public static PathReport createReport(
      NodeAccess node, FabricAtTime fabric, HostPaths paths, EventViews views) {
    long timeMs = paths.timeMs();
    Set<String> ids = paths.links().stream().map(PathLink::link).collect(Collectors.toSet());
    EventLinks eventLinks = new EventLinks(node, fabric.topology());
    List<FeedEvent> events = new ArrayList<>();
    for (Feed feed : List.of(Feed.ALARMS, Feed.ADVISORIES)) {
      events.addAll(
          PastEvents.loadEventsBetween(
              node,
              feed,
              timeMs - NEARBY_SPAN_MS,
              timeMs + NEARBY_SPAN_MS,
              event -> eventLinks.listLinkIds(event).stream().anyMatch(ids::contains)));
    }
    Finding finding =
        Stream.of(
                findLinks(paths, State.ALARM, Conclusion.FAULT, "Probably", "had an alarm"),
                findLinks(
                    paths,
                    State.ADVISORY,
                    Conclusion.POSSIBLE_FAULT,
                    "Possibly",
                    "had an advisory"),
                events.stream()
                    .flatMap(event -> findLaterEvent(paths, event, eventLinks.listLinkIds(event))),
                findLinks(
                    paths,
                    State.SUSPECT,
                    Conclusion.POSSIBLE_FAULT,
                    "Possibly",
                    "had slow flows without an open alarm"),
                findLinks(
                    paths,
                    State.CONGESTED,
                    Conclusion.CONGESTION,
                    "Possibly, by load",
                    "was congested"),
                paths.routeProblems().stream().map(PathReport::describeProblem),
                Stream.of(describeAbsence(fabric, paths)))
            .flatMap(findings -> findings)
            .min(Comparator.comparing(Finding::conclusion))
            .orElseThrow();
    return new PathReport(
        finding.conclusion,
        finding.summary,
        paths,
        events.stream()
            .sorted(Comparator.comparingLong(event -> Math.abs(event.window().startMs() - timeMs)))
            .limit(MAX_NEARBY_EVENT_COUNT)
            .<JsonNode>map(views::toDescribedJson)
            .toList());
  }

  private static Stream<Finding> findLinks(
      HostPaths paths, State state, Conclusion conclusion, String answer, String predicate) {
    List<PathLink> links = paths.links().stream().filter(link -> link.state() == state).toList();
    String others =
        links.size() <= 1
            ? ""
            : "; %d links between the hosts were in that state".formatted(links.size());
    return links.stream()
        .max(Comparator.comparingDouble(link -> link.forwardShare() + link.reverseShare()))
        .map(
            link ->
                new Finding(
                    conclusion,
                    "%s: %s %s%s.".formatted(answer, formatLink(paths, link), predicate, others)))
        .stream();
  }

  /** Evidence takes time, so a link's state can lag behind its impairment. */
  private static Stream<Finding> findLaterEvent(
      HostPaths paths, FeedEvent event, List<String> linkIds) {
    if (event.type() != AlarmEvent.Type.RAISED
        || event.window().startMs() <= paths.timeMs()
        || EventViews.getOnsetMs(event) > paths.timeMs()) {
      return Stream.empty();
    }
    boolean isAlarm = event instanceof AlarmEvent;
    return paths.links().stream()
        .filter(link -> linkIds.contains(link.link()))
        .map(
            link ->
                new Finding(
                    isAlarm ? Conclusion.FAULT : Conclusion.POSSIBLE_FAULT,
                    "%s: %s got an %s %d s later, for %s."
                        .formatted(
                            isAlarm ? "Probably" : "Possibly",
                            formatLink(paths, link),
                            isAlarm ? "alarm" : "advisory",
                            (event.window().endMs() - paths.timeMs()) / 1000,
                            EventViews.formatImpairment(event))));
  }

  private static Finding describeProblem(RouteProblem problem) {
    return problem.dropsTraffic()
        ? new Finding(
            Conclusion.NO_ROUTE,
            "Probably, unless the route feed is incomplete: " + decapitalizeText(problem.summary()))
        : new Finding(
            Conclusion.UNKNOWN, "Waveline cannot tell: " + decapitalizeText(problem.summary()));
  }

  /** Returns what holds if no link has a finding. */
  private static Finding describeAbsence(FabricAtTime fabric, HostPaths paths) {
    List<PathLink> unmonitored =
        paths.links().stream().filter(link -> link.state() != State.HEALTHY).toList();
    if (!unmonitored.isEmpty()) {
      return new Finding(
          Conclusion.UNKNOWN,
          "Waveline cannot tell: it found no fault, but could not judge %d of the %d links between the hosts."
              .formatted(unmonitored.size(), paths.links().size()));
    }
    if (paths.links().isEmpty()) {
      return new Finding(
          Conclusion.NO_FAULT,
          "No: both ends are on host %s, so the traffic crosses no link."
              .formatted(paths.source()));
    }
    String hostAdvice =
        Stream.of(paths.source(), paths.destination())
            .filter(
                host ->
                    fabric.health().getDeviceHealth(fabric.topology().findDevice(host)).state()
                        == State.SUSPECT)
            .findFirst()
            .map(", but host %s itself had slow flows"::formatted)
            .orElse("");
    return new Finding(
        Conclusion.NO_FAULT,
        "No sign of it: all %d links between the hosts were monitored and healthy%s."
            .formatted(paths.links().size(), hostAdvice));
  }

  private static String formatLink(HostPaths paths, PathLink link) {
    boolean isForward = link.forwardShare() >= link.reverseShare();
    return "link %s, which carries %s%% of the flows from %s to %s,"
        .formatted(
            link.link(),
            BigDecimal.valueOf(100 * Math.max(link.forwardShare(), link.reverseShare()))
                .round(new MathContext(2))
                .stripTrailingZeros()
                .toPlainString(),
            isForward ? paths.source() : paths.destination(),
            isForward ? paths.destination() : paths.source());
  }

  private static String decapitalizeText(String sentence) {
    return Character.toLowerCase(sentence.charAt(0)) + sentence.substring(1);
  }
}
