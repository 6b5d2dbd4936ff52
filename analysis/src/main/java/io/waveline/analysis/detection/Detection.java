package io.waveline.analysis.detection;

import io.waveline.analysis.verdict.AlarmChange;
import io.waveline.analysis.verdict.Details;
import io.waveline.analysis.verdict.Findings;
import java.util.List;

/** The detector's output for one window. */
public record Detection(List<AlarmChange> alarmChanges, Findings findings, Details details) {}
