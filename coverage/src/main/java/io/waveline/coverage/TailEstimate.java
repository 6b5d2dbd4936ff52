package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import java.util.List;

/**
 * The records that one exporter emitted after its last delivered message, which no sequence gap
 * shows yet.
 *
 * <p>Null model: the exporter works, and in each second either sends nothing or loses every
 * datagram independently. Alternatives: it was already silent, or fell silent at the start of one
 * of those seconds. The hazard of falling silent in each second is fitted over all exporters by
 * expectation maximization, because a collector failure silences many at once.
 */
final class TailEstimate {
  private static final double PRIOR_HAZARD = 2e-4;

  /** Weight of {@link #PRIOR_HAZARD}, in exporters. */
  private static final double PRIOR_EXPORTER_COUNT = 100;

  private static final int ITERATION_COUNT = 12;
  private static final double MIN_IDLE_PROBABILITY = 0.002;

  /** The arrays of the usual source, which has sent in the last second. */
  private static final double[] NO_SECONDS = {};

  private final int tailSecond;
  private final double priorSilence;

  /** Records expected in the rest of the last active second, if the exporter fell silent in it. */
  private final double partialSecondRecords;

  private final double trailingLossRecords;

  private double[] noArrivalProbability = NO_SECONDS;
  private double[] expectedRecords = NO_SECONDS;
  private double[] expectedLostRecords = NO_SECONDS;

  /** Posterior probability of falling silent at the start of each second. */
  private double[] onsetProbability = NO_SECONDS;

  private double earlierSilence;

  TailEstimate(
      ActivityModel model, ExporterObservation observation, long windowSecond, FabricTrend trend) {
    tailSecond = observation.getTailSecond();
    priorSilence = tailSecond == 0 ? model.silenceProbability : 0;
    double volume = observation.expectedVolume;
    // CounterLoss covers the random loss after the last messages of separate counters.
    boolean countsRandomLoss = observation.counterRecords == 0;
    double lossRate = countsRandomLoss ? observation.lossRate : 0;
    double messageRate = Math.max(1, model.messagesPerActiveSecond);
    double secondRemainder = tailSecond == 0 ? 0 : 1 - 1 / messageRate;
    partialSecondRecords =
        switch (tailSecond) {
          case 0 -> 0;
          case WINDOW_SECONDS -> observation.lastSecondShortfall;
          default -> model.estimateShortfall(observation, tailSecond - 1);
        };
    trailingLossRecords =
        observation.isTruncated && !model.hasRecurringDips()
            ? observation.lastSecondShortfall
            : Math.max(
                observation.hasLongGap ? observation.lastSecondShortfall : 0,
                Math.min(
                    volume * secondRemainder / 2,
                    secondRemainder * lossRate / (1 - lossRate) * volume / messageRate));
    if (tailSecond == WINDOW_SECONDS) {
      return;
    }
    noArrivalProbability = new double[WINDOW_SECONDS];
    expectedRecords = new double[WINDOW_SECONDS];
    expectedLostRecords = new double[WINDOW_SECONDS];
    onsetProbability = new double[WINDOW_SECONDS];
    double allLost = StrictMath.pow(observation.lossRate, messageRate);
    // When messages become rarer, an exporter that was always active may not be any more.
    double minIdle =
        trend.messageChange() < 0.7 ? StrictMath.exp(-messageRate * trend.messageChange()) : 0;
    for (int second = tailSecond; second < WINDOW_SECONDS; second++) {
      double idle =
          Math.max(
              model.getIdleProbability(windowSecond + second, trend),
              Math.max(minIdle, MIN_IDLE_PROBABILITY));
      noArrivalProbability[second] = idle + (1 - idle) * allLost;
      expectedRecords[second] =
          observation.getExpectedVolume(second) * model.getActivity(windowSecond + second);
      expectedLostRecords[second] =
          countsRandomLoss ? expectedRecords[second] * allLost / noArrivalProbability[second] : 0;
    }
  }

  /** Fits the hazards and computes the posterior of every estimate, in list order. */
  static void fitAll(List<TailEstimate> estimates) {
    List<TailEstimate> withTail =
        estimates.stream().filter(estimate -> estimate.tailSecond < WINDOW_SECONDS).toList();
    double exposure = PRIOR_EXPORTER_COUNT;
    for (TailEstimate estimate : estimates) {
      exposure += 1 - estimate.priorSilence;
    }
    double[] onsetCounts = new double[WINDOW_SECONDS];
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      double[] hazards = new double[WINDOW_SECONDS];
      double remainingExposure = exposure;
      for (int second = 0; second < WINDOW_SECONDS; second++) {
        hazards[second] =
            (onsetCounts[second] + PRIOR_HAZARD * PRIOR_EXPORTER_COUNT) / remainingExposure;
        remainingExposure -= onsetCounts[second];
        onsetCounts[second] = 0;
      }
      for (TailEstimate estimate : withTail) {
        estimate.updatePosterior(hazards, onsetCounts);
      }
    }
  }

  private void updatePosterior(double[] hazards, double[] onsetCounts) {
    double working = 1 - priorSilence;
    double total = priorSilence;
    for (int second = tailSecond; second < WINDOW_SECONDS; second++) {
      onsetProbability[second] = working * hazards[second];
      total += onsetProbability[second];
      working *= (1 - hazards[second]) * noArrivalProbability[second];
    }
    total += working;
    earlierSilence = priorSilence / total;
    for (int second = tailSecond; second < WINDOW_SECONDS; second++) {
      onsetProbability[second] /= total;
      onsetCounts[second] += onsetProbability[second];
    }
  }

  /** Returns the probability that the exporter is silent at the window's end. */
  double getSilenceProbability() {
    double probability = earlierSilence;
    for (double onset : onsetProbability) {
      probability += onset;
    }
    return Math.min(1, probability);
  }

  /** Returns the records after the last message, given that the exporter fell silent there. */
  double getUnseenRecords() {
    return Math.max(0, partialSecondRecords + getExpectedRecords());
  }

  /** Returns the records expected in the seconds after that of the last message. */
  double getExpectedRecords() {
    double records = 0;
    for (double expected : expectedRecords) {
      records += expected;
    }
    return records;
  }

  double getMissingRecords() {
    double immediateOnset = tailSecond < WINDOW_SECONDS ? onsetProbability[tailSecond] : 0;
    double missing =
        immediateOnset * partialSecondRecords + (1 - immediateOnset) * trailingLossRecords;
    double silence = earlierSilence;
    for (int second = tailSecond; second < WINDOW_SECONDS; second++) {
      silence += onsetProbability[second];
      missing += silence * expectedRecords[second] + (1 - silence) * expectedLostRecords[second];
    }
    return missing;
  }
}
