package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.coverage.SourceObservation.Edge;

/**
 * The records that one window lacks of one {@link Source}. A gap between two messages of the window
 * counts whole. At each {@link Edge}, the window lacks what the source's timer and rate put there,
 * but no more than the sequence numbers state. An open edge counts only once records are overdue.
 */
final class SourceLoss {
  private static final int LAST_SECOND = WINDOW_SECONDS - 1;

  /** A gap of up to this many messages at an edge is random loss, which no shortfall shows. */
  private static final int MAX_RANDOM_MESSAGE_COUNT = 4;

  /** The traffic of fewer sources can fall by chance, so their shortfall must last two windows. */
  private static final int MIN_IMMEDIATE_SOURCE_COUNT = 5;

  private final SourceModel model;
  private final SourceObservation observation;
  private final CoverageSums sums;
  private final PeerSums peers;
  private final boolean hasHorizon;

  /** Whether the closing headers end before the horizon that the timers need. */
  private final boolean isHorizonShort;

  private final FabricModel fabric;
  private final double period;
  private final int timeoutSeconds;

  /** The records a second that a surge of its own adds to the level of its peers. */
  double surgeRate;

  SourceLoss(SourceModel model, CoverageSums sums, PeerSums peers, WindowInputs inputs) {
    this.model = model;
    this.observation = model.observation;
    this.sums = sums;
    this.peers = peers;
    hasHorizon = inputs.headers().horizonMs() > 0;
    fabric = inputs.fabric();
    isHorizonShort = inputs.headers().horizonMs() < fabric.horizonMs();
    ExportTimer timer = model.timer;
    int chancePause = ExportTimer.computeChancePause(sums.getChanceIdleShare());
    if (timer.isKnown()) {
      period = timer.getPeriod();
      // A few flushes do not show how late one can be, but those of all sources do.
      timeoutSeconds =
          Math.max(
              timer.getTimeoutSeconds(),
              period > 1
                  ? (int)
                      Math.round(period + 2 * sums.getMeanJitter() - timer.getFlushSeconds() + 1)
                  : timer.getHistorySeconds() < Long.SIZE ? chancePause : 0);
    } else if (timer.getHistorySeconds() == 0) {
      // Only gaps have shown its records.
      period = 1;
      timeoutSeconds = -WINDOW_SECONDS;
    } else {
      int typicalPeriod = sums.getTypicalPeriod();
      period =
          timer.longPauseSeconds > 0
              ? timer.longPauseSeconds
              : Math.min(typicalPeriod, WINDOW_SECONDS);
      timeoutSeconds = Math.max(Math.max(timer.longPauseSeconds, typicalPeriod), chancePause);
    }
    surgeRate = model.surgeRate;
  }

  /** Returns whether its next records were due before {@code second}. */
  boolean isOverdue(int second) {
    return model.timer.lastSecond + timeoutSeconds < second;
  }

  /** Returns the rate of its peers with the same base rate. */
  double predictPeerRate() {
    return peers.predictRate(model.baseRate);
  }

  /** Returns the records that sequence numbers or the exporter state as missing. */
  double measureRecords() {
    double records = observation.missingRecords;
    if (observation.hasEdges && observation.leading.isClosed) {
      records += divideGap(observation.leading);
    }
    if (observation.trailing.isClosed) {
      records += divideGap(observation.trailing);
    }
    return Math.max(0, records);
  }

  /**
   * Returns the further missing records. The result is signed, so that its noise cancels over the
   * sources.
   */
  double forecastRecords(LastSecondSums lastSecond) {
    if (model.isIdle() && observation.rate == 0) {
      return 0;
    }
    double records = forecastHiddenRecords() + forecastUnstatedDrops();
    Edge leading = observation.leading;
    if (observation.hasEdges
        && !leading.isClosed
        && !model.isIdle()
        && (model.isSilent
            || observation.previousRecordSecond + timeoutSeconds < leading.toSecond)) {
      records += forecastEdge(leading);
    }
    Edge trailing = observation.trailing;
    if (trailing.isClosed) {
      return records;
    } else if (isOverdue(trailing.toSecond)) {
      return records + forecastEdge(trailing);
    } else if (isHorizonShort && mayLackEndOfFlush()) {
      // A gap before the flush may explain the same shortfall.
      double leadingRecords =
          observation.hasEdges && leading.isClosed ? Math.max(0, divideGap(leading)) : 0;
      records += Math.max(0, forecastEdge(trailing) - leadingRecords);
    }
    records +=
        observation.counterRecords > 0
            ? fabric.estimateTrailingMessages(sums) * observation.counterRecords
            : 0;
    return records
        + (period == 1 && observation.messageCount > 0 && !model.isSilent
            ? lastSecond.estimateRecords(model)
            : 0);
  }

