package io.waveline.detector.attribution.model;

import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_MS;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.HashMap;
import java.util.Map;

/** The {@link DurationColumns} of retransmission timeouts, after a loss or an outage. */
final class TimeoutColumns {
  /** TCP's timeout during the handshake (RFC 6298). */
  private static final float HANDSHAKE_TIMEOUT_MS = 1000;

  private static final int MAX_RESOLVED_COUNT = 2;

  /** From this mean on, a Poisson count varies no more than {@link Spread#NARROW}. */
  private static final int MIN_NARROW_COUNT = 25;

  private final DurationColumns columns;
  private final Map<Impairment, float[]> columnsByHarm = new HashMap<>();

  TimeoutColumns(DurationColumns columns) {
    this.columns = columns;
  }

  void clearCache() {
    columnsByHarm.clear();
  }

  /** Returns the durations of flows that the outage of {@code harm} blocks. */
  float[] createBlocked(Impairment harm) {
    float outageMs = (float) harm.getValue(WAIT_MS);
    return columns.createColumn((flow, durationMs) -> getBlockedShare(flow, durationMs, outageMs));
  }

  /** Returns the durations of flows that wait for the retransmission timeout of {@code harm}. */
  float[] getTimedOut(Impairment harm) {
    float timeoutMs = (float) harm.getValue(TIMEOUT_MS);
    return columnsByHarm.computeIfAbsent(
        harm.selectParameters(TIMEOUT_MS),
        _ ->
            columns.createColumn(
                (flow, durationMs) -> getTimedOutShare(flow, durationMs, timeoutMs)));
  }

  /**
   * Returns the times that the flows' timeouts take, if the ceiling of {@code harm} consists of
   * them.
   */
  float[] getTimeoutSeries(Impairment harm) {
    float timeoutMs = (float) harm.getValue(TIMEOUT_MS);
    float countPerFlow = (float) harm.getValue(Parameter.TIMEOUT_RATE);
    float countPerOctet = (float) (1e-6 * harm.getValue(Parameter.MS_PER_MEGABYTE) / timeoutMs);
    return columnsByHarm.computeIfAbsent(
        harm.selectParameters(
            Parameter.TIMEOUT_CEILING,
            TIMEOUT_MS,
            Parameter.TIMEOUT_RATE,
            Parameter.MS_PER_MEGABYTE),
        _ ->
            columns.createColumn(
                (flow, durationMs) ->
                    getTimeoutSeriesShare(
                        flow,
                        durationMs,
                        timeoutMs,
                        countPerFlow + countPerOctet * columns.flows[flow].dataOctets())));
  }

  /** Returns the durations of flows that lose a packet of their handshake. */
  float[] createHandshakeTimedOut() {
    return columns.createColumn(
        (flow, durationMs) -> getTimedOutShare(flow, durationMs, HANDSHAKE_TIMEOUT_MS));
  }

  /** Returns the probability that a wait of about {@code waitMs} has ended at a column's point. */
  float getShareAfterWait(int point, float waitMs) {
    SampledSpan span = columns.durations[point / DurationColumns.POINT_COUNT].span;
    return span != null
        ? span.getTimedOutShare(columns.pointsMs[point], waitMs, Spread.MEDIUM.getLogVariance())
        : Spread.MEDIUM.getShareWithin(columns.pointsMs[point], waitMs);
  }

  /** Returns the size with which a flow's timeouts grow. */
  float countTimeoutUnits(int flow) {
    SampledSpan span = columns.durations[flow].span;
    return span != null
        ? span.countTimeoutUnits(columns.flows[flow])
        : columns.flows[flow].dataPackets();
  }

  /** Up to two timeouts are resolved, and more are spread around their mean. */
  private float getTimeoutSeriesShare(
      int flow, float durationMs, float timeoutMs, float meanCount) {
    SampledSpan span = columns.durations[flow].span;
    if (span != null) {
      return span.getTransferShare(
          durationMs, meanCount * timeoutMs, Spread.MEDIUM.getLogVariance());
    }
    float waitedMs = columns.subtractHealthyTime(flow, durationMs);
    float probability = (float) StrictMath.exp(-meanCount);
    float share = probability;
    float remaining = 1 - probability;
    for (int count = 1; count <= MAX_RESOLVED_COUNT; count++) {
      probability *= meanCount / count;
      share += probability * Spread.NARROW.getShareWithin(waitedMs, count * timeoutMs);
      remaining -= probability;
    }
    float manyCount =
        (float)
            Math.sqrt(meanCount * meanCount + (MAX_RESOLVED_COUNT + 1) * (MAX_RESOLVED_COUNT + 1));
    Spread spread = meanCount > MIN_NARROW_COUNT ? Spread.NARROW : Spread.MEDIUM;
    return share + Math.max(0, remaining) * spread.getShareWithin(waitedMs, manyCount * timeoutMs);
  }

  /** A second timeout in a row is twice as long. */
  private float getTimedOutShare(int flow, float durationMs, float timeoutMs) {
    return 0.85f * columns.getSumShare(flow, durationMs, timeoutMs, Spread.NARROW)
        + 0.15f * columns.getSumShare(flow, durationMs, 3 * timeoutMs, Spread.WIDE);
  }

  /** A handshake resumes after 1, 3 or 7 timeouts; other flows at any time after the outage. */
  private float getBlockedShare(int flow, float durationMs, float outageMs) {
    float share = columns.getSumShare(flow, durationMs, outageMs, Spread.WIDE);
    if (!columns.flows[flow].mayContainHandshake()) {
      return share;
    }
    float retriedShare = 0;
    float resumedShare = 0;
    for (int timeoutCount = 1; timeoutCount <= 7; timeoutCount = 2 * timeoutCount + 1) {
      float retryMs = timeoutCount * HANDSHAKE_TIMEOUT_MS;
      float weight = Spread.WIDE.getShareWithin(retryMs, outageMs) - resumedShare;
      retriedShare += weight * columns.durations[flow].getShareWithin(durationMs - retryMs);
      resumedShare += weight;
    }
    float handshakeShare = columns.flows[flow].hasTrait(LinkFlow.NEW_CONNECTION) ? 0.9f : 0.5f;
    return handshakeShare * retriedShare + (1 - handshakeShare * resumedShare) * share;
  }
}
