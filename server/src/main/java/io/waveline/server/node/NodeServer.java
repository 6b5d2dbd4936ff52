package io.waveline.server.node;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.Member;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.relay.Relay;
import io.waveline.relay.RelayConfig;
import io.waveline.runtime.Environment;
import io.waveline.runtime.LocalNetwork;
import io.waveline.runtime.security.Credentials;
import io.waveline.runtime.system.FileDisk;
import io.waveline.runtime.system.SystemRuntime;
import io.waveline.server.NodeAccess;
import io.waveline.server.PidFile;
import io.waveline.server.config.NodeSettings;
import io.waveline.server.delivery.Delivery;
import io.waveline.server.delivery.Receiver;
import io.waveline.server.http.HttpServer;
import io.waveline.server.metrics.NodeMetrics;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: an {@link Analyzer} on real sockets and files, with its HTTP API. */
public final class NodeServer implements Closeable {
  /** Keeps a second process out of the data directory. */
  private static final String LOCK_FILE = "lock";

  private static final String RELAY_DIRECTORY = "relay";
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  private final Deque<Closeable> resources = new ArrayDeque<>();

  private final NodeAccess node = new NodeAccess();

  private volatile @Nullable Relay embeddedRelay;

  private NodeServer() {}

  /** Starts a node. Every configured file is read and checked before its data directory changes. */
  public static NodeServer start(NodeSettings settings) throws IOException {
    NodeServer server = new NodeServer();
    try {
      server.startComponents(settings);
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    return server;
  }

  /** Fills the node's empty data directory from a backup, and returns the state in it. */
  public static ClusterState restoreBackup(NodeSettings settings, Path backupFile)
      throws IOException {
    Path dataDirectory = settings.resolvePath(settings.config().dataDirectory());
    if (FileChecks.exists(dataDirectory.resolve("control"))) {
      throw new InvalidInputException(
          dataDirectory + " holds a control log; stop the node and move the directory away first");
    }
    try (InputStream input = new BufferedInputStream(Files.newInputStream(backupFile))) {
      return Backup.extractArchive(input, new FileDisk(dataDirectory), System.currentTimeMillis());
    }
  }

  /** Blocks while the node may run, and then returns why it must exit. */
  public String awaitRefusal() throws IOException {
    return getResult(node.getRefusal());
  }

  /** Makes an embedded relay spool and sync what it has received. Any thread may call it. */
  public void stopRelay() throws IOException {
    Relay relay = embeddedRelay;
    if (relay != null) {
      relay.close();
    }
  }

  public NodeAccess getNode() {
    return node;
  }

  @Override
  public void close() throws IOException {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  private void startComponents(NodeSettings settings) throws IOException {
    Credentials credentials = settings.loadCredentials();
    List<Receiver> receivers = Receiver.loadAll(settings);
    String pidFile = settings.config().pidFile();
    if (pidFile != null) {
      resources.push(PidFile.acquire(settings.resolvePath(pidFile)));
    }
    Path dataDirectory = settings.resolvePath(settings.config().dataDirectory());
    NodeMetrics metrics = new NodeMetrics(node, dataDirectory);

    // The three slowest steps are independent; see journal/decisions/node-start.md.
    Future<Optional<InitialTopology.Parsed>> topology =
        startTask(() -> InitialTopology.load(settings, dataDirectory));
    Future<HttpServer> http =
        startTask(() -> HttpServer.start(settings, credentials, node, metrics));
    LocalNetwork network;
    try {
      SystemRuntime runtime = new SystemRuntime("node", settings.getThreadCount(), credentials);
      resources.push(runtime::close);
      network = new LocalNetwork(runtime.getLoop(), runtime.getNetwork());
      startAnalyzer(settings, runtime, network, getResult(topology).orElse(null), dataDirectory);
    } finally {
      resources.push(getResult(http));
    }

    for (Receiver receiver : receivers) {
      for (Delivery delivery : Delivery.startAll(node, receiver, settings.config().clusterId())) {
        resources.push(delivery);
        metrics.addDelivery(delivery);
      }
    }
    RelayConfig relayConfig = settings.config().relay();
    if (relayConfig != null) {
      ClusterSeeds seeds =
          new ClusterSeeds(
              settings.config().clusterId(),
              settings.config().toMembers().stream().map(Member::ingestAddress).toList());
      Relay relay =
          Relay.start(
              relayConfig,
              dataDirectory.resolve(RELAY_DIRECTORY),
              credentials,
              new Relay.Discovery(seeds.clusterId(), List.of(), () -> seeds),
              // Above this, the analyzer deletes old raw records to make room for the spool.
              settings.getPipelineConfig().retention().minFreeBytes() / 8 * 7,
              relayRuntime ->
                  network.createClient(
                      relayRuntime.getLoop(),
                      relayRuntime.getNetwork(),
                      settings.localMember().ingestAddress()));
      resources.push(relay);
      embeddedRelay = relay;
      metrics.setRelay(relay);
    }
    LOG.info(
        "node {} of cluster {} is listening for HTTP on {}",
        settings.localMember().id(),
        settings.config().clusterId(),
        settings.localMember().httpAddress());
  }

  private void startAnalyzer(
      NodeSettings settings,
      SystemRuntime runtime,
      LocalNetwork network,
      InitialTopology.@Nullable Parsed initial,
      Path dataDirectory)
      throws IOException {
    Analyzer.Config config =
        new Analyzer.Config(
            settings.getControlConfig(),
            settings.getListenAddress(settings.localMember().peerAddress()),
            settings.getPipelineConfig(),
            initial == null ? null : initial.topology(),
            settings.getAnalysisSettings());
    Environment environment =
        new Environment(runtime.getLoop(), network, new FileDisk(dataDirectory));
    resources.addLast(PidFile.acquire(dataDirectory.resolve(LOCK_FILE)));
    KernelOomKills.recordNewKills(KernelOomKills.VMSTAT_FILE, dataDirectory);
    Optional<LoopbackFounding> founding = LoopbackFounding.findPending(settings);
    node.attach(
        runtime.getLoop(),
        runtime.call(
            () -> {
              Analyzer analyzer = Analyzer.start(environment, config);
              founding.ifPresent(
                  pending -> pending.requestFounding(environment.loop(), analyzer.getControlLog()));
              if (initial != null) {
                InitialTopology.saveFingerprintWhenCommitted(
                    initial, settings, environment, analyzer.getState());
              }
              return analyzer;
            }));
  }

  private static <T> Future<T> startTask(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().name("start-up").start(task);
    return task;
  }

  private static <T> T getResult(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the node was starting");
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(failure);
      }
    }
  }
}
