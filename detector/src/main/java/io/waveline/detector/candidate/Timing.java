package io.waveline.detector.candidate;

import io.waveline.common.Windows;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** Estimates when a link was impaired from the times of the slow flows that it explains. */
final class Timing {
  static final long SLOT_MS = 500;

  private static final int MAX_SLOT_COUNT = 24;
  private static final double MIN_RESPONSIBILITY = 0.1;

  /**
   * A slot is impaired if its flows have this weight in nats, and this share of the heaviest
   * slot's.
   */
  private static final double MIN_SLOT_WEIGHT = 1;

  private static final double MIN_SLOT_SHARE = 0.15;

  /** The onset is the latest time whose likelihood is within this many nats of the highest. */
  private static final double ONSET_CONFIDENCE = 3;

  private static final double MIN_STEP_SHARE = 0.65;

  private static final int ONSET_STEP_MS = 200;

  private final List<Member> members;
  private final long windowStartMs;

  Timing(WindowEvidence evidence, int pattern, Observation observation) {
    members =
        evidence.members.stream()
            .filter(
                member ->
                    member.responsibility >= MIN_RESPONSIBILITY
                        && Hypotheses.getChannelWeight(pattern, member.channel) > 0)
            .sorted(Comparator.comparingInt(member -> member.flow.record.endOffsetMs()))
            .toList();
    windowStartMs = observation.context().startMs();
  }

  /**
   * Returns whether an episode whose wait was over has most of its recent evidence in this window.
   */
  static boolean hasStepAfterWait(WindowEvidence evidence, long onsetMs, Observation observation) {
    return onsetMs != Episode.NO_TIME
        && observation.context().startMs() - onsetMs >= observation.getSliceLatencyMs(evidence.link)
        && evidence.conditionalEvidence >= MIN_STEP_SHARE * evidence.candidate.getPriority();
  }

  /**
   * Adds the impaired slots, and sets the onset if {@code isSignificant} and it has not been set.
   */
  void addTimes(Episode episode, boolean isSignificant) {
    if (members.isEmpty()) {
      return;
    }
    addSlots(episode);
    if (isSignificant && episode.onsetMs == Episode.NO_TIME) {
      episode.onsetMs = findOnsetMs();
    }
  }

  /**
   * A deep outlier was impaired for nearly all of its life; a mild one is placed at its midpoint.
   */
  private void addSlots(Episode episode) {
    TreeMap<Long, Double> weights = new TreeMap<>();
    for (Member member : members) {
      OutlierFlow record = member.flow.record;
      double margin =
          record.getBand() == Severity.MILD
              ? 0.5
              : record.getBand() == Severity.MEDIUM ? 0.25 : 0.1;
      long endMs = windowStartMs + record.endOffsetMs();
      long lastSlot = (endMs - (long) (margin * record.durationMs())) / SLOT_MS;
      long firstSlot =
          Math.max(
              lastSlot - MAX_SLOT_COUNT,
              (endMs - (long) ((1 - margin) * record.durationMs())) / SLOT_MS);
      for (long slot = Math.max(0, firstSlot); slot <= lastSlot; slot++) {
        weights.merge(
            slot, getWeight(member) / Math.sqrt((double) (lastSlot - firstSlot + 1)), Double::sum);
      }
    }
    double minWeight =
        Math.max(
            MIN_SLOT_WEIGHT,
            weights.isEmpty() ? 0 : MIN_SLOT_SHARE * Collections.max(weights.values()));
    weights.forEach(
        (slot, weight) -> {
          if (weight >= minWeight) {
            episode.impairedSlots.add(slot.longValue());
          }
        });
    while (episode.impairedSlots.size() > MAX_SLOT_COUNT) {
      episode.impairedSlots.remove(episode.impairedSlots.firstLong());
    }
  }

  /**
   * Fits a change point to the flows' end times. The fitted rates are means over the window, so
   * after an onset they are higher by the inverse of the share of the window that is left.
   */
  private long findOnsetMs() {
    int lastEndMs = members.getLast().flow.record.endOffsetMs();
    double maxLikelihood = 0;
    long bestSpanMs = 0;
    for (long spanMs = Windows.LENGTH_MS; spanMs > 0; spanMs -= ONSET_STEP_MS) {
      double likelihood = 0;
      for (Member member : members) {
        if (member.flow.record.endOffsetMs() >= lastEndMs - spanMs) {
          double odds = member.responsibility / Math.max(1e-4, 1 - member.responsibility);
          likelihood += FastLog.log(1 + odds * Windows.LENGTH_MS / spanMs);
        }
      }
      maxLikelihood = Math.max(maxLikelihood, likelihood);
      bestSpanMs = likelihood >= maxLikelihood - ONSET_CONFIDENCE ? spanMs : bestSpanMs;
    }
    return windowStartMs + lastEndMs - bestSpanMs;
  }

  private static double getWeight(Member member) {
    return -FastLog.log(Math.max(1e-4, 1 - member.responsibility));
  }
}
