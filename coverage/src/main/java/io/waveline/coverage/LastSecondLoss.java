package io.waveline.coverage;

import io.waveline.coverage.PeerGroup.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the sources that were cut off within the window's last second, which leaves neither a gap
 * nor a silent second.
 *
 * <p>Null model: a source's last second has the volume of its earlier ones, or more if that of its
 * peers rises. A shortfall is loss if it is significant by itself, or if the sum over the peers is.
 * A surge that ends at the volume before it is no loss. Nor is a second that ends with a partly
 * filled message, or has all ticks of its timer. Other traffic that falls as abruptly delivers the
 * same messages as a cut, and is taken for one. For a source that has just lost a burst of
 * messages, any shortfall is loss.
 */
final class LastSecondLoss {
  private static final int LAST_SECOND = ActivityModel.WINDOW_SECONDS - 1;

  /** The share of a second whose loss makes a window incomplete. */
  private static final double MIN_WIDESPREAD_SHARE =
      ActivityModel.WINDOW_SECONDS * (1 - WindowCoverage.MIN_COMPLETE_COVERAGE);

  /** A shortfall that decides the window's status needs less evidence than that of one source. */
  private static final double MIN_WIDESPREAD_SCORE = 3;

  private record Shortfall(double expected, double records, double variance) {
    double getDispersion() {
      return variance / HiddenLoss.computeMinVariance(expected);
    }

    /** Four seconds estimate a variance poorly, so it is drawn toward that of a typical peer. */
    Shortfall poolDispersion(double typicalDispersion) {
      double ratio = typicalDispersion / getDispersion();
      return new Shortfall(expected, records, variance * Math.max(ratio, (1 + ratio) / 2));
    }

    double getScore() {
      return records / Math.sqrt(variance);
    }
  }

  private LastSecondLoss() {}

  /** Sets {@link ExporterObservation#lastSecondShortfall} and {@code isTruncated}. */
  static void estimateAll(
      List<ActivityModel> models, List<ExporterObservation> observations, VolumeForecast forecast) {
    Map<PeerGroup, List<Peer>> groups = new LinkedHashMap<>();
    for (int index = 0; index < models.size(); index++) {
      ExporterObservation observation = observations.get(index);
      // A source that is silent throughout the last second is evidence of a cut of its peers.
      int activeSeconds =
          observation.activeSeconds | (models.get(index).hasPaused() ? 0 : 1 << LAST_SECOND);
      if (Integer.bitCount(activeSeconds) == ActivityModel.WINDOW_SECONDS
          && observation.messageCount > Integer.bitCount(observation.activeSeconds)
          && observation.hasKnownVolume()) {
        groups
            .computeIfAbsent(forecast.getGroup(observation), _ -> new ArrayList<>())
            .add(new Peer(models.get(index), observation));
      } else if (observation.hasLongGap && observation.mayBeTruncated) {
        observation.lastSecondShortfall = measureBurstShortfall(observation);
      }
    }
    groups.forEach((group, members) -> estimateGroup(members, group.profile));
  }

  /** Compares the last second with the whole seconds after the end of any earlier outage. */
  private static double measureBurstShortfall(ExporterObservation observation) {
    int firstSecond = observation.outageRecords > 0 ? observation.resumeSecond + 1 : 0;
    double level =
        IntStream.range(firstSecond, LAST_SECOND)
            .mapToDouble(observation::getEmittedRecords)
            .average()
            .orElse(0);
    return Math.max(0, level - observation.getEmittedRecords(LAST_SECOND));
  }

