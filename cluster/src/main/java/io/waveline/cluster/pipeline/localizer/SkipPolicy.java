package io.waveline.cluster.pipeline.localizer;

import io.waveline.common.Windows;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Decides from the measured service time of a window how much of a backlog to skip. It belongs to
 * the process, so that its samples outlast attempts. See journal/decisions/backlog.md.
 */
public final class SkipPolicy {
  /** The part of the 120 s for naming a fault that the backlog and the fault's windows may take. */
  private static final long DEADLINE_MS = 80_000;

  /** The promised time from the onset of a fault to its naming. */
  private static final long NAMING_DEADLINE_MS = 120_000;

  /** The windows from the onset of a clear fault to its naming. */
  private static final int EVIDENCE_WINDOW_COUNT = 4;

  /** A shorter backlog is never skipped, because the surge that caused it may have ended. */
  private static final int MIN_BACKLOG_WINDOW_COUNT = 6;

  /** The service time of the newest windows, which a skip leaves. */
  private static final long RETAINED_WORK_MS = 25_000;

  /** A frozen window cannot be skipped, so no more than this service time is frozen ahead. */
  private static final long MAX_FROZEN_WORK_MS = 10_000;

  /** A decision needs this many samples, which cover {@link #MIN_MEASURED_MS}. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final long MIN_MEASURED_MS = 15_000;

  /**
   * Restarted processes are about half as fast until their code is compiled. So for this long into
   * a backlog, only twice the deadline causes a skip.
   */
  private static final long WARM_UP_MS = 40_000;

  /** More than can be frozen, since frozen windows may commit in a burst. */
  private static final int MIN_RETAINED_SAMPLE_COUNT = 8;

  /** The service times of the latest windows of the present backlog. */
  private final Deque<Long> samplesMs = new ArrayDeque<>();

  private long measuredMs;
  private long backlogAgeMs;
  private long pendingSampleMs;
  private long lastAttempt;
  private long loggedServiceTimeMs;

  /** Records {@code elapsedMs} in which the next window waited only for the cluster's work. */
  void addServiceTime(long elapsedMs) {
    pendingSampleMs += elapsedMs;
  }

  /**
   * Discards the time since the last commit, which a failure and not the load explains. Samples are
   * out of date if another process was the localizer meanwhile.
   */
  void recordNewAttempt(long attempt) {
    if (attempt != lastAttempt + 1) {
      clearSamples();
    }
    lastAttempt = attempt;
    discardServiceTime();
  }

  void discardServiceTime() {
    pendingSampleMs = 0;
  }

  /** Records the commit of a window with records. */
  void recordCommit() {
    samplesMs.add(pendingSampleMs);
    measuredMs += pendingSampleMs;
    backlogAgeMs += pendingSampleMs;
    pendingSampleMs = 0;
    while (samplesMs.size() > MIN_RETAINED_SAMPLE_COUNT
        && measuredMs - samplesMs.getFirst() >= MIN_MEASURED_MS) {
      measuredMs -= samplesMs.removeFirst();
    }
  }

  /** Without a backlog, windows do not overlap, so their samples would overstate the time. */
  void clearSamples() {
    samplesMs.clear();
    backlogAgeMs = 0;
    loggedServiceTimeMs = 0;
    measuredMs = 0;
  }

  /** The windows that the first decision needs as samples cannot be skipped in any case. */
  boolean allowsFreeze(long frozenWindowCount) {
    if (loggedServiceTimeMs == 0 && samplesMs.size() + frozenWindowCount < MIN_SAMPLE_COUNT) {
      return true;
    }
    long latestMs = Math.max(pendingSampleMs, samplesMs.isEmpty() ? 0 : samplesMs.getLast());
    return frozenWindowCount * Math.max(latestMs, estimateServiceTimeMs()) < MAX_FROZEN_WORK_MS;
  }

  /** Returns how many of the oldest of {@code backlogWindowCount} waiting windows to skip. */
  long countWindowsToSkip(long backlogWindowCount) {
    long serviceTimeMs = estimateServiceTimeMs();
    return backlogWindowCount < MIN_BACKLOG_WINDOW_COUNT
            || canPostponeFirstSkip(backlogWindowCount, serviceTimeMs)
            || (backlogWindowCount + EVIDENCE_WINDOW_COUNT) * serviceTimeMs
                <= (backlogAgeMs < WARM_UP_MS ? 2 : 1) * DEADLINE_MS
        ? 0
        : backlogWindowCount - Math.max(1, RETAINED_WORK_MS / serviceTimeMs);
  }

  /**
   * A cluster that has become slower than real time may recover at any moment, so it continues in
   * order while a skip after the next window would still name a fault in time.
   */
  private boolean canPostponeFirstSkip(long backlogWindowCount, long serviceTimeMs) {
    if (loggedServiceTimeMs != 0 || serviceTimeMs <= Windows.LENGTH_MS) {
      return false;
    }
    long nextAgeMs = (backlogWindowCount - 1) * Windows.LENGTH_MS + serviceTimeMs;
    return nextAgeMs
        <= Math.min(DEADLINE_MS, NAMING_DEADLINE_MS - EVIDENCE_WINDOW_COUNT * serviceTimeMs);
  }

  /**
   * Returns whether a run's next window would be published after the deadline, as after a failure
   * or at far more than three times the capacity.
   */
  boolean isRunOverdue(long backlogWindowCount) {
    return backlogWindowCount * Windows.LENGTH_MS + estimateServiceTimeMs() > DEADLINE_MS;
  }

  /** Lets one sample confirm the measurement of the skip that started the present run. */
  void setLoggedServiceTimeMs(long serviceTimeMs) {
    loggedServiceTimeMs = serviceTimeMs;
  }

  /**
   * Returns the mean of the samples without the longest, which may be a pause, or that of the
   * latest samples if the cluster has become faster; 0 if unknown.
   */
  long estimateServiceTimeMs() {
    return samplesMs.size() < MIN_SAMPLE_COUNT || measuredMs < MIN_MEASURED_MS
        ? Math.min(loggedServiceTimeMs, samplesMs.isEmpty() ? 0 : Collections.min(samplesMs))
        : Math.min(
            (measuredMs - Collections.max(samplesMs)) / (samplesMs.size() - 1),
            computeLatestMeanMs());
  }

  /** Returns the mean of the fewest latest samples that suffice for a decision. */
  private long computeLatestMeanMs() {
    long sumMs = 0;
    int sampleCount = 0;
    for (long sampleMs : samplesMs.reversed()) {
      sumMs += sampleMs;
      if (++sampleCount >= MIN_SAMPLE_COUNT && sumMs >= MIN_MEASURED_MS) {
        break;
      }
    }
    return sumMs / sampleCount;
  }
}
