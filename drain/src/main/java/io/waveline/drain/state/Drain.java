package io.waveline.drain.state;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import io.waveline.window.verdict.Evidence;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The published state of one drain.
 *
 * @param offset increases over all drains with each change of {@code state} or {@code outcome}
 * @param detail why it is in its state
 * @param expiresMs the link must be drained before this time, or not at all
 */
public record Drain(
    String id,
    @JsonIgnore DrainTarget target,
    String link,
    List<String> regions,
    String reason,
    long offset,
    State state,
    String detail,
    @Nullable Outcome outcome,
    long requestedMs,
    @Nullable Long grantedMs,
    @Nullable Long expiresMs,
    long updatedMs) {

  public Drain withLink(String newLink) {
    return new Drain(
        id,
        target,
        newLink,
        regions,
        reason,
        offset,
        state,
        detail,
        outcome,
        requestedMs,
        grantedMs,
        expiresMs,
        updatedMs);
  }

  /** A grant keeps its state for a time after it has expired, in case the link was just drained. */
  public boolean hasExpiredGrant(long timeMs) {
    return state == State.GRANTED && expiresMs != null && expiresMs <= timeMs;
  }

  /** The first four states are open, and the others final. */
  public enum State {
    PENDING,
    GRANTED,
    DRAINED,
    RETURNED,
    VERIFIED,
    STILL_FAULTY,
    UNVERIFIED,
    REFUSED,
    EXPIRED,
    RELEASED;

    public boolean isOpen() {
      return compareTo(RETURNED) <= 0;
    }

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What the drain did to the link's traffic. */
  public enum Result {
    RECOVERED,
    IMPROVED,
    NOT_HELPED,
    INCONCLUSIVE;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The result of a drain, with its evidence.
   *
   * @param before the records of the link before the drain
   * @param after the records of the links that took its traffic
   */
  public record Outcome(
      Result result, boolean undoAdvised, String summary, Evidence before, Evidence after) {}
}
