package io.waveline.detector;

import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Findings;
import java.util.List;

/**
 * The detector's output for one window. An incomplete window may change advisories, but no alarm.
 */
public record Detection(
    List<AlarmChange> alarmChanges,
    List<AdvisoryChange> advisoryChanges,
    Findings findings,
    Details details) {}
