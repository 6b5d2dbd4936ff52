package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.GroupKey;
import java.util.HashMap;
import java.util.Map;

/** The {@link DurationColumns} of a delay in each round trip, and of a ceiling beside it. */
final class DelayColumns {
  /** TCP's initial window (RFC 6928). */
  private static final float INITIAL_WINDOW_PACKETS = 10;

  private static final double LOG_2 = FastLog.log(2);

  private record Ceiling(
      float msPerOctet,
      Spread spread,
      float delayMs,
      Spread delaySpread,
      float handshakeRounds,
      float rackFactor,
      float remoteFactor) {
    float getMsPerOctet(LinkFlow flow) {
      return msPerOctet
          * switch (GroupKey.getDistanceClass(flow.groupKey())) {
            case 0 -> rackFactor;
            case 1 -> (1 + rackFactor) / 2;
            case 2 -> 1;
            default -> remoteFactor;
          };
    }
  }

  private final Map<Ceiling, float[]> transferColumns = new HashMap<>();

  private final DurationColumns columns;

  DelayColumns(DurationColumns columns) {
    this.columns = columns;
  }

  void clearCache() {
    transferColumns.clear();
  }

  /**
   * Returns the durations under the delay of {@code harm}. Its factor applies only to the part of a
   * healthy duration beyond one timestamp tick, since the delay stands for the rest.
   */
  float[] createDelayed(Impairment harm) {
    float factor = (float) harm.getValue(Parameter.FACTOR);
    return columns.createColumn(
        (flow, durationMs) -> {
          float share = getDelayedShare(flow, durationMs, harm);
          float healthyMs = durationMs / factor + columns.flows[flow].resolutionMs();
          return factor == 1
              ? share
              : Math.min(share, columns.durations[flow].getShareWithin(healthyMs));
        });
  }

  /**
   * Returns the times that the flows take at a ceiling of {@code msPerMegabyte}, after the round
   * trips in which the delay of {@code harm} lets them reach it. A flow that fits one window never
   * does.
   */
  float[] getTransfers(Impairment harm, double msPerMegabyte) {
    return transferColumns.computeIfAbsent(
        new Ceiling(
            (float) (1e-6 * msPerMegabyte),
            getCeilingSpread(harm),
            (float) harm.getValue(DELAY_MS),
            getDelaySpread(harm),
            (float) harm.getValue(Parameter.HANDSHAKE_ROUNDS),
            (float) harm.getValue(Parameter.RACK_ROUND_TRIP),
            (float) harm.getValue(Parameter.REMOTE_ROUND_TRIP)),
        this::createTransfers);
  }

  private float[] createTransfers(Ceiling ceiling) {
    return columns.createColumn(
        (index, durationMs) -> {
          LinkFlow flow = columns.flows[index];
          float transferMs = ceiling.getMsPerOctet(flow) * flow.dataOctets();
          SampledSpan span = columns.durations[index].span;
          if (span != null) {
            return span.getTransferShare(durationMs, transferMs, ceiling.spread.getLogVariance());
          }
          if (transferMs <= ceiling.delayMs) {
            return 1;
          }
          float windowPackets = flow.dataPackets() * ceiling.delayMs / transferMs;
          float rounds =
              countSlowStartRounds(windowPackets)
                  + (flow.hasTrait(LinkFlow.NEW_CONNECTION) ? ceiling.handshakeRounds : 0);
          return ceiling.spread.getShareWithin(
              columns.subtractHealthyTime(
                  index, durationMs - rounds * ceiling.delayMs * ceiling.delaySpread.getLowShare()),
              transferMs - ceiling.delayMs);
        });
  }

  /**
   * A record spans the rounds of slow start, and those of the handshake, the request and the close.
   */
  private float getDelayedShare(int flow, float durationMs, Impairment harm) {
    float delayMs = (float) harm.getValue(DELAY_MS);
    boolean isNew = columns.flows[flow].hasTrait(LinkFlow.NEW_CONNECTION);
    boolean isReused = columns.flows[flow].hasTrait(LinkFlow.REUSED_CONNECTION);
    float newRounds = (float) harm.getValue(Parameter.HANDSHAKE_ROUNDS);
    float reusedRounds = (float) harm.getValue(Parameter.REQUEST_ROUNDS);
    float fewRounds = isNew ? newRounds : reusedRounds;
    float manyRounds = isReused ? reusedRounds : newRounds;
    if (newRounds == 0) {
      fewRounds = isNew ? 1.5f : reusedRounds;
      manyRounds = isReused ? Math.max(1, reusedRounds) : 2.5f;
    }
    Spread spread = getDelaySpread(harm);
    int slowStartRounds = countSlowStartRounds(columns.flows[flow].dataPackets());
    double firstPackets = harm.getValue(Parameter.FIRST_ROUND_PACKETS);
    float dataRounds =
        firstPackets == 0
            ? slowStartRounds
            : (float)
                (FastLog.log(1 + (columns.flows[flow].dataPackets() - 1) / firstPackets) / LOG_2);
    float share = columns.getSumShare(flow, durationMs, (dataRounds + fewRounds) * delayMs, spread);
    if (manyRounds == fewRounds) {
      return share;
    }
    float reusedShare = slowStartRounds == 0 ? (float) harm.getValue(Parameter.REUSED_SHARE) : 0.5f;
    return reusedShare * share
        + (1 - reusedShare)
            * columns.getSumShare(flow, durationMs, (dataRounds + manyRounds) * delayMs, spread);
  }

  static int countSlowStartRounds(float packetCount) {
    return Math.getExponent(1 + Math.max(0, packetCount - 1) / INITIAL_WINDOW_PACKETS);
  }

  private static Spread getCeilingSpread(Impairment harm) {
    if (harm.getValue(Parameter.VARYING_CEILING) > 0) {
      return Spread.WIDE;
    }
    return harm.getValue(Parameter.EXACT_CEILING) > 0 ? Spread.NARROW : Spread.MEDIUM;
  }

  private static Spread getDelaySpread(Impairment harm) {
    if (harm.getValue(Parameter.VARYING_DELAY) > 0) {
      return Spread.WIDE;
    }
    if (harm.getValue(Parameter.EXACT_DELAY) > 0) {
      return Spread.EXACT;
    }
    return harm.getValue(Parameter.HANDSHAKE_ROUNDS) == 0 ? Spread.MEDIUM : Spread.NARROW;
  }
}
