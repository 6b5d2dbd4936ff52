package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamTally;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.SampleGap;
import io.waveline.flow.SampleNumbers;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;

/**
 * The latest sample number of each data source of one sFlow sub-agent. It follows the datagrams
 * that count, so a skipped number is a sample that no receiver has delivered.
 *
 * <p>A source shows its part of a loss only with its next sample. To tell how much of a loss has
 * been shown, its datagrams are divided among the sources of the samples just before it. That
 * weight does not depend on which sources recur first. A quiet source shows a lost burst only in a
 * later window, so the size that earlier losses have turned out to have is remembered too.
 */
final class SampleSequences {
  /** A jumbo frame holds no more samples with a packet header. */
  private static final int MAX_SAMPLES_PER_DATAGRAM = 64;

  /** Beyond this many lost datagrams, any step of a source's truncated numbers is possible. */
  private static final int MAX_LOST_COUNT = SampleNumbers.SEQUENCE_RANGE / MAX_SAMPLES_PER_DATAGRAM;

  /** After a step that no loss explains, this many samples must be consecutive. */
  private static final int PROBATION_SAMPLE_COUNT = 256;

  /** The samples among which a lost datagram is divided. */
  private static final int RECENT_SAMPLE_COUNT = 8;

  /** The samples that even a source with a small share can have in a gap. */
  private static final int MAX_CHANCE_SAMPLE_COUNT = 8;

  /** A datagram that is further behind the latest one begins a new numbering. */
  private static final int MAX_REORDER_COUNT = 64;

  /** Bounds the checkpoint if a faulty agent keeps changing its source ids. */
  private static final int MAX_SOURCE_COUNT = 4096;

  /** The weight of the earlier losses, for each window since. */
  private static final float DECAY = 0.75f;

  /** A remembered loss of fewer datagrams is cleared. */
  private static final float MIN_RECENT_LOST_COUNT = 0.25f;

  private static final int NO_SOURCE = -1;
  private static final int UNKNOWN_WEIGHT = -1;

  private static final class Source {
    int sequence;

    /** {@link #lostCount} at its latest sample. */
    long lostCount;

    /** Its part of the datagrams lost since then, in units of 1 / {@link #RECENT_SAMPLE_COUNT}. */
    int weight;
  }

  private final Int2ObjectMap<Source> sources = new Int2ObjectLinkedOpenHashMap<>();

  /**
   * The sources of the latest samples, oldest first. A source's first sample is {@link #NO_SOURCE},
   * because its loss would not have shown.
   */
  private final int[] recentSources = new int[RECENT_SAMPLE_COUNT];

  private int latestSequence;
  private int remainingProbationSamples;

  // The datagrams of recent short gaps, with those of this window, and the samples that they had.
  private float recentLostCount;
  private float recentSkippedCount;

  // Of the present window.
  private long lostCount;
  private long shortGapLostCount;
  private long provenSampleCount;
  private long gapSampleCount;
  private long gapWeight;

  SampleSequences() {
    clearSources();
  }

  /** The window's datagrams are added in sequence order, and {@link #finishWindow} follows. */
  void addDatagram(FlowMessage message) {
    int step = (int) message.getSequence() - latestSequence;
    if (step <= 0 && step > -MAX_REORDER_COUNT && !sources.isEmpty()) {
      return;
    }
    latestSequence += step;
    int[] numbers = message.getSampleNumbers();
    if (step <= 0
        || numbers.length < message.getRecordCount()
        || sources.size() > MAX_SOURCE_COUNT) {
      clearSources();
    } else if (step > 1) {
      addLoss(step - 1);
    }
    for (int number : numbers) {
      addSample(number, Math.max(0, step - 1));
    }
  }

  private void clearSources() {
    sources.clear();
    Arrays.fill(recentSources, NO_SOURCE);
  }

  private void addLoss(int datagramCount) {
    lostCount += datagramCount;
    if (datagramCount > StreamTally.MAX_RANDOM_GAP_MESSAGES) {
      // The sources' shares can have changed during an outage.
      sources.values().forEach(source -> source.weight = UNKNOWN_WEIGHT);
      return;
    }
    shortGapLostCount += datagramCount;
    recentLostCount += datagramCount;
    for (int sourceId : recentSources) {
      Source source = sources.get(sourceId);
      if (source != null && source.weight != UNKNOWN_WEIGHT) {
        source.weight += datagramCount;
      }
    }
  }

  /** The {@code adjacentLostCount} datagrams directly before that of the sample are lost. */
  private void addSample(int number, int adjacentLostCount) {
    int sourceId = SampleNumbers.getSource(number);
    Source source = sources.get(sourceId);
    System.arraycopy(recentSources, 1, recentSources, 0, RECENT_SAMPLE_COUNT - 1);
    recentSources[RECENT_SAMPLE_COUNT - 1] = source == null ? NO_SOURCE : sourceId;
    if (source == null) {
      source = new Source();
      sources.put(sourceId, source);
    } else {
      addStep(source, SampleNumbers.getSequence(number - source.sequence - 1), adjacentLostCount);
    }
    source.sequence = SampleNumbers.getSequence(number);
    source.lostCount = lostCount;
    source.weight = 0;
  }

