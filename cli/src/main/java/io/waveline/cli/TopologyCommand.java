package io.waveline.cli;

import io.waveline.cluster.state.TopologyHistory;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.common.UnixTimes;
import io.waveline.common.Yaml;
import io.waveline.connectors.ClusterTopology;
import io.waveline.fabric.SimilarNames;
import io.waveline.fabric.Topology;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.TopologyEndpoints;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "topology",
    description = "Shows or changes a running cluster's topology and analysis settings.")
final class TopologyCommand {
  private static final String TOPOLOGY_PATH = "/api/v1/topology";
  private static final String SETTINGS_PATH = "/api/v1/settings";

  @Spec private CommandSpec spec;

  static final class EffectiveTime {
    @Option(
        names = "--from-ms",
        paramLabel = "TIME",
        description =
            "Selects the window that contains this Unix time in milliseconds (default: the next window). A change applies from it on, but to no published window.")
    private @Nullable Long fromMs;

    String toQuery() {
      return fromMs == null ? "" : "?from_ms=" + fromMs;
    }

    /** Names the present revision, so that a node that handles the request late refuses it. */
    String toChangeQuery(ClusterClient client) throws IOException {
      return (fromMs == null ? "?" : toQuery() + "&")
          + "revision="
          + client.getJson(TOPOLOGY_PATH, TopologyEndpoints.Versions.class).revision();
    }
  }

  @Command(name = "show", description = "Shows the topology in effect and any that is scheduled.")
  void showTopology(@Mixin ClusterOptions cluster, @Mixin OutputOptions output) throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      printVersions(client.get(TOPOLOGY_PATH), output);
    }
  }

  @Command(name = "load", description = "Replaces the topology. Published windows do not change.")
  void loadTopology(
      @Parameters(paramLabel = "DIR", description = "Directory with devices.csv and links.csv.")
          Path directory,
      @Mixin EffectiveTime effectiveTime,
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output)
      throws IOException {
    SimilarNames.listWarnings(Topology.load(directory))
        .forEach(warning -> System.err.println("warning: " + warning));
    try (ClusterClient client = cluster.openClient(Permission.WRITE)) {
      printVersions(
          new ClusterTopology(client).uploadFiles(directory, effectiveTime.toChangeQuery(client)),
          output);
    }
  }

  @Command(
      name = "export",
      description =
          "Writes the topology of the next window, or that of --from-ms, as devices.csv and links.csv.")
  void exportTopology(
      @Parameters(paramLabel = "DIR", description = "The output directory.") Path directory,
      @Mixin EffectiveTime effectiveTime,
      @Mixin ClusterOptions cluster)
      throws IOException {
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      Topology topology =
          effectiveTime.fromMs == null
              ? fetchNextTopology(client)
              : fetchTopology(
                  client, UnixTimes.requireMilliseconds("--from-ms", effectiveTime.fromMs));
      topology.writeCsv(Files.createDirectories(directory));
    }
  }

  private static Topology fetchNextTopology(ClusterClient client) throws IOException {
    return new ClusterTopology(client)
        .fetchSchedule()
        .findVersion(Long.MIN_VALUE)
        .orElseThrow(() -> new InvalidInputException("the cluster has no topology"))
        .topology();
  }

  /** Reads the state, because the API of an earlier release answers with the next topology. */
  private static Topology fetchTopology(ClusterClient client, long timeMs) throws IOException {
    return StateDownload.readState(
        client,
        (snapshot, blobs) -> {
          TopologyHistory history = TopologyHistory.decodeSnapshot(snapshot);
          return history
              .findVersion(timeMs)
              .orElseThrow(() -> new InvalidInputException(history.describeAbsence(timeMs)))
              .loadTopology(blobs);
        });
  }

  @Command(
      name = "settings",
      description =
          "Prints the analysis settings as YAML, after replacing them with FILE if it is given.")
  void changeSettings(
      @Parameters(
              paramLabel = "FILE",
              arity = "0..1",
              description = "YAML settings; an absent key takes its default.")
          @Nullable Path file,
      @Mixin EffectiveTime effectiveTime,
      @Mixin ClusterOptions cluster)
      throws IOException {
    AnalysisSettings settings = file == null ? null : Yaml.readFile(file, AnalysisSettings.class);
    try (ClusterClient client =
        cluster.openClient(file == null ? Permission.READ : Permission.WRITE)) {
      byte[] response =
          file == null
              ? client.get(SETTINGS_PATH + effectiveTime.toQuery())
              : client.send(
                  "PUT",
                  SETTINGS_PATH + effectiveTime.toChangeQuery(client),
                  "application/json",
                  Json.MAPPER.writeValueAsBytes(settings));
      spec.commandLine()
          .getOut()
          .println(Yaml.MAPPER.writeValueAsString(Json.MAPPER.readTree(response)).strip());
    }
  }

  private void printVersions(byte[] response, OutputOptions output) {
    output.printRows(
        spec.commandLine().getOut(),
        Json.MAPPER.readValue(response, TopologyEndpoints.Versions.class).versions(),
        List.of("FROM", "SWITCHES", "HOSTS", "LINKS", "REGIONS", "DIGEST"),
        version ->
            List.of(
                version.fromMs() == null
                    ? "the first window"
                    : Instant.ofEpochMilli(version.fromMs()),
                version.switchCount(),
                version.hostCount(),
                version.linkCount(),
                version.regionCount(),
                version.digest()));
  }
}
