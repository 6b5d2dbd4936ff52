package io.waveline.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.HistoryIds;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control log on MicroRaft: connects the parts of this package to each other and to peers. */
public final class RaftControlLog<R> implements ControlLog<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftControlLog.class);
  private static final long TICK_PERIOD_MS = 500;

  /** What listeners are told about. Unchanged lists are identical, so comparing is cheap. */
  private record View(
      int term,
      OptionalInt leaderId,
      boolean leader,
      boolean ready,
      long groupIndex,
      List<Member> members,
      Optional<List<LiveMember>> liveMembers) {}

  private final EventLoop loop;
  private final Member localMember;
  private final long incarnation;
  private final int analysisVersion;
  private final Witnesses witnesses = new Witnesses();
  private final Freshness freshness;
  private Envelope.Stamp leaderStamp = Envelope.Stamp.NONE;
  private final ComputeMonitor computeMonitor;
  private final List<Runnable> listeners = new ArrayList<>();
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final Directory directory;
  private final DurableStore store;
  private final PendingProposals<R> pendingProposals;
  private final ReplicatedState<R> replicatedState;
  private final RaftTransport transport;
  private final RaftHost raft;
  private final ElectionScheduler elections;
  private final DiskFence fence;
  private final PairAdmission pairAdmission;
  private final CopyTracker copies;
  private final ReachabilityFilter reachability;
  private final RejectionCoordinator rejections;
  private final PendingRemovals pendingRemovals;
  private @Nullable Leadership leadership;
  private View view;
  private int settledTerm;
  private boolean updatingLocalMember;
  private boolean announcingLog;
  private boolean logAnnounced;

  private RaftControlLog(
      Environment environment,
      ControlConfig config,
      PeerMessenger messenger,
      StateMachine<R> stateMachine)
      throws IOException {
    loop = environment.loop();
    localMember = config.localMember();
    analysisVersion = config.analysisVersion();
    incarnation = loop.getRandom().nextLong();
    directory = new Directory(config, messenger);
    messenger.getHistoryFilter().restrictUnassignedIds(directory::hasAddress);
    store = new DurableStore(environment, config, messenger.getHistoryFilter(), this::observeEntry);
    pendingProposals =
        new PendingProposals<>(
            loop, incarnation, messenger.scaleTimeout(PendingProposals.TIMEOUT_MS));
    replicatedState =
        new ReplicatedState<>(stateMachine, directory, witnesses, pendingProposals, incarnation);
    transport = new RaftTransport(messenger, store);
    raft =
        new RaftHost(
            loop,
            store,
            replicatedState,
            new Driver(),
            messenger.scaleTimeout(RaftHost.HEARTBEAT_TIMEOUT_MS));
    freshness = new Freshness(raft.getHeartbeatTimeoutMs());
    computeMonitor = new ComputeMonitor(loop, messenger);
    elections = new ElectionScheduler(loop, messenger, raft, this::isDiskIntact);
    fence =
        new DiskFence(
            loop,
            config,
            messenger,
            store,
            raft,
            witnesses,
            elections::campaignNow,
            refusal::complete);
    pairAdmission = new PairAdmission(messenger, store, raft, directory, witnesses);
    copies = new CopyTracker(loop, store);
    reachability = new ReachabilityFilter(loop, messenger, this);
    rejections = new RejectionCoordinator(loop, messenger);
    pendingRemovals = new PendingRemovals(loop, messenger, raft, directory);
    view = createView();
  }

  /** Reads the log from disk and starts it; the state machine is first called in a later task. */
  public static <R> ControlLog<R> start(
      Environment environment,
      ControlConfig config,
      PeerMessenger messenger,
      StateMachine<R> stateMachine)
      throws IOException {
    RaftControlLog<R> log = new RaftControlLog<>(environment, config, messenger, stateMachine);
    log.loop.scheduleRepeating(TICK_PERIOD_MS, () -> log.raft.runTask(log::tick));
    log.store.runWhenSynced(
        () -> {
          messenger.setHandler(Channel.CONTROL, log::handleMessage);
          messenger.setFailureListener(Channel.CONTROL, log::handleDisconnection);
          log.fence.start();
        });
    return log;
  }

  @Override
  public void propose(
      byte[] command, Lease lease, Consumer<R> onResult, Consumer<String> onFailure) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command of " + command.length + " bytes exceeds the limit of " + MAX_COMMAND_BYTES);
    }
    pendingProposals.addCommand(command, lease, onResult, onFailure);
    scheduleUpdate();
  }

  @Override
  public void addMember(Member member, Runnable onSuccess, Consumer<ChangeFailure> onFailure) {
    BinaryWriter writer = new BinaryWriter();
    member.writeTo(writer);
    proposeInternal(Proposal.PUT_MEMBER, writer, onSuccess, onFailure);
  }

  @Override
  public void removeMember(int memberId, Runnable onSuccess, Consumer<ChangeFailure> onFailure) {
    if (memberId < 0 || memberId > Member.MAX_ID) {
      loop.execute(() -> onFailure.accept(new ChangeFailure("no member has id " + memberId, true)));
      return;
    }
    proposeInternal(
        Proposal.REMOVE_MEMBER,
        new BinaryWriter().writeVarLong(memberId),
        () -> {},
        pendingRemovals.addRemoval(memberId, onSuccess, onFailure));
  }

  @Override
  public void requestFounding(long timeoutMs) {
    fence.requestFounding(timeoutMs);
  }

  @Override
  public Optional<String> findFoundingObstacle() {
    return fence.findFoundingObstacle();
  }

  @Override
  public void verifyCopies(Runnable onFinished) {
    copies.verifyCopies(onFinished);
  }

  @Override
  public Optional<String> findUnrepairedDamage() {
    return copies.findUnrepairedDamage();
  }

  @Override
  public long getAppliedIndex() {
    return raft.getState().lastApplied();
  }

  @Override
  public boolean isRecovering() {
    return fence.isRecovering();
  }

  @Override
  public CompletionStage<String> getRefusal() {
    return refusal;
  }

  @Override
  public long getHistoryId() {
    return store.getHistoryId() == HistoryIds.UNASSIGNED ? HistoryIds.NONE : store.getHistoryId();
  }

  @Override
  public Member getLocalMember() {
    return localMember;
  }

  @Override
  public long getLocalIncarnation() {
    return incarnation;
  }

  @Override
  public int getLocalAnalysisVersion() {
    return analysisVersion;
  }

  @Override
  public List<Member> getMembers() {
    return directory.getMembers();
  }

  @Override
  public Optional<Member> findMember(int memberId) {
    return directory.findMember(memberId);
  }

  @Override
  public boolean isVoter(int memberId) {
    return raft.getState().committedGroupMembers().isVotingMember(new NodeId(memberId));
  }

  @Override
  public int getMajoritySize() {
    return raft.getState().committedGroupMembers().getMajorityQuorumSize();
  }

  @Override
  public OptionalInt getLeaderId() {
    RaftEndpoint leader = raft.getState().leader();
    return leader == null ? OptionalInt.empty() : OptionalInt.of(NodeId.getMemberId(leader));
  }

  @Override
  public int getTerm() {
    return raft.getState().term();
  }

  @Override
  public boolean isLeader() {
    return leadership != null && leadership.isEstablished();
  }

  @Override
  public boolean isReady() {
    return isCaughtUp()
        && (logAnnounced || raft.getState().isVotingMember(raft.getState().localEndpoint()));
  }

  private boolean isCaughtUp() {
    return raft.isActive()
        && fence.isIntact()
        // A sole voter stays the leader while it cannot write.
        && store.getStallMs() < 2 * raft.getHeartbeatTimeoutMs()
        && (isLeader() || freshness.isFresh(loop.getMonotonicMs()))
        && directory.findMember(localMember.id()).isPresent();
  }

  @Override
  public Optional<List<LiveMember>> getLiveMembers() {
    return leadership != null && leadership.isEstablished()
        ? leadership.getFollowers().getLiveMembers()
        : Optional.empty();
  }

  @Override
  public boolean isProbablyAlive(int memberId) {
    return !replicatedState.isSilent(memberId);
  }

  @Override
  public long getLogTimeMs() {
    return replicatedState.getLogTimeMs();
  }

  @Override
  public boolean isLeaseValid(Lease lease, long marginMs) {
    return replicatedState.isLeaseValid(lease, marginMs);
  }

  @Override
  public void addCopyStore(CopyStore copyStore) {
    copies.addCopyStore(copyStore);
  }

  @Override
  public boolean areCopiesMissing() {
    return store.areCopiesMissing();
  }

  @Override
  public void reportLostCopies() {
    copies.recordLoss();
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  private boolean isDiskIntact() {
    return fence.isIntact();
  }

  private void proposeInternal(
      int kind, BinaryWriter payload, Runnable onSuccess, Consumer<ChangeFailure> onFailure) {
    pendingProposals.addInternal(kind, payload.toByteArray(), onSuccess, onFailure);
    scheduleUpdate();
  }

  /**
   * Runs {@link Driver#onTasksFinished} later, so that the proposals of one task share an entry.
   */
  private void scheduleUpdate() {
    loop.execute(() -> raft.runTask(() -> {}));
  }

  private void observeEntry(LogEntry entry) {
    if (entry.getOperation() instanceof Batch batch) {
      witnesses.recordAll(batch);
      directory.learnAddresses(batch);
    }
  }

  private void handleMessage(PeerMessage message) {
    BinaryReader reader = message.createReader();
    int type = reader.readByte();
    switch (type) {
      case MessageType.RAFT ->
          handleRaftMessage(
              Envelope.readFrom(reader),
              MessageCodec.readMessage(new NodeId(message.senderId()), reader));
      case MessageType.PROPOSAL -> {
        Proposal proposal = Proposal.readFrom(reader);
        raft.runTask(() -> enqueueProposal(proposal));
      }
      case MessageType.DISK_REPORT -> fence.handleReport(message, reader);
      case MessageType.REMOVAL_QUERY -> pendingRemovals.handleQuery(message);
      case MessageType.GROUP_QUERY -> pairAdmission.handleQuery(message, reader);
      case MessageType.HANDOVER -> raft.succeedLeader(reader.readVarInt());
      case MessageType.ADMISSION -> handleAdmissionRequest(message);
      case MessageType.PROBE_REQUEST -> reachability.scheduleProbe(message.senderId());
      case MessageType.REJECTION_REQUEST -> reachability.restartRejection(message.senderId());
      case MessageType.PROBE_FAILURE -> {
        if (reader.readBoolean() && isVoter(message.senderId())) {
          rejections.recordReport(message.senderId(), getMajoritySize());
        }
        if (leadership != null) {
          reachability.requestProbes(getMembers());
        }
      }
      default -> throw new InvalidInputException("unknown control message type " + type);
    }
  }

  private void handleRaftMessage(Envelope envelope, RaftMessage message) {
    int senderId = NodeId.getMemberId(message.getSender());
    if (!fence.filterMessage(message, envelope)
        || (RaftTransport.isRequest(message)
            && !reachability.filterRequest(senderId, envelope.stamp().timeMs()))) {
      return;
    }
    copies.requestPass(envelope.requestedPassIndex());
    if ((message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest)
        && message.getTerm() >= getTerm()) {
      leaderStamp = envelope.stamp();
    }
    switch (message) {
      case PreVoteRequest request -> elections.onPreVoteRequest(request);
      case AppendEntriesRequest request
          when envelope.ready()
              && request.getTerm() >= getTerm()
              && envelope.echo().incarnation() == incarnation ->
          freshness.recordLeaderCommit(request.getCommitIndex(), envelope.echo().timeMs());
      case AppendEntriesSuccessResponse _,
          AppendEntriesFailureResponse _,
          InstallSnapshotResponse _ -> {
        if (leadership != null && message.getTerm() == getTerm()) {
          leadership.getFollowers().recordResponse(senderId, envelope);
          if (message instanceof AppendEntriesSuccessResponse success) {
            witnesses.record(
                senderId, Math.min(success.getLastLogIndex(), raft.getState().commitIndex()));
          }
        }
      }
      default -> {}
    }
    raft.handleMessage(message, envelope.lastIndex());
  }

  private void handleAdmissionRequest(PeerMessage request) {
    if (fence.isIntact() && pairAdmission.isPairedWith(request.senderId())) {
      long groupIndex = raft.getState().effectiveGroupMembers().getLogIndex();
      pairAdmission.queryPossibleVoters(
          () -> {
            if (fence.isIntact()
                && groupIndex == raft.getState().effectiveGroupMembers().getLogIndex()) {
              fence.admitOtherOfTwoVoters(request);
            } else {
              request.respond();
            }
          },
          request::respond);
    } else if (isLeader()) {
      proposeInternal(
          Proposal.BARRIER,
          new BinaryWriter(),
          () -> fence.admitAfterBarrier(request),
          _ -> request.respond());
    } else {
      request.respond();
    }
  }

  private void handleDisconnection(int peerId) {
    directory.switchAddress(peerId);
    if (leadership != null) {
      leadership.getFollowers().recordDisconnection(peerId);
      scheduleUpdate();
    } else if (getLeaderId().equals(OptionalInt.of(peerId))) {
      pendingProposals.failSentBefore(Integer.MAX_VALUE, "the connection to the leader failed");
    }
  }

  private void enqueueProposal(Proposal proposal) {
    if (leadership != null) {
      leadership.enqueue(proposal);
    }
  }

  private void tick() {
    pendingProposals.failExpired();
    pendingRemovals.queryLocalRemoval();
    fence.checkProgress();
    if (!raft.isActive()) {
      return;
    }
    if (leadership != null) {
      leadership.getFollowers().refresh();
      if (leadership.getFollowers().isMajorityLost()) {
        raft.stepDown(getTerm());
      } else {
        leadership.reconcileGroup(this::transferLeadership);
      }
    }
    announceLogOfLearner();
    if (!updatingLocalMember
        && isReady()
        && !findMember(localMember.id()).equals(Optional.of(localMember))) {
      updatingLocalMember = true;
      BinaryWriter writer = new BinaryWriter();
      localMember.writeTo(writer);
      proposeInternal(
          Proposal.UPDATE_PROPOSER,
          writer,
          () -> updatingLocalMember = false,
          _ -> updatingLocalMember = false);
    }
  }

  /** A learner is ready, and can be promoted, only once a majority knows that it has a log. */
  private void announceLogOfLearner() {
    if (!announcingLog && isCaughtUp() && !isReady()) {
      announcingLog = true;
      proposeInternal(
          Proposal.BARRIER,
          new BinaryWriter().writeVarLong(localMember.id()),
          () -> raft.runTask(() -> logAnnounced = true),
          _ -> announcingLog = false);
    }
  }

  private void transferLeadership(int successorId) {
    raft.stepDown(getTerm());
    transport.sendHandover(successorId, getTerm());
  }

  private View createView() {
    return new View(
        getTerm(),
        getLeaderId(),
        isLeader(),
        isReady(),
        raft.getState().committedGroupMembers().getLogIndex(),
        getMembers(),
        getLiveMembers());
  }

  private void updateLeadership() {
    if (leadership != null && !leadership.isCurrent()) {
      leadership = null;
    }
    if (leadership == null && raft.isLeader()) {
      LOGGER.info("node {} is the leader of term {}", localMember.id(), getTerm());
      leadership =
          new Leadership(
              loop,
              raft,
              store,
              directory,
              copies,
              () ->
                  new LiveMember(
                      localMember,
                      incarnation,
                      loop.getComputeThreadCount(),
                      computeMonitor.isSlow(),
                      analysisVersion));
    }
  }

  private void forwardProposals() {
    if (settledTerm < getTerm() && raft.hasCommittedInTerm()) {
      settledTerm = getTerm();
      pendingProposals.failSentBefore(settledTerm, "the leader changed");
    }
    int leaderId = getLeaderId().orElse(-1);
    if (leadership != null) {
      pendingProposals.sendUnsent(getTerm(), leadership::enqueue);
      leadership.appendBatch();
    } else if (leaderId >= 0) {
      pendingProposals.sendUnsent(
          getTerm(), proposal -> transport.sendProposal(leaderId, proposal));
    }
  }

  private void publishView() {
    View current = createView();
    if (!current.equals(view)) {
      view = current;
      listeners.forEach(loop::execute);
    }
  }

  private final class Driver implements RaftHost.Driver {
    @Override
    public boolean mayCampaign() {
      return fence.isIntact();
    }

    @Override
    public void onTasksFinished() {
      replicatedState.requireNoFailure();
      store.setHistoryId(replicatedState.getHistoryId());
      if (replicatedState.excludesPreviousRelease()) {
        store.raiseFileVersion();
      }
      fence.checkCaughtUp();
      freshness.recordApplied(raft.getState().lastApplied());
      updateLeadership();
      elections.update();
      forwardProposals();
      long groupIndex = raft.getState().committedGroupMembers().getLogIndex();
      store.recordCommittedGroup(groupIndex);
      if (isReady() && getAppliedIndex() >= copies.getRequestedPassIndex()) {
        copies.fetchMissingCopies(groupIndex);
      }
      pendingRemovals.finishRemovals();
      publishView();
    }

    @Override
    public void send(int receiverId, RaftMessage message) {
      Envelope envelope =
          new Envelope(
              new Envelope.Stamp(incarnation, loop.getMonotonicMs()),
              leadership == null ? leaderStamp : leadership.getFollowers().createEcho(receiverId),
              loop.getComputeThreadCount(),
              analysisVersion,
              computeMonitor.isSlow(),
              raft.isLeader() ? isLeader() : isReady(),
              raft.getLastEntry().getIndex(),
              witnesses.getIndex(receiverId),
              copies.getCompleteGroupIndex(),
              copies.getRequestedPassIndex());
      transport.sendMessage(receiverId, envelope, message);
    }
  }
}
