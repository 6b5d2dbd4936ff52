package io.waveline.relay;

import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.Refusal;
import java.util.HashSet;
import java.util.Set;

/**
 * Converts monotonic arrival times to capture times. When the system clock steps, either it or this
 * clock is wrong, and the exporters that state a time of day vote on which. Otherwise this clock
 * only slews. See journal/decisions/relay.md.
 */
final class CaptureClock {
  /** 500 parts per million, the fastest slew of NTP. */
  private static final long SLEW_DIVISOR = 2_000;

  private static final long STEP_THRESHOLD_US = 1_000_000;
  private static final long VOTE_DURATION_US = 10_000_000;

  /** Two clocks agree if they differ by at most this, export delays included. */
  private static final long TOLERANCE_MS = 10_000;

  private final Set<IpAddress> agreeingExporters = new HashSet<>();
  private final Set<IpAddress> systemClockExporters = new HashSet<>();
  private long offsetUs;
  private long errorUs;
  private long lastUpdateUs;
  private long voteStartUs;

  /** Since the last update, the admitted messages nearer to the system clock less the others. */
  private int systemClockLead;

  private volatile boolean confirmed;
  private volatile boolean isConfirmedByExportTime;

  CaptureClock(long monotonicUs, long systemOffsetUs) {
    offsetUs = systemOffsetUs;
    lastUpdateUs = monotonicUs;
    voteStartUs = monotonicUs;
  }

  /**
   * Follows the system clock, which is {@code systemOffsetUs} ahead of the monotonic one.
   *
   * @param committedMs the end of the last published window; an earlier system time is wrong
   * @return whether the clock stepped
   */
  boolean update(long monotonicUs, long systemOffsetUs, long committedMs) {
    errorUs = systemOffsetUs - offsetUs;
    long maxSlewUs = Math.max(0, monotonicUs - lastUpdateUs) / SLEW_DIVISOR;
    lastUpdateUs = monotonicUs;
    if (!isVoting() || !confirmed || monotonicUs - voteStartUs > VOTE_DURATION_US) {
      long systemTimeMs = (monotonicUs + systemOffsetUs) / 1000;
      // Without an exporter's vote, nothing is gained by dating datagrams into published windows.
      boolean steps =
          isVoting()
              && systemClockExporters.size() >= agreeingExporters.size()
              && (systemClockExporters.isEmpty()
                  ? systemTimeMs >= committedMs
                  : !isBehindCluster(systemTimeMs, committedMs));
      voteStartUs = monotonicUs;
      agreeingExporters.clear();
      systemClockExporters.clear();
      if (steps) {
        offsetUs = systemOffsetUs;
        confirmed = false;
        isConfirmedByExportTime = false;
        return true;
      }
    }
    // Slewing towards a step that the exporters contradict would adopt it gradually.
    if (!isVoting() || systemClockLead > 0) {
      offsetUs += Math.clamp(errorUs, -maxSlewUs, maxSlewUs);
    }
    systemClockLead = 0;
    return false;
  }

  /** Returns whether a clock at {@code timeMs} is wrong, because later windows are published. */
  static boolean isBehindCluster(long timeMs, long committedMs) {
    return timeMs + TOLERANCE_MS < committedMs;
  }

  /**
   * An sFlow message has no vote, since its export time is read from this clock.
   *
   * @param mayHaveWaited whether it may have waited in a socket, which resembles a backward step
   */
  void recordAdmission(FlowMessage message, boolean mayHaveWaited) {
    if (!isConfirmedByExportTime) {
      confirmed = true;
      isConfirmedByExportTime = message.getProtocol() != ExportProtocol.SFLOW5;
    }
    if (isVoting() && message.getProtocol() != ExportProtocol.SFLOW5) {

      // Most export times are rounded down to a second.
      long leadUs =
          (message.getExportTimeMs() / 1000 * 1000 + 500) * 1000 - (lastUpdateUs + offsetUs);
      boolean isNearerToSystemClock = Math.abs(leadUs - errorUs) < Math.abs(leadUs);
      if (isNearerToSystemClock && mayHaveWaited && errorUs < 0) {
        return;
      }
      (isNearerToSystemClock ? systemClockExporters : agreeingExporters).add(message.getExporter());
      systemClockLead += isNearerToSystemClock ? 1 : -1;
    }
  }

  void recordRefusal(Refusal refusal) {
    if (isVoting() && Math.abs(refusal.getClockOffsetMs() - errorUs / 1000) <= TOLERANCE_MS) {
      systemClockExporters.add(refusal.exporter());
    }
  }

  /** Returns whether a message was admitted since the start or the last step. */
  boolean isConfirmed() {
    return confirmed;
  }

  /**
   * Returns whether this clock has as much evidence as the one that admitted {@code message}. Any
   * thread may call it and {@link #isConfirmed}.
   */
  boolean canOverrule(FlowMessage message) {
    return message.getProtocol() == ExportProtocol.SFLOW5 ? confirmed : isConfirmedByExportTime;
  }

  boolean isConfirmedByExportTime() {
    return isConfirmedByExportTime;
  }

  long getOffsetUs() {
    return offsetUs;
  }

  long getErrorUs() {
    return errorUs;
  }

  private boolean isVoting() {
    return Math.abs(errorUs) > STEP_THRESHOLD_US;
  }
}
