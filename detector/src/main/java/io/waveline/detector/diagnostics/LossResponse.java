package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.LevelSteps;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.scoring.ThresholdTable;
import io.waveline.window.verdict.DetectableLosses;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The outliers that each rate of loss would add to the fabric's present records. A sample of the
 * peer groups' records is slowed as TCP would slow it, and is ranked by the groups' thresholds:
 *
 * <ul>
 *   <li>A lost handshake packet adds 1 s (RFC 6298).
 *   <li>A loss that no later packet reveals adds Linux's least retransmission timeout.
 *   <li>The window falls to about 1.22 over the square root of the loss (Mathis et al.).
 * </ul>
 */
public final class LossResponse {
  private static final int SAMPLE_SIZE = 2048;
  private static final double HANDSHAKE_TIMEOUT_S = 1;
  private static final double RETRANSMISSION_TIMEOUT_S = 0.2;
  private static final double SEGMENT_BYTES = 1448;
  private static final double MATHIS_CONSTANT = 1.22;

  /** The round-trip time between regions is estimated from this quantile of the durations. */
  private static final double ROUND_TRIP_QUANTILE = 0.05;

  /** Within a region, a longer duration is the server's time or the resolution of the times. */
  private static final double LOCAL_ROUND_TRIP_S = 100e-6;

  /** A sample's size is known only within this factor, and so is its duration. */
  private static final double SIZE_CLASS_FACTOR = 2;

  /** Attribution cannot tell a lesser slowdown from the variation of hosts. */
  private static final double MIN_SLOWDOWN = 2;

  /**
   * The time between a few sampled packets shows that a flow is slow but hardly why, so attribution
   * needs far more such records.
   */
  private static final double PACKET_SAMPLED_WEIGHT = 0.125;

  // By step and band: the outliers that are added for each record.
  private final double[][] shortRates = new double[DetectableLosses.NO_STEP][Severity.STALLED];
  private final double[][] longRates = new double[DetectableLosses.NO_STEP][Severity.STALLED];

  public LossResponse(PeerModel peers, ThresholdTable thresholds) {
    // A long record is in the group of its size too, with a duration of 4 s or more.
    Map<Boolean, List<PeerModel.Sample>> samplesByLength =
        peers.drawSamples(SAMPLE_SIZE).stream()
            .collect(Collectors.partitioningBy(LossResponse::isLong));
    Map<Integer, Double> roundTripByDistance =
        estimateRoundTripsS(samplesByLength.getOrDefault(false, List.of()));
    samplesByLength.forEach(
        (isLong, samples) -> {
          for (PeerModel.Sample sample : samples) {
            if (GroupKey.isTcp(sample.groupKey())) {
              addSample(
                  sample,
                  thresholds.findEntry(sample.groupKey()),
                  roundTripByDistance.getOrDefault(
                      GroupKey.getDistanceClass(sample.groupKey()), LOCAL_ROUND_TRIP_S),
                  (isPacketSampled(sample) ? PACKET_SAMPLED_WEIGHT : 1) / samples.size(),
                  isLong ? longRates : shortRates);
            }
          }
        });
  }

  LossResponse(BinaryReader reader) {
    for (int step = 0; step < shortRates.length; step++) {
      Codecs.readDoubles(reader, shortRates[step]);
      Codecs.readDoubles(reader, longRates[step]);
    }
  }

  void writeTo(BinaryWriter writer) {
    for (int step = 0; step < shortRates.length; step++) {
      Codecs.writeDoubles(writer, shortRates[step]);
      Codecs.writeDoubles(writer, longRates[step]);
    }
  }

  /** Returns the outliers in {@code band} that the loss of {@code step} adds to such records. */
  double countOutliers(int step, int band, double shortCount, double longCount) {
    return shortCount * shortRates[step][band] + longCount * longRates[step][band];
  }

