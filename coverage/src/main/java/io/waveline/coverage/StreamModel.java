package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.MAX_RANDOM_GAP_MESSAGES;
import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamTally.SequenceUnit;
import java.util.Arrays;
import java.util.List;

/** What the checkpoint remembers of one stream, and the loss that its sequence gaps prove. */
final class StreamModel {
  /** Match counts are scaled down above this, so that a replaced exporter's rule is relearned. */
  private static final int MAX_MATCH_COUNT = 32;

  /** Under heavy loss, a rule matches fewer pairs of adjacent messages by chance. */
  private static final int MAX_PAIRS_PER_MATCH = 5;

  private static final int MAX_PAIR_COUNT = 255;

  /** Switches differ in volume, and the sum of a few gaps varies by chance. */
  private static final double MAX_VOLUME_FACTOR = 4;

  /** A gap above this multiple of the stream's rate is a sequence reset, not loss. */
  private static final double MAX_RATE_FACTOR = 50;

  private static final int MAX_REORDER_SECONDS = 5;

  /**
   * Gaps of an irregular stream up to this size may be heavy loss, or messages that a load balancer
   * diverted. Numbers that count bytes have larger steps.
   */
  private static final int MAX_BALANCED_GAP_MESSAGES = 24;

  /** The gaps of that size by which a window's sum may exceed it, as a few gaps do by chance. */
  private static final int EXCESS_GAP_COUNT = 8;

  /** Bounds the gaps of a stream whose deliveries say nothing about its rate. */
  private static final double MAX_RECORDS_PER_SECOND = 50_000;

  // The irregularity rises by 1 with each pair of adjacent messages, and falls if a rule fits it.
  private static final int MATCH_WEIGHT = 10;
  private static final int MIN_REPORTED_IRREGULARITY = 10;
  private static final int MAX_IRREGULARITY = 50;

  /** A stream that reaches this value keeps it, so that heavy loss is still measured. */
  private static final int MIN_IRREGULARITY = -100;

  /** A source port or a domain that appears in fewer windows may be a proxy's or a transient. */
  private static final int ESTABLISHED_WINDOW_COUNT = 3;

  StreamKey key;

  /** See {@link SourceAssignment}. */
  int sourceIndex;

  /** Export second of the last record, relative to the present window's start. */
  int lastRecordSecond;

  /** The windows in which it had records, up to {@link #ESTABLISHED_WINDOW_COUNT}. */
  private int recordWindowCount;

  /** The recent {@link StreamTally#matchCounts}, with the pairs that span two windows. */
  private final int[] matchCounts = new int[SequenceRule.COUNT];

  /** The pairs of {@link #matchCounts}, whether they matched or not. */
  private int recentPairCount;

  private final SeparateCounters counters = new SeparateCounters();
  private final StepModel steps = new StepModel();
  private final BiflowSteps biflowSteps = new BiflowSteps();
  private final LostMessageSize lostSize = new LostMessageSize();

  /** The rule by which the gaps of the latest messages were measured. */
  private SequenceRule latestRule = SequenceRule.CONSTANT;

  private int irregularity;
  private int lastSequence;
  private int lastSize;

  /** Export second of the last message, relative to the present window's start. */
  private int lastSecond;

  /** Mean sequence increment per second, or 0 before the first message. */
  private float unitsPerSecond;

  /** Runs counted in the last window and the one before; only for untimed streams. */
  private List<SequenceRun> latestRuns = List.of();

  private List<SequenceRun> earlierRuns = List.of();

  StreamModel(StreamKey key) {
    this.key = key;
  }

  /** Returns a model of the same source with new sequence numbers. */
  StreamModel createSuccessor(StreamKey newKey) {
    StreamModel successor = new StreamModel(newKey);
    successor.sourceIndex = sourceIndex;
    successor.lastRecordSecond = lastRecordSecond;
    successor.recordWindowCount = recordWindowCount;
    return successor;
  }

  Source getSource() {
    return new Source(key.exporter(), sourceIndex);
  }

  boolean hasCarriedRecords() {
    return recordWindowCount > 0;
  }

  boolean isEstablished() {
    return recordWindowCount == ESTABLISHED_WINDOW_COUNT;
  }

