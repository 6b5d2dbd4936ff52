package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The epochs of one sFlow sub-agent, which tell its new datagrams from copies of counted ones. */
final class SflowStream {
  private static final int MAX_EPOCH_COUNT = 16;

  /** A number that returns after a longer time is taken for a restart without further evidence. */
  private static final long MAX_AGE_WINDOWS = 86_400_000 / Windows.LENGTH_MS;

  /** A number this near to an epoch's head continues it, despite loss and reordering. */
  private static final int MAX_REORDER_DISTANCE = 64;

  /** How a datagram relates to those of earlier windows. */
  enum Novelty {
    NEW,
    COPY,
    /** Its number was counted, and nothing shows that its payload is another. */
    UNKNOWN
  }

  /** Oldest first. */
  private final List<SequenceEpoch> epochs = new ArrayList<>();

  /** Classifies all distinct {@code datagrams} of one window, which are evidence for each other. */
  List<Novelty> classifyDatagrams(List<Fingerprint> datagrams) {
    List<Novelty> novelties = new ArrayList<>(datagrams.size());
    for (Fingerprint datagram : datagrams) {
      novelties.add(
          epochs.stream().anyMatch(epoch -> epoch.hasFingerprint(datagram))
              ? Novelty.COPY
              : Novelty.NEW);
    }
    for (SequenceEpoch epoch : epochs) {
      NavigableSet<Long> copiedSequences = new TreeSet<>(List.of(epoch.headSequence));
      NavigableSet<Long> reusedSequences = new TreeSet<>();
      if (epoch.lastReusedSequence >= 0 && hasActiveSuccessor(epoch)) {
        reusedSequences.add(epoch.lastReusedSequence);
      }
      for (Fingerprint datagram : datagrams) {
        if (epoch.canCompare(datagram)) {
          (epoch.hasFingerprint(datagram) ? copiedSequences : reusedSequences)
              .add(datagram.sequence());
        }
      }
      for (int index = 0; index < datagrams.size(); index++) {
        long sequence = datagrams.get(index).sequence();
        // Without a fingerprint to compare, the nearest number of known origin decides.
        if (novelties.get(index) == Novelty.NEW
            && epoch.sequences.contains(sequence)
            && !epoch.canCompare(datagrams.get(index))
            && epoch.estimateAgeWindows(sequence) <= MAX_AGE_WINDOWS
            && measureDistance(sequence, copiedSequences)
                <= measureDistance(sequence, reusedSequences)) {
          novelties.set(index, Novelty.UNKNOWN);
        }
      }
    }
    return novelties;
  }

  /** A successor that passed the epoch's head during an outage has become part of the epoch. */
  private boolean hasActiveSuccessor(SequenceEpoch epoch) {
    return epochs.subList(epochs.indexOf(epoch) + 1, epochs.size()).stream()
        .anyMatch(successor -> successor.idleWindowCount <= epoch.idleWindowCount);
  }

  /** Adds the new {@code datagrams} of one window, in the order of their numbers. */
  void addDatagrams(List<Fingerprint> datagrams) {
    int previousEpochCount = epochs.size();
    for (Fingerprint datagram : datagrams) {
      long sequence = datagram.sequence();

      SequenceEpoch target =
          findEpoch(sequence)
              .orElseGet(() -> epochs.size() > previousEpochCount ? epochs.getLast() : addEpoch());
      target.addDatagram(datagram);
      for (SequenceEpoch earlier : epochs.subList(0, epochs.indexOf(target))) {
        if (earlier.sequences.contains(sequence)) {
          earlier.lastReusedSequence = sequence;
        }
      }
    }
    if (epochs.size() > MAX_EPOCH_COUNT) {
      epochs.remove(
          Collections.max(epochs, Comparator.comparingInt(epoch -> epoch.idleWindowCount)));
    }
  }

  /** Adds a counted datagram whose fingerprint is unknown. */
  void addSequence(long sequence) {
    (epochs.isEmpty() ? addEpoch() : epochs.getLast()).addSequence(sequence);
  }

  /** Ends a window; see {@link SequenceEpoch#limitSize}. */
  void finishWindow(int recentCount) {
    for (SequenceEpoch epoch : epochs) {
      epoch.idleWindowCount++;
      epoch.windowCount++;
      epoch.limitSize(recentCount);
    }
    epochs.removeIf(epoch -> epoch.idleWindowCount > MAX_AGE_WINDOWS);
  }

  int getEpochCount() {
    return epochs.size();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(epochs, SequenceEpoch::writeTo);
  }

  static SflowStream readFrom(BinaryReader reader) {
    SflowStream stream = new SflowStream();
    stream.epochs.addAll(reader.readList(SequenceEpoch::readFrom));
    return stream;
  }

  /**
   * Returns the epoch that {@code sequence} continues, fills a gap of, or follows after an outage.
   */
  private Optional<SequenceEpoch> findEpoch(long sequence) {
    return epochs.reversed().stream()
        .filter(
            epoch ->
                !epoch.sequences.contains(sequence)
                    && epoch.measureDistance(sequence) <= MAX_REORDER_DISTANCE)
        .min(
            Comparator.<SequenceEpoch, Boolean>comparing(epoch -> epoch.idleWindowCount > 1)
                .thenComparingLong(epoch -> epoch.measureDistance(sequence)))
        .or(
            () ->
                findNearestEpoch(
                    sequence,
                    epoch ->
                        sequence >= epoch.sequences.getMinimum() - MAX_REORDER_DISTANCE
                            && sequence < epoch.headSequence))
        .or(() -> findNearestEpoch(sequence, epoch -> sequence > epoch.headSequence));
  }

  private Optional<SequenceEpoch> findNearestEpoch(
      long sequence, Predicate<SequenceEpoch> condition) {
    return epochs.reversed().stream()
        .filter(epoch -> !epoch.sequences.contains(sequence) && condition.test(epoch))
        .min(Comparator.comparingLong(epoch -> epoch.measureDistance(sequence)));
  }

  private SequenceEpoch addEpoch() {
    epochs.add(new SequenceEpoch(new SequenceRanges()));
    return epochs.getLast();
  }

  private static long measureDistance(long sequence, NavigableSet<Long> others) {
    Long lower = others.floor(sequence);
    Long higher = others.ceiling(sequence);
    return Math.min(
        lower == null ? Long.MAX_VALUE : sequence - lower,
        higher == null ? Long.MAX_VALUE : higher - sequence);
  }
}
