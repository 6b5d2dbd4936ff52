package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.connectors.counters.CountersConfig;
import io.waveline.relay.RelayFile;
import io.waveline.server.config.MemberConfig;
import io.waveline.server.config.NodeConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class DeploymentFilesTest {
  private static final Path ROOT = Path.of(System.getProperty("waveline.root"));

  @TempDir Path directory;

  @Test
  void chartWithTheManualsValuesGivesValidConfigurations() throws Exception {
    String manual = Files.readString(ROOT.resolve("docs/kubernetes.md"));
    Path values =
        Files.writeString(
            directory.resolve("values.yaml"),
            manual.replaceFirst("(?s).*```yaml\n(.*?)```.*", "$1"));
    String manifests =
        runProgram(
            "helm",
            "template",
            "west",
            ROOT.resolve("deploy/helm/waveline").toString(),
            "--namespace",
            "network",
            "--values",
            values.toString());
    Map<String, byte[]> configs =
        Yaml.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(manifests).readAll().stream()
            .filter(manifest -> manifest.path("kind").asString("").equals("ConfigMap"))
            .collect(
                Collectors.toMap(
                    manifest -> manifest.at("/metadata/name").asString(),
                    manifest ->
                        manifest
                            .at("/data/config.yaml")
                            .asString()
                            .getBytes(StandardCharsets.UTF_8)));

    List<MemberConfig> members =
        Yaml.parse("node", configs.get("west-analyzer"), NodeConfig.class).members();
    assertThat(members).map(MemberConfig::id).containsExactly(0, 1000, 2000);
    String urls =
        members.stream()
            .map(member -> "https://" + member.host() + ":7400")
            .collect(Collectors.joining(","));
    assertThat(urls).startsWith("https://west-east-0.west-analyzers.network.svc:7400,");
    assertThat(Yaml.parse("relay", configs.get("west-relay"), RelayFile.class).cluster())
        .isEqualTo(urls);
    assertThat(
            Yaml.parse("counters", configs.get("west-connector-counters"), CountersConfig.class)
                .cluster())
        .isEqualTo(urls);
  }

  @Test
  void dashboardHasValidQueriesOfDocumentedMetrics() throws Exception {
    List<String> queries =
        Json.MAPPER
            .readTree(ROOT.resolve("deploy/grafana/waveline.json"))
            .findValuesAsString("expr");
    List<Map<String, String>> rules =
        queries.stream()
            .map(
                query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Json.MAPPER.writeValue(
        directory.resolve("rules.json"),
        Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));

    assertThat(
            runProgram(
                "promtool",
                "check",
                "rules",
                "--lint=none",
                directory.resolve("rules.json").toString()))
        .contains(queries.size() + " rules found");
    String manual = Files.readString(ROOT.resolve("docs/metrics.md"));
    assertThat(
            Pattern.compile("waveline_(\\w+)")
                .matcher(queries.toString())
                .results()
                .map(match -> match.group(1)))
        .isNotEmpty()
        .allMatch(manual::contains);
  }

  @Test
  void connectorsDefineTheMetricsOfTheirAlertRules() throws Exception {
    String rules = Files.readString(ROOT.resolve("deploy/prometheus/waveline.rules.yaml"));
    String defined =
        runProgram(
            "grep", "-rho", "\"waveline_[a-z_]*\"", ROOT.resolve("connectors/src/main").toString());

    assertThat(
            Pattern.compile("(waveline_[a-z]+_connector_\\w+?)(_total)?\\b")
                .matcher(rules)
                .results())
        .isNotEmpty()
        .allMatch(match -> defined.contains('"' + match.group(1) + '"'));
  }

  private static String runProgram(String... command) throws Exception {
    assumeTrue(
        System.getenv("CI") != null
            || new ProcessBuilder("which", command[0]).start().waitFor() == 0,
        command[0] + " is not installed");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