  /**
   * Adds the deliveries and gaps of {@code tally} to {@code observation}.
   *
   * @param representsSource whether a gapless start proves that the whole source has been idle
   */
  void observe(
      StreamTally tally,
      FabricModel fabric,
      boolean representsSource,
      SourceObservation observation) {
    learnSteps(tally);
    SequenceRule rule = learnRule(tally);
    SequenceRule standardRule = tally.unit.standardRule;
    SeparateCounters.Gaps gaps =
        counters.advanceCounters(
            tally.counters,
            computeMaxRate(tally, standardRule),
            tally.unit == SequenceUnit.UNTIMED_DATAGRAMS);
    boolean hasSeparateCounters = learnNumbering(tally, gaps);
    rule = hasSeparateCounters ? standardRule : rule;
    double recordsPerUnit =
        rule != SequenceRule.MESSAGES
            ? 1
            : lostSize.learnWindow(
                tally,
                hasSeparateCounters
                    ? (double) (gaps.leadingUnits() + gaps.innerUnits())
                    : sumGaps(tally, rule),
                fabric.messageSize());
    boolean isIrregular = (isIrregular() || hasOtherUnit(rule)) && !hasSeparateCounters;
    latestRule = isIrregular ? SequenceRule.CONSTANT : rule;
    if (!observation.hasEdges && observation.leading.fromSecond >= 0) {
      // The source is new, but its stream may have had messages without records.
      observation.leading.fromSecond = unitsPerSecond > 0 ? lastSecond : -1;
    }
    observation.addTally(tally);
    double earlierRecords = observation.missingRecords + observation.leading.records;
    double earlierLastRecords = observation.gapRecords[WINDOW_SECONDS - 1];
    boolean isContinued =
        hasSeparateCounters
            ? observeCounters(tally, gaps, recordsPerUnit, observation)
            : observeRuns(tally, rule, recordsPerUnit, fabric, observation);
    if (representsSource || tally.activeMessageCount > 0) {
      observation.addMessages(
          tally.getFirstSecond(), lastSecond, isContinued && rule != SequenceRule.CONSTANT);
    }
    float windowRate =
        (float) Math.max(0.01, (double) countReceivedUnits(tally, rule) / WINDOW_SECONDS);
    unitsPerSecond = Math.max(windowRate, 0.75f * unitsPerSecond + 0.25f * windowRate);

    if (tally.activeMessageCount > 0) {
      lastRecordSecond = tally.getLastActiveSecond();
      observation.endsWithFullMessage |= lostSize.isFull(lastSize, tally);
      observation.mayBeTruncated |= !tally.hasWholeLastSecond;
      double gapRecords = observation.gapRecords[WINDOW_SECONDS - 1] - earlierLastRecords;
      observation.absentMessageRecords +=
          tally.estimateAbsentRecords(
              rule == SequenceRule.MESSAGES ? gapRecords / Math.max(1, recordsPerUnit) : 0,
              recordsPerUnit);
      recordWindowCount = Math.min(ESTABLISHED_WINDOW_COUNT, recordWindowCount + 1);
    }
    observation.hasConstantSequence |= rule == SequenceRule.CONSTANT;
    observation.hasIrregularSequence |= isIrregular;
    // Where numbers count records, undecoded ones also leave a gap.
    double gapRecords = observation.missingRecords + observation.leading.records - earlierRecords;
    observation.missingRecords +=
        Math.max(
            0, tally.estimateUndecodedRecords() - (rule == SequenceRule.MESSAGES ? 0 : gapRecords));
    if (tally.unit == SequenceUnit.UNTIMED_DATAGRAMS) {
      latestRuns = tally.listRuns(rule);
    }
  }

  /**
   * Closes {@code edge} by the first of {@code headers} that continues the stream's numbers. After
   * a reset, the edge stays open, but ends with the first header.
   */
  void closeEdge(
      List<ClosingHeaders.Header> headers, FabricModel fabric, SourceObservation.Edge edge) {
    if (headers.isEmpty()) {
      return;
    }
    ClosingHeaders.Header first = headers.getFirst();
    edge.toSecond = first.second();
    double maxUnits =
        MAX_RATE_FACTOR
            * Math.max(
                unitsPerSecond, latestRule == SequenceRule.MESSAGES ? 1 : fabric.messageSize())
            * (first.second() - lastSecond + 1.0);
    long gap =
        counters.isProven()
            ? counters.sumTrailingGaps(headers, maxUnits)
            : latestRule.getStart(first.sequence(), first.size())
                - latestRule.getEnd(lastSequence, lastSize);
    if (latestRule != SequenceRule.CONSTANT && gap >= 0 && (double) gap <= maxUnits) {
      edge.isClosed = true;
      double size = lostSize.getSize((double) gap, fabric.messageSize());
      edge.records = (double) gap * (latestRule == SequenceRule.MESSAGES ? size : 1);
    }
  }

