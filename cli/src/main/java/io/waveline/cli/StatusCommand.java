package io.waveline.cli;

import io.waveline.cluster.timing.Headroom;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.ClusterStatus;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.server.views.Feed;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description =
        "Prints the cluster's health, its latest window, and the open alarms and advisories.")
final class StatusCommand implements Callable<Integer> {
  private static final int MAX_FINDING_COUNT = 3;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    try (ClusterClient client = cluster.openClientWithoutRetries(Permission.READ)) {
      ClusterStatus status = client.getJson("/api/v1/cluster", ClusterStatus.class);
      if (output.isJson()) {
        out.println(Json.MAPPER.writeValueAsString(status));
        return 0;
      }
      printStatus(new FieldList(out), status, client);
      for (Feed feed : Feed.values()) {
        List<JsonNode> openEvents =
            client.getJsonLines(feed.getPath() + "/open?describe=true", JsonNode.class);
        if (!openEvents.isEmpty()) {
          out.println();
          AlarmTable.printEvents(out, output, openEvents);
        }
      }
    }
    return 0;
  }

  private static void printStatus(FieldList fields, ClusterStatus status, ClusterClient client)
      throws IOException {
    fields.printField("Cluster", status.clusterId());
    fields.printField(
        "Nodes",
        "%d of %d alive, %d needed; %s"
            .formatted(
                status.nodes().stream().filter(ClusterStatus.Node::alive).count(),
                status.nodes().size(),
                status.majoritySize(),
                status.leaderId() == null
                    ? "electing a leader"
                    : "node " + status.leaderId() + " leads"));
    fields.printField(
        "Monitoring",
        AlarmTable.formatName(status.monitoring().status())
            + ": "
            + status.monitoring().formatSummary());
    status
        .monitoring()
        .gaps()
        .forEach(gap -> fields.printField("Unmonitored", gap.formatSummary()));
    status
        .maintenance()
        .forEach(period -> fields.printField("Maintenance", period.formatSummary()));
    // A cluster activates its build's analysis version only once it has a topology.
    if (status.hasTopology()) {
      fields.printField("Analysis", "version " + status.analysisVersion());
    }
    fields.printField("Senders", status.senders().size());
    fields.printField(
        "Routes",
        status.routingWatermarkMs() == null
            ? "none received"
            : "complete up to " + Instant.ofEpochMilli(status.routingWatermarkMs()));
    ClusterStatus.Skip skip = status.lastSkip();
    if (skip != null) {
      fields.printField(
          "Last skipped",
          "%s to %s (%s)"
              .formatted(
                  Instant.ofEpochMilli(skip.startMs()),
                  Instant.ofEpochMilli(skip.endMs()),
                  skip.reason().getLabel()));
    }
    status
        .expiredRouteFeeds()
        .forEach(feed -> fields.printField("Expired feed", feed.formatSummary()));
    WindowLine window = status.lastWindow();
    if (window == null) {
      fields.printField("Last window", "none published");
    } else {
      fields.printField(
          "Last window",
          "ends %s, %s, %,d records, coverage %s, published %d s ago"
              .formatted(
                  Instant.ofEpochMilli(window.endMs()),
                  AlarmTable.formatName(window.status()),
                  window.recordCount(),
                  AlarmTable.formatPercent(window.coverage()),
                  Math.max(
                          0,
                          System.currentTimeMillis() - Objects.requireNonNull(window.publishedMs()))
                      / 1000));
      fields.printField("Headroom", formatHeadroom(status));
      if (!status.monitoring().isStale()) {
        printFindings(fields, window.findings(), client);
      }
    }
    fields.printField("Open alarms", status.openAlarmCount());
    status
        .mutedLinks()
        .forEach(
            muted ->
                fields.printField(
                    "Muted",
                    "%s has not recovered and is raised again at %s: %s"
                        .formatted(
                            muted.link(), Instant.ofEpochMilli(muted.untilMs()), muted.comment())));
    fields.printField("Advisories", status.openAdvisoryCount() + " open");
  }

  private static String formatHeadroom(ClusterStatus status) {
    Headroom headroom = status.headroom();
    if (headroom == null || status.monitoring().isStale()) {
      return "unknown, because no recent window has stage times";
    }
    return "%s; of each 5 s, the step takes %.1f s and the busiest analyzer's records %.1f s"
        .formatted(
            headroom.ratio() > 0
                ? "%.0f%%".formatted(100 * headroom.ratio())
                : "none, slower than real time",
            headroom.stepMs() / 1e3,
            headroom.ownerWorkMs() / 1e3);
  }

  private static void printFindings(FieldList fields, Findings findings, ClusterClient client)
      throws IOException {
    Map<String, String> descriptions = describeLinks(findings, client);
    UnaryOperator<String> formatLink = id -> descriptions.getOrDefault(id, id);
    printFirst(
        fields,
        "Suspect",
        findings.suspects(),
        suspect ->
            suspect.links().stream().map(formatLink).collect(Collectors.joining(" or "))
                + ": "
                + suspect.reason());
    printFirst(
        fields,
        "Congestion",
        findings.congestion(),
        finding ->
            formatLink.apply(finding.link())
                + " at "
                + AlarmTable.formatPercent(finding.utilization())
                + " load");
    printFirst(fields, "Slow switch", findings.switches(), Findings.SlowSwitch::device);
    printFirst(
        fields,
        "Slow service",
        findings.services(),
        service -> service.host() + " port " + service.port());
  }

  /** Returns the id and the ports of the first link of each printed finding, by id. */
  private static Map<String, String> describeLinks(Findings findings, ClusterClient client)
      throws IOException {
    String query =
        Stream.concat(
                findings.suspects().stream()
                    .limit(MAX_FINDING_COUNT)
                    .flatMap(suspect -> suspect.links().stream().limit(1)),
                findings.congestion().stream()
                    .limit(MAX_FINDING_COUNT)
                    .map(Findings.Congestion::link))
            .distinct()
            .map(id -> "id=" + ApiPaths.encodeText(id))
            .collect(Collectors.joining("&"));
    return query.isEmpty()
        ? Map.of()
        : client.getJsonLines("/api/v1/links?" + query, LinkView.class).stream()
            .collect(
                Collectors.toMap(
                    LinkView::id, link -> link.id() + " (" + link.formatLocation() + ")"));
  }

  private static <T> void printFirst(
      FieldList fields, String label, List<T> findings, Function<T, String> format) {
    findings.stream()
        .limit(MAX_FINDING_COUNT)
        .forEach(finding -> fields.printField(label, format.apply(finding)));
    if (findings.size() > MAX_FINDING_COUNT) {
      fields.printField("", "and " + (findings.size() - MAX_FINDING_COUNT) + " more; see --json");
    }
  }
}
