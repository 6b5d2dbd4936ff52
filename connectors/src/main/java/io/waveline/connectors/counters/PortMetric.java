package io.waveline.connectors.counters;

/** The values of a port that the analysis uses. */
enum PortMetric {
  INPUT_OCTETS,
  INPUT_PACKETS,
  INPUT_DISCARDS,
  INPUT_ERRORS,
  OUTPUT_OCTETS,
  OUTPUT_PACKETS,
  OUTPUT_DISCARDS,
  OUTPUT_ERRORS,
  /** In bits per second. */
  SPEED,
  /** 1 if the port is operationally up. */
  UP
}
