package io.waveline.evaluation;

import io.waveline.simulator.PlacedEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps, for one baseline variant, what it would have named at every threshold. */
public final class SweepRecorder {
  public static final int STEP_COUNT = 160;

  private static final double STEPS_PER_OCTAVE = 4;
  private static final double MIN_THRESHOLD = 0x1p-20;

  private final List<PlacedEvent> faults;
  private final GroundTruth truth;
  private final int[] faultSteps;
  private final int[] falseSteps;

  SweepRecorder(List<PlacedEvent> faults, GroundTruth truth, int linkCount) {
    this.faults = faults;
    this.truth = truth;
    faultSteps = new int[faults.size()];
    falseSteps = new int[linkCount];
  }

  /** Returns the highest step whose threshold {@code score} reaches; step 0 is no alarm. */
  static int getStep(double score) {
    return score < MIN_THRESHOLD
        ? 0
        : Math.min(
            STEP_COUNT - 1,
            1 + (int) (STEPS_PER_OCTAVE * Math.log(score / MIN_THRESHOLD) / Math.log(2)));
  }

  public static double getThreshold(int step) {
    return MIN_THRESHOLD * Math.pow(2, (step - 1) / STEPS_PER_OCTAVE);
  }

  /** A link counts as one false alarm in a run, however many epochs blame it. */
  void addEpoch(double[] scores, long endMs) {
    for (int link = 0; link < scores.length; link++) {
      int step = getStep(scores[link]);
      if (step > falseSteps[link] && truth.isFalseAlarm(link, endMs)) {
        falseSteps[link] = step;
      }
    }
    for (int index = 0; index < faults.size(); index++) {
      if (truth.isInTime(faults.get(index), endMs)) {
        faultSteps[index] = Math.max(faultSteps[index], getStep(scores[faults.get(index).link()]));
      }
    }
  }

  RunResult.Sweep createSweep() {
    Map<Integer, Integer> counts = new TreeMap<>();
    Arrays.stream(falseSteps)
        .filter(step -> step > 0)
        .forEach(step -> counts.merge(step, 1, Integer::sum));
    return new RunResult.Sweep(faultSteps, counts);
  }
}
