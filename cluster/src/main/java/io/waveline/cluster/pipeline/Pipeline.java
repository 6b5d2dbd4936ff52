package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.ingest.CommitLookup;
import io.waveline.cluster.pipeline.ingest.IngestServer;
import io.waveline.cluster.pipeline.ingest.ShardOwner;
import io.waveline.cluster.pipeline.leader.AttemptLeader;
import io.waveline.cluster.pipeline.localizer.LocalizerWatchdog;
import io.waveline.cluster.pipeline.localizer.SkipPolicy;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.node.StepExecutor;
import io.waveline.cluster.pipeline.node.WorkerLimit;
import io.waveline.cluster.pipeline.node.ZoneMonitor;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Attempt;
import io.waveline.cluster.pipeline.protocol.AttemptReport;
import io.waveline.cluster.pipeline.protocol.PipelineChannel;
import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.StepFailure;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.LocalAnalyses;
import io.waveline.cluster.pipeline.verify.LearnedHashLoader;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.pipeline.verify.WindowVerifier;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.RoutingReplica;
import io.waveline.cluster.state.StateLog;
import io.waveline.common.BinaryReader;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.detector.shard.CounterPool;
import io.waveline.fabric.Topology;
import io.waveline.protocol.Frame;
import io.waveline.runtime.Environment;
import io.waveline.runtime.Network;
import io.waveline.runtime.Permission;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's data path. It follows the logged attempts and takes the roles that they assign. */
public final class Pipeline {
  /** Several exchanges of all summary senders, and the requests of the tree. */
  private static final int MAX_EARLY_REQUESTS = 256;

  private static final long MAX_LOOKUP_BYTES = 128 << 20;

  private record EarlyRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {}

  private final NodeServices services;
  private final PipelineConfig config;
  private final ClusterState state;
  private final PipelineCounters counters = new PipelineCounters();
  private final LocalizerWatchdog watchdog = new LocalizerWatchdog();
  private final SkipPolicy skipPolicy = new SkipPolicy();
  private final PipelineChannel channel;
  private final CommitLookup lookup;
  private final ShardOwner owner;
  private final LocalAnalyses analyses;
  private final IngestServer server;
  private final AttemptLeader leader;
  private final WindowVerifier verifier;
  private final LearnedHashLoader hashLoader;
  private final ZoneMonitor zoneMonitor;

  /** Requests of attempts that this node has not joined yet. */
  private final Deque<EarlyRequest> earlyRequests = new ArrayDeque<>();

  private long loggedAttempt;
  private long lastNextWindowMs = ClusterState.NO_WINDOW;
  private int attemptsSinceCommit;
  private Map<Integer, Long> liveIncarnations = Map.of();

  /** Null while the logged attempt's topology is loading. */
  private @Nullable Attempt attempt;

  private @Nullable Participant participant;

  private Pipeline(Network network, NodeServices services, PipelineConfig config) {
    this.services = services;
    this.config = config;
    state = services.state();
    channel = new PipelineChannel(services.messenger());
    long maxBytes = config.maxBufferedBytes();
    lookup = new CommitLookup(services, counters, Math.min(MAX_LOOKUP_BYTES, maxBytes / 8));
    owner = new ShardOwner(services, lookup, counters, maxBytes);
    analyses = new LocalAnalyses(services, owner);
    server = new IngestServer(network, services, owner, lookup, counters, this::routeHeartbeat);
    owner.setCapacityListener(server::pushStatusIfChanged);
    leader = new AttemptLeader(services);
    zoneMonitor = new ZoneMonitor(services, channel);
    hashLoader = new LearnedHashLoader(services);
    verifier = new WindowVerifier(services, () -> owner.getFreeBytes() / 4 * 3);
  }

  /** Opens the segment files and the ingest port. Called on the event loop. */
  public static Pipeline start(
      Environment environment,
      Membership membership,
      PeerMessenger messenger,
      BlobStore blobs,
      StateLog stateLog,
      RoutingReplica routing,
      PipelineConfig config)
      throws IOException {
    ClusterState state = stateLog.getState();
    SegmentStore segments =
        new SegmentStore(
            environment,
            membership,
            messenger,
            config.retention(),
            config.copyPolicy(),
            state::getNextWindowStartMs,
            new ManifestSegmentUsage(environment.loop(), state, blobs));
    Pipeline pipeline =
        new Pipeline(
            environment.network(),
            new NodeServices(
                environment.loop(),
                membership,
                messenger,
                blobs,
                stateLog,
                routing,
                segments,
                new StepExecutor(environment, state),
                config.stepFactory(),
                new CounterPool(),
                new WorkerLimit(environment.loop().getComputeThreadCount(), config.heapBytes())),
            config);
    environment
        .network()
        .listen(config.ingestListenAddress(), Permission.WRITE, pipeline.server::acceptConnection);
    pipeline.channel.start(pipeline.new PeerReceiver());
    state.addListener(pipeline::onStateChanged);
    membership.addListener(pipeline::onStateChanged);
    membership.addListener(() -> membership.getLeaderId().ifPresent(pipeline::reportProblems));
    environment.loop().scheduleRepeating(NodeServices.TICK_MS, pipeline::onTick);
    environment.loop().execute(pipeline::onStateChanged);
    return pipeline;
  }

