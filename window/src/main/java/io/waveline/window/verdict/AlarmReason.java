package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why an alarm was superseded. */
public enum AlarmReason {
  @JsonProperty("recovered")
  RECOVERED,
  @JsonProperty("drained")
  DRAINED,
  @JsonProperty("relocalized")
  RELOCALIZED,
  @JsonProperty("operator")
  OPERATOR,
  /** Another cause keeps the flows slow, so they show neither the fault nor a repair. */
  @JsonProperty("inconclusive")
  INCONCLUSIVE
}
