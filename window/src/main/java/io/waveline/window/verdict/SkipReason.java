package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a cluster published a window without its messages in order to reach newer windows. */
public enum SkipReason {
  /** The cluster is faster than real time, but would not have caught up within the deadline. */
  BACKLOG,
  /** The cluster is slower than real time. */
  OVERLOAD;

  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
