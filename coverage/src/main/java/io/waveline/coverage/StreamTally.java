package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.SampleGap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one stream delivered in one window. */
public final class StreamTally {
  /** What a stream's sequence numbers count according to its protocol. */
  public enum SequenceUnit {
    RECORDS(0, SequenceRule.EARLIER_RECORDS),
    DATAGRAMS(1, SequenceRule.MESSAGES),
    /** Datagrams without an export time, which two relays may assign to different windows. */
    UNTIMED_DATAGRAMS(2, SequenceRule.MESSAGES);

    final SequenceRule standardRule;
    private final int code;

    SequenceUnit(int code, SequenceRule standardRule) {
      this.standardRule = standardRule;
      this.code = code;
    }
  }

  static final int WINDOW_SECONDS = (int) (Windows.LENGTH_MS / 1000);

  /** A gap of more messages than this is an outage and does not enter the datagram loss rate. */
  public static final double MAX_RANDOM_GAP_MESSAGES = 16;

  /** Assumed size of a record that could not be decoded: the NetFlow v5 record. */
  private static final double UNDECODED_RECORD_BYTES = FlowMessage.UNDECODED_RECORD_BYTES;

  /** Among fewer messages of random sizes, the last one is the smallest too often. */
  private static final int MIN_INNER_MESSAGE_COUNT = 10;

  /** This many inner messages of one size show that the exporter fills its messages. */
  private static final int MIN_FULL_MESSAGE_COUNT = 3;

  /** Bounds the memory for one message. A datagram of 1,500 bytes has no more flow records. */
  private static final int MAX_SET_COUNT = 64;

  final StreamKey key;
  final SequenceUnit unit;
  final List<MessageRun> runs = new ArrayList<>(1);

  /** By {@link SequenceRule}: the pairs of adjacent messages that are consecutive under it. */
  final int[] matchCounts = new int[SequenceRule.COUNT];

  /** Ordered by counter id. */
  final List<CounterTally> counters = new ArrayList<>(1);

  int messageCount;

  /** The messages with flow records, decoded or not; templates and counter samples are none. */
  int activeMessageCount;

  /** The sFlow samples that the agent discarded before export. */
  long droppedSampleCount;

  /** The sums of the messages' {@link SampleGap}. */
  long gapSampleCount;

  private long gapDatagramUnits;

  /** The skipped sample numbers that belong to the gaps before this window's datagrams. */
  long provenLostSampleCount;

  /** The records of sFlow datagrams that are probably new, but were refused as possible copies. */
  long refusedRecordCount;

  long recordCount;
  long undecodedBytes;

  /** Bit i is set if an active message was exported in second i of the window. */
  int activeSeconds;

  /**
   * Whether the last message is smaller than all that another one followed within a second, so that
   * the exporter had no further records, or the last second has all ticks of its timer, or the
   * {@link TrailingSilence} is negligible.
   */
  boolean hasWholeLastSecond;

  /** The result of {@link TrailingSilence#measureUnusualMs}. */
  private int trailingSilenceMs;

  final MessageSizes sizes = new MessageSizes();

  final int[] recordsBySecond = new int[WINDOW_SECONDS];

  /**
   * Until {@link #finish}: each message's sequence number, size and second, in 32, 24 and 8 bits.
   */
  private final LongArrayList messages = new LongArrayList(0);

  public StreamTally(StreamKey key, SequenceUnit unit) {
    this.key = key;
    this.unit = unit;
  }

  /** Adds a distinct message. Messages are added in sequence order, and {@link #finish} follows. */
  public void addMessage(int sequence, int increment, int second, int records, int undecoded) {
    int size = unit == SequenceUnit.RECORDS ? increment : records;
    messages.add((long) sequence << Integer.SIZE | (long) size << Byte.SIZE | second);
    messageCount++;
    recordCount += records;
    undecodedBytes += undecoded;
    recordsBySecond[second] += records;
    if (records > 0 || (undecoded > 0 && unit != SequenceUnit.UNTIMED_DATAGRAMS)) {
      activeMessageCount++;
      activeSeconds |= 1 << second;
    }
    if (unit == SequenceUnit.DATAGRAMS) {
      // Where numbers count sets, each further set stands for a message without records.
      for (int offset = 1; offset < Math.min(increment, MAX_SET_COUNT); offset++) {
        addMessage(sequence + offset, 1, second, 0, 0);
      }
    }
  }

