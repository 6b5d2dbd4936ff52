package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import io.waveline.common.InvalidInputException;

/** A class of traffic. Each has its own connection to a peer, so none can delay another. */
public enum Channel {
  CONTROL(8 << 20),
  BLOB(128 << 20),
  PIPELINE(128 << 20),
  /** These two carry copies of small pipeline messages while a link drops packets. */
  FIRST_HEDGE(1 << 20),
  SECOND_HEDGE(1 << 20),
  SEGMENT(256 << 20),
  /** Indexes, which a commit waits for, apart from the segments, which it does not. */
  INDEX(64 << 20),
  CLOCK(1 << 20),
  /** Carries one request, which tests whether a new connection works. */
  PROBE(1 << 20);

  private final int maxQueuedBytes;

  Channel(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /**
   * Returns whether nothing is lost with a connection, whose failure then counts against no peer.
   */
  boolean isRedundant() {
    return this == FIRST_HEDGE || this == SECOND_HEDGE;
  }

  static Channel readFrom(BinaryReader reader) {
    String name = reader.readString();
    try {
      return valueOf(name);
    } catch (IllegalArgumentException _) {
      throw new InvalidInputException("unknown peer channel '" + name + "'");
    }
  }

  /**
   * Returns the backlog of one connection from which further messages are dropped. It includes the
   * handshake.
   */
  int getMaxQueuedBytes() {
    return maxQueuedBytes;
  }
}
