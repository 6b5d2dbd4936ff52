package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.step.RejectedMessages;
import io.waveline.drain.state.DrainObservation;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.node.NodeServer;
import io.waveline.storage.segment.SegmentId;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.StoredSegment;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Nodes in this process, on free loopback ports, whose windows the test commits itself. */
public final class TestCluster implements AutoCloseable {
  public static final long FIRST_WINDOW_MS = 1_700_000_000_000L;

  /** A link id with the characters that URLs, JSON and HTML treat specially. */
  public static final String ODD_LINK = "et-0/0/1 <b>+é%2F?#;\\..";

  public static final String DEVICES =
      """
      name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
      s0,tor,west,10.9.0.1,murmur3,1,flow,1
      s1,tor,west,10.9.0.2,murmur3,2,flow,1
      h0,host,west,10.0.0.1,,,,
      h1,host,west,10.0.1.1,,,,
      """;
  public static final String LINKS =
      """
      id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps,a_interface,b_interface
      edge0,s0,100,h0,1,25,Ethernet1/7
      edge1,h1,1,s1,100,25
      core1,s0,1,s1,1,100
      %s,s0,2,s1,2,100
      """
          .formatted(ODD_LINK);

  /** The range is below that of temporary clusters, which other test processes may be starting. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(14_000, 22_000));

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Evidence EVIDENCE = new Evidence(100, 20, 1.5);

  long firstWindowMs = FIRST_WINDOW_MS;

  /** The error of the clock that gives windows their {@code published_ms}. */
  long publisherClockOffsetMs;

  /** What the following windows show of the open drains. */
  List<DrainObservation> drainObservations = List.of();

  /** The silent exporters of the following windows. */
  List<ExporterReport.Exporter> silentExporters = List.of();

  private final Path configFile;
  private final List<Integer> ports;
  private final Map<Integer, NodeServer> servers = new TreeMap<>();
  private final HttpClient client = HttpClient.newHttpClient();

  /** Writes one configuration for all nodes, to which {@code extraYaml} adds keys. */
  public TestCluster(Path directory, int nodeCount, String extraYaml) throws IOException {
    Files.writeString(directory.resolve("devices.csv"), DEVICES);
    Files.writeString(directory.resolve("links.csv"), LINKS);
    ports = findFreePorts(3 * nodeCount);
    StringBuilder yaml =
        new StringBuilder(
            """
            cluster_id: test
            data_directory: data-{node_id}
            threads: 1
            topology: {devices: devices.csv, links: links.csv}
            storage: {min_free_mib: 0}
            members:
            """);
    for (int id = 0; id < nodeCount; id++) {
      yaml.append(
          "  - {id: %d, http_port: %d, ingest_port: %d, peer_port: %d}%n"
              .formatted(id, ports.get(3 * id), ports.get(3 * id + 1), ports.get(3 * id + 2)));
    }
    configFile = Files.writeString(directory.resolve("node.yaml"), yaml + extraYaml);
  }

  /** Never returns a port twice, and none of the range that outgoing connections use. */
  public static List<Integer> findFreePorts(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    while (ports.size() < count) {
      try (ServerSocket socket =
          new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
        ports.add(socket.getLocalPort());
      } catch (BindException inUse) {
        // The next port may be free.
      }
    }
    return ports;
  }