  /** States the {@link FlowMessage#getCounterId counter id} of a message that is also added. */
  public void addToCounter(int counterId, int sequence, int increment, int second) {
    addCounter(
        new CounterTally(counterId, sequence, sequence + increment, increment, second, false));
  }

  private void addCounter(CounterTally counter) {
    int index =
        Collections.binarySearch(
            counters, counter, (left, right) -> Integer.compare(left.id(), right.id()));
    if (index < 0) {
      counters.add(-index - 1, counter);
    } else {
      counters.set(
          index, counters.get(index).merge(counter, unit == SequenceUnit.UNTIMED_DATAGRAMS));
    }
  }

  public long getRecordCount() {
    return recordCount;
  }

  public void addDroppedSamples(int sampleCount) {
    droppedSampleCount += sampleCount;
  }

  public void addSampleGap(SampleGap gap) {
    gapSampleCount += gap.sampleCount();
    gapDatagramUnits += gap.datagramUnits();
  }

  public void addProvenLostSamples(long sampleCount) {
    provenLostSampleCount += sampleCount;
  }

  public void setTrailingSilence(TrailingSilence silence) {
    trailingSilenceMs = silence.measureUnusualMs();
    hasWholeLastSecond = silence.isNegligible();
  }

  /**
   * Returns the records of the messages that are absent from the end of the window.
   *
   * @param gapMessageCount the messages that gaps locate in the last second
   * @param gapMessageSize the records in each of them. A missed tick among them has no more.
   */
  double estimateAbsentRecords(double gapMessageCount, double gapMessageSize) {
    double meanSize = (double) recordCount / activeMessageCount;
    int missedCount = sizes.countMissedTicks();
    return Math.max(
        missedCount * meanSize
            - Math.min(missedCount, gapMessageCount) * Math.max(0, meanSize - gapMessageSize),
        (double) recordCount * trailingSilenceMs / (1.0 + Windows.LENGTH_MS - trailingSilenceMs));
  }

  double getGapDatagrams() {
    return (double) gapDatagramUnits / SampleGap.UNITS_PER_DATAGRAM;
  }

  /** On a shared counter, a sub-agent's gaps include the datagrams of the others. */
  void clearSampleGaps() {
    gapSampleCount = 0;
    gapDatagramUnits = 0;
  }

  /** Requires a message that counts. Without one, the stream is silent. */
  public void addRefusedRecords(long count) {
    refusedRecordCount += count;
  }

  /** Finishes {@code tallies}, which are sorted by key. */
  public static void finishAll(List<StreamTally> tallies) {
    for (List<StreamTally> group : groupByProtocol(tallies)) {
      if (group.size() == 1) {
        group.getFirst().finish();
        continue;
      }
      int[] sequences = listSequences(group.stream());
      int[] recordlessSequences =
          listSequences(group.stream().filter(tally -> tally.activeMessageCount == 0));
      group.forEach(tally -> tally.finish(sequences, recordlessSequences));
    }
  }

  private static int[] listSequences(Stream<StreamTally> tallies) {
    return tallies
        .flatMapToInt(tally -> IntStream.range(0, tally.messages.size()).map(tally::getSequence))
        .sorted()
        .distinct()
        .toArray();
  }

  /** Divides sorted {@code tallies} by exporter and protocol. */
  static List<List<StreamTally>> groupByProtocol(List<StreamTally> tallies) {
    List<List<StreamTally>> groups = new ArrayList<>(tallies.size());
    for (int start = 0, end = 0; start < tallies.size(); start = end) {
      StreamKey key = tallies.get(start).key;
      while (end < tallies.size() && tallies.get(end).key.compareProtocols(key) == 0) {
        end++;
      }
      groups.add(tallies.subList(start, end));
    }
    return groups;
  }

