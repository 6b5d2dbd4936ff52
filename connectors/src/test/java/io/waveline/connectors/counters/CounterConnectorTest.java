package io.waveline.connectors.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.waveline.common.Compression;
import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.connectors.routes.feed.PublishedRoutes;
import io.waveline.fabric.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One HTTP server stands for both the cluster and Prometheus. */
class CounterConnectorTest {
  @TempDir Path directory;
  private HttpServer server;
  private Path configFile;
  private CountersConfig config;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    Files.writeString(directory.resolve("token"), "secret");
    configFile =
        Files.writeString(
            directory.resolve("counters.yaml"),
            "{cluster: '%s', prometheus: [{url: '%<s', preset: snmp_exporter, token_file: token}]}"
                .formatted("http://127.0.0.1:" + server.getAddress().getPort()));
    config = Yaml.readFile(configFile, CountersConfig.class);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void continuesAfterTheTokenFileWasEmpty() throws IOException {
    Topology topology = PublishedRoutes.createTopology(0, "own");
    serveText(
        "/api/v1/cluster",
        "{\"cluster_id\":\"c\",\"nodes\":[{\"ingest_address\":\"127.0.0.1:%d\"}]}"
            .formatted(server.getAddress().getPort()));
    serveText(
        "/api/v1/topology",
        "{\"revision\":1,\"versions\":[{\"digest\":\"%s\"}]}".formatted(topology.getContentHash()));
    serveBytes("/api/v1/topology/content", Compression.compress(topology.encode()));
    serveSeries();
    try (CounterConnector connector =
        new CounterConnector(config, configFile, InstantSource.system())) {
      Files.writeString(directory.resolve("token"), "");
      connector.pollSources();
      assertThat(connector.findProblem()).get().asString().contains("token: expected one line");

      Files.writeString(directory.resolve("token"), "rotated");
      connector.pollSources();
      assertThat(connector.findProblem()).isEmpty();
    }
  }

  @Test
  void omitsAPortWithSeveralRecentSeriesInOneJob() throws IOException {
    serveSeries(
        formatScrape("two-sites", "snmp", "east", 990),
            formatScrape("two-sites", "snmp", "west", 995),
        formatScrape("two-jobs", "first", "east", 990),
            formatScrape("two-jobs", "second", "east", 995));
    List<String> warnings = new ArrayList<>();
    try (PrometheusSource source =
        new PrometheusSource(config.prometheus().getFirst(), configFile, warnings::add)) {
      assertThat(source.readSamples(List.of("two-sites", "two-jobs"), 1_000_000))
          .map(sample -> sample.target() + "@" + sample.timeMs())
          .containsExactly("two-jobs@995000");
    }
    assertThat(warnings).singleElement().asString().contains("'two-sites'", "east", "west");
  }

