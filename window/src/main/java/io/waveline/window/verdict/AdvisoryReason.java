package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why an advisory was superseded. */
public enum AdvisoryReason {
  @JsonProperty("recovered")
  RECOVERED,
  /** An alarm now names one of the links. */
  @JsonProperty("alarmed")
  ALARMED,
  /** It is raised again as a confirmed advisory. */
  @JsonProperty("confirmed")
  CONFIRMED,
  /** The links no longer carry traffic, or have left the inventory. */
  @JsonProperty("drained")
  DRAINED,
  /** Another cause or another set of links explains the impairment. */
  @JsonProperty("relocalized")
  RELOCALIZED,
  /** Congestion has hidden for a long time whether the impairment lasts. */
  @JsonProperty("inconclusive")
  INCONCLUSIVE
}
