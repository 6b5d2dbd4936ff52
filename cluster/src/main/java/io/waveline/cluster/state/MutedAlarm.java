package io.waveline.cluster.state;

import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An alarm that an operator has closed while the detector has seen no recovery. The detector raises
 * no second alarm for such a link, so the feed does, at the end of the mute.
 *
 * @param alarm the {@code raised} event
 * @param untilMs the first complete window that ends at or after this time, and shows the fault,
 *     raises the alarm again
 * @param confirmationDeadlineMs after a rename of the link, the time by which the detector must
 *     have an alarm for the new id, or else the link has recovered; null once it has one
 */
public record MutedAlarm(
    AlarmEvent alarm, String comment, long untilMs, @Nullable Long confirmationDeadlineMs) {
  private static final String CAVEAT =
      "An operator closed an earlier alarm, and the link has not recovered since. The fault shows in this window; the counts are that alarm's.";

  /** The end of a mute, in which the detector must get complete windows to see a recovery. */
  private static final long OBSERVED_PERIOD_MS = 120_000;

  /**
   * Returns this mute, extended if its last two minutes overlap a time without complete windows.
   */
  MutedAlarm skipUnobservedTime(long startMs, long endMs) {
    return new MutedAlarm(
        alarm,
        comment,
        extendDeadline(untilMs, startMs, endMs),
        confirmationDeadlineMs == null
            ? null
            : extendDeadline(confirmationDeadlineMs, startMs, endMs));
  }

  private static long extendDeadline(long deadlineMs, long startMs, long endMs) {
    return Math.max(deadlineMs, endMs + Math.clamp(deadlineMs - startMs, 0, OBSERVED_PERIOD_MS));
  }

  MutedAlarm renameLink(String link, long fromMs) {
    return new MutedAlarm(alarm.withLink(link), comment, untilMs, fromMs + OBSERVED_PERIOD_MS);
  }

  boolean awaitsDetector() {
    return confirmationDeadlineMs != null;
  }

  /**
   * Without an alarm for the new id, the detector reports no recovery that would end the mute.
   *
   * @param hasFormerAlarm whether the detector keeps the alarm of a former id, as it does while an
   *     intermittent fault may be in a pause
   */
  boolean hasExpiredUnconfirmed(long windowEndMs, boolean hasFormerAlarm) {
    return confirmationDeadlineMs != null
        && ((windowEndMs > confirmationDeadlineMs && !hasFormerAlarm) || windowEndMs >= untilMs);
  }

  /** Returns this mute after the detector has raised its own alarm for the new id. */
  MutedAlarm confirmRename() {
    return new MutedAlarm(alarm, comment, untilMs, null);
  }

  AlarmChange createRaise() {
    String caveat = Objects.requireNonNullElse(alarm.caveat(), "");
    return new AlarmChange(
        alarm.link(),
        null,
        alarm.evidence(),
        false,
        "The remaining capacity was not assessed again after the mute.",
        alarm.symptom(),
        alarm.onsetMs(),
        alarm.explanation(),
        caveat.startsWith(CAVEAT) ? caveat : (CAVEAT + " " + caveat).strip());
  }
}
