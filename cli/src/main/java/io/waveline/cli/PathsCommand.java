package io.waveline.cli;

import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.Health;
import io.waveline.server.views.HostPaths;
import io.waveline.server.views.PathReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "paths",
    description =
        "Says whether the network impaired the traffic between two hosts, and prints the links between them.")
final class PathsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;
  @Mixin private PastTimeOption time;

  @Parameters(index = "0", paramLabel = "SOURCE", description = "A host's name or address.")
  private String source;

  @Parameters(index = "1", paramLabel = "DESTINATION", description = "The other host.")
  private String destination;

  @Option(names = "--all", description = "Lists the healthy links too, as --json does.")
  private boolean listsHealthyLinks;

  @Override
  public Integer call() throws IOException {
    PathReport report;
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      report =
          client.getJson(
              "/api/v1/paths/report?source=%s&destination=%s&%s"
                  .formatted(
                      ApiPaths.encodeText(source),
                      ApiPaths.encodeText(destination),
                      time.formatParameter()),
              PathReport.class);
    }
    PrintWriter out = spec.commandLine().getOut();
    HostPaths paths = report.paths();
    if (output.isJson()) {
      printLinks(out, paths.links());
      return 0;
    }
    FieldList fields = new FieldList(out);
    fields.printField("Hosts", paths.source() + " and " + paths.destination());
    fields.printField("Time", EventViews.formatTime(paths.timeMs()));
    fields.printField("Network fault", report.summary());
    List<HostPaths.PathLink> links =
        paths.links().stream()
            .filter(link -> listsHealthyLinks || link.state() != Health.State.HEALTHY)
            .toList();
    if (links.size() < paths.links().size()) {
      fields.printField(
          "Healthy links",
          "%d of %d; --all lists them"
              .formatted(paths.links().size() - links.size(), paths.links().size()));
    }
    if (!links.isEmpty()) {
      out.println();
      printLinks(out, links);
    }
    if (!report.nearbyEvents().isEmpty()) {
      out.printf("%nEvents of these links within 30 minutes:%n");
      AlarmTable.printEvents(out, output, report.nearbyEvents());
    }
    return 0;
  }

  private void printLinks(PrintWriter out, List<HostPaths.PathLink> links) {
    output.printRows(
        out,
        links,
        List.of("HOP", "LINK", "FROM", "TO", "FORWARD", "REVERSE", "STATE", "REASON"),
        link ->
            List.of(
                link.hop(),
                link.link(),
                link.from().formatPort(),
                link.to().formatPort(),
                AlarmTable.formatPercent(link.forwardShare()),
                AlarmTable.formatPercent(link.reverseShare()),
                AlarmTable.formatName(link.state()),
                link.state() == Health.State.HEALTHY ? "" : link.reason()));
  }
}
