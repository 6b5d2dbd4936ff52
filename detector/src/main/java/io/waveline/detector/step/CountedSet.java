package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A superset of some counted sFlow datagrams, of bounded size. The newest are listed with their
 * hashes, and the others lie in {@link CountedSpan spans}. Nothing ever leaves the superset.
 */
final class CountedSet {
  static final long NOT_COUNTED = 0;

  private static final int MAX_SPAN_COUNT = 12;

  /** The latest window keeps this many more, since reordered datagrams may still fill its gaps. */
  private static final int MAX_LATEST_SPAN_COUNT = 64;

  private static final int ANCHORS_PER_OCTAVE = 4;

  /** The first datagrams are anchors too, since another series enters the spans there. */
  private static final int FIRST_ANCHOR_COUNT = 2;

  /** Twice the anchors of 2^32 numbers; only an agent that repeats its numbers has more. */
  private static final int MAX_ANCHOR_COUNT = 2 * ANCHORS_PER_OCTAVE * Integer.SIZE;

  /** Oldest first. */
  private final Deque<SflowDatagram> recentDatagrams = new ArrayDeque<>();

  /** Sorted by first number. */
  private final List<CountedSpan> spans = new ArrayList<>();

  /** Some fingerprints of the spans' datagrams, with all that {@link #isAnchor} accepts. */
  private final List<Fingerprint> anchors = new ArrayList<>();

  private boolean hasAllAnchors = true;
  private boolean hasUniqueNumbers = true;

  /** Of {@link #recentDatagrams} and {@link #anchors}. */
  private final NavigableSet<Fingerprint> fingerprints = new TreeSet<>();

  /** No fingerprint has a higher number, so most new datagrams need no search. */
  private long sequenceLimit = Long.MIN_VALUE;

  boolean hasFingerprint(Fingerprint fingerprint) {
    return fingerprint.sequence() <= sequenceLimit && fingerprints.contains(fingerprint);
  }

  /** Returns whether the hash of a datagram with the number {@code sequence} is retained. */
  boolean hasHashOf(long sequence) {
    if (sequence > sequenceLimit) {
      return false;
    }
    Fingerprint next = fingerprints.ceiling(new Fingerprint(sequence, Integer.MIN_VALUE));
    return next != null && next.sequence() == sequence;
  }

  /**
   * Returns the end of the latest window that may have counted {@code datagram}, whose fingerprint
   * is not retained, or {@link #NOT_COUNTED}.
   */
  long findPossibleCountMs(SflowDatagram datagram) {
    long endMs = NOT_COUNTED;
    long sequence = datagram.getSequence();
    boolean hasAllHashes =
        hasHashOf(sequence) && (hasUniqueNumbers || (hasAllAnchors && isAnchor(sequence)));
    if (!hasAllHashes) {
      for (CountedSpan span : spans) {
        endMs = span.contains(datagram) ? Math.max(endMs, span.endMs()) : endMs;
      }
    }
    return endMs;
  }

  void addDatagram(SflowDatagram datagram) {
    long sequence = datagram.getSequence();
    hasUniqueNumbers &= !hasHashOf(sequence);
    for (CountedSpan span : spans) {
      hasUniqueNumbers &= sequence < span.firstSequence() || sequence > span.lastSequence();
    }
    recentDatagrams.addLast(datagram);
    addFingerprint(datagram.fingerprint());
  }

  private void addFingerprint(Fingerprint fingerprint) {
    fingerprints.add(fingerprint);
    sequenceLimit = Math.max(sequenceLimit, fingerprint.sequence());
  }

  /** For each number in {@code span}, all of its datagrams must be added, or none. */
  void addSpan(CountedSpan span) {
    spans.add(span);
  }

  void addAll(CountedSet other) {
    recentDatagrams.addAll(other.recentDatagrams);
    spans.addAll(other.spans);
    anchors.addAll(other.anchors);
    other.fingerprints.forEach(this::addFingerprint);
    hasUniqueNumbers = false;
    hasAllAnchors &= other.hasAllAnchors;
  }

  boolean hasSpans() {
    return !spans.isEmpty();
  }

  int getRecentCount() {
    return recentDatagrams.size();
  }

