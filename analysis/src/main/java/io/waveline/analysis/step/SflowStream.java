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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The epochs of one sFlow sub-agent, which tell its new datagrams from copies of counted ones. */
final class SflowStream {
  private static final int MAX_EPOCH_COUNT = 16;

  /**
   * A number that returns after a longer time is taken for a restart, unless its uptime objects.
   */
  private static final long MAX_AGE_WINDOWS = 86_400_000 / Windows.LENGTH_MS;

  /** A number this near to an epoch's head continues it, despite loss and reordering. */
  private static final int MAX_REORDER_DISTANCE = 64;

  /** Every running agent sends at least its counters within this time. */
  private static final long DISCOVERY_WINDOWS = 120_000 / Windows.LENGTH_MS;

  /** How a datagram relates to those of earlier windows. */
  enum Novelty {
    NEW,
    COPY,
    /** A copy that is so late that its uptime seems to follow a reboot. */
    LATE_COPY,
    /** Its number was counted, and nothing shows that its payload is another. */
    UNKNOWN
  }

  /** Oldest first. */
  private final List<SequenceEpoch> epochs = new ArrayList<>();

  /** Classifies all distinct {@code datagrams} of one window, which are evidence for each other. */
  List<Novelty> classifyDatagrams(List<SflowDatagram> datagrams) {
    List<Novelty> novelties = new ArrayList<>(datagrams.size());
    datagrams.forEach(datagram -> novelties.add(classifyByFingerprint(datagram)));
    for (SequenceEpoch epoch : epochs) {
      Predicate<SflowDatagram> isPossibleCopy = createCopyPredicate(epoch, datagrams);
      for (int index = 0; index < datagrams.size(); index++) {
        if (novelties.get(index) == Novelty.NEW && isPossibleCopy.test(datagrams.get(index))) {
          novelties.set(index, Novelty.UNKNOWN);
        }
      }
    }
    return novelties;
  }

  private Novelty classifyByFingerprint(SflowDatagram datagram) {
    for (SequenceEpoch epoch : epochs) {
      if (epoch.hasFingerprint(datagram.fingerprint())) {
        return epoch.precedesBootOf(datagram) ? Novelty.LATE_COPY : Novelty.COPY;
      }
    }
    return Novelty.NEW;
  }

  /** Selects those of {@code datagrams} that {@code epoch} may have, but cannot compare. */
  private Predicate<SflowDatagram> createCopyPredicate(
      SequenceEpoch epoch, List<SflowDatagram> datagrams) {
    NavigableSet<Long> copiedSequences = new TreeSet<>(List.of(epoch.headSequence));
    NavigableSet<Long> reusedSequences = new TreeSet<>();
    if (epoch.lastReusedSequence >= 0 && hasActiveSuccessor(epoch)) {
      reusedSequences.add(epoch.lastReusedSequence);
    }
    for (SflowDatagram datagram : datagrams) {
      if (epoch.hasFingerprint(datagram.fingerprint())) {
        copiedSequences.add(datagram.getSequence());
      } else if (epoch.canCompare(datagram.fingerprint()) && !epoch.precedesDatagram(datagram)) {
        // If times show the restart, they show it for each of its datagrams, so others are copies.
        reusedSequences.add(datagram.getSequence());
      }
    }
    Predicate<SflowDatagram> followsReboot = createRebootPredicate(epoch, datagrams);
    return datagram -> {
      long sequence = datagram.getSequence();
      if (!epoch.sequences.contains(sequence)
          || epoch.canCompare(datagram.fingerprint())
          || datagram.time().isInSameBootAfter(epoch.getLatestTime())
          || followsReboot.test(datagram)) {
        return false;
      }
      // Otherwise the nearest number of known origin decides.
      return (datagram.time().measureUptimeSince(epoch.getLatestTime()) < 0
              || epoch.estimateAgeWindows(sequence) <= MAX_AGE_WINDOWS)
          && measureDistance(sequence, copiedSequences)
              <= measureDistance(sequence, reusedSequences);
    };
  }

  /**
   * Selects those of {@code datagrams} whose times show a reboot after {@code epoch}, unless the
   * others contradict it. A delayed copy from the first seconds of the epoch has such times too.
   */
  private static Predicate<SflowDatagram> createRebootPredicate(
      SequenceEpoch epoch, List<SflowDatagram> datagrams) {
    List<SflowDatagram> candidates = datagrams.stream().filter(epoch::precedesBootOf).toList();
    if (candidates.isEmpty() || candidates.stream().anyMatch(epoch::isLateCopy)) {
      return _ -> false;
    }
    if (candidates.stream().anyMatch(datagram -> epoch.canCompare(datagram.fingerprint()))) {
      return epoch::precedesBootOf;
    }
    long continuedUntilMs =
        datagrams.stream()
            .map(SflowDatagram::time)
            .filter(time -> time.isInSameBootAfter(epoch.getLatestTime()))
            .mapToLong(AgentTime::captureMs)
            .max()
            .orElse(Long.MIN_VALUE);
    Set<Fingerprint> fingerprints =
        datagrams.stream().map(SflowDatagram::fingerprint).collect(Collectors.toSet());
    return datagram ->
        epoch.precedesBootOf(datagram)
            && datagram.time().getBootMs() >= continuedUntilMs
            && epoch
                .findNextFingerprint(datagram.fingerprint())
                .filter(fingerprints::contains)
                .isEmpty();
  }

