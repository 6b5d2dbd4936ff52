package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The state of a link or a device, and one sentence on why it has that state. */
public record Health(State state, String reason) {
  /** In order of precedence: the first that applies is reported. */
  public enum State {
    @JsonProperty("alarm")
    ALARM,
    @JsonProperty("advisory")
    ADVISORY,
    @JsonProperty("maintenance")
    MAINTENANCE,
    /** A switch that should export flow records sends none. */
    @JsonProperty("silent")
    SILENT,
    @JsonProperty("congested")
    CONGESTED,
    @JsonProperty("suspect")
    SUSPECT,
    @JsonProperty("drained")
    DRAINED,
    /** The analysis lacks the data to notice a fault. */
    @JsonProperty("unknown")
    UNKNOWN,
    @JsonProperty("healthy")
    HEALTHY
  }

  /** Returns the one whose state has precedence; {@code first} if the states are equal. */
  static Health selectWorse(Health first, Health second) {
    return second.state.compareTo(first.state) < 0 ? second : first;
  }
}
