package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.cluster.state.Backup;
import io.waveline.common.Json;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.relay.RelayStatus;
import io.waveline.server.views.WindowTimes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

@Timeout(300)
class OnCallCommandsTest {
  private static final String ODD_LINK = "et-0/0/1 a+b%20&\"x\"";

  @Test
  void inspectsAndSupersedesAnAlarm() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path dataset = cluster.resolve("dataset");
      runCommand(0, "simulate", "tiny", "--duration", 85, "--output", dataset);
      String link =
          Json.MAPPER
              .readTree(Files.readAllBytes(dataset.resolve("truth.json")))
              .at("/faults/0/link")
              .asString();
      replaceText(
          dataset.resolve("links.csv"),
          "(?m)^" + link + ",",
          '"' + ODD_LINK.replace("\"", "\"\"") + "\",");
      replaceText(dataset.resolve("links.csv"), "speed_gbps", "$0,b_interface");
      replaceText(dataset.resolve("links.csv"), "(?m)^L2,.*", "$0,Ethernet9/99");
      replaceText(dataset.resolve("links.csv"), "(?m)^L[34]0,.*", "$0,Ethernet1/1");
      String target = "--cluster=" + cluster.start(1, dataset);
      assertThat(runCommand(1, "doctor", target))
          .contains("route_feed:", "the cluster has received no routes", "senders:");
      assertThat(runCommand(0, "alarms", target)).contains("No alarms.");
      assertThat(runCommand(0, "windows", target)).contains("No window has stage times.");

      runCommand(0, "replay", dataset, target, "--speed", 0);
      assertThat(runCommand(0, "status", target))
          .contains("1 of 1 alive", ODD_LINK, "the step takes");
      assertStageTimes(target);
      assertThat(runCommand(0, "explain", ODD_LINK, target))
          .contains("open since", "OTHER CAUSE", "SLOW FLOW");
      assertThat(runCommand(0, "explain", "TOR1", target))
          .contains("tor1 (tor, ", "State", "host8");
      assertThat(runCommand(0, "explain", "tor0 host1", target))
          .contains("L1, ", "only link of host host1");
      assertThat(runCommand(0, "explain", "ethernet9/99", target)).contains("L2, ");
      assertThat(runCommand(2, "explain", "Ethernet9/9", target)).contains("similar name");
      assertThat(runCommand(2, "explain", "Ethernet1/1", target)).contains("several links");
      assertThat(runCommand(2, "explain", "et-0/0/1 a", target)).contains("similar name");
      assertThat(runCommand(2, "explain", "absent", target)).contains("absent");
      assertThat(runCommand(2, "explain", "ost95", target))
          .contains("no link, device or port", "L95");
      assertThat(runCommand(0, "trace", "host0:40000", "host90:443", target))
          .contains("Data path at", "ACK path", "host90");
      assertThat(runCommand(2, "trace", "host0:1", "host90:2", "--time", "noon", target))
          .contains("--time", "noon");