  /** Returns whether {@code tally} has records, or gaps that had some. */
  boolean showsRecords(StreamTally tally) {
    return tally.activeMessageCount > 0
        || LostMessageSize.showsLostRecords(tally, sumGaps(tally, tally.unit.standardRule));
  }

  /** Returns the numbers that are missing before and between the runs of {@code tally}. */
  private double sumGaps(StreamTally tally, SequenceRule rule) {
    double sum = unitsPerSecond > 0 ? Math.max(0, measureGap(tally, rule)) : 0;
    List<SequenceRun> runs = tally.listRuns(rule);
    for (int index = 1; index < runs.size(); index++) {
      sum += Math.max(0, runs.get(index).startSequence() - runs.get(index - 1).endSequence());
    }
    return sum;
  }

  /** Returns whether each counter id has its own numbers in this window. */
  private boolean learnNumbering(StreamTally tally, SeparateCounters.Gaps gaps) {
    SequenceRule rule = tally.unit.standardRule;
    int leadingGap = unitsPerSecond > 0 ? measureGap(tally, rule) : 0;

    // The jump from the numbers after a reset to those before it is no loss.
    long unitsAfterReset = leadingGap < 0 ? tally.sumOrderedGaps(rule, true) : -1;
    return counters.learnNumbering(
        gaps,
        unitsAfterReset < 0 ? (long) sumGaps(tally, rule) : unitsAfterReset,
        leadingGap >= 0 && tally.sumOrderedGaps(rule, false) >= 0);
  }

  /**
   * Returns whether a counter continues an earlier window. The leading gaps of the counters overlap
   * with their deliveries, so they count whole unless they are those of an outage.
   */
  private boolean observeCounters(
      StreamTally tally,
      SeparateCounters.Gaps gaps,
      double recordsPerUnit,
      SourceObservation observation) {
    int firstSecond = tally.getFirstSecond();
    double innerUnits = (double) gaps.innerUnits();
    double unitsPerMessage = tally.estimateUnitsPerMessage(tally.unit.standardRule);
    if (firstSecond - lastSecond > 1
        && gaps.leadingUnits() > MAX_RANDOM_GAP_MESSAGES * unitsPerMessage) {
      observation.leading.records += (double) gaps.leadingUnits() * recordsPerUnit;
    } else {
      innerUnits += (double) gaps.leadingUnits();
    }
    lastSecond = tally.counters.stream().mapToInt(CounterTally::lastSecond).max().orElseThrow();
    observation.addInnerGap(firstSecond, lastSecond, innerUnits * recordsPerUnit);
    observation.lostMessages += innerUnits / unitsPerMessage;
    observation.counterRecords += tally.counters.size() * tally.estimateRecordsPerMessage();
    lastSequence = tally.runs.getLast().lastSequence();
    lastSize = tally.runs.getLast().lastSize();
    return gaps.continuedCount() > 0;
  }