  /** Recomputes a retained window from its segments and compares the digests. */
  public void verifyWindow(long startMs, Consumer<Verification> callback) {
    verifier.verifyWindow(startMs, callback);
  }

  public LearnedHashLoader getHashLoader() {
    return hashLoader;
  }

  /** See {@link SegmentStore#hasVerifiedFiles}. */
  public boolean hasVerifiedSegments() {
    return services.segments().hasVerifiedFiles();
  }

  /** See {@link ShardOwner#hasBacklog}. */
  public boolean hasBacklog() {
    return owner.hasBacklog();
  }

  public PipelineStatistics getStatistics() {
    return new PipelineStatistics(
        attempt == null ? 0 : attempt.getNumber(),
        attempt == null ? -1 : attempt.assignment().getLocalizer().id(),
        attempt == null ? 0 : attempt.countOwnedShards(),
        server.getConnectionCount(),
        owner.getHeapBytes(),
        counters.receivedBytes,
        counters.ackedMessageCount,
        counters.lateMessageCount,
        counters.expiredMessageCount,
        counters.shedMessageCount,
        counters.refusedBatchCount,
        counters.localizedWindowCount,
        counters.publicationTimeMs,
        counters.prefetchMissCount,
        services.segments().getStoredBytes(),
        services.segments().getRepairedCount());
  }

  private void onStateChanged() {
    // Before any change of attempt: a commit of the old one is still answered from memory.
    owner.releaseCommittedWindows();
    if (state.getNextWindowStartMs() != lastNextWindowMs) {
      if (lastNextWindowMs == ClusterState.NO_WINDOW) {
        watchdog.discardWait();
      }
      lastNextWindowMs = state.getNextWindowStartMs();
      attemptsSinceCommit = 0;
      watchdog.recordCommit();
    }
    byte[] encodedAssignment = state.getAssignment();
    if (state.getAttempt() != loggedAttempt && encodedAssignment != null) {
      Assignment assignment = Assignment.decode(encodedAssignment);
      loadAttempt(participant == null ? assignment : participant.applySenderDelays(assignment));
    } else if (participant != null) {
      participant.onStateChanged();
    }
    server.pushStatusIfChanged();
    leader.advance(0);
  }

  private void onTick() {
    if (state.getAttempt() != loggedAttempt) {
      onStateChanged();
    }
    if (participant != null) {
      participant.onTick();
    }
    zoneMonitor.onTick();
    leader.setCongested(zoneMonitor.isCongested());
    leader.setUsesWitnesses(zoneMonitor.mayBeCongested());
    channel.setCongested(zoneMonitor.mayBeCongested());
    if (state.getLogVersion() >= PipelineChannel.MIN_HEDGING_LOG_VERSION) {
      channel.setHedgedPeerIds(zoneMonitor.findMembersBehindLossyLinks());
    }
    services.segments().setUnreachableZones(zoneMonitor.listUnreachableZones());
    services.membership().getLeaderId().ifPresent(this::reportProblems);
    leader.advance(NodeServices.TICK_MS);
    leader.assignWitnesses().forEach(channel::sendWitnessRequest);
    services.segments().setRepairThrottled(owner.hasBacklog());
    services.segments().setWorkBacklogMs(analyses.estimateBacklogMs());
    owner.onTick();
    lookup.evictUnusedWindows();
    server.closeDeadConnections();
  }

  private void reportProblems(int leaderId) {
    List<String> unreachableZones = zoneMonitor.listUnreachableZones();
    if (!unreachableZones.isEmpty()) {
      channel.sendUnreachableZones(leaderId, unreachableZones);
    }
    List<StepFailure> failures = services.stepExecutor().listFailures();
    if (!failures.isEmpty()) {
      channel.sendStepFailures(leaderId, failures);
    }
  }

