package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_MS;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** The {@link DurationColumns} of retransmission timeouts, after a loss or an outage. */
final class TimeoutColumns {
  /** TCP's timeout during the handshake (RFC 6298). */
  private static final float HANDSHAKE_TIMEOUT_MS = 1000;

  private static final int MAX_RESOLVED_COUNT = 2;

  /** From this mean on, a Poisson count varies no more than {@link Spread#NARROW}. */
  private static final int MIN_NARROW_COUNT = 25;

  private static final UnaryOperator<Impairment> SERIES_PROJECTION =
      Impairment.createProjection(TIMEOUT_MS, Parameter.TIMEOUT_RATE, Parameter.MS_PER_MEGABYTE);

  /** Loss comes in bursts, so this share of the retransmissions is lost at any rate. */
  static final float MIN_BACKOFF_SHARE = 0.15f;

  /** Many shorter timeouts only stand for the spread of a ceiling or a delay. */
  private static final double MIN_BACKOFF_TIMEOUT_MS = 100;

  private record Timeout(float durationMs, float backoffShare) {}

  private final DurationColumns columns;
  private final Map<Timeout, float[][]> timedOutColumns = new ConcurrentHashMap<>();
  private final Map<Float, float[][]> retriedColumns = new ConcurrentHashMap<>();
  private final Map<Float, float[][]> waitColumns = new ConcurrentHashMap<>();
  private final Map<Impairment, float[][]> seriesColumns = new ConcurrentHashMap<>();

  TimeoutColumns(DurationColumns columns) {
    this.columns = columns;
  }

  /**
   * Returns the durations of flows that the outage of {@code impairment} blocks. A handshake
   * resumes after 1, 3 or 7 timeouts; other flows at any time after the outage.
   */
  float[][] createBlocked(Impairment impairment) {
    float outageMs = (float) impairment.getValue(WAIT_MS);
    float[] handshakeShares = columns.createVector(this::getHandshakeShare);
    float[][] column = columns.allocateColumn();
    float resumedShare = 0;
    for (int timeoutCount = 1; timeoutCount <= 7; timeoutCount = 2 * timeoutCount + 1) {
      float retryMs = timeoutCount * HANDSHAKE_TIMEOUT_MS;
      float weight = Spread.WIDE.getShareWithin(retryMs, outageMs) - resumedShare;
      float[][] retried = retriedColumns.computeIfAbsent(retryMs, columns::createShifted);
      float[] weights = columns.fillVector(weight);
      for (int point = 0; point < column.length; point++) {
        Vectors.addProducts(weights, retried[point], column[point]);
      }
      resumedShare += weight;
    }
    float[] otherShares = columns.allocateVector();
    for (int flow = 0; flow < otherShares.length; flow++) {
      otherShares[flow] = 1 - handshakeShares[flow] * resumedShare;
    }
    for (float[] shares : column) {
      Vectors.multiplyElements(shares, handshakeShares, shares);
    }
    columns.addSumShares(columns.fillVector(outageMs), Spread.WIDE, otherShares, column);
    return column;
  }

  private float getHandshakeShare(int flow) {
    if (!columns.flows[flow].mayContainHandshake()) {
      return 0;
    }
    return columns.flows[flow].hasTrait(LinkFlow.NEW_CONNECTION) ? 0.9f : 0.5f;
  }

  /**
   * Returns the probability that a retransmission or its ACK is lost too, which doubles the
   * timeout. That exchange has about half of the packets of the smallest connection.
   */
  static float computeBackoffShare(Impairment impairment) {
    if (impairment.getValue(TIMEOUT_MS) < MIN_BACKOFF_TIMEOUT_MS) {
      return MIN_BACKOFF_SHARE;
    }
    float timeoutCount = (float) impairment.getValue(Parameter.TIMEOUT_RATE) / 2;
    return Math.max(MIN_BACKOFF_SHARE, 1 - computeExp(-timeoutCount));
  }

  /** Returns the durations of flows that lose a packet of their handshake. */
  float[][] getHandshakeTimedOut(float backoffShare) {
    return getTimedOut(HANDSHAKE_TIMEOUT_MS, backoffShare);
  }

  /** Returns the durations of flows that wait for a retransmission timeout. */
  float[][] getTimedOut(float timeoutMs, float backoffShare) {
    return timedOutColumns.computeIfAbsent(
        new Timeout(timeoutMs, backoffShare), this::createTimedOut);
  }

  /** A second timeout in a row is twice as long. Further ones are spread around those two. */
  private float[][] createTimedOut(Timeout timeout) {
    float[][] column = columns.allocateColumn();
    columns.addSumShares(
        columns.fillVector(timeout.durationMs),
        Spread.NARROW,
        columns.fillVector(1 - timeout.backoffShare),
        column);
    float spreadShare = Math.max(MIN_BACKOFF_SHARE, timeout.backoffShare * timeout.backoffShare);
    float[] twoTimeoutsMs = columns.fillVector(3 * timeout.durationMs);
    columns.addSumShares(
        twoTimeoutsMs,
        Spread.NARROW,
        columns.fillVector(timeout.backoffShare - spreadShare),
        column);
    columns.addSumShares(twoTimeoutsMs, Spread.WIDE, columns.fillVector(spreadShare), column);
    return column;
  }

