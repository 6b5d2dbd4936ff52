package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.MutedAlarm;
import io.waveline.common.Json;
import io.waveline.consensus.peer.HistoryIds;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts on a data directory that a release wrote: a control log with a snapshot and later entries,
 * blobs, index segments, and an embedded relay's spool, templates and placement. The spool has
 * acknowledged messages, and two windows that waited for routes. The archive also holds the
 * release's last responses, its backup if it has that command, and any later route changes.
 *
 * <p>An alarm is open, except in the archive of sFlow samples. The other one of a09a53a7 also has a
 * muted alarm, an open advisory and port counters. Those of a712c322 and of f06492c2, the last
 * commit of analysis version 12, have a refused drain and a maintenance too. The expected
 * maintenance omits its state, which depends on the clock.
 */
@Tag("integration")
class ReleasedDataTest {
  private static final String TRACE_PATH =
      "trace?source=host0&destination=host23&source_port=40000&destination_port=80";
  private static final long ARCHIVED_WINDOW_MS = 1_799_000_085_000L;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "236a423, false, 663, 723, L26,,",
    "d35e9d7, false, 667, 683, L26,,",
    "d35e9d7, true, 667, 683, L26,,",
    "a09a53a7, false, 3451, 3576, L109, L129, L45",
    "a09a53a7, true, 3451, 3576, L109, L129, L45",
    "a09a53a7-sflow, false, 287, 297,,,",
    "a09a53a7-sflow, true, 287, 297,,,",
    "a712c322, false, 3768, 3595, L101, L120, L87",
    "a712c322, true, 3768, 3595, L101, L120, L87",
    "f06492c2, false, 3768, 3595, L101, L120, L87",
    "f06492c2, true, 3768, 3595, L101, L120, L87",
    "e9d04f72, false, 3904, 3909, L101,,",
    "e9d04f72, true, 3904, 3909, L101,,"
  })
  void givesTheSameResponsesAndCountsSpooledRecordsOnce(
      String release,
      boolean isRestored,
      long firstCount,
      long secondCount,
      String alarmedLink,
      String mutedLink,
      String advisedLink)
      throws Exception {
    extractArchive(release);
    long endMs = readExpectedLines("verdict").at("/0/window/end_ms").asLong();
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
      assertSameResponses(cluster, endMs, "windows");

      Path laterRoutes = directory.resolve("later-routes");
      cluster.send(
          "POST",
          "/api/v1/routes",
          Files.exists(laterRoutes)
              ? Files.readString(laterRoutes)
              : "{\"time_ms\":%d,\"watermark\":true}".formatted(endMs + 12_000));
      TestCluster.waitUntil(() -> listNewWindows(cluster, endMs).size() == 2);

      // The release publishes the same counts when it is restarted on this directory.
      assertThat(listNewWindows(cluster, endMs))
          .allMatch(line -> line.status() == WindowLine.Status.COMPLETE)
          .map(WindowLine::recordCount)
          .containsExactly(firstCount, secondCount);
      assertOnlyLink(parseLines(cluster.get("/api/v1/alarms/open").body()), "/link", alarmedLink);
      assertOnlyLink(
          parseLines(cluster.get("/api/v1/advisories/open").body()), "/links/0", advisedLink);
      assertThat(
              cluster.getNode(0).<List<MutedAlarm>>query(node -> node.getState().getMutedAlarms()))
          .map(muted -> muted.alarm().link())
          .isEqualTo(Stream.ofNullable(mutedLink).toList());
      assertContainsFields(
          "alarms", readExpectedLines("alarms"), parseLines(cluster.get("/api/v1/alarms").body()));
      assertThat(verifyWindow(cluster, endMs - 5_000)).isEqualTo("other_version");
      long historyId = cluster.getNode(0).query(node -> node.getControlLog().getHistoryId());
      assertThat(Long.compare(historyId, HistoryIds.UNASSIGNED))
          .isEqualTo(isRestored || !List.of("236a423", "d35e9d7").contains(release) ? 1 : -1);
      assertThat(verifyWindow(cluster, endMs)).isEqualTo("match");
      // This window starts from the blobs of the partitions, and the one before from the release's.
      assertThat(verifyWindow(cluster, endMs + 5_000)).isEqualTo("match");
    }
  }

  /**
   * These backups have 990 windows and over 128 events in each feed, so each log has a sealed page.
   * That of a712c322 has archive pages too. To save space, the verdicts, manifests and checkpoints
   * of all but the last window are marked as lost.
   */
  @ParameterizedTest
  @ValueSource(strings = {"d35e9d7", "a09a53a7", "a712c322"})
  void givesTheSameResponsesFromSealedPages(String release) throws Exception {
    extractArchive(release + "-history");
    try (TestCluster cluster = new TestCluster(directory, 1, "")) {
      NodeServer.restoreBackup(
          NodeSettings.load(directory.resolve("node.yaml"), 0), directory.resolve("backup"));
      cluster.start(0);

      assertSameResponses(
          cluster,
          readExpectedLines("windows").at("/989/end_ms").asLong(),
          "windows?from_ms=0&limit=10000");
    }
  }

  private void assertSameResponses(TestCluster cluster, long endMs, String windowsPath)
      throws Exception {
    try (Stream<Path> files = Files.list(directory.resolve("expected"))) {
      for (String name : files.map(file -> file.getFileName().toString()).toList()) {
        String path =
            switch (name) {
              case "verdict" -> "windows/" + (endMs - 5_000);
              case "trace" -> TRACE_PATH;
              case "archived-trace" -> TRACE_PATH + "&time_ms=" + ARCHIVED_WINDOW_MS;
              case "archived-alarms" -> "alarms/open?window_ms=" + ARCHIVED_WINDOW_MS;
              case "windows" -> windowsPath;
              default -> name;
            };
        assertContainsFields(
            name, readExpectedLines(name), parseLines(cluster.get("/api/v1/" + path).body()));
      }
    }
  }

  private JsonNode readExpectedLines(String name) throws IOException {
    return parseLines(Files.readString(directory.resolve("expected", name)));
  }

  /** Asserts that {@code events} are the first event of their feed, or none for a null link. */
  private static void assertOnlyLink(JsonNode events, String linkPointer, String expectedLink) {
    assertThat(events.valueStream())
        .allMatch(
            event -> event.path("offset").asLong() == 1 && event.path("sequence").asLong() == 1)
        .map(event -> event.at(linkPointer).asString())
        .isEqualTo(Stream.ofNullable(expectedLink).toList());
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

  private static List<WindowLine> listNewWindows(TestCluster cluster, long endMs) throws Exception {
    return cluster
        .get("/api/v1/windows?from_ms=" + endMs)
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
