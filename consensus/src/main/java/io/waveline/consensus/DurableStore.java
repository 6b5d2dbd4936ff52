package io.waveline.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.peer.HistoryFilter;
import io.waveline.consensus.peer.HistoryIds;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft's store, without blocking the event loop.
 *
 * <p>MicroRaft expects {@link #flush} to block. Here it returns at once, and every effect that
 * depends on durability waits in {@link #runWhenSynced} instead. A failed write is retried by
 * rewriting the file from memory, so a node with a full disk is silent until it has space again.
 */
final class DurableStore implements RaftStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurableStore.class);
  private static final long RETRY_DELAY_MS = 1_000;
  private static final int MAX_WAITING_ACTIONS = 4 * Member.MAX_ID;
  private static final long NO_INDEX = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Disk disk;
  private final PersistentState state;
  private final HistoryFilter historyFilter;
  private final Consumer<LogEntry> entryObserver;
  private final List<Runnable> waitingForCurrentWrite = new ArrayList<>();
  private final List<Runnable> waitingForNextWrite = new ArrayList<>();
  private int fileVersion = LogFile.COMPATIBLE_VERSION;
  private long fileSize;
  private long firstChangedIndex = NO_INDEX;
  private long writeStartMs;
  private boolean changed;
  private boolean rewriteRequired;
  private boolean writeActive;
  private boolean failing;

  /** Reads the file; {@code entryObserver} sees each entry that is read or appended later. */
  DurableStore(
      Environment environment,
      ControlConfig config,
      HistoryFilter historyFilter,
      Consumer<LogEntry> entryObserver)
      throws IOException {
    this.loop = environment.loop();
    this.disk = environment.disk();
    this.entryObserver = entryObserver;
    this.historyFilter = historyFilter;
    this.state = new PersistentState(config, loop.getRandom().nextLong());
    if (disk.exists(LogFile.PATH)) {
      load(config);
    }
    historyFilter.setLocalId(state.historyId);
    // Rewriting drops a torn tail and syncs what a killed process left in the page cache.
    requestRewrite();
  }

  RestoredRaftState getRestoredState() {
    return state.toRestoredState();
  }

  long getDiskId() {
    return state.diskId;
  }

  long getHistoryId() {
    return state.historyId;
  }

  /** Makes this node refuse the peers of other histories. */
  void setHistoryId(long historyId) {
    if (historyId != HistoryIds.NONE
        && historyId != state.historyId
        && (state.historyId == HistoryIds.NONE || historyId != HistoryIds.UNASSIGNED)) {
      state.historyId = historyId;
      historyFilter.setLocalId(historyId);
      requestWrite();
    }
  }

  RaftGroupMembersView findLatestGroup() {
    return state.findLatestGroup();
  }

  /** Empties the log, which must then be recovered from the group of {@code peerId}. */
  void discardLog(int peerId) {
    state.discardLog(new NodeId(peerId));
    setDiskState(DiskState.RECOVERING);
    requestRewrite();
  }

  DiskState getDiskState() {
    return state.diskState;
  }

  void setDiskState(DiskState diskState) {
    state.diskState = diskState;
    state.copiesMissing |= diskState == DiskState.RECOVERING;
    requestWrite();
  }

  boolean areCopiesMissing() {
    return state.copiesMissing;
  }

  void setCopiesMissing(boolean copiesMissing) {
    if (state.copiesMissing != copiesMissing) {
      state.copiesMissing = copiesMissing;
      requestWrite();
    }
  }

  /** Returns the log index of the latest committed group, which MicroRaft forgets in a restart. */
  long getCommittedGroupIndex() {
    return state.committedGroupIndex;
  }

  void recordCommittedGroup(long groupIndex) {
    if (groupIndex > state.committedGroupIndex) {
      state.committedGroupIndex = groupIndex;
      requestWrite();
    }
  }

  /** Returns the disk id with which a member founded the cluster, or 0 if unknown. */
  long getFounderDiskId(int memberId) {
    return state.founderDiskIds.getOrDefault(memberId, 0L);
  }

  void setFounderDiskIds(Map<Integer, Long> diskIds) {
    state.founderDiskIds.putAll(diskIds);
    requestRewrite();
  }

  void raiseFileVersion() {
    if (fileVersion < LogFile.VERSION) {
      fileVersion = LogFile.VERSION;
      requestRewrite();
    }
  }

  /** Replaces the file with the state in memory, which repairs any damage since the start. */
  void rewriteFile(Runnable onSynced) {
    requestRewrite();
    runWhenSynced(onSynced);
  }

  boolean isSynced() {
    return !writeActive;
  }

  /** Returns for how long the current write, with its retries, has been outstanding. */
  long getStallMs() {
    return writeActive ? loop.getMonotonicMs() - writeStartMs : 0;
  }

  /** Returns whether so many actions wait that those which may be lost should be dropped. */
  boolean isBacklogFull() {
    return waitingForCurrentWrite.size() + waitingForNextWrite.size() >= MAX_WAITING_ACTIONS;
  }

  /** Runs {@code action}, possibly at once, when all changes made so far are durable. */
  void runWhenSynced(Runnable action) {
    if (changed) {
      waitingForNextWrite.add(action);
    } else if (writeActive) {
      waitingForCurrentWrite.add(action);
    } else {
      action.run();
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {
    if (state.voting != endpoint.isVoting()) {
      state.voting = endpoint.isVoting();
      requestWrite();
    }
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // MicroRaft passes back what getRestoredState gave it.
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState termState) {
    state.term = termState.getTerm();
    state.votedFor = termState.getVotedFor();
    requestWrite();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    state.entries.addAll(entries);
    if (entries.getFirst().getIndex() == 1
        && entries.getFirst().getOperation() instanceof Batch batch
        && state.setFounders(batch.founders())) {
      requestRewrite();
    }
    entries.forEach(entryObserver);
    firstChangedIndex = Math.min(firstChangedIndex, entries.getFirst().getIndex());
    requestWrite();
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    state.truncateEntriesFrom(index);
    firstChangedIndex = Math.min(firstChangedIndex, index);
    requestWrite();
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk snapshot) {
    state.snapshot = snapshot;
    state.entries.removeIf(entry -> entry.getIndex() <= snapshot.getIndex());
    requestRewrite();
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // persistSnapshotChunk has dropped them.
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot is one chunk, so none is ever stored in part.
  }

  @Override
  public void flush() {
    // Every change schedules its own write.
  }

  private void load(ControlConfig config) throws IOException {
    LogFile.Contents contents = LogFile.read(disk);
    fileVersion = Math.max(fileVersion, contents.version());
    if (!contents.corrupt()) {
      state.load(contents.version(), contents.payloads());
      state.entries.forEach(entryObserver);
    } else if (config.members().size() == 1) {
      throw new InvalidInputException(
          LogFile.PATH + " is corrupt, and the configuration has no other member to recover from");
    } else {
      LOGGER.error("{} is corrupt; recovering it from the other members", LogFile.PATH);
      state.diskState = DiskState.RECOVERING;
    }
  }

  private void requestRewrite() {
    rewriteRequired = true;
    requestWrite();
  }

  /** Writes in a later task, so that one frame holds all changes of the current one. */
  private void requestWrite() {
    changed = true;
    if (!writeActive) {
      writeActive = true;
      writeStartMs = loop.getMonotonicMs();
      loop.execute(this::startWrite);
    }
  }

  private void startWrite() {
    boolean rewrite = rewriteRequired;
    byte[] payload = rewrite ? state.encodeBase() : state.encodeUpdate(firstChangedIndex);
    int version = fileVersion;
    long size = fileSize;
    changed = false;
    rewriteRequired = false;
    firstChangedIndex = NO_INDEX;
    waitingForCurrentWrite.addAll(waitingForNextWrite);
    waitingForNextWrite.clear();
    loop.offloadIo(
        () ->
            rewrite ? LogFile.replace(disk, version, payload) : LogFile.append(disk, size, payload),
        this::finishWrite,
        this::retryWrite);
  }

  private void finishWrite(long newFileSize) {
    if (failing) {
      LOGGER.info("{} is writable again", LogFile.PATH);
    }
    fileSize = newFileSize;
    failing = false;
    writeActive = false;
    if (changed) {
      requestWrite();
    }
    List<Runnable> actions = List.copyOf(waitingForCurrentWrite);
    waitingForCurrentWrite.clear();
    actions.forEach(Runnable::run);
  }

  private void retryWrite(IOException failure) {
    if (!failing) {
      LOGGER.error("cannot write {}; retrying: {}", LogFile.PATH, failure.toString());
    }
    failing = true;
    rewriteRequired = true;
    loop.schedule(RETRY_DELAY_MS, this::startWrite);
  }
}