  /** Finishes the only stream of an exporter and protocol. */
  public void finish() {
    finish(new int[0], new int[0]);
  }

  /**
   * Joins the messages into runs, under the rule that fits this window best.
   *
   * @param sequences the ascending numbers of all of the exporter's streams. No run skips one,
   *     because the streams may share a counter whose steps equal a size by chance.
   * @param recordlessSequences the ascending numbers of its streams without records. Where numbers
   *     count records, such a message repeats a number, and a run ends there too.
   */
  private void finish(int[] sequences, int[] recordlessSequences) {
    sizes.summarizeMessages(messages.size(), this::getSize, this::getSecond);
    hasWholeLastSecond |= sizes.hasAllLastTicks() || isLastMessageSmallest();
    for (int index = 1; index < messages.size(); index++) {
      SequenceRule.countMatches(
          getSequence(index - 1),
          getSize(index - 1),
          getSequence(index),
          getSize(index),
          matchCounts);
    }
    SequenceRule rule = selectRule();
    // One port of a stream behind a proxy has steps that can equal the sizes by chance.
    if (unit == SequenceUnit.DATAGRAMS && rule != SequenceRule.CONSTANT) {
      rule = SequenceRule.MESSAGES;
    }
    int first = 0;
    for (int last = 0; last < messages.size(); last++) {
      if (last + 1 == messages.size()
          || rule.getEnd(getSequence(last), getSize(last)) != getStart(rule, last + 1)
          || hasNumberBetween(sequences, getSequence(last), getSequence(last + 1))
          || (getSequence(last) != getSequence(last + 1)
              && Arrays.binarySearch(recordlessSequences, getStart(rule, last + 1)) >= 0)) {
        runs.add(
            new MessageRun(
                getSequence(first),
                getSize(first),
                getSecond(first),
                getSequence(last),
                getSize(last),
                getSecond(last)));
        first = last + 1;
      }
    }
    messages.clear();
    messages.trim();
  }

  private boolean isLastMessageSmallest() {
    int minSize = Integer.MAX_VALUE;
    int maxSize = 0;
    int innerCount = 0;
    int last = -1;
    for (int index = 0; index < messages.size(); index++) {
      if (getSize(index) > 0) {
        if (last >= 0 && getSecond(last) == getSecond(index)) {
          minSize = Math.min(minSize, getSize(last));
          maxSize = Math.max(maxSize, getSize(last));
          innerCount++;
        }
        last = index;
      }
    }
    return innerCount >= (minSize == maxSize ? MIN_FULL_MESSAGE_COUNT : MIN_INNER_MESSAGE_COUNT)
        && getSize(last) < minSize
        && getSecond(last) == getLastActiveSecond();
  }

  private static boolean hasNumberBetween(int[] sequences, int sequence, int nextSequence) {
    return sequences.length > 0
        && sequence != nextSequence
        && sequences[(Arrays.binarySearch(sequences, sequence) + 1) % sequences.length]
            != nextSequence;
  }

  private int getStart(SequenceRule rule, int index) {
    // Under this rule, a message without records follows the one whose number it repeats.
    if (rule == SequenceRule.INCLUDED_RECORDS
        && getSize(index) == 0
        && index + 1 < messages.size()
        && getSequence(index + 1) == getSequence(index)) {
      messages.set(index, messages.set(index + 1, messages.getLong(index)));
    }
    return rule.getStart(getSequence(index), getSize(index));
  }

  private int getSequence(int index) {
    return (int) (messages.getLong(index) >> Integer.SIZE);
  }

  private int getSize(int index) {
    return (int) messages.getLong(index) >>> Byte.SIZE;
  }

  private int getSecond(int index) {
    return (byte) messages.getLong(index);
  }

  /** Some pairs match another rule by chance, so it must fit a large share of them. */
  SequenceRule selectRule() {
    return restrictRule(
        unit.standardRule.selectBest(matchCounts, Math.max(1, messageCount * 2 / 5)));
  }