  /** Returns whether the numbers continue those of an earlier window. */
  private boolean observeRuns(
      StreamTally tally,
      SequenceRule rule,
      double recordsPerUnit,
      FabricModel fabric,
      SourceObservation observation) {
    List<SequenceRun> runs = tally.listRuns(rule);

    double unitsPerMessage = tally.estimateUnitsPerMessage(rule);
    boolean isRemainder = mayBeRemainder(tally, rule);
    double usualMaxRate = computeMaxRate(tally, rule);
    boolean countsGaps =
        !hasOtherUnit(rule)
            && (!isIrregular()
                || isRemainder
                || hasSmallGaps(
                    tally, rule, MAX_VOLUME_FACTOR * fabric.sourceRecords() / recordsPerUnit));
    boolean isContinued = false;
    boolean hasPredecessor = unitsPerSecond > 0;
    int nextSequence = rule.getEnd(lastSequence, lastSize);
    MessageRun latestRun = null;
    for (int index = 0; index < runs.size(); index++) {
      SequenceRun run = runs.get(index);
      int gap = run.startSequence() - nextSequence;
      if (tally.unit == SequenceUnit.UNTIMED_DATAGRAMS
          && hasPredecessor
          && gap < 0
          && run.endSequence() - nextSequence <= 0
          && -(double) gap < MAX_REORDER_SECONDS * unitsPerSecond + MAX_RANDOM_GAP_MESSAGES) {
        // A delayed datagram of the window before is not a point from which to measure gaps.
        continue;
      }
      latestRun =
          latestRun == null || run.lastSecond() >= latestRun.lastSecond()
              ? tally.runs.get(index)
              : latestRun;
      int elapsedSeconds = run.firstSecond() - lastSecond;
      // A reset to 0 can look like a gap across the wrap.
      double maxRate =
          isRemainder && Integer.compareUnsigned(run.startSequence(), nextSequence) >= 0
              ? Math.max(usualMaxRate, MAX_RECORDS_PER_SECOND / Math.max(1, recordsPerUnit))
              : usualMaxRate;
      // Small negative gaps cancel positive ones while the rule is being learned. A higher number
      // with an earlier time was sent before a reset.
      if (hasPredecessor
          && countsGaps
          && elapsedSeconds >= 0
          && gap >= -4 * unitsPerMessage
          && gap <= maxRate * (elapsedSeconds + 1.0)) {
        if (lastSecond < 0) {
          isContinued = true;
          observation.leading.records += gap * recordsPerUnit;
        } else {
          observation.addInnerGap(lastSecond, run.firstSecond(), gap * recordsPerUnit);
        }
        if (gap > 0
            && gap <= MAX_RANDOM_GAP_MESSAGES * unitsPerMessage
            && tally.activeMessageCount > 0) {
          observation.lostMessages += gap / unitsPerMessage;
        }
      }
      nextSequence = run.endSequence();
      lastSecond = run.lastSecond();
      hasPredecessor = true;
    }
    if (latestRun != null) {
      lastSequence = latestRun.lastSequence();
      lastSize = latestRun.lastSize();
      lastSecond = latestRun.lastSecond();
    }
    return isContinued;
  }

  private boolean isIrregular() {
    return irregularity >= MIN_REPORTED_IRREGULARITY;
  }

  /** Returns whether the numbers count something other than messages or records, such as bytes. */
  private boolean hasOtherUnit(SequenceRule rule) {
    return irregularity > MIN_IRREGULARITY
        && (steps.excludesLoss(rule)
            || (rule == SequenceRule.MESSAGES && biflowSteps.excludesLoss()));
  }

  /** Returns the units a second above which a gap is a reset. */
  private double computeMaxRate(StreamTally tally, SequenceRule rule) {
    double currentRate =
        (double) countReceivedUnits(tally, rule)
            / Math.max(1, Integer.bitCount(tally.activeSeconds));
    return MAX_RATE_FACTOR
        * Math.max(Math.max(currentRate, unitsPerSecond), tally.estimateUnitsPerMessage(rule));
  }

  private static long countReceivedUnits(StreamTally tally, SequenceRule rule) {
    long receivedUnits = 0;
    for (MessageRun messages : tally.runs) {
      SequenceRun run = messages.applyRule(rule);
      receivedUnits += Integer.toUnsignedLong(run.endSequence() - run.startSequence());
    }
    return receivedUnits;
  }

