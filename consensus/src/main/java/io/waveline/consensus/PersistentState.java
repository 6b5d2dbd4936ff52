package io.waveline.consensus;

import static io.waveline.consensus.LogCodec.MODELS;

import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.peer.HistoryIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything in the {@link LogFile}, in memory. The base frame holds all of it; a later frame holds
 * the small mutable fields and replaces the entries from some index on.
 */
final class PersistentState {
  private static final int FIRST_VERSION_WITH_HISTORY_ID = 4;

  private final String clusterId;
  private final NodeId localId;
  private final List<RaftEndpoint> configuredMembers;
  final List<LogEntry> entries = new ArrayList<>();

  /** On the node that founded the cluster, the disk id of each founder by member id. */
  final Map<Integer, Long> founderDiskIds = new TreeMap<>();

  /** A random number drawn when the file is first written. */
  long diskId;

  /** See {@link HistoryIds}. */
  long historyId = HistoryIds.NONE;

  /** The log index of the latest Raft group that is known to be committed. */
  long committedGroupIndex;

  /** Whether the node has yet to fetch the blobs and segments of a new or lost disk. */
  boolean copiesMissing;

  RaftGroupMembersView initialMembers;
  DiskState diskState = DiskState.BLANK;
  boolean voting;
  int term;
  @Nullable RaftEndpoint votedFor;
  @Nullable SnapshotChunk snapshot;

  PersistentState(ControlConfig config, long diskId) {
    this.clusterId = config.clusterId();
    this.localId = new NodeId(config.localMember().id());
    this.diskId = diskId;
    this.configuredMembers = toEndpoints(config.members());
    this.initialMembers = LogCodec.createView(0, configuredMembers, configuredMembers);
    this.voting = configuredMembers.contains(localId);
  }

  /** Replaces the configured members as the initial group, and returns whether they differed. */
  boolean setFounders(List<Member> founders) {
    List<RaftEndpoint> members = toEndpoints(founders);
    boolean changed = !members.equals(List.copyOf(initialMembers.getMembers()));
    initialMembers = LogCodec.createView(0, members, members);
    return changed;
  }

  /** Returns the last Raft group in the log, committed or not. */
  RaftGroupMembersView findLatestGroup() {
    for (LogEntry entry : entries.reversed()) {
      if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
        return LogCodec.createView(
            entry.getIndex(), update.getMembers(), update.getVotingMembers());
      }
    }
    return snapshot == null ? initialMembers : snapshot.getGroupMembersView();
  }

  /**
   * Drops the snapshot and all entries. The group becomes the configured one, with {@code peer}.
   */
  void discardLog(NodeId peer) {
    List<RaftEndpoint> members =
        Stream.concat(configuredMembers.stream(), Stream.of(peer)).distinct().toList();
    initialMembers = LogCodec.createView(0, members, members);
    voting = members.contains(localId);
    entries.clear();
    snapshot = null;
    committedGroupIndex = 0;
    term = 0;
    votedFor = null;
  }

  void truncateEntriesFrom(long index) {
    while (!entries.isEmpty() && entries.getLast().getIndex() >= index) {
      entries.removeLast();
    }
  }

  byte[] encodeBase() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeString(clusterId).writeVarLong(localId.id()).writeLong(diskId);
    writer.writeList(
        founderDiskIds.entrySet(),
        (founder, output) -> output.writeVarLong(founder.getKey()).writeLong(founder.getValue()));
    LogCodec.writeView(initialMembers, writer);
    writer.writeBoolean(snapshot != null);
    if (snapshot != null) {
      LogCodec.writeSnapshot(snapshot, writer);
    }
    return writeUpdate(0, writer);
  }

  byte[] encodeUpdate(long firstChangedIndex) {
    return writeUpdate(firstChangedIndex, new BinaryWriter());
  }

  void load(int version, List<byte[]> payloads) {
    BinaryReader base = new BinaryReader(payloads.getFirst());
    String storedClusterId = base.readString();
    int storedId = base.readVarInt();
    if (!storedClusterId.equals(clusterId) || storedId != localId.id()) {
      throw new InvalidInputException(
          "%s belongs to node %d of cluster '%s', but the configuration is for node %d of '%s'"
              .formatted(LogFile.PATH, storedId, storedClusterId, localId.id(), clusterId));
    }
    diskId = base.readLong();
    for (int remaining = base.readVarInt(); remaining > 0; remaining--) {
      founderDiskIds.put(base.readVarInt(), base.readLong());
    }
    initialMembers = LogCodec.readView(base);
    snapshot = base.readBoolean() ? LogCodec.readSnapshot(base) : null;
    readUpdate(version, base);
    payloads.stream().skip(1).forEach(payload -> readUpdate(version, new BinaryReader(payload)));
    if (version < FIRST_VERSION_WITH_HISTORY_ID && (snapshot != null || !entries.isEmpty())) {
      historyId = HistoryIds.UNASSIGNED;
    }
  }

  /**
   * MicroRaft throws if the local node's role differs between the initial group and the snapshot's,
   * so the snapshot's group is passed as both. Later entries promote the node again.
   */
  RestoredRaftState toRestoredState() {
    RaftGroupMembersView group = snapshot == null ? initialMembers : snapshot.getGroupMembersView();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(localId)
            .setVoting(snapshot == null ? voting : group.getVotingMembers().contains(localId))
            .build(),
        LogCodec.createView(0, group.getMembers(), group.getVotingMembers()),
        MODELS.createRaftTermPersistentStateBuilder().setTerm(term).setVotedFor(votedFor).build(),
        snapshot == null ? null : createSnapshotEntry(snapshot),
        List.copyOf(entries));
  }

  private byte[] writeUpdate(long firstChangedIndex, BinaryWriter writer) {
    return writer
        .writeLong(historyId)
        .writeVarLong(committedGroupIndex)
        .writeBoolean(copiesMissing)
        .writeString(diskState.name())
        .writeBoolean(voting)
        .writeVarLong(term)
        .writeSignedVarLong(votedFor == null ? -1 : NodeId.getMemberId(votedFor))
        .writeVarLong(firstChangedIndex)
        .writeList(
            entries.stream().filter(entry -> entry.getIndex() >= firstChangedIndex).toList(),
            LogCodec::writeEntry)
        .toByteArray();
  }

  private void readUpdate(int version, BinaryReader reader) {
    if (version >= FIRST_VERSION_WITH_HISTORY_ID) {
      historyId = reader.readLong();
      committedGroupIndex = reader.readVarLong();
      copiesMissing = reader.readBoolean();
    }
    diskState = DiskState.valueOf(reader.readString());
    voting = reader.readBoolean();
    term = reader.readVarInt();
    int votedForId = (int) reader.readSignedVarLong();
    votedFor = votedForId < 0 ? null : new NodeId(votedForId);
    truncateEntriesFrom(reader.readVarLong());
    entries.addAll(reader.readList(LogCodec::readEntry));
  }

  private static List<RaftEndpoint> toEndpoints(List<Member> members) {
    return members.stream().<RaftEndpoint>map(member -> new NodeId(member.id())).toList();
  }

  private static SnapshotEntry createSnapshotEntry(SnapshotChunk chunk) {
    return MODELS
        .createSnapshotEntryBuilder()
        .setIndex(chunk.getIndex())
        .setTerm(chunk.getTerm())
        .setGroupMembersView(chunk.getGroupMembersView())
        .setSnapshotChunks(List.of(chunk))
        .build();
  }
}