  /** Returns the number of recent datagrams from the first that {@code isNeeded} accepts on. */
  int countFromFirst(Predicate<SflowDatagram> isNeeded) {
    return (int) recentDatagrams.stream().dropWhile(isNeeded.negate()).count();
  }

  /** Moves all but the newest {@code recentCount} datagrams into the spans. */
  void limitSize(int recentCount, long nowMs) {
    while (recentDatagrams.size() > recentCount) {
      SflowDatagram datagram = recentDatagrams.removeFirst();
      spans.add(CountedSpan.of(datagram));
      long sequence = datagram.getSequence();
      boolean isRetained =
          isAnchor(sequence)
              || anchors.size() < FIRST_ANCHOR_COUNT
              // The datagram with the anchor's number was lost, or is in another set.
              || anchors.getLast().sequence() < roundToAnchor(sequence);
      if (isRetained && anchors.size() < MAX_ANCHOR_COUNT) {
        anchors.add(datagram.fingerprint());
      } else {
        hasAllAnchors &= !isAnchor(sequence);
        fingerprints.remove(datagram.fingerprint());
      }
    }
    while (anchors.size() > MAX_ANCHOR_COUNT) {
      fingerprints.remove(anchors.removeFirst());
      hasAllAnchors = false;
    }
    mergeSpans(nowMs);
  }

  /**
   * Merges the neighbours that are shortest in relation to their distance from the highest number,
   * so that the newest spans stay the most exact. A gap, which a merge makes unprovable, counts
   * many times.
   */
  private void mergeSpans(long nowMs) {
    spans.sort(Comparator.comparingLong(CountedSpan::firstSequence));
    List<CountedSpan> sortedSpans = List.copyOf(spans);
    spans.clear();
    long maxSequence = sortedSpans.stream().mapToLong(CountedSpan::lastSequence).max().orElse(0);
    int maxCount = MAX_SPAN_COUNT;
    for (CountedSpan span : sortedSpans) {
      if (!spans.isEmpty()
          && spans.getLast().endMs() == span.endMs()
          && spans.getLast().lastSequence() + 1 >= span.firstSequence()) {
        spans.add(spans.removeLast().merge(span));
        continue;
      }
      spans.add(span);
      if (span.endMs() == nowMs && maxCount < MAX_SPAN_COUNT + MAX_LATEST_SPAN_COUNT) {
        maxCount++;
      }
      if (spans.size() > maxCount) {
        int bestIndex = 1;
        for (int index = 2; index < spans.size(); index++) {
          if (computeMergeCost(index, maxSequence) < computeMergeCost(bestIndex, maxSequence)) {
            bestIndex = index;
          }
        }
        spans.set(bestIndex - 1, spans.get(bestIndex - 1).merge(spans.remove(bestIndex)));
      }
    }
  }

  private double computeMergeCost(int index, long maxSequence) {
    CountedSpan lower = spans.get(index - 1);
    CountedSpan upper = spans.get(index);
    long gap = Math.max(0, upper.firstSequence() - lower.lastSequence() - 1);
    return (double) (upper.lastSequence() - lower.firstSequence() + MAX_SPAN_COUNT * gap)
        / (double) (maxSequence + 1 - upper.firstSequence());
  }

  /** The numbers of a restarted agent soon reach an anchor, whose hash shows the restart. */
  private static boolean isAnchor(long sequence) {
    return roundToAnchor(sequence) == sequence;
  }

  private static long roundToAnchor(long sequence) {
    return sequence & -Long.highestOneBit(Math.max(1, sequence / ANCHORS_PER_OCTAVE));
  }

  void writeTo(BinaryWriter writer) {
    SflowDatagram.writeAll(recentDatagrams, writer);
    Fingerprint.writeAll(anchors, writer);
    writer
        .writeList(spans, CountedSpan::writeTo)
        .writeBoolean(hasAllAnchors)
        .writeBoolean(hasUniqueNumbers);
  }

  static CountedSet readFrom(BinaryReader reader) {
    CountedSet set = new CountedSet();
    SflowDatagram.readAll(reader).forEach(set::addDatagram);
    set.anchors.addAll(Fingerprint.readAll(reader));
    set.anchors.forEach(set::addFingerprint);
    set.spans.addAll(reader.readList(CountedSpan::readFrom));
    set.hasAllAnchors = reader.readBoolean();
    set.hasUniqueNumbers = reader.readBoolean();
    return set;
  }
}
