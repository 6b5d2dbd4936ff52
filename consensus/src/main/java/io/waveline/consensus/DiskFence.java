package io.waveline.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node whose disk is empty, old or corrupt out of every quorum until that is safe.
 *
 * <p>Such a node takes no part in Raft until the others have committed a barrier without it. The
 * barrier's quorum intersects every quorum that the lost disk was in, so its term and index cover
 * all that the disk promised. The node then follows leaders of that term or later, and votes once
 * it has applied that index. An old disk is recognized by the {@link Witnesses} of its peers, which
 * it asks at each start and which every Raft message carries.
 *
 * <p>A log in which the node is the only voter is a quorum by itself. Raft therefore starts on it
 * only after the witnesses have answered. If it is old, it is discarded, since it may have entries
 * that only this node committed.
 */
final class DiskFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskFence.class);
  private static final int STARTUP_WITNESS_COUNT = 8;
  private static final long REPORT_PERIOD_MS = 500;
  private static final long REQUEST_TIMEOUT_MS = 1_500;
  private static final long ADMISSION_TIMEOUT_MS = 4_000;
  private static final long WAIT_LOG_PERIOD_MS = 15_000;

  /** How long a node without a log waits for a configured member to state its history. */
  private static final long CONFIGURED_HISTORY_TIMEOUT_MS = 10_000;

  /** With two voters the other one has every committed entry, and needs this node's vote. */
  private record Admission(int peerId, long requiredIndex, boolean mayVote) {}

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final DurableStore store;
  private final RaftHost raft;
  private final Witnesses witnesses;
  private final Bootstrap bootstrap;
  private final ControlConfig config;
  private final Runnable onFounded;
  private final Consumer<String> onRefusal;

  /** Some members that a founding waits for, as a coordinator last reported them. */
  private List<Integer> awaitedIds;

  private boolean raftStarted;
  private @Nullable Admission admission;
  private int unansweredWitnessCount;
  private boolean admissionRequested;
  private boolean syncingRecovery;
  private long lastWaitLogMs;
  private long nextReportMs;

  DiskFence(
      EventLoop loop,
      ControlConfig config,
      PeerMessenger messenger,
      DurableStore store,
      RaftHost raft,
      Witnesses witnesses,
      Runnable onFounded,
      Consumer<String> onRefusal) {
    this.config = config;
    this.onRefusal = onRefusal;
    this.loop = loop;
    this.messenger = messenger;
    this.store = store;
    this.raft = raft;
    this.witnesses = witnesses;
    this.bootstrap = new Bootstrap(config, messenger);
    this.awaitedIds = bootstrap.getCoordinatorIds();
    this.onFounded = onFounded;
    this.lastWaitLogMs = loop.getMonotonicMs();
    long deadlineMs = loop.getMonotonicMs() + CONFIGURED_HISTORY_TIMEOUT_MS;
    Map<Integer, Endpoint> addresses =
        config.members().stream().collect(Collectors.toMap(Member::id, Member::peerAddress));
    messenger
        .getHistoryFilter()
        .restrictJoining(
            (id, address) -> address.equals(addresses.get(id)),
            () -> config.backupHash() == 0 && loop.getMonotonicMs() >= deadlineMs);
  }

  boolean isIntact() {
    return store.getDiskState() == DiskState.INTACT
        && unansweredWitnessCount == 0
        && !syncingRecovery;
  }

  boolean isRecovering() {
    return store.getDiskState() == DiskState.RECOVERING;
  }

  void requestFounding(long timeoutMs) {
    bootstrap.recordRequest(loop.getMonotonicMs(), timeoutMs);
  }

  Optional<String> findFoundingObstacle() {
    if (!isFoundingPossible()) {
      return Optional.empty();
    }
    if (!bootstrap.isRequested(loop.getMonotonicMs())) {
      return Optional.of(
          "the data directory is empty and no cluster has answered; run 'waveline cluster init' if the cluster is new, or restore a backup if all its disks were lost");
    }
    return Optional.of(
        awaitedIds.isEmpty()
            ? "the cluster is being founded"
            : "a new cluster waits for members %s, which must run with the same 'members' and the same backup or none"
                .formatted(awaitedIds));
  }

  /**
   * Asks the logged and configured members that follow this one in order of id what they know of
   * its disk, and starts Raft.
   */
  void start() {
    int localId = messenger.getLocalId();
    List<Integer> ids =
        Stream.concat(
                store.findLatestGroup().getMembers().stream().map(NodeId::getMemberId),
                bootstrap.getMemberIds().stream())
            .distinct()
            .sorted()
            .toList();
    if (store.getDiskState() == DiskState.INTACT) {
      List<Integer> witnessIds =
          Stream.concat(
                  ids.stream().filter(id -> id > localId), ids.stream().filter(id -> id < localId))
              .limit(STARTUP_WITNESS_COUNT)
              .toList();
      unansweredWitnessCount = witnessIds.size();
      witnessIds.forEach(
          id ->
              exchangeReports(
                  id,
                  () ->
                      raft.runTask(
                          () -> {
                            unansweredWitnessCount--;
                            startRaftIfSafe();
                          })));
    }
    checkProgress();
    startRaftIfSafe();
  }

  private void startRaftIfSafe() {
    if (!raftStarted && (isIntact() || !isOnlyVoter())) {
      raftStarted = true;
      raft.start();
    }
  }

  /** A node that replays the log is not the only voter just because it once was. */
  private boolean isOnlyVoter() {
    if (raftStarted && store.getDiskState() != DiskState.INTACT) {
      return false;
    }
    Collection<RaftEndpoint> voters =
        raftStarted ? raft.getState().votingMembers() : store.findLatestGroup().getVotingMembers();
    return voters.size() == 1 && voters.contains(raft.getState().localEndpoint());
  }

  /**
   * Runs periodically: drives the bootstrap of a new cluster, and logs what this node waits for.
   */
  void checkProgress() {
    if (store.getDiskState() == DiskState.INTACT || loop.getMonotonicMs() < nextReportMs) {
      return;
    }
    nextReportMs = loop.getMonotonicMs() + messenger.scaleTimeout(REPORT_PERIOD_MS);
    if (isCoordinating()) {
      foundClusterIfPossible();
    }
    if (isCoordinating()) {
      awaitedIds =
          bootstrap.getMissingIds(loop.getMonotonicMs()).stream()
              .limit(STARTUP_WITNESS_COUNT)
              .toList();
      awaitedIds.forEach(id -> exchangeReports(id, () -> {}));
    }
    if (store.getDiskState() == DiskState.BLANK) {
      bootstrap.getCoordinatorIds().stream()
          .filter(id -> id != messenger.getLocalId())
          .forEach(id -> exchangeReports(id, () -> {}));
    }
    if (admission == null && loop.getMonotonicMs() - lastWaitLogMs >= WAIT_LOG_PERIOD_MS) {
      lastWaitLogMs = loop.getMonotonicMs();
      LOGGER.warn(
          "node {} is not ready: {}",
          messenger.getLocalId(),
          findFoundingObstacle()
              .orElse(
                  "its disk has no complete log, and no majority of other nodes has admitted it"));
    }
  }

  /** Lifts the fence once the admission's index has been applied. */
  void checkCaughtUp() {
    if (admission != null && raft.getState().lastApplied() >= admission.requiredIndex()) {
      admission = null;
      store.setDiskState(DiskState.INTACT);
      // Readiness tells an operator that the next disk may go, so it must survive a power loss.
      syncingRecovery = true;
      store.runWhenSynced(() -> raft.runTask(() -> syncingRecovery = false));
      LOGGER.info("node {} has caught up", messenger.getLocalId());
    }
  }

  /** Returns whether Raft may handle a received message. */
  boolean filterMessage(RaftMessage message, Envelope envelope) {
    bootstrap.recordExistingCluster();
    if (isOnlyVoter() && RaftTransport.isRequest(message)) {
      // Only voters send requests, so the sender was removed or this log is old.
      exchangeReports(NodeId.getMemberId(message.getSender()), () -> {});
      if (raft.isGroupStable()) {
        return false;
      }
    }
    if (!raft.isActive()) {
      return false;
    }
    compareWithWitness(envelope.witnessedIndex());
    if (store.getDiskState() == DiskState.INTACT) {
      return unansweredWitnessCount == 0;
    }
    if (admission == null) {
      requestAdmission(NodeId.getMemberId(message.getSender()));
      return false;
    }
    boolean asksForVote = message instanceof PreVoteRequest || message instanceof VoteRequest;
    return !asksForVote
        || (admission.mayVote() && NodeId.getMemberId(message.getSender()) == admission.peerId());
  }

  void handleReport(PeerMessage message, BinaryReader reader) {
    acceptReport(message.senderId(), DiskReport.readFrom(reader));
    if (!store.isBacklogFull()) {
      byte[] response = createReport(message.senderId()).encode();
      store.runWhenSynced(() -> message.respond(response));
    }
  }

  /** Requires the checks of {@link PairAdmission}. */
  void admitOtherOfTwoVoters(PeerMessage request) {
    respondWithAdmission(request, raft.getLastEntry().getIndex(), true);
  }

  void admitAfterBarrier(PeerMessage request) {
    respondWithAdmission(request, raft.getState().lastApplied(), false);
  }

  private void respondWithAdmission(PeerMessage request, long requiredIndex, boolean mayVote) {
    request.respond(
        new BinaryWriter()
            .writeVarLong(raft.getState().term())
            .writeVarLong(requiredIndex)
            .writeBoolean(mayVote)
            .writeLong(store.getHistoryId())
            .toByteArray());
  }

  private void requestAdmission(int peerId) {
    if (admissionRequested) {
      return;
    }
    admissionRequested = true;
    messenger.sendRequest(
        peerId,
        Channel.CONTROL,
        messenger.scaleTimeout(ADMISSION_TIMEOUT_MS),
        this::acceptAdmission,
        () -> admissionRequested = false,
        new byte[] {MessageType.ADMISSION});
  }

  private void acceptAdmission(PeerMessage response) {
    boolean fencedSinceRequest = admissionRequested && store.getDiskState() != DiskState.INTACT;
    admissionRequested = false;
    if (fencedSinceRequest && response.getLength() > 0) {
      BinaryReader reader = response.createReader();
      int term = reader.readVarInt();
      admission = new Admission(response.senderId(), reader.readVarLong(), reader.readBoolean());
      store.setHistoryId(reader.readLong());
      store.setDiskState(DiskState.RECOVERING);
      raft.stepDown(term);
    }
  }

  private void compareWithWitness(long witnessedIndex) {
    long lastIndex = raft.getLastEntry().getIndex();
    if (store.getDiskState() == DiskState.INTACT && lastIndex < witnessedIndex) {
      LOGGER.warn(
          "node {} has an old disk: its log ends at index {}, but it acknowledged index {}",
          messenger.getLocalId(),
          lastIndex,
          witnessedIndex);
      store.setDiskState(DiskState.RECOVERING);
      raft.stepDown(raft.getState().term());
    }
  }

  private void exchangeReports(int peerId, Runnable onFinished) {
    messenger.sendRequest(
        peerId,
        Channel.CONTROL,
        messenger.scaleTimeout(REQUEST_TIMEOUT_MS),
        response -> {
          acceptReport(peerId, DiskReport.readFrom(response.createReader()));
          onFinished.run();
        },
        onFinished,
        new byte[] {MessageType.DISK_REPORT},
        createReport(peerId).encode());
  }

  private DiskReport createReport(int peerId) {
    RaftGroupMembersState group = raft.getState().committedGroupMembers();
    return new DiskReport(
        store.getDiskId(),
        raft.getState().term() == 0 && !isRecovering(),
        bootstrap.getMembersHash(),
        store.getFounderDiskId(peerId),
        witnesses.getIndex(peerId),
        config.backupHash(),
        group.isVotingMember(raft.getState().localEndpoint()) ? group.getLogIndex() : 0,
        bootstrap.isRequested(loop.getMonotonicMs()),
        isCoordinating() ? awaitedIds : List.of());
  }

  /**
   * No group change commits without the only voter, so a later group proves that its log is old.
   */
  private void discardLogIfSuperseded(int peerId, long peerGroupIndex) {
    if (!isOnlyVoter() || peerGroupIndex <= store.findLatestGroup().getLogIndex()) {
      return;
    }
    String cause =
        "node %d has an old disk: it is the only voter in its log, but node %d votes in a later group"
            .formatted(messenger.getLocalId(), peerId);
    LOGGER.warn("{}", cause);
    if (raftStarted) {
      raft.terminate();
      store.discardLog(peerId);
      store.runWhenSynced(
          () ->
              onRefusal.accept(cause + "; start it again, and it recovers from the other members"));
    } else {
      startRaftInGroupOf(peerId);
    }
  }

  private void startRaftInGroupOf(int peerId) {
    store.discardLog(peerId);
    raft.reloadStore();
    startRaftIfSafe();
  }

  private void acceptReport(int peerId, DiskReport report) {
    if (store.getDiskState() == DiskState.BLANK
        && config.backupHash() != 0
        && report.unused()
        && report.membersHash() == bootstrap.getMembersHash()
        && report.backupHash() != config.backupHash()) {
      onRefusal.accept(
          "the data directory holds a backup that node %d lacks; stop all analyzers and run 'waveline restore' for each with the same file"
              .formatted(peerId));
    }
    if (!raftStarted && store.getDiskState() == DiskState.BLANK && !report.unused()) {
      // The configuration lists only this node, but its cluster has other members.
      startRaftInGroupOf(peerId);
    }
    discardLogIfSuperseded(peerId, report.groupIndex());
    if (store.getDiskState() == DiskState.BLANK
        && report.founderDiskId() == store.getDiskId()
        && report.witnessedIndex() == 0) {
      store.setDiskState(DiskState.INTACT);
    }
    compareWithWitness(report.witnessedIndex());
    if (isCoordinating()) {
      bootstrap.recordReport(peerId, report, loop.getMonotonicMs());
      foundClusterIfPossible();
    } else if (!report.unused()) {
      bootstrap.recordExistingCluster();
    } else if (bootstrap.getCoordinatorIds().contains(peerId)) {
      awaitedIds = report.awaitedIds();
    }
  }

  private boolean isFoundingPossible() {
    return store.getDiskState() == DiskState.BLANK && bootstrap.isPossible();
  }

  private boolean isCoordinating() {
    return isFoundingPossible() && bootstrap.getCoordinatorIds().contains(messenger.getLocalId());
  }

  private void foundClusterIfPossible() {
    int localId = messenger.getLocalId();
    long nowMs = loop.getMonotonicMs();
    bootstrap.recordReport(localId, createReport(localId), nowMs);
    if (!bootstrap.isPossible() || !bootstrap.hasEnoughReports(nowMs)) {
      return;
    }
    store.setFounderDiskIds(bootstrap.getDiskIds());
    store.setDiskState(DiskState.INTACT);
    startRaftIfSafe();
    store.runWhenSynced(
        () -> {
          byte[] type = {MessageType.DISK_REPORT};
          bootstrap.getMemberIds().stream()
              .filter(id -> id != localId)
              .forEach(id -> messenger.send(id, Channel.CONTROL, type, createReport(id).encode()));
          onFounded.run();
        });
  }
}
