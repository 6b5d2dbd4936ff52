package io.waveline.cluster;

import io.waveline.cluster.archive.Archiver;
import io.waveline.cluster.archive.OpenEventHistory;
import io.waveline.cluster.pipeline.Pipeline;
import io.waveline.cluster.pipeline.PipelineConfig;
import io.waveline.cluster.state.AnalysisVersions;
import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.ClusterStateMachine;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.Compactor;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.History;
import io.waveline.cluster.state.Initializer;
import io.waveline.cluster.state.PeerClocks;
import io.waveline.cluster.state.Restorer;
import io.waveline.cluster.state.RoutingReplica;
import io.waveline.cluster.state.StateLog;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Member;
import io.waveline.consensus.RaftControlLog;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.blob.ReplicatedBlobStore;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node, assembled on an injected {@link Environment}: sockets and files in a server, or their
 * simulated versions. It is started and used on the event loop, and ends with its process.
 */
public final class Analyzer {
  /**
   * A node's configuration.
   *
   * @param initialTopology proposed together with {@code initialSettings} if the cluster has none
   */
  public record Config(
      ControlConfig control,
      Endpoint peerListenAddress,
      PipelineConfig pipeline,
      @Nullable EncodedTopology initialTopology,
      AnalysisSettings initialSettings) {}

  private final ClusterState state = new ClusterState();
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final PeerMessenger messenger;
  private final ControlLog<CommandResult> controlLog;
  private final BlobStore blobs;
  private final StateLog stateLog;
  private final RoutingReplica routing;
  private final History history;
  private final OpenEventHistory openEvents;
  private final Pipeline pipeline;
  private final AnalysisSettings initialSettings;
  private final boolean topologyConfigured;

  private Analyzer(Environment environment, Config config) throws IOException {
    EventLoop loop = environment.loop();
    Member localMember = config.control().localMember();
    messenger =
        new PeerMessenger(
            environment,
            config.control().clusterId(),
            localMember.id(),
            localMember.peerAddress(),
            config.peerListenAddress());
    controlLog =
        RaftControlLog.start(
            environment,
            config.control().withBackupHash(Backup.hashPendingRestore(environment.disk())),
            messenger,
            new ClusterStateMachine(loop, state));
    var _ = controlLog.getRefusal().thenAccept(refusal::complete);
    blobs = ReplicatedBlobStore.start(environment, messenger, controlLog);
    stateLog =
        new StateLog(loop, controlLog, blobs, state, new PeerClocks(loop, controlLog, messenger));
    routing = new RoutingReplica(loop, blobs, state);
    history = new History(loop, blobs, state);
    pipeline =
        Pipeline.start(
            environment, controlLog, messenger, blobs, stateLog, routing, config.pipeline());
    Compactor.start(loop, controlLog, stateLog, routing);
    openEvents = new OpenEventHistory(loop, blobs, state, history);
    Archiver.start(loop, controlLog, stateLog, blobs, routing, openEvents);
    AnalysisVersions.start(loop, controlLog, stateLog, refusal::complete);
    boolean hasBackup = Restorer.start(environment, controlLog, stateLog, refusal::complete);
    initialSettings = config.initialSettings();
    EncodedTopology initialTopology = config.initialTopology();
    topologyConfigured = initialTopology != null || hasBackup;
    if (initialTopology != null) {
      routing.cacheTopology(initialTopology);
      Initializer.start(loop, controlLog, stateLog, initialTopology, initialSettings, !hasBackup);
    }
  }

  public static Analyzer start(Environment environment, Config config) throws IOException {
    return new Analyzer(environment, config);
  }

  /** Returns a future that completes, with the reason, if this process must exit. Thread-safe. */
  public Future<String> getRefusal() {
    return refusal;
  }

  /** Returns why this node must not answer queries, or empty if it is ready. */
  public Optional<String> findUnreadyReason() {
    if (refusal.isDone()) {
      return Optional.of(refusal.resultNow());
    }
    if (!controlLog.isReady()) {
      return controlLog
          .findFoundingObstacle()
          .or(() -> Optional.of("this node has not caught up with a majority of the analyzers"));
    }
    if (!blobs.isCaughtUp() || controlLog.areCopiesMissing()) {
      return Optional.of("this node is still fetching checkpoints and history from its peers");
    }
    Optional<ContentHash> lostHash =
        state.listLastCheckpointBlobs().stream().filter(blobs::isLost).findFirst();
    if (lostHash.isPresent()) {
      return Optional.of(
          "the last checkpoint, blobs/%s, is missing or corrupt on every reachable node; start a node that has it, or restore a backup"
              .formatted(lostHash.get()));
    }
    if (isAwaitingInitialState()) {
      return Optional.of("the first topology is not committed yet");
    }
    return Optional.empty();
  }

  /**
   * Like {@link #findUnreadyReason}, but the node also waits until it has verified the raw records
   * that it started with. Queries need none of them, but the replacement of another disk does.
   */
  public Optional<String> findUnverifiedReason() {
    return findUnreadyReason()
        .or(
            () ->
                pipeline.hasVerifiedSegments()
                    ? Optional.empty()
                    : Optional.of("this node is still verifying its raw records after its start"));
  }

  /** Returns whether this node's topology files or backup are yet to be committed. */
  public boolean isAwaitingInitialState() {
    return topologyConfigured && !state.hasTopology();
  }

  public boolean isReady() {
    return findUnreadyReason().isEmpty();
  }

  /** Sets the first topology, or a later one as {@link Command.ChangeAtRevision} describes. */
  public void setTopology(
      EncodedTopology topology, long fromMs, long revision, Consumer<CommandResult> callback) {
    setTopology(topology, new Command.SetTopology(topology.blobHash(), fromMs), revision, callback);
  }

  /** {@code change} sets {@code topology}, and is proposed unless that is the first. */
  public void setTopology(
      EncodedTopology topology, Command change, long revision, Consumer<CommandResult> callback) {
    routing.cacheTopology(topology);
    stateLog.proposeWithBlob(
        state.hasTopology()
            ? new Command.ChangeAtRevision(revision, change)
            : new Command.Initialize(topology.blobHash(), initialSettings),
        topology.blob(),
        callback);
  }

  public ClusterState getState() {
    return state;
  }

  public StateLog getStateLog() {
    return stateLog;
  }

  public RoutingReplica getRouting() {
    return routing;
  }

  public Pipeline getPipeline() {
    return pipeline;
  }

  public History getHistory() {
    return history;
  }

  public OpenEventHistory getOpenEventHistory() {
    return openEvents;
  }

  public ControlLog<CommandResult> getControlLog() {
    return controlLog;
  }

  public BlobStore getBlobs() {
    return blobs;
  }

  public PeerMessenger getMessenger() {
    return messenger;
  }
}
