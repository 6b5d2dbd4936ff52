package io.waveline.consensus;

/** The first byte of a message on the control channel. */
final class MessageType {
  /** An {@link Envelope} and a Raft message. */
  static final int RAFT = 0;

  /** A {@link Proposal} for the leader. */
  static final int PROPOSAL = 1;

  /** A {@link DiskReport}; a request is answered with one. */
  static final int DISK_REPORT = 2;

  /** A request of a node that lost state, answered with the term and index that it must reach. */
  static final int ADMISSION = 3;

  /** A request that is answered with whether the sender has left the directory and the voters. */
  static final int REMOVAL_QUERY = 4;

  /** The term of a leader that has stepped down, and asks the receiver to succeed it. */
  static final int HANDOVER = 5;

  /**
   * A group's log index, the sender's last term and whether that group lacks the receiver. It is
   * answered with whether entries may have been committed without the sender.
   */
  static final int GROUP_QUERY = 6;

  /**
   * Tells the receiver that the sender gets its requests, but cannot connect to it, and whether
   * that has happened repeatedly.
   */
  static final int PROBE_FAILURE = 7;

  /** Asks the receiver to drop the sender's requests for the time of an election. */
  static final int REJECTION_REQUEST = 9;

  /** Asks the receiver to test whether it can connect to the sender. */
  static final int PROBE_REQUEST = 8;

  private MessageType() {}
}