  /**
   * Returns whether the mean gap is small. If any one gap is small, as random loss leaves, the mean
   * may exceed the limit, and by more if the gaps are few. The sum is signed, because under a rule
   * that chance has selected some gaps are negative.
   *
   * @param plausibleUnits a sum up to this is small, however few the gaps are
   */
  private boolean hasSmallGaps(StreamTally tally, SequenceRule rule, double plausibleUnits) {
    // A window of heavy loss may have only large gaps, but an earlier one had a step of 1.
    boolean hasSmallGap =
        matchCounts[SequenceRule.MESSAGES.code] > 0 && rule == SequenceRule.MESSAGES;
    List<SequenceRun> runs = tally.listRuns(rule);
    double sum = runs.size() == 1 ? measureGap(tally, rule) : 0;
    for (int index = 1; index < runs.size(); index++) {
      // The jump between the numbers before and after a reset is no gap.
      if (runs.get(index).firstSecond() >= runs.get(index - 1).lastSecond()) {
        int gap = runs.get(index).startSequence() - runs.get(index - 1).endSequence();
        int lastUnits = rule == SequenceRule.MESSAGES ? 1 : tally.runs.get(index - 1).lastSize();
        hasSmallGap |= gap >= 0 && gap < MAX_BALANCED_GAP_MESSAGES * lastUnits;
        sum += gap;
      }
    }
    int gapCount = Math.max(1, runs.size() - 1);
    return (sum > 0 && sum <= plausibleUnits)
        || Math.abs(sum)
            < MAX_BALANCED_GAP_MESSAGES
                * tally.estimateUnitsPerMessage(rule)
                * (gapCount + (hasSmallGap ? EXCESS_GAP_COUNT : 0));
  }

  /**
   * Returns whether {@code tally} may be what a path leaves that drops all full datagrams:
   * ascending numbers, in messages without records or in the last message of each flush.
   */
  private boolean mayBeRemainder(StreamTally tally, SequenceRule rule) {
    return (!hasCarriedRecords() || irregularity > 0)
        && tally.activeMessageCount <= Integer.bitCount(tally.activeSeconds)
        && tally.sumOrderedGaps(rule, true) >= 0;
  }

  private SequenceRule learnRule(StreamTally tally) {
    MessageRun run = tally.runs.getFirst();
    int[] windowCounts = tally.matchCounts.clone();
    int pairCount = tally.messageCount - 1;
    if (unitsPerSecond > 0) {
      SequenceRule.countMatches(
          lastSequence, lastSize, run.firstSequence(), run.firstSize(), windowCounts);
      pairCount++;
    }
    Arrays.setAll(matchCounts, code -> matchCounts[code] + windowCounts[code]);
    // Under heavy loss, a rule that counts records matches by chance, but overlaps refute it.
    for (SequenceRule other :
        List.of(SequenceRule.EARLIER_RECORDS, SequenceRule.INCLUDED_RECORDS)) {
      if (other != tally.unit.standardRule && !biflowSteps.excludesLoss()) {
        matchCounts[other.code] =
            Math.max(0, matchCounts[other.code] - MATCH_WEIGHT * tally.countOverlaps(other));
      }
    }
    int maxCount = Arrays.stream(matchCounts).max().orElseThrow();
    SequenceRule rule = tally.unit.standardRule.selectBest(matchCounts, 1);
    // Where no two messages are consecutive, another rule leads by chance. Its runs then overlap.
    if (rule != SequenceRule.CONSTANT
        && !biflowSteps.excludesLoss()
        && tally.countOverlaps(rule) > Math.max(1, pairCount / MATCH_WEIGHT)
        && tally.sumOrderedGaps(tally.unit.standardRule, true) >= 0) {
      rule = tally.unit.standardRule;
    }
    recentPairCount += pairCount;
    // Numbers that count records show less loss than those that count messages, so matches as rare
    // as those of chance do not suffice for them.
    if (tally.unit.standardRule == SequenceRule.MESSAGES
        && rule != SequenceRule.CONSTANT
        && MAX_PAIRS_PER_MATCH * matchCounts[rule.code] < recentPairCount) {
      rule = SequenceRule.MESSAGES;
    }
    int divisor = Math.max(1, Math.ceilDiv(maxCount, MAX_MATCH_COUNT));
    Arrays.setAll(matchCounts, code -> matchCounts[code] / divisor);
    recentPairCount = Math.min(MAX_PAIR_COUNT, recentPairCount / divisor);
    if (irregularity > MIN_IRREGULARITY) {
      irregularity =
          Math.clamp(
              (long) irregularity + pairCount - (long) MATCH_WEIGHT * windowCounts[rule.code],
              MIN_IRREGULARITY,
              MAX_IRREGULARITY);
    }
    return tally.restrictRule(rule);
  }

  private void learnSteps(StreamTally tally) {
    if (unitsPerSecond > 0) {
      addStep(lastSequence, lastSize, tally.runs.getFirst());
    }
    for (int index = 1; index < tally.runs.size(); index++) {
      MessageRun previous = tally.runs.get(index - 1);
      addStep(previous.lastSequence(), previous.lastSize(), tally.runs.get(index));
    }
  }

