package io.waveline.window.drain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one complete window shows of an open drain.
 *
 * @param isNamed whether an alarm or an advisory names the link
 * @param isFaultConfirmed whether the window raises or confirms an alarm of the link
 * @param ignoredLinks the other faults that were known at the request, whose flows are not counted
 * @param safety present if the query was pending. It counts every granted drain, and every earlier
 *     pending one that this window found safe
 */
public record DrainObservation(
    String id,
    Service service,
    boolean isNamed,
    boolean isFaultConfirmed,
    DrainTraffic traffic,
    List<String> ignoredLinks,
    @Nullable Safety safety) {
  /** Whether the link carries traffic. */
  public enum Service {
    IN_SERVICE,
    OUT_OF_SERVICE,
    UNKNOWN,
    NOT_IN_INVENTORY
  }

  /** {@code isLoadKnown} is false if the window lacks records or routes of the link. */
  public record Safety(boolean isSafe, String reason, boolean isLoadKnown) {
    public Safety(boolean isSafe, String reason) {
      this(isSafe, reason, true);
    }
  }
}
