package io.waveline.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Collection;
import java.util.List;

/** The encoding of log entries and snapshots, on disk and on the wire. A snapshot is one chunk. */
final class LogCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private LogCodec() {}

  static void writeEntry(LogEntry entry, BinaryWriter writer) {
    writer.writeVarLong(entry.getIndex()).writeVarLong(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
      writeNodeId(update.getEndpoint(), writer.writeBoolean(true));
      writer.writeString(update.getMode().name());
      writeNodeIds(update.getMembers(), writer);
      writeNodeIds(update.getVotingMembers(), writer);
    } else {
      ((Batch) entry.getOperation()).writeTo(writer.writeBoolean(false));
    }
  }

  static LogEntry readEntry(BinaryReader reader) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setOperation(reader.readBoolean() ? readMembersUpdate(reader) : Batch.readFrom(reader))
        .build();
  }

  static void writeSnapshot(SnapshotChunk snapshot, BinaryWriter writer) {
    writer.writeVarLong(snapshot.getIndex()).writeVarLong(snapshot.getTerm());
    writeView(snapshot.getGroupMembersView(), writer);
    writer.writeBytes((byte[]) snapshot.getOperation());
  }

  static SnapshotChunk readSnapshot(BinaryReader reader) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setGroupMembersView(readView(reader))
        .setOperation(reader.readBytes())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .build();
  }

  static void writeView(RaftGroupMembersView view, BinaryWriter writer) {
    writeNodeIds(view.getMembers(), writer.writeVarLong(view.getLogIndex()));
    writeNodeIds(view.getVotingMembers(), writer);
  }

  static RaftGroupMembersView readView(BinaryReader reader) {
    return createView(reader.readVarLong(), readNodeIds(reader), readNodeIds(reader));
  }

  static RaftGroupMembersView createView(
      long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(logIndex)
        .setMembers(members)
        .setVotingMembers(voters)
        .build();
  }

  private static UpdateRaftGroupMembersOp readMembersUpdate(BinaryReader reader) {
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setEndpoint(new NodeId(reader.readVarInt()))
        .setMode(MembershipChangeMode.valueOf(reader.readString()))
        .setMembers(readNodeIds(reader))
        .setVotingMembers(readNodeIds(reader))
        .build();
  }

  private static void writeNodeId(RaftEndpoint endpoint, BinaryWriter writer) {
    writer.writeVarLong(NodeId.getMemberId(endpoint));
  }

  private static void writeNodeIds(Collection<RaftEndpoint> endpoints, BinaryWriter writer) {
    writer.writeList(endpoints, LogCodec::writeNodeId);
  }

  private static List<RaftEndpoint> readNodeIds(BinaryReader reader) {
    return reader.readList(element -> new NodeId(element.readVarInt()));
  }
}
