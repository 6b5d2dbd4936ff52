package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.nio.charset.StandardCharsets;

/** A command in the log. Its proposer recognizes it by {@code incarnation} and {@code sequence}. */
record Proposal(int kind, long incarnation, long sequence, Lease lease, byte[] payload) {
  /** The payload is a command of the {@link StateMachine}. */
  static final int COMMAND = 0;

  /** The payload is a {@link Member}. */
  static final int PUT_MEMBER = 1;

  /** The payload is a member id. */
  static final int REMOVE_MEMBER = 2;

  /**
   * Changes nothing; its commit proves that the leader had a quorum after it was proposed. The
   * payload is empty, or the id of a learner that has a log.
   */
  static final int BARRIER = 3;

  /** Replaces a proposal that the leader refused; the payload is the reason. */
  static final int REFUSAL = 4;

  /** The payload is 8 random bytes. The first one that is applied sets the history id. */
  static final int HISTORY_ID = 5;

  /** The payload is the {@link Member} that proposes it, which therefore has its addresses. */
  static final int UPDATE_PROPOSER = 6;

  Proposal toRefusal(String reason) {
    return new Proposal(
        REFUSAL, incarnation, sequence, lease, reason.getBytes(StandardCharsets.UTF_8));
  }

  BinaryReader createPayloadReader() {
    return new BinaryReader(payload);
  }

  static Proposal readFrom(BinaryReader reader) {
    return new Proposal(
        reader.readByte(),
        reader.readLong(),
        reader.readVarLong(),
        new Lease(reader.readVarLong()),
        reader.readBytes());
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeByte(kind)
        .writeLong(incarnation)
        .writeVarLong(sequence)
        .writeVarLong(lease.expiryLogTimeMs())
        .writeBytes(payload);
  }
}
