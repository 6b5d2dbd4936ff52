package io.waveline.detector.policy;

/** The input that shows a fault, and for durations the kind of link and of impairment. */
public enum Signature {
  PORT_COUNTERS,
  MISSING_TRAFFIC,
  PACKET_DEFICIT,
  /** SACK blocks in sampled headers. */
  SAMPLED_LOSS,
  /** A blackhole or flapping between switches. */
  CORE_BLOCKING,
  CORE_LOSS,
  /** A delay or a ceiling between switches. */
  CORE_SLOWDOWN,
  HOST_BLOCKING,
  HOST_LOSS,
  HOST_SLOWDOWN;

  static Signature classifyEvidence(FaultEvidence evidence) {
    return switch (evidence.source()) {
      case PORT_COUNTERS -> PORT_COUNTERS;
      case MISSING_TRAFFIC, SAMPLED_SHARE -> MISSING_TRAFFIC;
      case PACKET_DEFICIT -> PACKET_DEFICIT;
      case SAMPLED_HEADERS, SAMPLED_CABLES -> SAMPLED_LOSS;
      case FLOW_DURATIONS ->
          switch (evidence.symptom()) {
            case BLACKHOLE, FLAPPING -> evidence.isHostLink() ? HOST_BLOCKING : CORE_BLOCKING;
            case LOSS -> evidence.isHostLink() ? HOST_LOSS : CORE_LOSS;
            case LATENCY, REDUCED_RATE, UNKNOWN ->
                evidence.isHostLink() ? HOST_SLOWDOWN : CORE_SLOWDOWN;
          };
    };
  }
}
