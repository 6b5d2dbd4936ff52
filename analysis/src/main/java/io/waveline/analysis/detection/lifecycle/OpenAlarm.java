package io.waveline.analysis.detection.lifecycle;

import io.waveline.analysis.detection.localization.WindowEvidence;
import io.waveline.analysis.detection.observation.Observation;
import io.waveline.analysis.detection.observation.ParallelLinks;
import io.waveline.analysis.verdict.AlarmReason;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An open alarm. Evidence of health or a drain closes it; a link without flows stays in alarm. */
public final class OpenAlarm {
  /** An alarm outlasts this many windows of an inventory or of routes that may be a mistake. */
  static final int GRACE_WINDOWS = 24;

  /** A routed direction is drained after this many windows without flows, if the other is. */
  private static final int IDLE_DRAIN_WINDOWS = 6;

  private final Recovery recovery;

  /** Consecutive windows in which the link was withdrawn and no traffic met the fault. */
  private int drainedWindowCount;

  public OpenAlarm(int hypothesis) {
    this(new Recovery(hypothesis));
  }

  private OpenAlarm(Recovery recovery) {
    this.recovery = recovery;
  }

  public int getHypothesis() {
    return recovery.hypothesis;
  }

  /** Returns whether the link's slow flows have ceased. */
  public boolean isRecovering() {
    return recovery.isRecovering();
  }

  /** Takes in one complete window and returns the reason to supersede the alarm, if any. */
  @Nullable AlarmReason advanceWindow(WindowEvidence evidence, Observation observation) {
    RoutingView routing = observation.context().routing();
    boolean isWithdrawn = false;
    boolean isRerouted = false;
    boolean isFaultRouted = false;
    boolean hasExposedFlows = false;
    for (int direction = 0; direction < 2; direction++) {
      int directedLink = 2 * evidence.candidate.link + direction;
      if (!routing.isRouted(directedLink)) {
        isWithdrawn = true;
        isRerouted |= hasRoutedAlternative(routing, directedLink);
      } else if (recovery.isImpaired(evidence, direction)) {
        isFaultRouted = true;
        hasExposedFlows |= Recovery.hasFlows(evidence, direction, observation);
      }
    }
    drainedWindowCount = (isWithdrawn && !hasExposedFlows) ? drainedWindowCount + 1 : 0;
    if (drainedWindowCount == 0) {
      return recovery.advanceWindow(evidence, observation);
    }
    int minWindowCount = !isRerouted ? GRACE_WINDOWS : isFaultRouted ? IDLE_DRAIN_WINDOWS : 1;
    return drainedWindowCount >= minWindowCount ? AlarmReason.DRAINED : null;
  }

  /** A drain moves traffic to parallel links. A route feed that lost a switch leaves none. */
  private static boolean hasRoutedAlternative(RoutingView routing, int directedLink) {
    return Arrays.stream(ParallelLinks.of(routing.getTopology()).getSet(directedLink))
        .anyMatch(routing::isRouted);
  }

  public void writeTo(BinaryWriter writer) {
    recovery.writeTo(writer);
    writer.writeVarLong(drainedWindowCount);
  }

  public static OpenAlarm readFrom(BinaryReader reader) {
    OpenAlarm alarm = new OpenAlarm(Recovery.readFrom(reader));
    alarm.drainedWindowCount = reader.readVarInt();
    return alarm;
  }
}
