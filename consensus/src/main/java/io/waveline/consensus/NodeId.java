package io.waveline.consensus;

import io.microraft.RaftEndpoint;

/** A member id as MicroRaft's endpoint. Its hash code is deterministic. */
record NodeId(int id) implements RaftEndpoint {
  static int getMemberId(RaftEndpoint endpoint) {
    return ((NodeId) endpoint).id();
  }

  @Override
  public Object getId() {
    return id;
  }
}
