package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.verdict.WindowLine;
import io.waveline.cluster.peer.HistoryIds;
import io.waveline.common.Json;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts on a data directory that a release wrote: a control log with a snapshot and later entries,
 * blobs, index segments, and an embedded relay's spool, templates and placement. One alarm is open.
 * The spool has acknowledged messages, and two windows that waited for routes. The archive also
 * holds the release's last responses, and its backup if it has that command.
 */
class ReleasedDataTest {
  private static final long END_MS = 1_695_702_390_000L;
  private static final Map<String, String> PATH_BY_RESPONSE_FILE =
      Map.of(
          "windows", "windows",
          "alarms", "alarms",
          "settings", "settings",
          "topology", "topology",
          "verdict", "windows/" + (END_MS - 5_000),
          "trace", "trace?source=host0&destination=host23&source_port=40000&destination_port=80");

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"236a423, false, 663, 723", "d35e9d7, false, 667, 683", "d35e9d7, true, 667, 683"})
  void givesTheSameResponsesAndCountsSpooledRecordsOnce(
      String release, boolean isRestored, long firstCount, long secondCount) throws Exception {
    extractArchive(release);
    String relayYaml =
        "relay: {listen: [\"127.0.0.1:%d\"]}".formatted(TestCluster.findFreePorts(1).getFirst());
    try (TestCluster cluster = new TestCluster(directory, 1, relayYaml)) {
      Path configFile = directory.resolve("node.yaml");
      Files.writeString(
          configFile,
          Files.readString(configFile).replace("cluster_id: test", "cluster_id: golden"));
      if (isRestored) {
        restoreBesideTheSpool(configFile);
      }
      cluster.start(0);
      for (Map.Entry<String, String> response : PATH_BY_RESPONSE_FILE.entrySet()) {
        assertContainsFields(
            response.getKey(),
            parseLines(Files.readString(directory.resolve("expected", response.getKey()))),
            parseLines(cluster.get("/api/v1/" + response.getValue()).body()));
      }

      cluster.send(
          "POST",
          "/api/v1/routes",
          "{\"time_ms\":%d,\"watermark\":true}".formatted(END_MS + 12_000));
      TestCluster.waitUntil(() -> listNewWindows(cluster).size() == 2);

      // The release publishes the same counts when it is restarted on this directory.
      assertThat(listNewWindows(cluster))
          .allMatch(line -> line.status() == WindowLine.Status.COMPLETE)
          .map(WindowLine::recordCount)
          .containsExactly(firstCount, secondCount);
      assertThat(cluster.get("/api/v1/alarms/open").body())
          .contains("\"link\":\"L26\",\"sequence\":1,");
      assertThat(verifyWindow(cluster, END_MS - 5_000)).isEqualTo("other_version");
      long historyId = cluster.getNode(0).query(node -> node.getControlLog().getHistoryId());
      assertThat(Long.compare(historyId, HistoryIds.UNASSIGNED)).isEqualTo(isRestored ? 1 : -1);
      assertThat(verifyWindow(cluster, END_MS)).isEqualTo("match");
    }
  }

  private void restoreBesideTheSpool(Path configFile) throws IOException {
    Path dataDirectory = directory.resolve("data-0");
    Path formerDirectory = Files.move(dataDirectory, directory.resolve("former"));
    NodeServer.restoreBackup(NodeSettings.load(configFile, 0), directory.resolve("backup"));
    Files.move(formerDirectory.resolve("relay"), dataDirectory.resolve("relay"));
  }

  private void extractArchive(String release) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("release-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }

  private static String verifyWindow(TestCluster cluster, long startMs) throws Exception {
    return Json.MAPPER
        .readTree(cluster.send("POST", "/api/v1/windows/" + startMs + "/verify", "").body())
        .path("status")
        .asString();
  }

  private static List<WindowLine> listNewWindows(TestCluster cluster) throws Exception {
    return cluster
        .get("/api/v1/windows?from_ms=" + END_MS)
        .body()
        .lines()
        .map(line -> Json.MAPPER.readValue(line, WindowLine.class))
        .toList();
  }

  private static JsonNode parseLines(String lines) {
    return Json.MAPPER.createArrayNode().addAll(lines.lines().map(Json.MAPPER::readTree).toList());
  }

  /** A later release may add fields to objects. */
  private static void assertContainsFields(String path, JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertContainsFields(path + "/" + name, value, actual.path(name)));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(path + "/" + index, expected.get(index), actual.get(index));
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }
}
