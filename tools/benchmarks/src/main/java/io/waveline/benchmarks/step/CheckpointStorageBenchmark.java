package io.waveline.benchmarks.step;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.ClusterStateMachine;
import io.waveline.common.Compression;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Member;
import io.waveline.consensus.RaftControlLog;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.system.SystemRuntime;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.blob.ReplicatedBlobStore;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartId;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores the checkpoint of a {@link Recording} on analyzers in this process, with real sockets and
 * files. It prints the wall time of each stage, and the CPU time of all nodes by kind of thread.
 */
public final class CheckpointStorageBenchmark {
  private static final int FIRST_PORT = 17_000;
  private static final int ZONE_COUNT = 3;
  private static final int ROUND_COUNT = 12;
  private static final long PAUSE_MS = 1_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Node(SystemRuntime runtime, ControlLog<?> log, BlobStore blobs) {}

  private CheckpointStorageBenchmark() {}

  /**
   * The arguments are the recording, a new data directory, the number of analyzers, and the number
   * of reducers among them.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Checkpoint whole = Checkpoint.decode(Recording.readFile(Path.of(arguments[0])).checkpoint());
    List<Node> nodes = startNodes(Path.of(arguments[1]), Integer.parseInt(arguments[2]));
    List<Checkpoint> shares = splitParts(whole, Integer.parseInt(arguments[3]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      System.out.printf(
          "reducers: %s | localizer: %s%n",
          storeBlobs(shares, round, nodes),
          storeBlobs(List.of(whole.copyWithoutParts()), round, nodes));
      Thread.sleep(PAUSE_MS);
    }
    nodes.forEach(node -> node.runtime().close());
  }

  private static String storeBlobs(List<Checkpoint> shares, int round, List<Node> nodes)
      throws InterruptedException {
    long encodingStartNs = THREADS.getCurrentThreadCpuTime();
    // Another end time gives each round its own blobs.
    List<byte[]> encoded =
        shares.stream().map(share -> new Checkpoint(round).putAll(share).encode()).toList();
    long compressionStartNs = THREADS.getCurrentThreadCpuTime();
    List<byte[]> blobs = encoded.stream().map(Compression::compress).toList();
    long hashingStartNs = THREADS.getCurrentThreadCpuTime();
    blobs.forEach(blob -> SegmentContent.of(List.of(blob)));
    long hashingEndNs = THREADS.getCurrentThreadCpuTime();

    Map<String, Long> cpuBeforeMs = readCpuTimesMs();
    long startNs = System.nanoTime();
    CompletableFuture.allOf(
            IntStream.range(0, blobs.size())
                .mapToObj(index -> disperseBlob(nodes.get(index), blobs.get(index)))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    long storedNs = System.nanoTime();
    // The slowest nodes are still writing.
    Thread.sleep(PAUSE_MS);
    Map<String, Long> cpuMs = readCpuTimesMs();
    cpuMs.replaceAll((kind, totalMs) -> totalMs - cpuBeforeMs.getOrDefault(kind, 0L));
    return "%.1f MB, encoding %d, compression %d, hashing %d, storage %d ms with CPU %s"
        .formatted(
            blobs.stream().mapToLong(blob -> blob.length).sum() / 1e6,
            (compressionStartNs - encodingStartNs) / 1_000_000,
            (hashingStartNs - compressionStartNs) / 1_000_000,
            (hashingEndNs - hashingStartNs) / 1_000_000,
            (storedNs - startNs) / 1_000_000,
            cpuMs);
  }

  private static CompletableFuture<?> disperseBlob(Node node, byte[] blob) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    node.runtime()
        .getLoop()
        .execute(
            () ->
                node.blobs()
                    .disperse(
                        blob,
                        result::complete,
                        reason -> result.completeExceptionally(new IOException(reason))));
    return result;
  }

  private static Map<String, Long> readCpuTimesMs() {
    Map<String, Long> totalsNs = new TreeMap<>();
    for (ThreadInfo thread : THREADS.dumpAllThreads(false, false, 0)) {
      if (thread.getThreadName().startsWith("node-")) {
        totalsNs.merge(
            thread.getThreadName().replaceAll("node-([a-z]+).*", "$1"),
            THREADS.getThreadCpuTime(thread.getThreadId()),
            Long::sum);
      }
    }
    totalsNs.replaceAll((_, totalNs) -> totalNs / 1_000_000);
    return totalsNs;
  }

  private static List<Checkpoint> splitParts(Checkpoint whole, int reducerCount) {
    List<Checkpoint> shares = Stream.generate(() -> new Checkpoint(0)).limit(reducerCount).toList();
    for (PartKind kind : PartKind.values()) {
      List<Checkpoint> parts = whole.readParts(kind);
      for (int index = 0; index < parts.size(); index++) {
        shares
            .get(index * reducerCount / parts.size())
            .putPart(new PartId(kind, index), parts.get(index).encode());
      }
    }
    return shares;
  }

  private static List<Node> startNodes(Path directory, int nodeCount)
      throws IOException, InterruptedException {
    List<Member> members = new ArrayList<>();
    for (int id = 0; id < nodeCount; id++) {
      Endpoint address = new Endpoint("127.0.0.1", FIRST_PORT + id);
      members.add(new Member(id, "zone" + id % ZONE_COUNT, address, address, address));
    }
    List<Node> nodes = new ArrayList<>();
    for (Member member : members) {
      SystemRuntime runtime = new SystemRuntime("node", 1, null);
      Environment environment = runtime.createEnvironment(directory.resolve("node" + member.id()));
      nodes.add(runtime.call(() -> startNode(runtime, environment, member, members)));
    }
    for (Node node : nodes) {
      while (!node.runtime().call(node.log()::isReady)) {
        Thread.sleep(PAUSE_MS);
      }
    }
    return nodes;
  }

  private static Node startNode(
      SystemRuntime runtime, Environment environment, Member member, List<Member> members)
      throws IOException {
    PeerMessenger messenger =
        new PeerMessenger(
            environment, "benchmark", member.id(), member.peerAddress(), member.peerAddress());
    ControlLog<?> log =
        RaftControlLog.start(
            environment,
            new ControlConfig("benchmark", member, members, AnalysisSettings.ANALYSIS_VERSION),
            messenger,
            new ClusterStateMachine(environment.loop(), new ClusterState()));
    log.requestFounding(ControlLog.NO_TIMEOUT);
    return new Node(runtime, log, ReplicatedBlobStore.start(environment, messenger, log));
  }
}
