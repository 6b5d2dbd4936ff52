package io.waveline.consensus;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft on the event loop, and corrects it where it must differ: it campaigns only when
 * told to, counts the leader's own log only when synced, commits only with a majority, and rewinds
 * followers that lost entries. journal/decisions/microraft.md gives the reasons.
 */
final class RaftHost {
  /** Before {@link PeerMessenger#scaleTimeout}. */
  static final long HEARTBEAT_TIMEOUT_MS = 3_000;

  /** The part of the control log that MicroRaft's activity drives. */
  interface Driver {
    /** Returns whether this node may look for a new leader and, if it is alone, become one. */
    boolean mayCampaign();

    /** Runs after each series of tasks, before {@link #send} gets their messages. */
    void onTasksFinished();

    void send(int receiverId, RaftMessage message);
  }

  private record OutgoingMessage(int receiverId, RaftMessage message) {}

  private final EventLoop loop;
  private final DurableStore store;
  private final Driver driver;
  private final long heartbeatTimeoutMs;
  private final ReplicatedState<?> stateMachine;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<OutgoingMessage> outbox = new ArrayDeque<>();
  private RaftNodeImpl node;
  private boolean running;
  private boolean campaigning;

  RaftHost(
      EventLoop loop,
      DurableStore store,
      ReplicatedState<?> stateMachine,
      Driver driver,
      long heartbeatTimeoutMs) {
    this.loop = loop;
    this.store = store;
    this.driver = driver;
    this.heartbeatTimeoutMs = heartbeatTimeoutMs;
    this.stateMachine = stateMachine;
    this.node = createNode();
  }

  /** Reads the store again. Requires that {@link #start} has not been called. */
  void reloadStore() {
    node = createNode();
  }

  private RaftNodeImpl createNode() {
    return (RaftNodeImpl)
        RaftNode.newBuilder()
            .setGroupId(MessageCodec.GROUP_ID)
            .setRestoredState(store.getRestoredState())
            .setConfig(createConfig(heartbeatTimeoutMs))
            .setStore(store)
            .setStateMachine(stateMachine)
            .setExecutor(new LoopExecutor())
            .setTransport(new OutboxTransport())
            .setRandom(new Random(loop.getRandom().nextLong()))
            .setClock(createClock(loop, heartbeatTimeoutMs))
            .build();
  }

  RaftState getState() {
    return node.state();
  }

  long getHeartbeatTimeoutMs() {
    return heartbeatTimeoutMs;
  }

  boolean isActive() {
    return node.getStatus() != RaftNodeStatus.INITIAL
        && !RaftNodeStatus.isTerminal(node.getStatus());
  }

  boolean isLeader() {
    return getState().leaderState() != null;
  }

  BaseLogEntry getLastEntry() {
    return getState().log().lastLogOrSnapshotEntry();
  }

  /** Returns whether an entry of the current term has been committed. */
  boolean hasCommittedInTerm() {
    RaftState state = getState();
    BaseLogEntry committed =
        state.commitIndex() == state.log().snapshotIndex()
            ? state.log().snapshotEntry()
            : state.log().getLogEntry(state.commitIndex());
    return committed.getTerm() == state.term();
  }

  /** Returns whether the latest change of the Raft group is committed. */
  boolean isGroupStable() {
    return getState().committedGroupMembers().getLogIndex()
        == getState().effectiveGroupMembers().getLogIndex();
  }

  /** No entry may follow an uncommitted change to an even group: see {@link #commitsWithHalf}. */
  boolean mayAppend() {
    return isGroupStable() || !isGroupEven();
  }

  void start() {
    var _ = node.start();
  }

  void terminate() {
    var _ = node.terminate();
  }

  /** Appends an entry on the leader. Its outcome shows in the state machine only. */
  void replicate(Object operation) {
    var _ = node.replicate(operation);
  }

  void stepDown(int term) {
    runTask(
        () -> {
          if (isActive() && term >= getState().term()) {
            node.toFollower(term);
          }
        });
  }

  /** Asks all voters for a pre-vote. */
  void campaign() {
    runTask(
        () -> {
          if (getState().candidateState() != null) {
            node.toFollower(getState().term());
          }
          campaigning = true;
          node.preCandidate();
          campaigning = false;
        });
  }

  /** Asks for votes at once, since the leader of {@code term} has stepped down. */
  void succeedLeader(int term) {
    runTask(
        () -> {
          if (isActive()
              && driver.mayCampaign()
              && term == getState().term()
              && getState().role() == RaftRole.FOLLOWER) {
            node.toCandidate(/* sticky= */ false);
          }
        });
  }