  private void addStep(Source source, int skippedCount, int adjacentLostCount) {
    long lostSinceCount = lostCount - source.lostCount;
    if (skippedCount > MAX_SAMPLES_PER_DATAGRAM * lostSinceCount) {
      // The numbers are constant, shared among the sources, or include dropped samples.
      remainingProbationSamples = PROBATION_SAMPLE_COUNT;
      provenSampleCount = 0;
      recentSkippedCount = 0;
      gapSampleCount = 0;
      gapWeight = 0;
    } else if (remainingProbationSamples > 0) {
      remainingProbationSamples -= lostSinceCount == 0 ? 1 : 0;
    } else {
      provenSampleCount += countSkippedInWindow(source, skippedCount, adjacentLostCount);
      if (skippedCount > 0 && source.weight != UNKNOWN_WEIGHT) {
        recentSkippedCount += skippedCount * Math.min(1, recentLostCount / (float) lostSinceCount);
      }
      if (lostSinceCount < MAX_LOST_COUNT && fitsWeight(source, skippedCount)) {
        gapSampleCount += skippedCount;
        gapWeight += source.weight;
      }
    }
  }

  /**
   * Returns the part of {@code skippedCount} that lies in the gaps of this window. The end of a
   * burst directly follows its lost datagrams. Otherwise all gaps since the source's previous
   * sample have equal shares.
   */
  private long countSkippedInWindow(Source source, int skippedCount, int adjacentLostCount) {
    if (source.lostCount >= 0
        || skippedCount <= (long) MAX_SAMPLES_PER_DATAGRAM * adjacentLostCount) {
      return skippedCount;
    }
    long lostSinceCount = lostCount - source.lostCount;
    return lostSinceCount < MAX_LOST_COUNT ? skippedCount * lostCount / lostSinceCount : 0;
  }

  /** A source whose burst began within a gap had a larger share there, which is unknown. */
  private static boolean fitsWeight(Source source, int skippedCount) {
    return source.weight != UNKNOWN_WEIGHT
        && skippedCount
            <= MAX_CHANCE_SAMPLE_COUNT
                + MAX_SAMPLES_PER_DATAGRAM * source.weight / RECENT_SAMPLE_COUNT;
  }

  /** Adds what the window's numbers have shown to the agent's {@code tally}. */
  void finishWindow(StreamTally tally) {
    tally.addSampleGap(
        SampleGap.of((double) gapSampleCount, (double) gapWeight / RECENT_SAMPLE_COUNT));
    float recentSize = recentSkippedCount / Math.max(1, recentLostCount);
    tally.addProvenLostSamples(
        Math.max(provenSampleCount, (long) (recentSize * (float) shortGapLostCount)));
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeInt(latestSequence).writeVarLong(remainingProbationSamples);
    Arrays.stream(recentSources).forEach(writer::writeSignedVarLong);
    writer.writeList(
        sources.int2ObjectEntrySet(),
        (entry, _) -> {
          Source source = entry.getValue();
          long lostSinceCount = Math.min(MAX_LOST_COUNT, lostCount - source.lostCount);
          writer.writeVarLong(entry.getIntKey()).writeVarLong(source.sequence);
          writer.writeVarLong(lostSinceCount);
          if (lostSinceCount > 0) {
            writer.writeSignedVarLong(
                lostSinceCount < MAX_LOST_COUNT ? source.weight : UNKNOWN_WEIGHT);
          }
        });
    if (recentLostCount >= MIN_RECENT_LOST_COUNT) {
      writer.writeFloat(recentLostCount).writeFloat(recentSkippedCount);
    }
    return writer.toByteArray();
  }

  /** An empty array is the state of an agent that has sent nothing. */
  static SampleSequences decode(byte[] encoded) {
    SampleSequences sequences = new SampleSequences();
    if (encoded.length == 0) {
      return sequences;
    }
    BinaryReader reader = new BinaryReader(encoded);
    sequences.latestSequence = reader.readInt();
    sequences.remainingProbationSamples = reader.readVarInt();
    Arrays.setAll(sequences.recentSources, _ -> (int) reader.readSignedVarLong());
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Source source = new Source();
      sequences.sources.put(reader.readVarInt(), source);
      source.sequence = reader.readVarInt();
      source.lostCount = -reader.readVarLong();
      source.weight = source.lostCount < 0 ? (int) reader.readSignedVarLong() : 0;
    }
    // Version 5 of the section never has these.
    if (reader.getRemaining() > 0) {
      sequences.recentLostCount = DECAY * reader.readFloat();
      sequences.recentSkippedCount = DECAY * reader.readFloat();
    }
    return sequences;
  }
}