  /** Returns whether its last flush should be over, but has no partly filled last message. */
  private boolean mayLackEndOfFlush() {
    ExportTimer timer = model.timer;
    return period > 1
        && timer.isKnown()
        && observation.messageCount > 0
        && observation.endsWithFullMessage
        // A source whose messages all have one size shows nothing by it.
        && (!model.endedWithFullMessage || observation.leading.records > 0)
        && timer.getLastFlushSecond() + timer.getFlushSeconds() <= observation.trailing.toSecond;
  }

  /** Returns this window's part of the records in the closed {@code edge}. */
  private double divideGap(Edge edge) {
    // A small negative gap cancels a positive one while the rule of the numbers is being learned.
    if (edge.records <= 0) {
      return edge == observation.leading ? edge.records : 0;
    }
    int span = edge.toSecond - edge.fromSecond;
    if (model.isIdle() && observation.messageCount == 0) {
      return edge.records * Math.min(1, (double) countSeconds(edge) / span);
    }
    double forecast = forecastEdge(edge);
    long missedCount = Math.round(span / period) - 1;
    if (missedCount > 0) {
      double evenShare =
          span > SourceModel.MAX_SHORT_GAP_SECONDS ? 0 : countFlushes(edge) / (missedCount + 1.0);
      // One missed flush leaves nothing for the flushes around it unless the gap is larger.
      double limit =
          period > 1 && missedCount == 1 && countFlushes(edge) == 0
              ? Math.max(0, edge.records - period * predictRate())
              : edge.records;
      return Math.min(limit, Math.max(forecast, evenShare * edge.records));
    }
    return Math.clamp(forecast, computeMinShare(edge) * edge.records, edge.records);
  }

  /**
   * Returns this window's least share of a gap between two consecutive flushes or seconds. Without
   * a horizon, the window before has not seen a leading gap, which stands for this window's own
   * trailing one.
   */
  private double computeMinShare(Edge edge) {
    boolean isLeading = edge == observation.leading;
    if (observation.messageCount == 0) {
      return 0;
    }
    // A flush ends with a partly filled message, so a gap after such a one is the next flush's.
    boolean mayBeInEarlierFlush =
        isLeading ? model.endedWithFullMessage : observation.endsWithFullMessage;
    if (period > 1 && !mayBeInEarlierFlush) {
      return isLeading ? 1 : 0;
    }
    double messageSize = (double) observation.recordCount / observation.messageCount;
    if (edge.records > MAX_RANDOM_MESSAGE_COUNT * messageSize) {
      return 0;
    }
    return !hasHorizon ? 1 : period == 1 ? 0.5 : isLeading ? 0 : 1;
  }

  /** Returns the records that this window lacks if all messages within {@code edge} are lost. */
  private double forecastEdge(Edge edge) {
    int fromSecond = Math.max(0, edge.fromSecond);
    int toSecond = Math.min(LAST_SECOND, edge.toSecond);
    boolean isLeading = edge == observation.leading;
    int edgeSecond = isLeading ? toSecond : fromSecond;
    if (period > 1) {
      // A gap bounds the result, so the larger of two rates is the safe side.
      double flushRecords =
          period
              * Math.max(
                  predictRate(), edge.isClosed && observation.hadTimer ? observation.rate : 0);
      double records = countFlushes(edge) * flushRecords;
      if (observation.recordsBySecond[edgeSecond] > 0
          && (edge.isClosed
              || (isLeading
                  ? observation.hasDivisibleSeconds()
                  : observation.endsWithFullMessage))) {
        int extraSeconds = (int) Math.ceil(model.timer.getFlushSeconds()) - 1;
        records +=
            Math.max(
                0,
                flushRecords
                    - observation.sumEmittedRecords(
                        edgeSecond - extraSeconds, edgeSecond + extraSeconds)
                    - (isLeading
                            && observation.endsWithFullMessage
                            && toSecond + extraSeconds >= model.timer.lastSecond
                        ? observation.trailing.records
                        : 0));
      }
      return records;
    }
    double level = measureLevel(edgeSecond, isLeading ? 1 : -1);
    // Nothing shows that the traffic of a source without deliveries falls with that of its peers.
    double minRate = level > 0 ? 0 : model.minRate;
    double rate = level > 0 ? level : predictRate();
    // More traffic can hide how much of its last second a proven outage has taken.
    boolean isCut =
        !isLeading
            && edge.isClosed
            && edge.toSecond > edge.fromSecond + 1
            && observation.mayBeTruncated
            && observation.hasDivisibleSeconds();
    double records = 0;
    for (int second = fromSecond; second <= toSecond; second++) {
      if (observation.recordsBySecond[second] == 0
          || (observation.hasDivisibleSeconds() && (isLeading || observation.mayBeTruncated))
          || rate > SourceModel.SURGE_FACTOR * (double) observation.recordsBySecond[second]) {
        double expected = Math.max(minRate, rate * getExpectedProfile(second));
        records += isCut ? expected : Math.max(0, expected - observation.getEmittedRecords(second));
      } else if (isLeading && !observation.hasDivisibleSeconds() && timeoutSeconds > 1) {
        // The excess of the first message stands for the seconds before it that were idle.
        records += rate - observation.getEmittedRecords(second);
      }
    }
    return Math.max(0, records);
  }