  /** Handles a message from a peer whose log ends at {@code senderLastIndex}. */
  void handleMessage(RaftMessage message, long senderLastIndex) {
    if (message instanceof PreVoteResponse && message.getTerm() > getState().term() + 1) {
      // Otherwise the node with the best log could be refused forever for its low term.
      stepDown(message.getTerm());
    } else if (message instanceof AppendEntriesFailureResponse failure
        && isLeader()
        && failure.getTerm() == getState().term()) {
      runTask(() -> rewindFollower(failure, senderLastIndex));
    } else if (message instanceof AppendEntriesSuccessResponse success
        && commitsWithHalf()
        && success.getLastLogIndex() > getState().commitIndex()) {
      store.runWhenSynced(() -> node.handle(message));
    } else {
      node.handle(message);
    }
    if (message instanceof AppendEntriesRequest request && request.getPreviousLogIndex() == 0) {
      runTask(this::adoptInitialGroup);
    }
  }

  /** Runs {@code task} after the queued ones, and at once unless called from one of them. */
  void runTask(Runnable task) {
    tasks.add(task);
    if (running) {
      return;
    }
    running = true;
    try {
      while (!tasks.isEmpty()) {
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
        driver.onTasksFinished();
      }
      while (!outbox.isEmpty()) {
        OutgoingMessage outgoing = outbox.remove();
        driver.send(outgoing.receiverId(), outgoing.message());
      }
    } catch (RuntimeException | Error failure) {
      // MicroRaft catches what its executor throws. No further task runs, and this halts.
      loop.execute(
          () -> {
            throw failure;
          });
      return;
    }
    running = false;
  }

  /** The first entry names the founders, which the configuration of an empty disk may not list. */
  private void adoptInitialGroup() {
    if (!isLeader() && getState().effectiveGroupMembers().getLogIndex() == 0) {
      getState().installGroupMembers(store.findLatestGroup());
    }
  }

  private boolean isGroupEven() {
    return getState().votingMemberCount() > 2 && getState().votingMemberCount() % 2 == 0;
  }

  /**
   * MicroRaft commits with half of an even group. The leader's log is then not counted, and the
   * followers' logs only once the leader's is synced, so that half of the voters stand for a
   * majority.
   */
  private boolean commitsWithHalf() {
    return isLeader() && isGroupEven() && isGroupStable();
  }

  private void rewindFollower(AppendEntriesFailureResponse failure, long followerLastIndex) {
    FollowerState follower = getState().leaderState().getFollowerStateOrNull(failure.getSender());
    if (follower == null) {
      return;
    }
    follower.responseReceived(failure.getFlowControlSequenceNumber(), node.getClock().millis());
    if (failure.getExpectedNextIndex() == follower.nextIndex()) {
      follower.nextIndex(Math.max(1, Math.min(follower.nextIndex() - 1, followerLastIndex + 1)));
      if (follower.matchIndex() >= follower.nextIndex()) {
        follower.matchIndex(0);
      }
      node.sendAppendEntriesRequest(failure.getSender());
    }
  }

  private static RaftConfig createConfig(long heartbeatTimeoutMs) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(heartbeatTimeoutMs / 1000)
        .setAppendEntriesRequestBatchSize(8)
        .setCommitCountToTakeSnapshot(200)
        .setMaxPendingLogEntryCount(64)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  /** MicroRaft takes time 0 as the last heartbeat before its start, so the clock starts later. */
  private static Clock createClock(EventLoop loop, long heartbeatTimeoutMs) {
    long originMs = loop.getMonotonicMs() - heartbeatTimeoutMs;
    InstantSource source = () -> Instant.ofEpochMilli(loop.getMonotonicMs() - originMs);
    return source.withZone(ZoneOffset.UTC);
  }

  private final class LoopExecutor implements RaftNodeExecutor {
    @Override
    public void execute(Runnable task) {
      runTask(task);
    }

    @Override
    public void submit(Runnable task) {
      runTask(task instanceof FlushTask ? () -> runWhenLogIsSynced(task) : task);
    }

    /** Drops the timers of elections and of periodic reports. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      if (task instanceof LeaderBackoffResetTask) {
        loop.schedule(unit.toMillis(delay), () -> runTask(task));
      } else if (task instanceof HeartbeatTask) {
        loop.schedule(
            unit.toMillis(delay),
            () -> runTask(driver.mayCampaign() ? task : () -> schedule(task, delay, unit)));
      }
    }

    /** A flush task takes the whole log as durable. */
    private void runWhenLogIsSynced(Runnable flushTask) {
      if (commitsWithHalf()) {
        getState().leaderState().flushTaskSubmitted(false);
      } else if (store.isSynced()) {
        flushTask.run();
      } else {
        store.runWhenSynced(() -> submit(flushTask));
      }
    }
  }

  private final class OutboxTransport implements Transport {
    @Override
    public void send(RaftEndpoint receiver, RaftMessage message) {
      boolean permitted =
          switch (message) {
            case PreVoteRequest _ -> campaigning;
            case InstallSnapshotRequest request -> request.isSenderLeader();
            default -> true;
          };
      if (permitted) {
        outbox.add(new OutgoingMessage(NodeId.getMemberId(receiver), message));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