  private void addStep(int sequence, int size, MessageRun next) {
    if (irregularity > MIN_IRREGULARITY) {
      steps.addStep(size, next.firstSequence() - sequence);
    }
    biflowSteps.addStep(size, next.firstSize(), next.firstSequence() - sequence);
  }

  /** Returns the signed distance from the last message to the first of {@code tally}. */
  int measureGap(StreamTally tally, SequenceRule rule) {
    return tally.runs.getFirst().applyRule(rule).startSequence()
        - rule.getEnd(lastSequence, lastSize);
  }

  /** Moves the time origin to the next window's start. */
  void advanceWindow() {
    lastSecond -= WINDOW_SECONDS;
    lastRecordSecond -= hasCarriedRecords() ? WINDOW_SECONDS : 0;
    counters.advanceWindow();
    earlierRuns = latestRuns;
    latestRuns = List.of();
  }

  int getIdleSeconds() {
    return WINDOW_SECONDS - 1 - lastSecond;
  }

  void addCountedRuns(CountedSequences counted) {
    counted.addRuns(key, earlierRuns);
    counted.addRuns(key, latestRuns);
  }

  void writeTo(BinaryWriter writer) {
    key.writeTo(writer);
    writer
        .writeInt(lastSequence)
        .writeSignedVarLong(lastSecond)
        .writeFloat(unitsPerSecond)
        .writeList(latestRuns, SequenceRun::writeTo)
        .writeList(earlierRuns, SequenceRun::writeTo)
        .writeVarLong(lastSize)
        .writeSignedVarLong(irregularity);
    for (int count : matchCounts) {
      writer.writeByte(count);
    }
    writer.writeByte(sourceIndex).writeByte(recordWindowCount).writeSignedVarLong(lastRecordSecond);
    counters.writeTo(writer);
    steps.writeTo(writer);
    lostSize.writeLargeMessages(writer);
    biflowSteps.writeTo(writer);
    lostSize.writeMeanSize(writer.writeByte(recentPairCount));
    writer.writeByte(latestRule.code);
  }

  /**
   * Version 1 has the next sequence number and no rule, version 2 has no source, version 3 has one
   * counter, and version 4 has counters without ids, which are learned again. Version 5 has no
   * steps, and version 6 no sizes, biflow steps and pair count. Version 7 has no mean size.
   * Versions 6 to 9 have further fields for forecasts, and no {@link #latestRule}.
   */
  static StreamModel readFrom(BinaryReader reader, int version) {
    StreamModel model = new StreamModel(StreamKey.readFrom(reader));
    model.lastSequence = reader.readInt();
    model.lastSecond = (int) reader.readSignedVarLong();
    model.unitsPerSecond = reader.readFloat();
    model.latestRuns = reader.readList(SequenceRun::readFrom);
    model.earlierRuns = reader.readList(SequenceRun::readFrom);
    if (version == 1) {
      // A message of size 1 advances the number by 1 under both standard rules.
      model.lastSequence--;
      model.lastSize = 1;
    } else {
      model.lastSize = reader.readVarInt();
      model.irregularity = (int) reader.readSignedVarLong();
      for (int code = 0; code < SequenceRule.COUNT; code++) {
        model.matchCounts[code] = reader.readByte();
      }
    }
    if (version >= 3) {
      model.sourceIndex = reader.readByte();
      model.recordWindowCount = reader.readByte();
      model.lastRecordSecond = (int) reader.readSignedVarLong();
    }
    if (version == 4) {
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        var _ = reader.readInt() + reader.readSignedVarLong();
      }
    } else if (version > 4) {
      model.counters.readPositions(reader);
    }
    if (version > 5) {
      reader.skipBytes(version < 10 ? Float.BYTES : 0);
      model.steps.readState(reader);
    }
    if (version > 6) {
      model.lostSize.readLargeMessages(reader, version);
      model.biflowSteps.readState(reader);
      model.recentPairCount = reader.readByte();
    }
    if (version > 7) {
      model.lostSize.readMeanSize(reader);
    }
    reader.skipBytes(version == 9 ? 1 : 0);
    model.latestRule =
        version > 9 ? SequenceRule.fromCode(reader.readByte()) : SequenceRule.CONSTANT;
    return model;
  }
}
