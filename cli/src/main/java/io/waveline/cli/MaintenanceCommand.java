package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.MaintenanceEndpoints;
import io.waveline.window.Maintenance;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "maintenance",
    description = "Takes a link, a device or a region out of monitoring for a time.",
    subcommands = MaintenanceCommand.Start.class)
final class MaintenanceCommand {
  private static final Pattern DURATION_PATTERN = Pattern.compile("(\\d{1,9})([smhd])");

  @Spec private CommandSpec spec;

  static final class TargetOptions {
    @Option(names = "--link", required = true, paramLabel = "ID", description = "One link.")
    @Nullable String link;

    @Option(
        names = "--device",
        required = true,
        paramLabel = "NAME",
        description = "A switch or a host, with its links.")
    @Nullable String device;

    @Option(
        names = "--region",
        required = true,
        paramLabel = "NAME",
        description = "All devices of a region, with their links.")
    @Nullable String region;
  }

  static final class EndOptions {
    @Option(
        names = "--duration",
        required = true,
        paramLabel = "DURATION",
        description = "How long it lasts, such as 90s, 30m, 4h or 2d.")
    @Nullable String duration;

    @Option(
        names = "--until",
        required = true,
        paramLabel = "TIME",
        description = "Its end, such as 2027-01-09T18:00:00Z, or in Unix milliseconds.")
    @Nullable String endTime;
  }

  @Command(
      name = "start",
      description =
          "Starts or schedules a maintenance. Its links raise nothing, and its exporters leave coverage.")
  static final class Start implements Callable<Integer> {
    @Spec private CommandSpec spec;
    @Mixin private ClusterOptions cluster;
    @Mixin private OutputOptions output;

    @ArgGroup(multiplicity = "1")
    TargetOptions target = new TargetOptions();

    @ArgGroup(multiplicity = "1")
    EndOptions end = new EndOptions();

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Why it is in maintenance.")
    private String reason;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description = "Its start (default: the first window that is not yet published).")
    private @Nullable String startTime;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "A name for it, such as a ticket's number (default: a random one).")
    private @Nullable String id;

    @Override
    public Integer call() throws IOException {
      // With the id, a retry on another node cannot start a second maintenance.
      ObjectNode request =
          Json.MAPPER
              .createObjectNode()
              .put("id", Objects.requireNonNullElseGet(id, MaintenanceEndpoints::createId))
              .put("link", target.link)
              .put("device", target.device)
              .put("region", target.region)
              .put("reason", reason);
      if (startTime != null) {
        request.put("start_ms", TimeOptions.parseTimeMs("--from", startTime));
      }
      if (end.endTime != null) {
        request.put("end_ms", TimeOptions.parseTimeMs("--until", end.endTime));
      }
      if (end.duration != null) {
        request.put("duration_ms", parseDuration(end.duration).toMillis());
      }
      try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
        byte[] response =
            client.send(
                "POST",
                MaintenanceEndpoints.PATH,
                "application/json",
                Json.MAPPER.writeValueAsBytes(request));
        printPeriods(List.of(Json.MAPPER.readTree(response)), output, spec);
      }
      return 0;
    }
  }

  @Command(name = "end", description = "Ends a maintenance early, or cancels a scheduled one.")
  void endMaintenance(
      @Parameters(paramLabel = "ID", description = "Its id, as 'maintenance list' prints it.")
          String id,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      String path = MaintenanceEndpoints.PATH + "/" + ApiPaths.encodeText(id);
      printPeriods(
          List.of(
              Json.MAPPER.readTree(client.send("DELETE", path, "application/json", new byte[0]))),
          output,
          spec);
    }
  }

  @Command(
      name = "list",
      description =
          "Lists the active and scheduled maintenance. With --all --json, the output is a dataset's maintenance.jsonl.")
  void listMaintenance(
      @Option(
              names = "--all",
              description = "Also lists the maintenance that ended in the last day.")
          boolean includesEnded,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      printPeriods(
          client.getJsonLines(MaintenanceEndpoints.PATH, JsonNode.class).stream()
              .filter(view -> includesEnded || !view.path("state").asString().equals("ended"))
              .toList(),
          output,
          spec);
    }
  }

  private static void printPeriods(List<JsonNode> views, OutputOptions output, CommandSpec spec) {
    output.printRows(
        spec.commandLine().getOut(),
        views,
        List.of("ID", "TARGET", "STATE", "FROM", "UNTIL", "REASON"),
        view -> {
          Maintenance period = Json.MAPPER.treeToValue(view, Maintenance.class);
          return List.of(
              period.id(),
              period.getTarget(),
              view.path("state").asString(),
              period.startMs() == 0 ? "first window" : Instant.ofEpochMilli(period.startMs()),
              Instant.ofEpochMilli(period.endMs()),
              period.reason());
        });
  }

  private static Duration parseDuration(String text) {
    Matcher matcher = DURATION_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "--duration must be an integer followed by s, m, h or d, got '" + text + "'");
    }
    return Duration.parse((matcher.group(2).equals("d") ? "P" : "PT") + text);
  }
}
