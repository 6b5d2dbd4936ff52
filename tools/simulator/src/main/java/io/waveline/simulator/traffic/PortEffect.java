package io.waveline.simulator.traffic;

/** What an event does to the port counters at the ends of one directed link. */
public record PortEffect(Interval interval, Type type, double value) {
  /** The meaning of {@code value}. */
  public enum Type {
    /** Bytes per microsecond on top of the background load. */
    ADDED_LOAD,
    /** A factor on the load. */
    LOAD_FACTOR,
    /** The part of the packets that the receiving port counts as errors. */
    ERRORS,
    /** The part of the packets that the sending port discards from its queue. */
    DISCARDS,
    /** The part of the packets that is lost without an error or a discard being counted. */
    SILENT_LOSS,
    /** A factor on the speed that the ports report. */
    SPEED_FACTOR,
    /** The part of the packets that the receiving host's NIC drops. */
    HOST_DISCARDS,
    /** The link keeps its carrier, and delivers no frame; the value is unused. */
    BLOCKED,
    /** The sending host does not run; the value is unused. */
    SENDER_HALTED,
    /** The link has no carrier; the value is unused. */
    DOWN
  }
}
