package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How an impairment affects flows. */
public enum Symptom {
  @JsonProperty("loss")
  LOSS("packet loss"),
  @JsonProperty("latency")
  LATENCY("added latency"),
  @JsonProperty("reduced_rate")
  REDUCED_RATE("reduced rate"),
  @JsonProperty("blackhole")
  BLACKHOLE("blackholed flows"),
  @JsonProperty("flapping")
  FLAPPING("flapping"),
  @JsonProperty("unknown")
  UNKNOWN("slow flows");

  private final String description;

  Symptom(String description) {
    this.description = description;
  }

  /** Returns whether some or all packets are lost, and not only delayed. */
  public boolean dropsPackets() {
    return this == LOSS || this == BLACKHOLE || this == FLAPPING;
  }

  /** Returns a lowercase noun phrase for use in a sentence. */
  public String getDescription() {
    return description;
  }
}
