package io.waveline.simulator.traffic;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** How far a flow has come, and what it has met in its present slice. */
final class Progress {
  static final int NOT_BLOCKED = Integer.MAX_VALUE;
  static final long NOT_STALLED = Long.MIN_VALUE;

  final IntSet faultIndexes = new IntArraySet();
  final PacketEvents packets = new PacketEvents();
  long nowUs;

  /** The part of the flow's bytes that has been delivered. */
  double fraction;

  boolean isFinished;

  /** Set when the client never starts the transfer, because its path is overloaded. */
  boolean isRejected;

  boolean isCongested;
  long stallStartUs;
  long resumeUs;
  double lossRate;

  /** The index in its route of the link that last blocked the data, and the ACKs. */
  int blockedDataHop;

  int blockedAckHop;

  void reset(long startUs) {
    faultIndexes.clear();
    packets.clear();
    nowUs = startUs;
    resumeUs = startUs;
    fraction = 0;
    isFinished = false;
    isRejected = false;
    isCongested = false;
    stallStartUs = NOT_STALLED;
  }
}
