package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * The input that shows a fault, and for durations the kind of link and of impairment. The names are
 * stored in the analysis settings.
 */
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

  /** Returns the name in settings and summaries. */
  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