  /** Skips the test if {@code program} is not installed, except in CI, where it fails. */
  public static Path requireProgram(String program) {
    Optional<Path> executable =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, program))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(
        executable.isPresent() || System.getenv("CI") != null, program + " is not installed");
    return executable.orElseThrow(() -> new AssertionError(program + " is not installed"));
  }

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNs).as("nanoseconds past the timeout").isNegative();
      Thread.sleep(20);
    }
  }

  public static AlarmChange raise(String link) {
    return AlarmChange.raise(link, EVIDENCE, true);
  }

  public static AlarmChange recover(String link) {
    return AlarmChange.supersede(link, AlarmReason.RECOVERED, EVIDENCE);
  }

  /** Starts the given nodes and waits until all running nodes are ready. */
  public TestCluster start(int... ids) throws Exception {
    for (int id : ids) {
      launchNode(id);
    }
    for (NodeServer server : servers.values()) {
      waitUntil(
          () ->
              server
                  .getNode()
                  .query(analyzer -> analyzer.isReady() && analyzer.getState().getAttempt() > 0));
    }
    return this;
  }

  public void launchNode(int id) throws IOException {
    servers.put(id, NodeServer.start(NodeSettings.load(configFile, id)));
  }

  public void stopNode(int id) throws IOException {
    servers.remove(id).close();
  }

  public NodeAccess getNode(int id) {
    return servers.get(id).getNode();
  }

  public int getHttpPort(int id) {
    return ports.get(3 * id);
  }

  int getIngestPort(int id) {
    return ports.get(3 * id + 1);
  }

  public int waitForLeader() throws Exception {
    List<Integer> leaders = new ArrayList<>();
    waitUntil(
        () ->
            leaders.addAll(
                servers.keySet().stream()
                    .filter(
                        id ->
                            servers
                                .get(id)
                                .getNode()
                                .query(analyzer -> analyzer.getControlLog().isLeader()))
                    .toList()));
    return leaders.getFirst();
  }

  /** Commits a window with {@code changes}, without the data path. */
  public void publishWindow(int windowIndex, AlarmChange... changes) throws Exception {
    publishWindow(windowIndex, Details.NONE, changes);
  }

  public void publishWindow(int windowIndex, Details details, AlarmChange... changes)
      throws Exception {
    commitWindow(windowIndex, details, List.of(), changes);
  }

  /** Records that a published window took {@code durationMs}, all of it in {@code stage}. */
  void recordTiming(int windowIndex, String stage, long durationMs, String waitedFor)
      throws Exception {
    Command command =
        new Command.RecordTiming(
            WindowTiming.newBuilder()
                .setStartMs(firstWindowMs + windowIndex * Windows.LENGTH_MS)
                .setStepMs(durationMs)
                .addStages(
                    Stage.newBuilder()
                        .setName(stage)
                        .setDurationMs(durationMs)
                        .setWaitedFor(waitedFor))
                .build());
    NodeAccess node = servers.get(waitForLeader()).getNode();
    waitUntil(() -> node.commit(command));
  }

  /** Raises an advisory about host h1 and its link, or supersedes it. */
  public void publishAdvisory(int windowIndex, boolean isRaised) throws Exception {
    List<String> links = List.of("edge1");
    AdvisoryChange change =
        isRaised
            ? AdvisoryChange.raise(links, AdvisoryCause.HOST_OR_LINK, EVIDENCE)
                .withDevice("h1")
                .withSummary("No connection to h1 is answered.")
            : AdvisoryChange.supersede(
                links, AdvisoryCause.HOST_OR_LINK, AdvisoryReason.RECOVERED, EVIDENCE);
    commitWindow(windowIndex, Details.NONE, List.of(change));
  }

  HttpResponse<String> putTopology(String devices, String links, long fromMs) throws Exception {
    long revision = Json.MAPPER.readTree(get("/api/v1/topology").body()).path("revision").asLong();
    String part =
        "--x\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"f\"\r\n\r\n%s\r\n";
    return send(
        createRequest(0, "/api/v1/topology?from_ms=" + fromMs + "&revision=" + revision)
            .header("Content-Type", "multipart/form-data; boundary=x")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    part.formatted("devices", devices)
                        + part.formatted("links", links)
                        + "--x--\r\n")));
  }

  void commitWindow(
      int windowIndex, Details details, List<AdvisoryChange> advisories, AlarmChange... changes)
      throws Exception {
    long startMs = firstWindowMs + windowIndex * Windows.LENGTH_MS;
    WindowLine line =
        new WindowLine(
            startMs,
            startMs + Windows.LENGTH_MS,
            WindowLine.Status.COMPLETE,
            1,
            10,
            "digest" + windowIndex,
            Objects.requireNonNullElse(details.findings(), Findings.NONE)
                .truncateLists(Findings.MAX_LINE_COUNT),
            null);
    byte[] verdict =
        new Verdict(
                line,
                List.of(changes),
                advisories,
                details,
                new ExporterReport(
                    2,
                    0,
                    silentExporters.size(),
                    silentExporters.size(),
                    silentExporters,
                    0,
                    List.of(),
                    0,
                    List.of(),
                    List.of(
                        new InputProblem(
                            InputProblem.Kind.SEQUENCE_NUMBERS,
                            1,
                            List.of(new InputProblem.Subject("s0", 0))))))
            .encode();
    byte[] checkpoint = Compression.compress(new byte[0]);
    SegmentId absentSegment =
        new SegmentId(SegmentKind.DATA, startMs, 0, ContentHash.of(checkpoint));
    byte[] manifest =
        new WindowManifest(
                new StoredSegment(absentSegment, List.of()),
                List.of(),
                List.of(),
                List.of(),
                new RejectedMessages(),
                ClosingHeaders.NONE)
            .encode();
    NodeAccess node = servers.get(waitForLeader()).getNode();
    waitUntil(
        () ->
            node.commit(
                (analyzer, callback) -> {
                  Command.CommitWindow window =
                      new Command.CommitWindow(
                          analyzer.getState().getAttempt(),
                          line,
                          List.of(changes),
                          advisories,
                          ContentHash.of(checkpoint),
                          ContentHash.of(verdict),
                          ContentHash.of(manifest),
                          System.currentTimeMillis() + publisherClockOffsetMs);
                  Command commit = new Command.CommitWindowWithDrains(window, drainObservations);
                  analyzer
                      .getBlobs()
                      .replicate(
                          List.of(verdict, checkpoint, manifest),
                          lease -> analyzer.getStateLog().propose(commit, lease, callback),
                          _ -> callback.accept(CommandResult.REFUSED));
                }));
  }

  public HttpRequest.Builder createRequest(int id, String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getHttpPort(id) + path));
  }

  public HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  public HttpResponse<String> get(String path) throws IOException, InterruptedException {
    return send(createRequest(0, path));
  }

  public HttpResponse<String> send(String method, String path, String body)
      throws IOException, InterruptedException {
    return send(createRequest(0, path).method(method, HttpRequest.BodyPublishers.ofString(body)));
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    for (NodeServer server : servers.values()) {
      server.close();
    }
  }
}