  /**
   * Returns its rate, in units of the peers' profile, in the whole seconds on one side of {@code
   * edgeSecond}, or 0 if it has none. After a change of the rate, only the nearest one counts.
   */
  private double measureLevel(int edgeSecond, int direction) {
    int firstSecond = model.isSilent ? observation.leading.toSecond + 1 : 0;
    int lastSecond = observation.getLastActiveSecond();
    lastSecond -= isOverdue(observation.trailing.toSecond) ? 1 : 0;
    double sum = 0;
    double nearest = 0;
    int count = 0;
    for (int second = edgeSecond + direction;
        second >= firstSecond && second <= lastSecond;
        second += direction) {
      double level = observation.getEmittedRecords(second) / peers.getProfile(second);
      nearest = count++ == 0 ? level : nearest;
      sum += level;
    }
    if (count == 0 || !observation.hasDivisibleSeconds()) {
      return 0;
    }
    double mean = sum / count;
    return Math.max(mean, nearest) > SourceModel.SURGE_FACTOR * Math.min(mean, nearest)
        ? nearest
        : mean;
  }

  /** The peers may have been cut off in the last second too, so a fall in it does not count. */
  private double getExpectedProfile(int second) {
    double profile = peers.getProfile(second);
    return second < LAST_SECOND || !observation.isReporting
        ? profile
        : Math.max(
            profile,
            Math.min(peers.getProfile(second - 1), (WINDOW_SECONDS - profile) / LAST_SECOND));
  }

  private double predictRate() {
    if (!model.timer.isKnown() && model.timer.longPauseSeconds == 0) {
      double rate = observation.rate > 0 ? observation.rate : model.rate;
      return period == 1 ? rate : rate * Math.max(1, model.timer.getHistorySeconds()) / period;
    }
    return model.isIdle() || (!observation.hadTimer && observation.rate > 0)
        ? observation.rate
        : Math.max(model.minRate, predictPeerRate() + surgeRate);
  }

  /** Returns the seconds of this window that {@code edge} touches. */
  private static int countSeconds(Edge edge) {
    return Math.min(LAST_SECOND, edge.toSecond) - Math.max(0, edge.fromSecond) + 1;
  }

  /** Returns the flushes within {@code edge} that may have been due in this window. */
  private int countFlushes(Edge edge) {
    ExportTimer timer = model.timer;
    if (period == 1) {
      return Math.max(
          0, Math.min(LAST_SECOND, edge.toSecond - 1) - Math.max(0, edge.fromSecond + 1) + 1);
    }
    double duration = timer.getFlushSeconds() - 1;
    double jitter = timer.isKnown() ? Math.max(0, timeoutSeconds + duration - period) : 0;
    double minSecond = Math.max(edge.fromSecond - duration + period / 2, -duration - jitter - 0.5);
    double maxSecond =
        Math.min(
            edge.toSecond - (edge.isClosed || edge == observation.leading ? period / 2 : 0.5),
            LAST_SECOND + jitter + 0.5);
    int anchor = timer.getLastFlushSecond();
    double count =
        Math.floor((maxSecond - anchor) / period) - Math.ceil((minSecond - anchor) / period) + 1;
    return (int) Math.clamp(count, 0, Math.ceil(WINDOW_SECONDS / period));
  }

  /**
   * A source whose numbers show no loss is taken to lose messages as the others do. A further
   * shortfall is loss if it is significant by itself, or if the sum over all such sources is.
   */
  private double forecastHiddenRecords() {
    boolean hadShortfall = model.hasShortfall;
    model.hasShortfall = false;
    if (!observation.hidesLoss() || observation.rate == 0) {
      return 0;
    }
    double records = sums.getLossOdds() * (double) observation.recordCount;
    if (!model.hasBaseRate()) {
      return records;
    }
    double expected = WINDOW_SECONDS * predictPeerRate();
    double shortfall = expected - WINDOW_SECONDS * observation.rate * (1 + sums.getLossOdds());
    boolean isWidespread = sums.hasHiddenShortfall();
    model.hasShortfall =
        isWidespread || CoverageSums.isShortfall(shortfall, CoverageSums.computeVariance(expected));
    boolean isImmediate =
        isWidespread && sums.get(CoverageSums.Total.HIDDEN_SOURCES) >= MIN_IMMEDIATE_SOURCE_COUNT;
    return records + (model.hasShortfall && (hadShortfall || isImmediate) ? shortfall : 0);
  }

  /**
   * An sFlow data source states its drops only with its next sample, which is rare while the agent
   * drops most of them. Such an agent has at least its usual rate, and that of the mean source.
   */
  private double forecastUnstatedDrops() {
    return observation.droppedSampleCount <= observation.recordCount
        ? 0
        : WINDOW_SECONDS
            * Math.max(
                0,
                Math.max(predictRate(), fabric.sourceRecords() / WINDOW_SECONDS)
                    - observation.rate);
  }
}
