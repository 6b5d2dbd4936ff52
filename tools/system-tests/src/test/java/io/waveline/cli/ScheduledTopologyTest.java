package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Metrics;
import io.waveline.common.Yaml;
import io.waveline.connectors.counters.CounterConnector;
import io.waveline.connectors.counters.CountersConfig;
import io.waveline.connectors.routes.RouteConnector;
import io.waveline.connectors.routes.RoutesConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The cluster has the switch "former". From tomorrow, it has "first" and "second" instead. */
@Timeout(120)
class ScheduledTopologyTest {
  @TempDir Path directory;
  private final long changeMs =
      (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) / 60_000 * 60_000;
  private TemporaryCluster cluster;
  private Path clusterDirectory;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TemporaryCluster();
    clusterDirectory = cluster.start(1, writeInventory("present", "former"));
    scheduleTopology(writeInventory("scheduled", "first", "second"), changeMs);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void exportWritesTheTopologyOfTheGivenTime() {
    Path output = directory.resolve("exported");
    runCommand(0, "topology", "export", output, "--cluster", clusterDirectory);
    assertThat(output.resolve("devices.csv")).content().contains("former");

    runCommand(
        0, "topology", "export", output, "--from-ms", changeMs, "--cluster", clusterDirectory);
    assertThat(output.resolve("devices.csv")).content().contains("first");
  }

  @Test
  void importComparesWithThePresentTopologyAndKeepsTheSchedule() throws IOException {
    Files.writeString(directory.resolve("neighbors.json"), "{\"lldp\":[]}");
    Files.writeString(directory.resolve("interfaces.json"), "{\"swp1\":{\"index\":7}}");
    Path config =
        writeConfig(
            "lldp: {switches: [former], neighbors_command: [cat, neighbors.json], interfaces_command: [cat, interfaces.json]}");
    String versions = runCommand(0, "topology", "show", "--cluster", clusterDirectory);

    assertThat(
            runCommand(
                2,
                "connect",
                "inventory",
                "--config",
                config,
                "--output",
                directory.resolve("imported"),
                "--load",
                "--force"))
        .contains("b_ifindex '1' -> '7'", "scheduled from " + Instant.ofEpochMilli(changeMs));
    assertThat(runCommand(0, "topology", "show", "--cluster", clusterDirectory))
        .isEqualTo(versions);
  }

  @Test
  void counterConnectorChangesItsTopologyAtTheScheduledTime() throws IOException {
    AtomicLong nowMs = new AtomicLong(changeMs - 1);
    List<String> sampleQueries = new CopyOnWriteArrayList<>();
    HttpServer prometheus =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    prometheus.createContext(
        "/",
        exchange -> {
          String form =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          String series = "";
          if (form.startsWith("query=max")) {
            series =
                """
                {"metric":{"instance":"former"},"value":[0,"%d"]},
                {"metric":{"instance":"first"},"value":[0,"%<d"]}
                """
                    .formatted(nowMs.get() / 1000);
          } else {
            sampleQueries.add(form);
          }
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(("{\"data\":{\"result\":[" + series + "]}}").getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    prometheus.start();
    Path config =
        writeConfig(
            "prometheus: [{url: 'http://127.0.0.1:%d', preset: snmp_exporter}]"
                .formatted(prometheus.getAddress().getPort()));
    try (CounterConnector connector =
        new CounterConnector(
            Yaml.readFile(config, CountersConfig.class),
            config,
            () -> Instant.ofEpochMilli(nowMs.get()))) {
      connector.pollSources();
      nowMs.set(changeMs);
      connector.pollSources();
    } finally {
      prometheus.stop(0);
    }

    assertThat(sampleQueries).hasSize(2);
    assertThat(sampleQueries.getFirst()).contains("former").doesNotContain("first");
    assertThat(sampleQueries.getLast()).contains("first").doesNotContain("former");
  }

  @Test
  void routeConnectorChangesItsTopologyAtTheScheduledTime() throws Exception {
    Path config =
        writeConfig("fpm: {listen: '127.0.0.1:%d'}".formatted(TemporaryCluster.findFreePorts(1)));
    try (RouteConnector connector =
        new RouteConnector(Yaml.readFile(config, RoutesConfig.class), config)) {
      Thread thread =
          Thread.ofPlatform()
              .start(
                  new FutureTask<Void>(
                      () -> {
                        connector.streamRoutes();
                        return null;
                      }));
      try {
        assertThat(waitForOtherSwitches(connector, List.of())).containsExactly("former");
        long soonMs = (System.currentTimeMillis() / 5_000 + 2) * 5_000;
        scheduleTopology(directory.resolve("scheduled"), soonMs);

        assertThat(waitForOtherSwitches(connector, List.of("former")))
            .containsExactlyInAnyOrder("first", "second");
        assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(soonMs);
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  /** No switch connects, so the metrics name all of them as unknown. */
  private static List<String> waitForOtherSwitches(RouteConnector connector, List<String> previous)
      throws InterruptedException {
    List<String> names = new CopyOnWriteArrayList<>(previous);
    while (names.equals(previous)) {
      Thread.sleep(50);
      names.clear();
      connector.collectMetrics(
          new Metrics() {
            @Override
            public void addGauge(String name, String help, double value, String... labels) {
              if (name.endsWith("unknown_switch")) {
                names.add(labels[1]);
              }
            }

            @Override
            public void addCounter(String name, String help, double value, String... labels) {}
          });
    }
    return names;
  }

  private void scheduleTopology(Path inventory, long fromMs) {
    runCommand(
        0, "topology", "load", inventory, "--from-ms", fromMs, "--cluster", clusterDirectory);
  }

  private Path writeConfig(String source) throws IOException {
    return Files.writeString(
        directory.resolve("connector.yaml"), "cluster: " + clusterDirectory + "\n" + source);
  }

  private Path writeInventory(String name, String... switchNames) throws IOException {
    Path inventory = Files.createDirectory(directory.resolve(name));
    StringBuilder devices =
        new StringBuilder(
            "name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval\nh,host,r,10.0.0.1,,,,\n");
    for (int index = 0; index < switchNames.length; index++) {
      devices.append("%s,tor,r,192.0.2.%d,opaque,,,\n".formatted(switchNames[index], index + 1));
    }
    Files.writeString(inventory.resolve("devices.csv"), devices);
    Files.writeString(
        inventory.resolve("links.csv"),
        "id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps,b_interface\nL1,h,1,%s,1,25,swp1\n"
            .formatted(switchNames[0]));
    return inventory;
  }
}
