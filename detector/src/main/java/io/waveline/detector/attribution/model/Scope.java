package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;

/** The flows of a link that an impairment reaches. Up is direction 0, away from the hosts. */
public enum Scope {
  BOTH_DIRECTIONS,
  UP,
  DOWN,
  HOST_AS_SERVER,
  HOST_AS_CLIENT;

  /** Returns whether the impairment acts on the flow's data. */
  public boolean reachesData(LinkFlow flow) {
    return switch (this) {
      case BOTH_DIRECTIONS -> flow.hasTrait(LinkFlow.DATA_UP | LinkFlow.DATA_DOWN);
      case UP -> flow.hasTrait(LinkFlow.DATA_UP);
      case DOWN -> flow.hasTrait(LinkFlow.DATA_DOWN);
      case HOST_AS_SERVER -> flow.hasTrait(LinkFlow.SERVED_BY_HOST);
      case HOST_AS_CLIENT -> !flow.hasTrait(LinkFlow.SERVED_BY_HOST);
    };
  }

  /** Returns whether an impairment that acts on packets delays or drops the flow's ACKs. */
  boolean reachesAcks(LinkFlow flow) {
    return switch (this) {
      case BOTH_DIRECTIONS -> flow.hasTrait(LinkFlow.ACKS_UP | LinkFlow.ACKS_DOWN);
      case UP -> flow.hasTrait(LinkFlow.ACKS_UP);
      case DOWN -> flow.hasTrait(LinkFlow.ACKS_DOWN);
      case HOST_AS_SERVER, HOST_AS_CLIENT -> false;
    };
  }
}
