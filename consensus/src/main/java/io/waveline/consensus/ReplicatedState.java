package io.waveline.consensus;

import io.microraft.impl.statemachine.InternalCommitAware;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.HistoryIds;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** MicroRaft's state machine: the directory and log time, around the application's state. */
final class ReplicatedState<R>
    implements io.microraft.statemachine.StateMachine, InternalCommitAware {
  private static final int SNAPSHOT_VERSION = 2;

  private final StateMachine<R> application;
  private final Directory directory;
  private final Witnesses witnesses;
  private final PendingProposals<R> pendingProposals;
  private final List<Member> founders;
  private final long incarnation;
  private long historyId = HistoryIds.NONE;
  private long logTimeMs;
  private long minLeaseExpiryMs;
  private BitSet silentIds = new BitSet();
  private @Nullable Throwable failure;

  ReplicatedState(
      StateMachine<R> application,
      Directory directory,
      Witnesses witnesses,
      PendingProposals<R> pendingProposals,
      long incarnation) {
    this.incarnation = incarnation;
    this.application = application;
    this.directory = directory;
    this.witnesses = witnesses;
    this.pendingProposals = pendingProposals;
    this.founders = directory.getMembers();
  }

  long getLogTimeMs() {
    return logTimeMs;
  }

  boolean isLeaseValid(Lease lease, long marginMs) {
    return Math.max(logTimeMs + marginMs, minLeaseExpiryMs) <= lease.expiryLogTimeMs();
  }

  boolean excludesPreviousRelease() {
    return application.excludesPreviousRelease();
  }

  long getHistoryId() {
    return historyId;
  }

  boolean isSilent(int memberId) {
    return silentIds.get(memberId);
  }

  /** Rethrows what the application threw; MicroRaft would log it and apply the next entry. */
  void requireNoFailure() {
    if (failure != null) {
      throw new IllegalStateException("the replicated state machine failed", failure);
    }
  }

  @Override
  public Object runOperation(long index, Object operation) {
    Batch batch = (Batch) operation;
    return recordFailure(
        () -> {
          logTimeMs += batch.elapsedMs();
          silentIds = batch.silentIds();
          directory.addFounders(batch.founders());
          batch.proposals().forEach(proposal -> applyProposal(index, proposal));
          return true;
        });
  }

  /**
   * A change of the group ends all leases: their blobs are on a majority of the former voters only.
   * Entries from before the history id keep their former effect.
   */
  @Override
  public void onInternalCommit(long index) {
    if (historyId != HistoryIds.NONE) {
      logTimeMs++;
      minLeaseExpiryMs = logTimeMs + Lease.DURATION_MS;
    }
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    BinaryWriter writer = new BinaryWriter().writeByte(SNAPSHOT_VERSION).writeVarLong(logTimeMs);
    directory.writeTo(writer.writeLong(historyId).writeVarLong(minLeaseExpiryMs));
    witnesses.writeTo(writer);
    chunkConsumer.accept(writer.writeBytes(recordFailure(application::takeSnapshot)).toByteArray());
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    recordFailure(
        () -> {
          BinaryReader reader = new BinaryReader((byte[]) chunks.getFirst());
          int version = reader.readVersion("control snapshot", 1, SNAPSHOT_VERSION);
          logTimeMs = reader.readVarLong();
          if (version > 1) {
            historyId = reader.readLong();
            minLeaseExpiryMs = reader.readVarLong();
          }
          directory.restoreFrom(reader);
          witnesses.mergeFrom(reader);
          application.restoreSnapshot(reader.readBytes());
          return true;
        });
  }

  @Override
  public Object getNewTermOperation() {
    List<Proposal> proposals =
        historyId == HistoryIds.NONE
            ? List.of(
                new Proposal(
                    Proposal.HISTORY_ID,
                    0,
                    0,
                    Lease.UNLIMITED,
                    new BinaryWriter().writeLong(incarnation).toByteArray()))
            : List.of();
    return new Batch(
        0, 0, new BitSet(), new BitSet(), directory.isFounded() ? List.of() : founders, proposals);
  }

  private void applyProposal(long index, Proposal proposal) {
    if (!isLeaseValid(proposal.lease(), 0)) {
      pendingProposals.finishWithoutResult(proposal, Optional.of("the command's lease expired"));
    } else if (proposal.kind() == Proposal.COMMAND) {
      pendingProposals.finishCommand(proposal, application.apply(proposal.payload()));
    } else if (proposal.kind() == Proposal.HISTORY_ID) {
      if (historyId == HistoryIds.NONE) {
        historyId = HistoryIds.createId(proposal.createPayloadReader().readLong(), index > 1);
      }
    } else {
      pendingProposals.finishWithoutResult(proposal, applyInternalProposal(proposal));
    }
  }

  private Optional<String> applyInternalProposal(Proposal proposal) {
    return switch (proposal.kind()) {
      case Proposal.PUT_MEMBER ->
          directory.putMember(Member.readFrom(proposal.createPayloadReader()));
      case Proposal.UPDATE_PROPOSER ->
          directory.updateMember(Member.readFrom(proposal.createPayloadReader()));
      case Proposal.REMOVE_MEMBER ->
          directory.removeMember(proposal.createPayloadReader().readVarInt());
      case Proposal.REFUSAL -> Optional.of(new String(proposal.payload(), StandardCharsets.UTF_8));
      case Proposal.BARRIER -> Optional.empty();
      default -> throw new IllegalStateException("unknown proposal kind " + proposal.kind());
    };
  }

  private <T> T recordFailure(Supplier<T> action) {
    requireNoFailure();
    try {
      return action.get();
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
      throw thrown;
    }
  }
}
