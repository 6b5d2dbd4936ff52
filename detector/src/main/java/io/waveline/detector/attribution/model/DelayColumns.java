package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.GroupKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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
      float remoteFactor) {}

  private final Map<Ceiling, float[][]> transferColumns = new ConcurrentHashMap<>();
  private final Map<Double, float[]> dataRoundsByFirstPackets = new ConcurrentHashMap<>();
  private final DurationColumns columns;
  private final float[] octets;
  private final float[] packets;
  private final float[] newMask;
  private final byte[] distanceClasses;

  /** By flow: the bit 0 is set for a new connection, and the bit 1 for a reused one. */
  private final byte[] connectionClasses;

  DelayColumns(DurationColumns columns) {
    this.columns = columns;
    octets = columns.allocateVector();
    packets = columns.allocateVector();
    newMask = columns.allocateVector();
    distanceClasses = new byte[columns.flows.length];
    connectionClasses = new byte[columns.flows.length];
    for (int index = 0; index < columns.flows.length; index++) {
      LinkFlow flow = columns.flows[index];
      int newBit = flow.hasTrait(LinkFlow.NEW_CONNECTION) ? 1 : 0;
      octets[index] = flow.dataOctets();
      packets[index] = flow.dataPackets();
      newMask[index] = newBit;
      distanceClasses[index] = (byte) Math.min(3, GroupKey.getDistanceClass(flow.groupKey()));
      connectionClasses[index] =
          (byte) (newBit | (flow.hasTrait(LinkFlow.REUSED_CONNECTION) ? 2 : 0));
    }
  }

  /**
   * Returns the durations under the delay of {@code impairment}. A record spans the rounds of slow
   * start, and those of the handshake, the request and the close. Without TCP flags it may have the
   * few rounds of a reused connection or the many of a new one.
   */
  float[][] createDelayed(Impairment impairment) {
    float delayMs = (float) impairment.getValue(DELAY_MS);
    float newRounds = (float) impairment.getValue(Parameter.HANDSHAKE_ROUNDS);
    float reusedRounds = (float) impairment.getValue(Parameter.REQUEST_ROUNDS);
    float fewNewRounds = newRounds == 0 ? 1.5f : newRounds;
    float manyNewRounds = newRounds == 0 ? 2.5f : newRounds;
    float manyReusedRounds = newRounds == 0 ? Math.max(1, reusedRounds) : reusedRounds;
    float[] fewRoundsByClass = {reusedRounds, fewNewRounds, reusedRounds, fewNewRounds};
    float[] manyRoundsByClass = {manyNewRounds, manyNewRounds, manyReusedRounds, manyReusedRounds};
    float reusedShare = (float) impairment.getValue(Parameter.REUSED_SHARE);
    float[] slowStartRounds = getDataRounds(0);
    float[] dataRounds = getDataRounds(impairment.getValue(Parameter.FIRST_ROUND_PACKETS));
    float[] fewMs = columns.allocateVector();
    float[] manyMs = columns.allocateVector();
    float[] fewWeights = columns.allocateVector();
    float[] manyWeights = columns.allocateVector();
    for (int flow = 0; flow < fewMs.length; flow++) {
      float fewRounds = fewRoundsByClass[connectionClasses[flow]];
      float manyRounds = manyRoundsByClass[connectionClasses[flow]];
      fewMs[flow] = (dataRounds[flow] + fewRounds) * delayMs;
      manyMs[flow] = (dataRounds[flow] + manyRounds) * delayMs;
      fewWeights[flow] =
          manyRounds == fewRounds ? 1 : slowStartRounds[flow] == 0 ? reusedShare : 0.5f;
      manyWeights[flow] = 1 - fewWeights[flow];
    }
    float[][] column = columns.allocateColumn();
    columns.addSumShares(fewMs, getDelaySpread(impairment), fewWeights, column);
    columns.addSumShares(manyMs, getDelaySpread(impairment), manyWeights, column);
    applyFactor((float) impairment.getValue(Parameter.FACTOR), column);
    return column;
  }

  /**
   * Beside a delay, {@code factor} applies only to the part of a healthy duration beyond one
   * timestamp tick, since the delay stands for the rest.
   */
  private void applyFactor(float factor, float[][] column) {
    for (int point = 0; factor != 1 && point < column.length; point++) {
      for (int flow = 0; flow < columns.flows.length; flow++) {
        float healthyMs =
            columns.pointsMs[point][flow] / factor + columns.flows[flow].resolutionMs();
        column[point][flow] =
            Math.min(column[point][flow], columns.durations[flow].getShareWithin(healthyMs));
      }
    }
  }

  private float[] getDataRounds(double firstPackets) {
    return dataRoundsByFirstPackets.computeIfAbsent(
        firstPackets,
        _ ->
            columns.createVector(
                flow ->
                    firstPackets == 0
                        ? countSlowStartRounds(packets[flow])
                        : FastLog.log(1 + (packets[flow] - 1) / firstPackets) / LOG_2));
  }

  /**
   * Returns the times that the flows take at a ceiling of {@code msPerMegabyte}, after the round
   * trips in which the delay of {@code impairment} lets them reach it. A flow that fits one window
   * never does.
   */
  float[][] getTransfers(Impairment impairment, double msPerMegabyte) {
    return transferColumns.computeIfAbsent(
        new Ceiling(
            (float) (1e-6 * msPerMegabyte),
            getCeilingSpread(impairment),
            (float) impairment.getValue(DELAY_MS),
            getDelaySpread(impairment),
            (float) impairment.getValue(Parameter.HANDSHAKE_ROUNDS),
            (float) impairment.getValue(Parameter.RACK_ROUND_TRIP),
            (float) impairment.getValue(Parameter.REMOTE_ROUND_TRIP)),
        this::createTransfers);
  }

  private float[][] createTransfers(Ceiling ceiling) {
    float[] transfersMs = computeTransferTimes(ceiling);
    float[] rampsMs = ceiling.delayMs > 0 ? computeRampTimes(ceiling, transfersMs) : null;
    float[][] column = columns.allocateColumn();
    float[] mediansMs = column[column.length - 1];
    for (int flow = 0; flow < mediansMs.length; flow++) {
      mediansMs[flow] = Math.max(0, transfersMs[flow] - ceiling.delayMs);
    }
    for (int point = 0; point < column.length; point++) {
      ceiling.spread.computeShares(
          rampsMs != null ? columns.computeExcessTimes(point, rampsMs) : columns.excessMs[point],
          mediansMs,
          column[point]);
      for (int flow : columns.packetSampledFlows) {
        column[point][flow] =
            columns
                .getSpan(flow)
                .getTransferShare(
                    columns.pointsMs[point][flow],
                    transfersMs[flow],
                    ceiling.spread.getLogVariance());
      }
    }
    return column;
  }

  private float[] computeTransferTimes(Ceiling ceiling) {
    float[] transfersMs = columns.allocateVector();
    float[] msPerOctetByDistance = {
      ceiling.msPerOctet * ceiling.rackFactor,
      ceiling.msPerOctet * ((1 + ceiling.rackFactor) / 2),
      ceiling.msPerOctet,
      ceiling.msPerOctet * ceiling.remoteFactor
    };
    for (int flow = 0; flow < transfersMs.length; flow++) {
      transfersMs[flow] = msPerOctetByDistance[distanceClasses[flow] & 3] * octets[flow];
    }
    return transfersMs;
  }

  /** Returns the time of the handshake, and of slow start up to the window of the ceiling. */
  private float[] computeRampTimes(Ceiling ceiling, float[] transfersMs) {
    float[] rampsMs = columns.allocateVector();
    float delayMs = ceiling.delayMs;
    float handshakeRounds = ceiling.handshakeRounds;
    float lowShare = ceiling.delaySpread.getLowShare();
    for (int flow = 0; flow < rampsMs.length; flow++) {
      rampsMs[flow] = computeWindowGrowth(packets[flow] * delayMs / transfersMs[flow]);
    }
    for (int flow = 0; flow < rampsMs.length; flow++) {
      rampsMs[flow] = Math.getExponent(rampsMs[flow]);
    }
    for (int flow = 0; flow < rampsMs.length; flow++) {
      rampsMs[flow] = (rampsMs[flow] + newMask[flow] * handshakeRounds) * delayMs * lowShare;
    }
    return rampsMs;
  }

  static int countSlowStartRounds(float packetCount) {
    return Math.getExponent(computeWindowGrowth(packetCount));
  }

  private static float computeWindowGrowth(float packetCount) {
    return 1 + Math.max(0, packetCount - 1) / INITIAL_WINDOW_PACKETS;
  }

  private static Spread getCeilingSpread(Impairment impairment) {
    if (impairment.getValue(Parameter.VARYING_CEILING) > 0) {
      return Spread.WIDE;
    }
    return impairment.getValue(Parameter.EXACT_CEILING) > 0 ? Spread.NARROW : Spread.MEDIUM;
  }

  private static Spread getDelaySpread(Impairment impairment) {
    if (impairment.getValue(Parameter.VARYING_DELAY) > 0) {
      return Spread.WIDE;
    }
    if (impairment.getValue(Parameter.EXACT_DELAY) > 0) {
      return Spread.EXACT;
    }
    return impairment.getValue(Parameter.HANDSHAKE_ROUNDS) == 0 ? Spread.MEDIUM : Spread.NARROW;
  }
}