  private void loadAttempt(Assignment assignment) {
    loggedAttempt = assignment.attempt();
    leader.setAssignment(assignment);
    watchdog.recordNewAttempt();
    if (participant != null) {
      participant.close();
    }
    participant = null;
    attempt = null;
    server.setAttempt(null);
    services
        .routing()
        .loadTopology(
            assignment.topologyHash(),
            topology -> {
              if (state.getAttempt() == assignment.attempt()) {
                joinAttempt(assignment, topology);
              }
            });
  }

  private void joinAttempt(Assignment assignment, Topology topology) {
    Map<Integer, Long> previousIncarnations = liveIncarnations;
    Map<Integer, Long> incarnations = new HashMap<>();
    assignment.nodes().forEach(node -> incarnations.put(node.id(), node.incarnation()));
    liveIncarnations = incarnations;
    services.segments().startAttempt(incarnations, assignment.findDedicatedLocalizerId());
    attempt =
        new Attempt(
            assignment, assignment.createPlacement(topology), findLocalIndex(assignment.nodes()));
    owner.releaseCommittedWindows();
    // A holder that is absent or has restarted may have lost its disk.
    owner.startAttempt(
        attempt,
        config.computeBufferLimit(topology.getLinkCount()),
        id ->
            incarnations.containsKey(id)
                && incarnations.get(id).equals(previousIncarnations.get(id)));
    analyses.startAttempt(assignment);
    server.setAttempt(attempt);
    // An attempt that was planned before an activation can be logged after it.
    if (findLocalIndex(assignment.listParticipants()) >= 0
        && services.membership().getLocalAnalysisVersion() == state.getActiveAnalysisVersion()) {
      participant =
          new Participant(
              services,
              channel,
              owner,
              analyses,
              counters,
              watchdog,
              skipPolicy,
              attempt,
              topology,
              attemptsSinceCommit++);
    }
    server.pushStatusIfChanged();
    for (int remaining = earlyRequests.size(); remaining > 0; remaining--) {
      EarlyRequest early = earlyRequests.remove();
      executeRequest(early.request(), early.responder());
    }
  }

  private int findLocalIndex(List<Assignment.Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).id() == services.localId()
          && nodes.get(index).incarnation() == services.membership().getLocalIncarnation()) {
        return index;
      }
    }
    return -1;
  }

  private void executeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {
    if (request.attempt() > loggedAttempt
        || (request.attempt() == loggedAttempt && attempt == null)) {
      earlyRequests.add(new EarlyRequest(request, responder));
      if (earlyRequests.size() > MAX_EARLY_REQUESTS) {
        earlyRequests.remove().responder().accept(Optional.empty());
      }
    } else if (request.attempt() == loggedAttempt && participant != null) {
      if (request.type() == TreeRequest.Type.PROBE) {
        BinaryReader reader = new BinaryReader(request.query());
        leader.acceptProbe(
            reader.readList(SenderDelay::readFrom), reader.readList(ShardLoad::readFrom));
      }
      participant.executeRequest(request, responder);
    } else {
      responder.accept(Optional.empty());
    }
  }

  private void routeHeartbeat(Frame.Heartbeat heartbeat, byte[] frame) {
    if (participant != null && attempt != null && attempt.isLocalizer()) {
      participant.acceptHeartbeat(heartbeat);
    } else if (attempt != null) {
      channel.forwardHeartbeat(attempt.assignment().getLocalizer().id(), frame);
    }
  }

  private final class PeerReceiver implements PipelineChannel.Receiver {
    @Override
    public void onTreeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {
      executeRequest(request, responder);
    }

    @Override
    public void onHeartbeat(Frame.Heartbeat heartbeat) {
      if (participant != null) {
        participant.acceptHeartbeat(heartbeat);
      }
    }

    @Override
    public void onReport(int reporterId, AttemptReport report) {
      leader.acceptReport(reporterId, report);
    }

    @Override
    public void onUnreachableZones(int reporterId, List<String> zones) {
      leader.acceptUnreachableZones(reporterId, zones);
    }

    @Override
    public void onStepFailures(int reporterId, List<StepFailure> failures) {
      leader.acceptStepFailures(reporterId, failures);
    }

    @Override
    public void onWitnessRequest(int leaderId, List<Integer> targetIds) {
      zoneMonitor.witnessMembers(leaderId, targetIds);
    }

    @Override
    public void onUnreachableMember(int memberId) {
      leader.acceptUnreachableMember(memberId);
    }
  }
}
