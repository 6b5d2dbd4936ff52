package io.waveline.evaluation;

import io.waveline.detector.policy.FaultEvidence;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the alarm policy was given about one link in one window, and the truth behind it.
 *
 * @param run the value of {@link RunResult#getId}
 * @param timeS the end of the window, in seconds since the run began
 * @param faultIndex the index in {@link RunResult#faults} of the fault that would make an alarm
 *     true, or null if it would be false
 * @param nearbyEvents as in {@link RunResult.FalseAlarm}
 * @param label that fault, or else the first of {@code nearbyEvents}
 */
record EvidenceLine(
    String run,
    String link,
    String tier,
    double timeS,
    @Nullable Integer faultIndex,
    List<String> nearbyEvents,
    @Nullable Label label,
    FaultEvidence evidence) {
  /** A fault or another event, with its drawn parameters. Only a fault has the last two values. */
  record Label(
      String kind,
      String link,
      double startS,
      double endS,
      Map<String, Object> parameters,
      RunResult.@Nullable FaultClass faultClass,
      @Nullable Integer hurtFlows) {}
}