  /** The runs of an untimed stream also remove duplicates, so they never span its records. */
  SequenceRule restrictRule(SequenceRule rule) {
    return unit == SequenceUnit.UNTIMED_DATAGRAMS && rule != SequenceRule.CONSTANT
        ? SequenceRule.MESSAGES
        : rule;
  }

  /** Returns whether all messages have the same sequence number. */
  boolean hasOneSequence() {
    int sequence = runs.getFirst().firstSequence();
    return runs.stream()
        .allMatch(run -> run.firstSequence() == sequence && run.lastSequence() == sequence);
  }

  /** Returns the first second with any message. */
  int getFirstSecond() {
    int second = Integer.numberOfTrailingZeros(activeSeconds);
    for (MessageRun run : runs) {
      second = Math.min(second, Math.min(run.firstSecond(), run.lastSecond()));
    }
    return second;
  }

  /** Returns the last second with an active message, or -1. */
  int getLastActiveSecond() {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(activeSeconds);
  }

  double estimateUndecodedRecords() {
    return undecodedBytes / UNDECODED_RECORD_BYTES;
  }

  double estimateRecordsPerMessage() {
    return (recordCount + estimateUndecodedRecords()) / messageCount;
  }

  List<SequenceRun> listRuns(SequenceRule rule) {
    List<SequenceRun> sequenceRuns = new ArrayList<>(runs.size());
    for (MessageRun run : runs) {
      sequenceRuns.add(run.applyRule(rule));
    }
    return sequenceRuns;
  }

  double estimateUnitsPerMessage(SequenceRule rule) {
    return rule == SequenceRule.MESSAGES ? 1 : Math.max(1, estimateRecordsPerMessage());
  }