  /** A successor that passed the epoch's head during an outage has become part of the epoch. */
  private boolean hasActiveSuccessor(SequenceEpoch epoch) {
    return epochs.stream()
        .filter(other -> !other.equals(epoch) && other.sequences.contains(epoch.lastReusedSequence))
        .anyMatch(successor -> successor.idleWindowCount <= epoch.idleWindowCount);
  }

  /**
   * Adds the new {@code datagrams} and late copies of one window, in the order of their numbers.
   */
  void addDatagrams(List<SflowDatagram> datagrams) {
    List<SequenceEpoch> previousEpochs = List.copyOf(epochs);
    List<SflowDatagram> newDatagrams = new ArrayList<>(datagrams);
    for (SequenceEpoch epoch : epochs) {
      epoch.hasLateCopy |= newDatagrams.removeIf(epoch::isLateCopy);
    }
    for (SflowDatagram datagram : newDatagrams) {
      long sequence = datagram.getSequence();
      SequenceEpoch target =
          findEpoch(datagram)
              .orElseGet(
                  () ->
                      epochs.isEmpty() || previousEpochs.contains(epochs.getLast())
                          ? addEpoch()
                          : epochs.getLast());
      if (mayBeOfOlderAgent(datagram, target)) {
        int index = epochs.indexOf(target);
        target = new SequenceEpoch(new SequenceRanges());
        epochs.add(index, target);
      }
      target.addDatagram(datagram);
      for (SequenceEpoch other : epochs) {
        if (!other.equals(target)
            && other.sequences.contains(sequence)
            && !other.precedesDatagram(datagram)) {
          other.lastReusedSequence = sequence;
        }
      }
    }
    if (epochs.size() > MAX_EPOCH_COUNT) {
      epochs.remove(
          Collections.max(epochs, Comparator.comparingInt(epoch -> epoch.idleWindowCount)));
    }
  }

  /**
   * Two agents behind one address are first heard together. The one that started later will reuse
   * the other's numbers, which only separate epochs can show.
   */
  private boolean mayBeOfOlderAgent(SflowDatagram datagram, SequenceEpoch epoch) {
    return datagram.getSequence() > epoch.headSequence + 1
        && datagram.time().isAheadOf(epoch.getLatestTime())
        && epochs.stream().allMatch(other -> other.windowCount < DISCOVERY_WINDOWS);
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
    epochs.forEach(epoch -> epoch.writeTime(writer));
  }

  static SflowStream readFrom(BinaryReader reader) {
    SflowStream stream = new SflowStream();
    stream.epochs.addAll(reader.readList(SequenceEpoch::readFrom));
    // Version 1 of the checkpoint section ends here.
    if (reader.getRemaining() > 0) {
      stream.epochs.forEach(epoch -> epoch.readTime(reader));
    }
    return stream;
  }

  /**
   * Returns the epoch that {@code datagram} continues, fills a gap of, or follows after an outage.
   */
  private Optional<SequenceEpoch> findEpoch(SflowDatagram datagram) {
    long sequence = datagram.getSequence();
    List<SequenceEpoch> candidates =
        epochs.reversed().stream().filter(epoch -> epoch.canAddDatagram(datagram)).toList();
    return candidates.stream()
        .filter(epoch -> epoch.measureDistance(sequence) <= MAX_REORDER_DISTANCE)
        .min(
            Comparator.<SequenceEpoch, Boolean>comparing(epoch -> epoch.idleWindowCount > 1)
                // When one of two agents overtakes the other, each keeps its epoch.
                .thenComparing(epoch -> !datagram.time().isInSameBootAfter(epoch.getLatestTime()))
                .thenComparingLong(epoch -> epoch.measureDistance(sequence)))
        .or(
            () ->
                findNearestEpoch(
                    candidates,
                    sequence,
                    epoch ->
                        sequence >= epoch.sequences.getMinimum() - MAX_REORDER_DISTANCE
                            && sequence < epoch.headSequence))
        .or(() -> findNearestEpoch(candidates, sequence, epoch -> sequence > epoch.headSequence));
  }

  private static Optional<SequenceEpoch> findNearestEpoch(
      List<SequenceEpoch> candidates, long sequence, Predicate<SequenceEpoch> condition) {
    return candidates.stream()
        .filter(condition)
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
