package io.waveline.consensus;

import static io.waveline.consensus.LogCodec.MODELS;

import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import java.util.List;

/**
 * The wire encoding of MicroRaft's messages. Queries, leadership transfers and snapshots from
 * followers are not used, so their fields are left out.
 */
final class MessageCodec {
  static final String GROUP_ID = "control";

  private static final int APPEND_ENTRIES_REQUEST = 0;
  private static final int APPEND_ENTRIES_SUCCESS_RESPONSE = 1;
  private static final int APPEND_ENTRIES_FAILURE_RESPONSE = 2;
  private static final int INSTALL_SNAPSHOT_REQUEST = 3;
  private static final int INSTALL_SNAPSHOT_RESPONSE = 4;
  private static final int PRE_VOTE_REQUEST = 5;
  private static final int PRE_VOTE_RESPONSE = 6;
  private static final int VOTE_REQUEST = 7;
  private static final int VOTE_RESPONSE = 8;

  private MessageCodec() {}

  static void writeMessage(RaftMessage message, BinaryWriter writer) {
    writer.writeVarLong(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request ->
          writer
              .writeByte(APPEND_ENTRIES_REQUEST)
              .writeVarLong(request.getPreviousLogTerm())
              .writeVarLong(request.getPreviousLogIndex())
              .writeVarLong(request.getCommitIndex())
              .writeVarLong(request.getFlowControlSequenceNumber())
              .writeList(request.getLogEntries(), LogCodec::writeEntry);
      case AppendEntriesSuccessResponse response ->
          writer
              .writeByte(APPEND_ENTRIES_SUCCESS_RESPONSE)
              .writeVarLong(response.getLastLogIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          writer
              .writeByte(APPEND_ENTRIES_FAILURE_RESPONSE)
              .writeVarLong(response.getExpectedNextIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request -> {
        writer
            .writeByte(INSTALL_SNAPSHOT_REQUEST)
            .writeVarLong(request.getSnapshotTerm())
            .writeVarLong(request.getSnapshotIndex())
            .writeVarLong(request.getFlowControlSequenceNumber());
        LogCodec.writeView(request.getGroupMembersView(), writer);
        writer.writeBoolean(request.getSnapshotChunk() != null);
        if (request.getSnapshotChunk() != null) {
          LogCodec.writeSnapshot(request.getSnapshotChunk(), writer);
        }
      }
      case InstallSnapshotResponse response ->
          writer
              .writeByte(INSTALL_SNAPSHOT_RESPONSE)
              .writeVarLong(response.getSnapshotIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case PreVoteRequest request ->
          writer
              .writeByte(PRE_VOTE_REQUEST)
              .writeVarLong(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex());
      case PreVoteResponse response ->
          writer.writeByte(PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
      case VoteRequest request ->
          writer
              .writeByte(VOTE_REQUEST)
              .writeVarLong(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex())
              .writeBoolean(request.isSticky());
      case VoteResponse response ->
          writer.writeByte(VOTE_RESPONSE).writeBoolean(response.isGranted());
      default -> throw new IllegalArgumentException("unsupported Raft message " + message);
    }
  }

  static RaftMessage readMessage(NodeId sender, BinaryReader reader) {
    int term = reader.readVarInt();
    int type = reader.readByte();
    return switch (type) {
      case APPEND_ENTRIES_REQUEST ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(reader.readVarInt())
              .setPreviousLogIndex(reader.readVarLong())
              .setCommitIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .setLogEntries(reader.readList(LogCodec::readEntry))
              .build();
      case APPEND_ENTRIES_SUCCESS_RESPONSE ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case APPEND_ENTRIES_FAILURE_RESPONSE ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case INSTALL_SNAPSHOT_REQUEST ->
          MODELS
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotTerm(reader.readVarInt())
              .setSnapshotIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .setGroupMembersView(LogCodec.readView(reader))
              .setSnapshotChunk(reader.readBoolean() ? LogCodec.readSnapshot(reader) : null)
              .setSenderLeader(true)
              .setTotalSnapshotChunkCount(1)
              .setSnapshottedMembers(List.of(sender))
              .build();
      case INSTALL_SNAPSHOT_RESPONSE ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case PRE_VOTE_REQUEST ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      case PRE_VOTE_RESPONSE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case VOTE_REQUEST ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .setSticky(reader.readBoolean())
              .build();
      case VOTE_RESPONSE ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      default -> throw new InvalidInputException("unknown Raft message type " + type);
    };
  }
}
