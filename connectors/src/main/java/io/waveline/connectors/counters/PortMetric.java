package io.waveline.connectors.counters;

/** The values of a port that the analysis uses. */
enum PortMetric {
  INPUT_OCTETS,
  INPUT_PACKETS,
  INPUT_DISCARDS,
  /** The sum of all kinds of errors. It applies only without {@link #INPUT_DAMAGED_FRAMES}. */
  INPUT_ERRORS,
  OUTPUT_OCTETS,
  OUTPUT_PACKETS,
  OUTPUT_DISCARDS,
  OUTPUT_ERRORS,
  /** In bits per second. */
  SPEED,
  /** 1 if the port is operationally up. */
  UP,
  /** Frames with a wrong frame check sequence. */
  INPUT_DAMAGED_FRAMES,
  /** Frames that are too long, which {@link #INPUT_ERRORS} includes. */
  INPUT_OVERSIZED_FRAMES
}
