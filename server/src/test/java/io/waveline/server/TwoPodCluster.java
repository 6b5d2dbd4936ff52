package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.SkippedWindows;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.protocol.SkippedSpan;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.UnmonitoredLinks;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster with two pods and a spine. Host web is on tor0 and tor1, which reach agg0. Host db is
 * on tor2, which has a bundle to agg1. Two cables lead from the spine to each of those.
 */
final class TwoPodCluster implements AutoCloseable {
  static final String DEVICES =
      """
      name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
      tor0,tor,west,10.9.0.1,opaque,,flow,1
      tor1,tor,west,10.9.0.2,opaque,,flow,1
      tor2,tor,west,10.9.0.3,murmur3,1,flow,1
      agg0,agg,west,10.9.0.4,opaque,,,
      agg1,agg,west,10.9.0.5,crc32,2,,
      spine,spine,west,10.9.0.6,murmur3,3,,
      web,host,west,10.0.0.1,,,,
      db,host,west,10.0.1.1 10.0.2.0/24,,,,
      """;
  static final String LINKS =
      """
      id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps,a_bundle,b_bundle
      web0,web,1,tor0,100,25,,
      web1,web,2,tor1,100,25,,
      rack0,tor0,1,agg0,10,100,,
      rack1,tor1,1,agg0,11,100,,
      up0,agg0,1,spine,1,100,,
      up1,agg0,2,spine,2,100,,
      down0,agg1,1,spine,3,100,,
      down1,agg1,2,spine,4,100,,
      member0,tor2,1,agg1,10,100,500,500
      member1,tor2,2,agg1,11,100,500,500
      db0,db,1,tor2,100,25,,
      """;

  final TestCluster nodes;

  /** No route uses down1, and only the one toward web uses up1. */
  TwoPodCluster(Path directory, int nodeCount) throws Exception {
    nodes = new TestCluster(directory, nodeCount, "");
    Files.writeString(directory.resolve("devices.csv"), DEVICES);
    Files.writeString(directory.resolve("links.csv"), LINKS);
    nodes.start(IntStream.range(0, nodeCount).toArray());
    sendRoutes(
        0,
        formatRoute(-100, "tor0", "10.0.0.0/8", "1"),
        formatRoute(-100, "tor1", "10.0.0.0/8", "1"),
        formatRoute(-100, "tor2", "10.0.0.0/8", "500"),
        formatRoute(-100, "agg0", "10.0.0.0/8", "1"),
        formatRoute(-100, "agg0", "10.0.0.0/24", "10,11"),
        formatRoute(-100, "spine", "10.0.0.0/8", "3"),
        formatRoute(-100, "spine", "10.0.0.0/24", "1,2,2,2"),
        formatRoute(-100, "agg1", "10.0.0.0/8", "500"),
        formatRoute(-100, "agg1", "10.0.0.0/24", "1"));
  }

  static long getStartMs(long window) {
    return TestCluster.FIRST_WINDOW_MS + window * Windows.LENGTH_MS;
  }

  static String formatRoute(int window, String device, String prefix, String nextHops) {
    return "{\"time_ms\":%d,\"device\":\"%s\",\"prefix\":\"%s\",\"next_hops\":[%s]}"
        .formatted(getStartMs(window), device, prefix, nextHops);
  }

  /**
   * Returns the details of a window in which all links but {@code unmonitoredIds} are monitored.
   */
  Details createDetails(String... unmonitoredIds) {
    Topology topology = nodes.getNode(0).loadTopology();
    BitSet links = new BitSet();
    Stream.of(unmonitoredIds).map(topology::findLink).forEach(links::set);
    ObjectNode diagnostics = Json.MAPPER.valueToTree(Diagnostics.NONE);
    var unmonitored =
        new UnmonitoredLinks(topology.getLinkCount(), List.of(), LinkSet.encodeLinks(links));
    diagnostics.put("warming_up", false).set("unmonitored", Json.MAPPER.valueToTree(unmonitored));
    return new Details(List.of(), 30, 0, Json.MAPPER.treeToValue(diagnostics, Diagnostics.class));
  }

  void publishWindow(int window, AlarmChange... changes) throws Exception {
    nodes.publishWindow(window, createDetails(), changes);
    waitForWindow(0, window);
  }

  void waitForWindow(int nodeId, int window) throws Exception {
    TestCluster.waitUntil(
        () ->
            nodes
                .getNode(nodeId)
                .query(
                    analyzer -> analyzer.getState().getNextWindowStartMs() > getStartMs(window)));
  }

  /** Decides to skip one window for overload, and publishes it. */
  void publishSkippedWindow(int window) throws Exception {
    var span = new SkippedSpan(getStartMs(window), getStartMs(window + 1));
    var decision = new SkippedWindows.Decision(span, 2 * Windows.LENGTH_MS);
    NodeAccess node = nodes.getNode(0);
    TestCluster.waitUntil(
        () ->
            node.commit(
                new Command.SkipWindows(
                    node.query(analyzer -> analyzer.getState().getAttempt()), decision)));
    publishWindow(window);
  }

  void publishGap(int startWindow, int endWindow) throws Exception {
    NodeAccess node = nodes.getNode(0);
    TestCluster.waitUntil(
        () ->
            node.commit(
                new Command.CommitGap(
                    node.query(analyzer -> analyzer.getState().getAttempt()),
                    getStartMs(startWindow),
                    getStartMs(endWindow),
                    System.currentTimeMillis())));
  }

  /** Sends {@code lines} and the watermark that the windows before {@code endWindow} need. */
  void sendRoutes(int endWindow, String... lines) throws Exception {
    String watermark =
        "\n{\"time_ms\":%d,\"watermark\":true}".formatted(getStartMs(endWindow) + 2_000);
    HttpResponse<String> response =
        nodes.send("POST", "/api/v1/routes", String.join("\n", lines) + watermark);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  void setLinks(String links) {
    setInventory(DEVICES, links);
  }

  void setInventory(String devices, String links) {
    EncodedTopology topology =
        EncodedTopology.of(
            Topology.parse(
                devices.getBytes(StandardCharsets.UTF_8), links.getBytes(StandardCharsets.UTF_8)));
    assertThat(
            nodes
                .getNode(0)
                .commit(
                    (analyzer, callback) ->
                        analyzer.setTopology(
                            topology,
                            Command.NEXT_WINDOW,
                            analyzer.getState().getRevision(),
                            callback)))
        .isTrue();
  }

  List<JsonNode> getLines(String path) throws Exception {
    HttpResponse<String> response = nodes.get("/api/v1/" + path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body().lines().map(Json.MAPPER::readTree).toList();
  }

  @Override
  public void close() throws IOException {
    nodes.close();
  }
}