  private static void estimateGroup(List<Peer> members, double[] meanProfile) {
    List<double[]> volumes =
        members.stream().map(member -> listVolumes(member.observation())).toList();
    // The mean of the last second lacks the lost records.
    double[] profile = meanProfile.clone();
    profile[LAST_SECOND] =
        HiddenLoss.findMedian(
            volumes.stream()
                .mapToDouble(own -> own[LAST_SECOND] / estimateLevel(own, meanProfile)));
    double[] total = new double[ActivityModel.WINDOW_SECONDS];
    List<Shortfall> shortfalls = new ArrayList<>();
    for (double[] own : volumes) {
      Arrays.setAll(total, second -> total[second] + own[second]);
      Shortfall flat = computeShortfall(own, VolumeForecast.FLAT_PROFILE);
      Shortfall relative = computeShortfall(own, profile);
      shortfalls.add(relative.expected > flat.expected ? relative : flat);
    }
    double dispersion =
        HiddenLoss.findMedian(shortfalls.stream().mapToDouble(Shortfall::getDispersion));
    shortfalls.replaceAll(shortfall -> shortfall.poolDispersion(dispersion));
    double median = HiddenLoss.findMedian(shortfalls.stream().mapToDouble(Shortfall::getScore));
    double minScore =
        HiddenLoss.computeMinScore(
            shortfalls.stream().mapToDouble(shortfall -> Math.abs(shortfall.getScore() - median)));
    double[] delivered = new double[ActivityModel.WINDOW_SECONDS];
    double variance = 0;
    double baseVolume = 0;
    for (int index = 0; index < members.size(); index++) {
      variance += shortfalls.get(index).variance;
      baseVolume += members.get(index).model().baseVolume;
      long[] own = members.get(index).observation().recordsBySecond;
      Arrays.setAll(delivered, second -> delivered[second] + (double) own[second]);
    }
    // Loss that begins in the last second leaves gaps too, which are part of the evidence.
    boolean isWidespread =
        (hasSignificantShortfall(total, variance) || hasSignificantShortfall(delivered, variance))
            && !isEndOfSurge(total, baseVolume);
    for (int index = 0; index < members.size(); index++) {
      Peer member = members.get(index);
      if (!member.observation().isActive(LAST_SECOND)) {
        // TailEstimate has its records.
        continue;
      }
      member.observation().lastSecondShortfall = shortfalls.get(index).records;
      member.observation().isTruncated =
          member.observation().mayBeTruncated
              && (isWidespread
                  || (shortfalls.get(index).getScore() > minScore
                      && !isEndOfSurge(volumes.get(index), member.model().baseVolume)));
      if (!isEndOfSurge(total, baseVolume)
          && !isEndOfSurge(volumes.get(index), member.model().baseVolume)) {
        addAbsentMessages(member.observation());
      }
    }
  }

  /** The number and the times of the messages show a cut that the noise of the volume hides. */
  private static void addAbsentMessages(ExporterObservation observation) {
    double records = observation.absentMessageRecords - observation.gapRecords[LAST_SECOND];
    if (records > (observation.isTruncated ? observation.lastSecondShortfall : 0)
        && observation.absentMessageRecords > 0) {
      observation.lastSecondShortfall = records;
      observation.isTruncated = true;
    }
  }

  private static boolean hasSignificantShortfall(double[] volumes, double minVariance) {
    Shortfall sum = computeShortfall(volumes, VolumeForecast.FLAT_PROFILE);
    // Unlike the traffic's own variance, that of counting is known, so it needs the full score.
    double countingVariance = sum.expected * (1 + 1.0 / LAST_SECOND);
    return sum.records > MIN_WIDESPREAD_SHARE * sum.expected
        && sum.records > HiddenLoss.MIN_STANDARD_SCORE * Math.sqrt(countingVariance)
        && sum.records > MIN_WIDESPREAD_SCORE * Math.sqrt(Math.max(sum.variance, minVariance));
  }

  private static boolean isEndOfSurge(double[] volumes, double baseVolume) {
    double tolerance =
        HiddenLoss.MIN_STANDARD_SCORE * Math.sqrt(HiddenLoss.computeMinVariance(baseVolume));
    return estimateLevel(volumes, VolumeForecast.FLAT_PROFILE)
            > ActivityModel.SURGE_FACTOR * baseVolume
        && Math.abs(volumes[LAST_SECOND] - baseVolume) < tolerance;
  }

  /** Records that a gap places in the last second are already counted as missing. */
  private static double[] listVolumes(ExporterObservation observation) {
    double[] volumes = new double[ActivityModel.WINDOW_SECONDS];
    Arrays.setAll(volumes, observation::getEmittedRecords);
    return volumes;
  }

  private static Shortfall computeShortfall(double[] volumes, double[] profile) {
    double level = estimateLevel(volumes, profile);
    double squareSum = 0;
    for (int second = 0; second < LAST_SECOND; second++) {
      double deviation = (volumes[second] / profile[second] - level) * profile[LAST_SECOND];
      squareSum += deviation * deviation;
    }
    double expected = Math.max(1, level * profile[LAST_SECOND]);
    return new Shortfall(
        expected,
        expected - volumes[LAST_SECOND],
        Math.max(HiddenLoss.computeMinVariance(expected), squareSum / (LAST_SECOND - 1)));
  }

  /** Returns the mean volume before the last second, in units of {@code profile}. */
  private static double estimateLevel(double[] volumes, double[] profile) {
    double volume = 0;
    double weight = 0;
    for (int second = 0; second < LAST_SECOND; second++) {
      volume += volumes[second];
      weight += profile[second];
    }
    return Math.max(1, volume) / weight;
  }
}