  /**
   * Computes the probabilities that waits of about {@code waitsMs} have ended at {@code point}.
   * Frequent backoff widens their spread.
   */
  void computeSharesAfterWait(int point, float[] waitsMs, float backoffShare, float[] shares) {
    Spread spread = backoffShare > MIN_BACKOFF_SHARE ? Spread.WIDE : Spread.MEDIUM;
    spread.computeShares(columns.pointsMs[point], waitsMs, shares);
    for (int flow : columns.packetSampledFlows) {
      shares[flow] =
          columns
              .getSpan(flow)
              .getTimedOutShare(
                  columns.pointsMs[point][flow], waitsMs[flow], Spread.MEDIUM.getLogVariance());
    }
  }

  /** Returns the size with which a flow's timeouts grow. */
  float countTimeoutUnits(int flow) {
    SampledSpan span = columns.durations[flow].span;
    return span != null
        ? span.countTimeoutUnits(columns.flows[flow])
        : columns.flows[flow].dataPackets();
  }

  /**
   * Returns the times that the flows' timeouts take, if the ceiling of {@code impairment} consists
   * of them.
   */
  float[][] getTimeoutSeries(Impairment impairment) {
    return seriesColumns.computeIfAbsent(
        SERIES_PROJECTION.apply(impairment), this::createTimeoutSeries);
  }

  /** Up to two timeouts are resolved, and more are spread around their mean. */
  private float[][] createTimeoutSeries(Impairment impairment) {
    float timeoutMs = (float) impairment.getValue(TIMEOUT_MS);
    float countPerFlow = (float) impairment.getValue(Parameter.TIMEOUT_RATE);
    float countPerOctet =
        (float) (1e-6 * impairment.getValue(Parameter.MS_PER_MEGABYTE) / timeoutMs);
    float[] meanCounts = columns.allocateVector();
    float[] probabilities = columns.allocateVector();
    float[] remainders = columns.allocateVector();
    for (int flow = 0; flow < meanCounts.length; flow++) {
      meanCounts[flow] = countPerFlow + countPerOctet * columns.flows[flow].dataOctets();
      probabilities[flow] = computeExp(-meanCounts[flow]);
      remainders[flow] = 1 - probabilities[flow];
    }
    float[][] column = new float[columns.pointCount][];
    Arrays.setAll(column, _ -> probabilities.clone());
    for (int count = 1; count <= MAX_RESOLVED_COUNT; count++) {
      for (int flow = 0; flow < meanCounts.length; flow++) {
        probabilities[flow] *= meanCounts[flow] / count;
        remainders[flow] -= probabilities[flow];
      }
      float[][] waits = waitColumns.computeIfAbsent(count * timeoutMs, this::createWait);
      for (int point = 0; point < column.length; point++) {
        Vectors.addProducts(probabilities, waits[point], column[point]);
      }
    }
    addManyTimeouts(meanCounts, remainders, timeoutMs, column);
    for (int flow : columns.packetSampledFlows) {
      for (int point = 0; point < column.length; point++) {
        column[point][flow] =
            columns
                .getSpan(flow)
                .getTransferShare(
                    columns.pointsMs[point][flow],
                    meanCounts[flow] * timeoutMs,
                    Spread.MEDIUM.getLogVariance());
      }
    }
    return column;
  }

  private float[][] createWait(float waitMs) {
    float[][] column = columns.allocateColumn();
    for (int point = 0; point < column.length; point++) {
      Spread.NARROW.computeShares(
          columns.excessMs[point], columns.fillVector(waitMs), column[point]);
    }
    return column;
  }

  private void addManyTimeouts(
      float[] meanCounts, float[] probabilities, float timeoutMs, float[][] column) {
    float[] waitsMs = columns.allocateVector();
    for (int flow = 0; flow < waitsMs.length; flow++) {
      float meanCount = meanCounts[flow];
      waitsMs[flow] =
          (float)
                  Math.sqrt(
                      meanCount * meanCount + (MAX_RESOLVED_COUNT + 1) * (MAX_RESOLVED_COUNT + 1))
              * timeoutMs;
    }
    float[] narrowWeights = columns.allocateVector();
    Vectors.markAbove(meanCounts, MIN_NARROW_COUNT, narrowWeights);
    float[] mediumWeights = columns.allocateVector();
    for (int flow = 0; flow < waitsMs.length; flow++) {
      float probability = Math.max(0, probabilities[flow]);
      float narrowWeight = narrowWeights[flow] * probability;
      narrowWeights[flow] = narrowWeight;
      mediumWeights[flow] = probability - narrowWeight;
    }
    float[] shares = columns.allocateVector();
    for (int point = 0; point < column.length; point++) {
      Spread.NARROW.computeShares(columns.excessMs[point], waitsMs, shares);
      Vectors.addProducts(narrowWeights, shares, column[point]);
      Spread.MEDIUM.computeShares(columns.excessMs[point], waitsMs, shares);
      Vectors.addProducts(mediumWeights, shares, column[point]);
    }
  }

  private static float computeExp(float value) {
    return (float) StrictMath.exp(value);
  }
}