  /**
   * Returns how many runs overlap their predecessor under {@code rule} by over a quarter of the
   * message between their numbers. An exporter that miscounts its records overlaps by less, and a
   * template that repeats a number may be on either side of it.
   */
  int countOverlaps(SequenceRule rule) {
    int count = 0;
    for (int index = 1; index < runs.size(); index++) {
      MessageRun previous = runs.get(index - 1);
      MessageRun run = runs.get(index);
      int overlap = previous.applyRule(rule).endSequence() - run.applyRule(rule).startSequence();
      int step = run.firstSequence() - previous.lastSequence();
      count += step != 0 && overlap > 0 && 4L * overlap > (long) step + overlap ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the numbers missing between the runs, or -1 if they overlap or go back in time.
   *
   * @param mayReset whether the highest numbers may precede all others in time
   */
  long sumOrderedGaps(SequenceRule rule, boolean mayReset) {
    long sum = 0;
    for (int index = 1; index < runs.size(); index++) {
      SequenceRun previous = runs.get(index - 1).applyRule(rule);
      SequenceRun run = runs.get(index).applyRule(rule);
      int gap = run.startSequence() - previous.endSequence();
      boolean isEarlier = run.firstSecond() < previous.lastSecond();
      boolean isReset = mayReset && runs.getLast().lastSecond() <= runs.getFirst().firstSecond();
      if (gap < 0 || (isEarlier && !isReset)) {
        return -1;
      }
      sum += isEarlier ? 0 : gap;
    }
    return sum;
  }

  /** Returns the sum of finished tallies of one domain, under the key of the first. */
  static StreamTally merge(List<StreamTally> tallies) {
    StreamTally sum = new StreamTally(tallies.getFirst().key, tallies.getFirst().unit);
    for (StreamTally tally : tallies) {
      sum.runs.addAll(tally.runs);
      tally.counters.forEach(sum::addCounter);
      sum.sizes.addSizes(tally.sizes);
      sum.messageCount += tally.messageCount;
      sum.activeMessageCount += tally.activeMessageCount;
      sum.droppedSampleCount += tally.droppedSampleCount;
      sum.gapSampleCount += tally.gapSampleCount;
      sum.gapDatagramUnits += tally.gapDatagramUnits;
      sum.provenLostSampleCount += tally.provenLostSampleCount;
      sum.refusedRecordCount += tally.refusedRecordCount;
      sum.recordCount += tally.recordCount;
      sum.undecodedBytes += tally.undecodedBytes;
      sum.activeSeconds |= tally.activeSeconds;
      Arrays.setAll(sum.matchCounts, code -> sum.matchCounts[code] + tally.matchCounts[code]);
      Arrays.setAll(
          sum.recordsBySecond,
          second -> sum.recordsBySecond[second] + tally.recordsBySecond[second]);
    }
    sum.trailingSilenceMs =
        tallies.stream().mapToInt(tally -> tally.trailingSilenceMs).min().orElseThrow();
    sum.hasWholeLastSecond = tallies.stream().allMatch(tally -> tally.hasWholeLastSecond);
    if (tallies.size() > 1) {
      int origin = sum.runs.getFirst().firstSequence();
      sum.runs.sort(
          Comparator.comparingInt((MessageRun run) -> run.firstSequence() - origin)
              .thenComparingInt(MessageRun::firstSize));
      boolean isConstant = sum.hasOneSequence();
      for (int index = 1; index < sum.runs.size(); index++) {
        MessageRun previous = sum.runs.get(index - 1);
        MessageRun run = sum.runs.get(index);
        // Among changing numbers, equal ones from two ports are those of two processes.
        if (isConstant || run.firstSequence() != previous.lastSequence()) {
          SequenceRule.countMatches(
              previous.lastSequence(),
              previous.lastSize(),
              run.firstSequence(),
              run.firstSize(),
              sum.matchCounts);
        }
      }
    }
    return sum;
  }

  public StreamKey getKey() {
    return key;
  }

  public void writeTo(BinaryWriter writer) {
    key.writeTo(writer);
    writer
        .writeByte(unit.code)
        .writeVarLong(messageCount)
        .writeVarLong(messageCount - activeMessageCount)
        .writeVarLong(droppedSampleCount)
        .writeVarLong(gapSampleCount)
        .writeVarLong(gapDatagramUnits)
        .writeVarLong(provenLostSampleCount)
        .writeVarLong(refusedRecordCount)
        .writeVarLong(undecodedBytes)
        .writeByte(activeSeconds)
        .writeBoolean(hasWholeLastSecond)
        .writeList(runs, MessageRun::writeTo)
        .writeList(counters, CounterTally::writeTo);
    sizes.writeTo(writer);
    writer.writeVarLong(trailingSilenceMs);
    for (int count : matchCounts) {
      writer.writeVarLong(count);
    }
    for (int records : recordsBySecond) {
      writer.writeVarLong(records);
    }
  }

  public static StreamTally readFrom(BinaryReader reader) {
    StreamTally tally =
        new StreamTally(StreamKey.readFrom(reader), SequenceUnit.values()[reader.readByte()]);
    tally.messageCount = reader.readVarInt();
    tally.activeMessageCount = tally.messageCount - reader.readVarInt();
    tally.droppedSampleCount = reader.readVarLong();

    tally.gapSampleCount = reader.readVarLong();
    tally.gapDatagramUnits = reader.readVarLong();
    tally.provenLostSampleCount = reader.readVarLong();
    tally.refusedRecordCount = reader.readVarLong();
    tally.undecodedBytes = reader.readVarLong();
    tally.activeSeconds = reader.readByte();
    tally.hasWholeLastSecond = reader.readBoolean();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      tally.runs.add(MessageRun.readFrom(reader));
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      tally.counters.add(CounterTally.readFrom(reader));
    }
    tally.sizes.readState(reader);
    tally.trailingSilenceMs = reader.readVarInt();
    for (int code = 0; code < SequenceRule.COUNT; code++) {
      tally.matchCounts[code] = reader.readVarInt();
    }
    for (int second = 0; second < tally.recordsBySecond.length; second++) {
      tally.recordsBySecond[second] = reader.readVarInt();
      tally.recordCount += tally.recordsBySecond[second];
    }
    return tally;
  }
}