      assertThat(runCommand(0, "supersede", ODD_LINK, "--reason", "new optic\u001b[2J", target))
          .contains("operator", "new optic?[2J");
      assertThat(runCommand(2, "supersede", ODD_LINK, "--reason", "again", target))
          .contains("no open alarm");
      assertThat(runCommand(0, "alarms", "--open", target)).contains("No open alarms.");
      assertThat(runCommand(0, "alarms", "--json", "--link", ODD_LINK, target).lines())
          .map(line -> Json.MAPPER.readTree(line).get("type").asString())
          .containsExactly("raised", "superseded");
      assertThat(runCommand(0, "status", target)).contains(ODD_LINK + " has not recovered");
      assertRestoresABackup(Path.of(target.substring("--cluster=".length())), dataset);
    }
  }

  /**
   * Runs a whole backup while a proxy holds the first request of another to the same file, and
   * refuses its first blob.
   */
  private static void runOverlappingBackups(Path directory, Path backup) throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (ClusterClient client = ClusterClient.open(directory.toString(), null)) {
      AtomicBoolean hasRefused = new AtomicBoolean();
      proxy.setExecutor(Thread::startVirtualThread);
      proxy.createContext(
          "/",
          exchange -> {
            try (exchange) {
              String path = exchange.getRequestURI().getPath();
              if (path.endsWith("/state")) {
                runCommand(0, "backup", backup, "--cluster", directory);
              } else if (path.contains("/blobs/") && !hasRefused.getAndSet(true)) {
                exchange.sendResponseHeaders(404, -1);
                return;
              }
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(client.get(path));
            }
          });
      proxy.start();
      runCommand(
          0, "backup", backup, "--cluster", "http://127.0.0.1:" + proxy.getAddress().getPort());
    } finally {
      proxy.stop(0);
    }
  }

  private static void assertDownloadsTheRoutes(Path directory, Path dataset) throws IOException {
    Topology topology = Topology.load(dataset);
    try (ClusterClient client = ClusterClient.open(directory.toString(), null);
        RouteFeedReader feed = RouteFeedReader.open(dataset.resolve("routes.jsonl"), topology)) {
      RoutingHistory committed = StateDownload.readState(client, Backup::loadRoutes);
      long timeMs = committed.getWatermarkMs();
      RoutingHistory expected = new RoutingHistory();
      expected.apply(feed.readThrough(timeMs));
      assertThat(committed.getView(topology, timeMs, timeMs).getDigest())
          .isEqualTo(expected.getView(topology, timeMs, timeMs).getDigest());
    }
  }

  private static void assertRestoresABackup(Path directory, Path dataset) throws IOException {
    String target = "--cluster=" + directory;
    String alarms = runCommand(0, "alarms", "--json", target);
    Path backup = directory.resolve("backup.zip");
    assertThat(runCommand(0, "backup", backup, target)).contains("alarm events: 2");
    runOverlappingBackups(directory, backup);
    assertDownloadsTheRoutes(directory, dataset);
    runCommand(0, "cluster", "stop", "--directory", directory);
    Path config = directory.resolve("node-0/node.yaml");
    assertThat(runCommand(2, "restore", "--config", config, backup))
        .contains("holds a control log");
    Files.move(directory.resolve("node-0/data"), directory.resolve("previous-data"));
    runCommand(0, "restore", "--config", config, backup);
    runCommand(0, "cluster", "start", "--nodes=1", "--dataset", dataset, "--directory", directory);
    assertThat(runCommand(0, "alarms", "--json", target)).isEqualTo(alarms);
    assertThat(runCommand(0, "explain", ODD_LINK, target)).contains("SLOW FLOW");
  }

  @Test
  void doctorNamesInventoryErrors(@TempDir Path dataset) throws IOException {
    runCommand(0, "simulate", "tiny", "--output", dataset);
    assertThat(runCommand(0, "doctor", dataset))
        .contains("No problems found.")
        .containsPattern("unverified_load \\(note\\).*\\R +\\S+ is usually [0-9.]+% full")
        .containsPattern("unconfirmed_ecmp_order.*\\R +agg0");
    Path devices = dataset.resolve("devices.csv");
    replaceText(devices, "(?m)^(tor0,[^,]*,[^,]*),[^,]*,", "$1,192.0.2.1,");
    replaceText(devices, "(?m)^(tor1,[^,]*,[^,]*,[^,]*,murmur3),\\d+,", "$1,7,");
    replaceText(devices, "(?m)^(host([3-5]\\d),host,[^,]*),[^,]*,", "$1,198.51.100.$2,");

    assertThat(runCommand(1, "doctor", dataset))
        .contains("unknown_exporters: 1 ", "unknown_hosts:")
        .containsPattern("unseen_exporters.*\\R +tor0")
        .containsPattern("contradictions.*\\R +tor1 ");
  }

  @Test
  void refusesBadArgumentsWithoutCreatingFiles(@TempDir Path dataset) throws IOException {
    runCommand(0, "simulate", "tiny", "--duration", 5, "--output", dataset);
    Path devices = dataset.resolve("devices.csv");
    Path output = dataset.resolve("output");
    assertThat(runCommand(2, "analyze", dataset, "--output", devices))
        .contains(devices + ": a file already exists");
    assertThat(runCommand(2, "analyze", devices, "--output", output))
        .contains(devices + ": not a directory");
    try (ServerSocket busy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              runCommand(
                  1,
                  "cluster",
                  "start",
                  "--nodes=1",
                  "--dataset=" + dataset,
                  "--directory=" + output,
                  "--base-port=" + busy.getLocalPort()))
          .startsWith("waveline cluster start: cannot listen on port " + busy.getLocalPort());
    }
    Files.writeString(dataset.resolve("routes.jsonl"), "{\"time_ms\":1");
    assertThat(runCommand(2, "analyze", dataset, "--output", output))
        .contains("routes.jsonl:1: invalid JSON: the input ends inside");
    assertThat(output).doesNotExist();
  }

  @Test
  void doctorNamesAStoppedOrIdleRelay(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("status.json");
    Files.write(
        file,
        Json.MAPPER.writeValueAsBytes(
            new RelayStatus(
                0, 0L, new TreeMap<>(), 0, 4096, 0, 0, null, 0, null, null, List.of())));
    assertThat(runCommand(1, "doctor", "--relay", directory))
        .contains("received no datagram", "spool: the relay has dropped");

    Files.write(
        file,
        Json.MAPPER.writeValueAsBytes(
            new RelayStatus(9, 0L, new TreeMap<>(), 0, 0, 0, 0, null, 0, null, null, List.of())));
    assertThat(runCommand(0, "doctor", "--relay", directory)).contains("No problems found.");

    Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis() - 60_000));
    assertThat(runCommand(1, "doctor", "--relay", directory))
        .contains("has not written its status");
  }

  @ParameterizedTest
  @CsvSource({
    "silent_ms, 75000, received no datagram for 75 s",
    "unacknowledged_ms, 84000, acknowledged no message of the relay for 84 s",
    "clock_error_ms, -2000, relay_clock",
    "dropped_datagram_count, 7, dropped 7 datagrams"
  })
  void doctorNamesARelayThatFailedAfterItsStart(
      String field, long valueMs, String expectedText, @TempDir Path directory) throws IOException {
    ObjectNode status =
        Json.MAPPER.valueToTree(
            new RelayStatus(9, 0L, new TreeMap<>(), 0, 0, 0, 0, null, 0, null, null, List.of()));
    Files.writeString(directory.resolve("status.json"), status.put(field, valueMs).toString());

    assertThat(runCommand(1, "doctor", "--relay", directory)).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "80, 1"})
  void doctorNamesARelayWithManyLateMessages(
      int lateCount, int expectedStatus, @TempDir Path directory) throws IOException {
    OutcomeCounts counts = new OutcomeCounts();
    counts.add("acked", 100, 100);
    counts.add("late", lateCount, lateCount);
    Json.MAPPER.writeValue(
        directory.resolve("status.json"),
        new RelayStatus(9, 0L, counts.getSnapshot(), 0, 0, 0, 0, null, 0, null, null, List.of()));

    assertThat(runCommand(expectedStatus, "doctor", "--relay", directory))
        .contains(expectedStatus == 0 ? "No problems" : "were late");
  }

  @Test
  void listsTheAdvisoriesOfALinkThatHasLeftTheInventory() throws IOException {
    HttpServer node =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              String uri = exchange.getRequestURI().toString();
              boolean isLink = uri.startsWith("/api/v1/links/");
              String page =
                  uri.contains("after=0&")
                      ? "{\"offset\":1,\"id\":\"A1\",\"links\":[\"L3\"]}\n"
                      : "";
              exchange.sendResponseHeaders(isLink ? 404 : 200, 0);
              exchange
                  .getResponseBody()
                  .write(
                      (isLink ? "{\"error\":\"the topology has no link\"}" : page)
                          .getBytes(StandardCharsets.UTF_8));
              exchange.close();
            });
    node.start();
    try {
      String target = "--cluster=http://127.0.0.1:" + node.getAddress().getPort();
      assertThat(runCommand(0, "advisories", "--json", "--link", "L3", target)).contains("A1");
      assertThat(runCommand(0, "advisories", "--open", "--link", "L3", target))
          .contains("No open advisories.");
      assertThat(runCommand(2, "advisories", "--link", "L4", target)).contains("no link");
    } finally {
      node.stop(0);
    }
  }

  private static void replaceText(Path file, String pattern, String replacement)
      throws IOException {
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
  }

  private static void assertStageTimes(String target) {
    List<WindowTimes> all = readTimes("windows", target, "--json", "--from", 0);
    List<WindowTimes> slowest = readTimes("windows", target, "--json", "--slowest", "--limit", 3);
    assertThat(all).hasSize(17).isSortedAccordingTo(comparingLong(WindowTimes::startMs));
    assertThat(slowest)
        .hasSize(3)
        .isSortedAccordingTo(comparingLong(WindowTimes::delayMs).reversed());
    assertThat(all).allMatch(window -> window.delayMs() <= slowest.getFirst().delayMs());
    assertThat(readTimes("windows", target, "--json", "--to", all.get(2).startMs()))
        .isEqualTo(all.subList(0, 2));
    assertThat(runCommand(0, "windows", target, "--limit", 5).lines()).hasSize(6);
    assertThat(runCommand(0, "windows", target, "--stages"))
        .contains("counts_merge", "node 0", "conclusion", "total");
    assertThat(runCommand(2, "windows", target, "--limit", 0)).contains("--limit must be");
  }

  private static List<WindowTimes> readTimes(Object... arguments) {
    return runCommand(0, arguments)
        .lines()
        .map(line -> Json.MAPPER.readValue(line, WindowTimes.class))
        .toList();
  }
}