  /** The two series differ in {@code instance} and in {@code label}. */
  @ParameterizedTest
  @CsvSource({
    "GNMIC, instance, true",
    "GNMIC, pod, true",
    "TELEGRAF_GNMI, host, true",
    "GNMIC, site, false",
    "SNMP_EXPORTER, instance, false"
  })
  void readsTheFirstOfRedundantCollectorsButNoneOfTwoDevices(
      MetricSchema.Preset preset, String label, boolean isRedundant) throws IOException {
    serveSeries(
        Stream.of("990", "995")
            .map(
                timeS -> {
                  Map<String, String> labels =
                      new HashMap<>(
                          Map.of(
                              "waveline_time",
                              "1",
                              "job",
                              "j",
                              "source",
                              "leaf",
                              "instance",
                              timeS));
                  labels.put(label, timeS);
                  return Json.MAPPER.writeValueAsString(
                      new PrometheusSource.Series(labels, List.of("0", timeS)));
                })
            .toArray(String[]::new));
    String url = config.prometheus().getFirst().url();
    List<String> warnings = new ArrayList<>();
    try (PrometheusSource source =
        new PrometheusSource(
            new PrometheusConfig(url, null, null, preset, null, "source", null, null),
            configFile,
            warnings::add)) {
      assertThat(source.readSamples(List.of("leaf"), 1_000_000))
          .map(CounterSource.PortSample::timeMs)
          .isEqualTo(isRedundant ? List.of(990_000L) : List.of());
    }
    assertThat(warnings).hasSize(isRedundant ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"995, b, 990, 995", "990, b, 995, 990", "930, b, 995, 995", "960, a, 995, 995"})
  void staysWithOneCollectorUntilItsScrapesEnd(
      int firstS, String secondInstance, int secondS, long expectedS) throws IOException {
    String series =
        """
        {"metric":{"waveline_time":"1","instance":"%s","job":"%s","source":"leaf"},"value":[0,"%d"]}
        """;
    serveSeries(
        series.formatted(secondInstance, "second", secondS),
        series.formatted("a", "first", firstS));
    String url = config.prometheus().getFirst().url();
    try (PrometheusSource source =
        new PrometheusSource(
            new PrometheusConfig(
                url, null, null, MetricSchema.Preset.GNMIC, null, "source", null, null),
            configFile,
            _ -> {})) {
      assertThat(source.readSamples(List.of("leaf"), 1_000_000))
          .map(CounterSource.PortSample::timeMs)
          .containsExactly(1000 * expectedS);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SNMP_EXPORTER, '', false",
    "SNMP_EXPORTER, store is down, true",
    "GNMIC, '', true",
    "TELEGRAF_GNMI, '', true"
  })
  void takesATargetAsRemovedOnlyIfTheSourceWouldShowItsFailure(
      MetricSchema.Preset preset, String warning, boolean mayBeFailing) throws IOException {
    serveText(
        "/api/v1/query",
        "{\"data\":{\"result\":[]},\"warnings\":[%s]}"
            .formatted(warning.isEmpty() ? "" : '"' + warning + '"'));
    String url = config.prometheus().getFirst().url();
    List<String> warnings = new ArrayList<>();
    try (PrometheusSource source =
        new PrometheusSource(
            new PrometheusConfig(url, null, null, preset, null, null, null, null),
            configFile,
            warnings::add)) {
      assertThat(source.listFailingTargets(Set.of("leaf"), 1_000_000))
          .hasSize(mayBeFailing ? 1 : 0);
    }
    assertThat(warnings)
        .hasSize(warning.isEmpty() ? 0 : 1)
        .allMatch(text -> text.contains(warning));
  }

  @Test
  void readsTheFrameCheckErrorsOfOpenConfig() throws IOException {
    String series = "{\"metric\":{\"source\":\"leaf\",%s},\"value\":[0,\"%d\"]}";
    String name = "\"__name__\":\"interfaces_interface_state_counters_%s\"";
    serveSeries(
        series.formatted("\"waveline_time\":\"1\"", 995),
        series.formatted(name.formatted("in_errors"), 900),
        series.formatted(name.formatted("in_fcs_errors"), 30));
    String url = config.prometheus().getFirst().url();
    try (PrometheusSource source =
        new PrometheusSource(
            new PrometheusConfig(
                url, null, null, MetricSchema.Preset.GNMIC, null, null, null, null),
            configFile,
            _ -> {})) {
      assertThat(source.readSamples(List.of("leaf"), 1_000_000))
          .map(CounterSource.PortSample::findErrorCount)
          .containsExactly(30.0);
    }
  }

  private static String formatScrape(String instance, String job, String site, int timeS) {
    return """
        {"metric":{"waveline_time":"1","instance":"%s","job":"%s","site":"%s","ifIndex":"1"},"value":[0,"%d"]}
        """
        .formatted(instance, job, site, timeS);
  }

  private void serveSeries(String... series) {
    serveText("/api/v1/query", "{\"data\":{\"result\":[" + String.join(",", series) + "]}}");
  }

  private void serveText(String path, String body) {
    serveBytes(path, body.getBytes(UTF_8));
  }

  private void serveBytes(String path, byte[] body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
