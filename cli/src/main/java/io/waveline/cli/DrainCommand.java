package io.waveline.cli;

import io.waveline.cluster.state.DrainLog;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.DrainEndpoints;
import io.waveline.server.http.DrainEndpoints.BudgetBody;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
    name = "drain",
    description =
        "Grants safe drains of links, and reports their effect. It never changes a switch.")
final class DrainCommand {
  @Spec private CommandSpec spec;

  record RegionBudget(String region, int grantsPerHour, int recentGrants) {}

  @Command(
      name = "request",
      description = "Asks for a grant to drain a link. The exit status is 0 only if it is granted.")
  void requestDrain(
      @Parameters(paramLabel = "LINK", description = "The link's id.") String link,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = "Why it is to be drained.")
          String reason,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description = "A name that makes the request safe to repeat (default: a random one).")
          @Nullable String id,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    Map<String, String> request =
        Map.of(
            "id",
            Objects.requireNonNullElseGet(id, DrainEndpoints::createId),
            "link",
            link,
            "reason",
            reason);
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      client.setRetryTimeout(Duration.ofMillis(DrainLog.MAX_PENDING_MS));
      printDrains(List.of(sendJson(client, "POST", DrainEndpoints.PATH, request)), output);
    }
  }

  @Command(
      name = "report",
      description = "Reports that you have drained a granted link, or returned it to service.")
  void reportState(
      @Parameters(paramLabel = "ID", description = "The drain's id, as 'drain list' prints it.")
          String id,
      @Parameters(paramLabel = "STATE", description = "'drained' or 'returned'.") String state,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      String path = DrainEndpoints.PATH + "/" + ApiPaths.encodeText(id) + "/state";
      printDrains(List.of(sendJson(client, "PUT", path, Map.of("state", state))), output);
    }
  }

  @Command(
      name = "release",
      description = "Ends a drain whose link is in service, or stays out of service for good.")
  void releaseDrain(
      @Parameters(paramLabel = "ID", description = "Its id, as 'drain list' prints it.") String id,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      String path = DrainEndpoints.PATH + "/" + ApiPaths.encodeText(id);
      printDrains(
          List.of(
              Json.MAPPER.readTree(client.send("DELETE", path, "application/json", new byte[0]))),
          output);
    }
  }

  @Command(name = "list", description = "Lists the open drains.")
  void listDrains(
      @Option(names = "--all", description = "Also lists the refused and the ended ones.")
          boolean includesEnded,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      printDrains(
          client.getJsonLines(DrainEndpoints.PATH + "?open=" + !includesEnded, JsonNode.class),
          output);
    }
  }

  @Command(
      name = "budget",
      description = "Prints or changes the most grants in an hour for each region.")
  void changeBudget(
      @Option(
              names = "--per-hour",
              paramLabel = "N",
              description = "Sets the limit of each region without one of its own.")
          @Nullable Integer grantsPerHour,
      @Option(
              names = "--region",
              paramLabel = "NAME=N",
              description = "Sets the limit of one region.")
          @Nullable Map<String, Integer> regionLimits,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    boolean isChange = grantsPerHour != null || regionLimits != null;
    try (ClusterClient client = cluster.openClient(isChange ? Permission.WRITE : Permission.READ)) {
      BudgetBody budget = client.getJson(DrainEndpoints.BUDGET_PATH, BudgetBody.class);
      if (isChange) {
        Map<String, Integer> limits = new TreeMap<>(budget.regions());
        limits.putAll(Objects.requireNonNullElse(regionLimits, Map.of()));
        BudgetBody change =
            new BudgetBody(
                budget.revision(),
                Objects.requireNonNullElse(grantsPerHour, budget.grantsPerHour()),
                limits,
                null,
                null);
        budget =
            Json.MAPPER.treeToValue(
                sendJson(client, "PUT", DrainEndpoints.BUDGET_PATH, change), BudgetBody.class);
      }
      printBudget(budget, output);
    }
  }

  private static JsonNode sendJson(ClusterClient client, String method, String path, Object body)
      throws IOException {
    return Json.MAPPER.readTree(
        client.send(method, path, "application/json", Json.MAPPER.writeValueAsBytes(body)));
  }

  private void printBudget(BudgetBody budget, OutputOptions output) {
    PrintWriter out = spec.commandLine().getOut();
    output.printRows(
        out,
        Objects.requireNonNull(budget.recentGrants()).entrySet().stream()
            .map(
                entry ->
                    new RegionBudget(
                        entry.getKey(),
                        budget.regions().getOrDefault(entry.getKey(), budget.grantsPerHour()),
                        entry.getValue()))
            .toList(),
        List.of("REGION", "GRANTS AN HOUR", "USED"),
        row -> List.of(row.region, row.grantsPerHour, row.recentGrants));
    if (budget.suspendedUntilMs() != null && !output.isJson()) {
      out.println(
          "After a restore, nothing is granted until %s or until the budget is set."
              .formatted(Instant.ofEpochMilli(budget.suspendedUntilMs())));
    }
  }

  private void printDrains(List<JsonNode> drains, OutputOptions output) {
    output.printRows(
        spec.commandLine().getOut(),
        drains,
        List.of("ID", "LINK", "STATE", "EFFECT", "DETAIL"),
        drain ->
            List.of(
                drain.path("id").asString(),
                drain.path("link").asString(),
                drain.path("state").asString(),
                drain.path("outcome").path("result").asString(""),
                describeState(drain)));
  }

  private static String describeState(JsonNode drain) {
    String detail = drain.path("detail").asString();
    return switch (drain.path("state").asString()) {
      case "granted" ->
          "Drain it before "
              + Instant.ofEpochSecond(drain.path("expires_ms").asLong() / 1000)
              + ". "
              + detail;
      case "drained" -> drain.path("outcome").path("summary").asString(detail);
      default -> detail;
    };
  }
}