  private static void addSample(
      PeerModel.Sample sample,
      LevelSteps levels,
      double roundTripS,
      double weight,
      double[][] rates) {
    double octets = getOctets(sample);
    double durationS = getDurationS(sample);
    boolean hasEnds = !isLong(sample) && !isPacketSampled(sample);
    for (int step = 0; step < rates.length; step++) {
      double loss = DetectableLosses.RATES.get(step);
      double slowedS =
          Math.max(
              durationS, octets / SEGMENT_BYTES * roundTripS * Math.sqrt(loss) / MATHIS_CONSTANT);
      double handshakeShare = hasEnds && !GroupKey.isReusedTcp(sample.groupKey()) ? loss : 0;
      // The last packet is lost, or a packet and its retransmission are.
      double timeoutCount = (hasEnds ? loss : 0) + octets / SEGMENT_BYTES * loss * loss;
      double timeoutShare = (1 - handshakeShare) * timeoutCount / (1 + timeoutCount);
      addOutcome(
          sample,
          levels,
          (slowedS + HANDSHAKE_TIMEOUT_S) / durationS,
          weight * handshakeShare,
          rates[step]);
      addOutcome(
          sample,
          levels,
          (slowedS + Math.max(1, timeoutCount) * RETRANSMISSION_TIMEOUT_S) / durationS,
          weight * timeoutShare,
          rates[step]);
      addOutcome(
          sample,
          levels,
          slowedS / durationS,
          weight * (1 - handshakeShare - timeoutShare),
          rates[step]);
    }
  }

  private static void addOutcome(
      PeerModel.Sample sample,
      LevelSteps levels,
      double slowdown,
      double weight,
      double[] rateByBand) {
    if (slowdown >= MIN_SLOWDOWN) {
      int value = LogThroughput.encode((float) (LogThroughput.decode(sample.value()) / slowdown));
      int level = levels.findLevel(value, value);
      if (level > 0) {
        rateByBand[Severity.getBand(level)] += weight;
      }
    }
  }

  /**
   * Returns the round-trip times by distance class. An overestimate would understate the detectable
   * loss, so only the time by which remote flows exceed those within a region counts.
   */
  private static Map<Integer, Double> estimateRoundTripsS(List<PeerModel.Sample> samples) {
    Map<Integer, Double> durationByDistance =
        samples.stream()
            .filter(sample -> !isPacketSampled(sample) && !isCoarse(sample))
            .collect(
                Collectors.groupingBy(
                    sample -> GroupKey.getDistanceClass(sample.groupKey()),
                    TreeMap::new,
                    Collectors.collectingAndThen(
                        Collectors.toList(), LossResponse::findShortDurationS)));
    double localS =
        durationByDistance.entrySet().stream()
            .filter(entry -> entry.getKey() <= GroupKey.MAX_LOCAL_DISTANCE_CLASS)
            .mapToDouble(Map.Entry::getValue)
            .max()
            .orElse(0);
    durationByDistance.replaceAll(
        (_, durationS) ->
            Math.max(
                Math.min(durationS, LOCAL_ROUND_TRIP_S), durationS - SIZE_CLASS_FACTOR * localS));
    return durationByDistance;
  }

  private static double findShortDurationS(List<PeerModel.Sample> samples) {
    return samples.stream()
        .mapToDouble(LossResponse::getDurationS)
        .sorted()
        .toArray()[(int) (ROUND_TRIP_QUANTILE * samples.size())];
  }

  private static boolean isLong(PeerModel.Sample sample) {
    return GroupKey.getSizeClass(sample.groupKey()) == GroupKey.LONG_RECORD_CLASS;
  }

  private static boolean isPacketSampled(PeerModel.Sample sample) {
    return (sample.groupKey() & GroupKey.PACKET_SAMPLED) != 0;
  }

  private static boolean isCoarse(PeerModel.Sample sample) {
    return (sample.groupKey() & GroupKey.COARSE_TIMES) != 0;
  }

  /** A long record is taken to be a slice of the required active timeout, 10 s. */
  private static double getOctets(PeerModel.Sample sample) {
    return isLong(sample)
        ? 10.0 * LogThroughput.decode(sample.value())
        : Math.scalb(Math.sqrt(2), GroupKey.getSizeClass(sample.groupKey()));
  }

  private static double getDurationS(PeerModel.Sample sample) {
    return getOctets(sample) / LogThroughput.decode(sample.value());
  }
}
