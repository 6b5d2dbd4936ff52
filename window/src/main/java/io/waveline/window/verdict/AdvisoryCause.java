package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why a certain impairment is an advisory and not an alarm. */
public enum AdvisoryCause {
  /** The records fit a fault of the host as well as a fault of its link. */
  @JsonProperty("host_or_link")
  HOST_OR_LINK,
  /** The links carry the same flows, so the records cannot tell them apart. */
  @JsonProperty("link_set")
  LINK_SET,
  /** Many links of one switch are impaired. */
  @JsonProperty("switch")
  SWITCH,
  /** The links are well covered, but the window is incomplete and cannot raise an alarm. */
  @JsonProperty("incomplete_window")
  INCOMPLETE_WINDOW,
  /** A fault of the one link is the most probable cause, but not certain enough for an alarm. */
  @JsonProperty("suspected_fault")
  SUSPECTED_FAULT
}
