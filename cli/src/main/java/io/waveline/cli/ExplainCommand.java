package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.common.Json;
import io.waveline.fabric.Prefix;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.LinkEndpoints.LinkStatus;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.FabricViews.DeviceView;
import io.waveline.server.views.FabricViews.LinkEnd;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.server.views.Health;
import io.waveline.server.views.PortSearch;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "explain",
    description =
        "Prints a link's evidence, its slow flows and why other causes were ruled out, or the state of a device.")
final class ExplainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;
  @Mixin private PastTimeOption time;

  @Parameters(
      paramLabel = "LINK_OR_DEVICE",
      description = "A link's id, a device's name or address, or a port as 'DEVICE INTERFACE'.")
  private String subject;

  @Option(
      names = "--alarm",
      paramLabel = "SEQUENCE",
      description = "Prints the evidence that is stored with this alarm of the link, however old.")
  private @Nullable Long sequence;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (sequence != null && time.findTimeMs().isPresent()) {
      throw new InvalidInputException("--alarm selects the time of that alarm; leave out --time");
    }
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      Object result = sequence == null ? loadStatus(client) : loadAlarm(client, sequence);
      if (!output.isJson()) {
        time.findTimeMs()
            .ifPresent(
                timeMs -> new FieldList(out).printField("Time", EventViews.formatTime(timeMs)));
      }
      if (output.isJson()) {
        out.println(Json.MAPPER.writeValueAsString(result));
      } else if (result instanceof LinkStatus status) {
        printStatus(new FieldList(out), status);
      } else if (result instanceof DeviceView device) {
        printDevice(new FieldList(out), device);
      } else {
        printAlarm(new FieldList(out), (AlarmEvent) result);
      }
    }
    return 0;
  }

  /** Returns a {@link LinkStatus} or a {@link DeviceView}. A link's id takes precedence. */
  private Object loadStatus(ClusterClient client) throws IOException {
    String timeQuery = "?" + time.formatParameter();
    String query = timeQuery + "&query=" + ApiPaths.encodeText(subject);
    List<LinkView> links = client.getJsonLines("/api/v1/links" + query, LinkView.class);
    List<String> linkIds = links.stream().map(LinkView::id).toList();
    if (linkIds.contains(subject)) {
      return client.getJson(ApiPaths.getLinkPath(subject) + timeQuery, LinkStatus.class);
    }
    for (DeviceView device : client.getJsonLines("/api/v1/devices" + query, DeviceView.class)) {
      if (subject.equalsIgnoreCase(device.name()) || isSubjectAddress(device)) {
        return client.getJson(
            "/api/v1/devices/" + ApiPaths.encodeText(device.name()) + timeQuery, DeviceView.class);
      }
    }
    if (linkIds.isEmpty()) {
      throw new InvalidInputException("the topology has no link, device or port '" + subject + "'");
    }
    List<String> exactIds = links.stream().filter(this::isSubject).map(LinkView::id).toList();
    if (exactIds.isEmpty()) {
      throw new InvalidInputException(
          "the topology has no link, device or port '%s'; links with a similar name: %s"
              .formatted(subject, String.join(", ", linkIds)));
    }
    if (exactIds.size() > 1 && !subject.equalsIgnoreCase(exactIds.getFirst())) {
      throw new InvalidInputException(
          "'%s' matches several links, such as %s".formatted(subject, String.join(", ", exactIds)));
    }
    return client.getJson(ApiPaths.getLinkPath(exactIds.getFirst()) + timeQuery, LinkStatus.class);
  }

  private boolean isSubject(LinkView link) {
    return subject.equalsIgnoreCase(link.id())
        || isSubjectPort(link.a(), link.b())
        || isSubjectPort(link.b(), link.a());
  }

  private boolean isSubjectPort(LinkEnd port, LinkEnd neighbor) {
    return subject.equalsIgnoreCase(port.interfaceName())
        || PortSearch.matchesPort(
            subject.strip(),
            port.device(),
            Objects.requireNonNullElse(port.interfaceName(), ""),
            port.ifindex(),
            neighbor.device());
  }

  /** An IPv6 address has several spellings. */
  private boolean isSubjectAddress(DeviceView device) {
    try {
      IpAddress address = IpAddress.parse(subject);
      return address.toString().equals(device.address())
          || (device.addresses() != null
              && device.addresses().stream()
                  .anyMatch(own -> Prefix.parseCompactForm(own).contains(address)));
    } catch (IllegalArgumentException notAnAddress) {
      return false;
    }
  }

  private void printDevice(FieldList fields, DeviceView device) {
    fields.printField(
        "Device", "%s (%s, %s)".formatted(device.name(), device.role(), device.region()));
    fields.printField("State", formatHealth(device.health()));
    printSection(
        Objects.requireNonNull(device.links()),
        List.of("LINK", "FROM", "TO", "STATE"),
        link ->
            List.of(
                link.id(),
                link.a().formatPort(),
                link.b().formatPort(),
                AlarmTable.formatName(Objects.requireNonNull(link.health()).state())));
  }

  private static String formatHealth(Health health) {
    return AlarmTable.formatName(health.state()) + ". " + health.reason();
  }

  private AlarmEvent loadAlarm(ClusterClient client, long alarmSequence) throws IOException {
    return client.getJsonLines(ApiPaths.getLinkPath(subject) + "/alarms", AlarmEvent.class).stream()
        .filter(
            event -> event.sequence() == alarmSequence && event.type() == AlarmEvent.Type.RAISED)
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "link '%s' has no raised event with sequence %d"
                        .formatted(subject, alarmSequence)));
  }

  private void printAlarm(FieldList fields, AlarmEvent alarm) {
    fields.printField("Link", alarm.link());
    fields.printField("Alarm", EventViews.formatImpairment(alarm));
    fields.printField("Raised", Instant.ofEpochMilli(alarm.window().endMs()));
    printCaveat(fields, alarm);
    printDrainSafety(fields, alarm.safeToDrain(), alarm.drainReason());
    printExplanation(fields, alarm.explanation(), "none was stored with this alarm");
  }

  private void printStatus(FieldList fields, LinkStatus status) {
    fields.printField(
        "Link",
        "%s, %s Gbit/s%s"
            .formatted(
                status.link().id(),
                status.link().speedGbps(),
                Boolean.FALSE.equals(status.routed()) ? ", drained" : ""));
    fields.printField("From", formatEnd(status.link().a()));
    fields.printField("To", formatEnd(status.link().b()));
    if (status.link().siblings() != null) {
      fields.printField("Siblings", String.join(", ", status.link().siblings()));
    }
    Health health = status.link().health();
    if (health != null) {
      fields.printField("State", formatHealth(health));
    }
    fields.printField(
        "Alarm",
        status.openAlarm() == null
            ? "none open"
            : "open since %s, sequence %d"
                .formatted(
                    Instant.ofEpochMilli(status.openAlarm().window().endMs()),
                    status.openAlarm().sequence()));
    printCaveat(fields, status.openAlarm());
    printDrainSafety(fields, status.safeToDrain(), status.drainReason());
    if (status.window() != null) {
      fields.printField("Window", "ends " + Instant.ofEpochMilli(status.window().endMs()));
    }
    printExplanation(fields, status.explanation(), describeMissingEvidence(status));
  }

  private static String describeMissingEvidence(LinkStatus status) {
    if (status.window() == null) {
      return "no window has been published";
    }
    String reason =
        status.evidenceExpired()
            ? "a window's evidence is kept for an hour"
            : (status.window().status() == WindowLine.Status.INCOMPLETE
                    || status.window().recordCount() == 0)
                ? "this window lacks the flow records to judge the link"
                : (status.openAlarm() == null && status.openAdvisories().isEmpty())
                    ? "not among the links with evidence of a fault"
                    : "this window keeps details only for the links with the most evidence";
    return status.openAlarm() == null
        ? reason
        : reason + "; --alarm " + status.openAlarm().sequence() + " shows the alarm's evidence";
  }

  private static void printCaveat(FieldList fields, @Nullable AlarmEvent alarm) {
    if (alarm != null && alarm.caveat() != null) {
      fields.printField("Caveat", alarm.caveat());
    }
  }

  private static void printDrainSafety(
      FieldList fields, @Nullable Boolean isSafe, @Nullable String reason) {
    fields.printField(
        "Drain", AlarmTable.formatDrainSafety(isSafe) + (reason == null ? "" : ". " + reason));
  }

  private void printExplanation(
      FieldList fields, @Nullable LinkExplanation explanation, String absenceReason) {
    if (explanation == null) {
      fields.printField("Verdict", absenceReason);
      return;
    }
    fields.printField(
        "Verdict", AlarmTable.formatName(explanation.status()) + ": " + explanation.reason());
    fields.printField("Evidence", EventViews.formatEvidence(explanation.evidence(), explanation));
    fields.printField("Direction", explanation.direction());
    fields.printField("Utilization", AlarmTable.formatPercent(explanation.utilization()));
    fields.printField("Coverage", AlarmTable.formatPercent(explanation.coverage()));
    printSection(
        explanation.alternatives(),
        List.of("OTHER CAUSE", "RESULT", "DETAIL"),
        alternative ->
            List.of(
                alternative.cause(),
                alternative.rejected() ? "ruled out" : "possible",
                alternative.detail()));
    printSection(
        explanation.history(),
        List.of("WINDOW START", "FLOWS", "SLOW", "EXPECTED"),
        counts ->
            List.of(
                Instant.ofEpochMilli(counts.startMs()),
                counts.flows(),
                counts.outlierFlows(),
                "%.1f".formatted(counts.expectedOutlierFlows())));
    printSection(
        explanation.sampleFlows(),
        List.of("SLOW FLOW", "BYTES", "MS", "PATH", "ACK PATH"),
        flow ->
            List.of(
                "%s:%d > %s:%d"
                    .formatted(
                        flow.source(),
                        flow.sourcePort(),
                        flow.destination(),
                        flow.destinationPort()),
                flow.octets(),
                Math.round(flow.durationMs()),
                String.join(" ", flow.path()),
                String.join(" ", flow.ackPath())));
  }

  private <T> void printSection(List<T> rows, List<String> header, Function<T, List<?>> toCells) {
    if (!rows.isEmpty()) {
      PrintWriter out = spec.commandLine().getOut();
      out.println();
      output.printRows(out, rows, header, toCells);
    }
  }

  private static String formatEnd(LinkEnd end) {
    return "%s (%s, %s)".formatted(end.formatPort(), end.role(), end.region());
  }
}
