package io.waveline.coverage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Assigns the streams of one exporter to its {@link Source sources}.
 *
 * <p>Streams that carry records at the same time, as those of line cards do, can be lost one by one
 * and get a source each. A stream that begins after another has ended, as after a reboot, continues
 * that one's source, so that the former stream is not taken as lost.
 */
final class SourceAssignment {
  static final int MAX_SOURCE_COUNT = 64;

  /** Streams that alternate more slowly are an active and a standby process. */
  private static final int MAX_ALTERNATION_SECONDS = 60;

  /** A stream with its messages of the present window, which it has not observed yet. */
  record Delivery(StreamModel stream, StreamTally tally) {}

  private final List<StreamModel> established;
  private final List<Delivery> deliveries;
  private final List<SourceModel> models;

  SourceAssignment(List<StreamModel> streams, List<Delivery> deliveries, List<SourceModel> models) {
    this.established = streams.stream().filter(StreamModel::isEstablished).toList();
    this.deliveries =
        deliveries.stream().filter(delivery -> delivery.tally.activeMessageCount > 0).toList();
    this.models = models;
  }

  /** Also removes the model of each source that is divided, so that it is learned again. */
  void assignSources() {
    if (deliveries.isEmpty()) {
      return;
    }
    BitSet usedIndexes = new BitSet();
    models.forEach(model -> usedIndexes.set(model.source.index()));
    assignNewStreams(usedIndexes);
    established.forEach(stream -> usedIndexes.set(stream.sourceIndex));
    for (Delivery delivery : deliveries) {
      int freeIndex = usedIndexes.nextClearBit(0);
      if (freeIndex < MAX_SOURCE_COUNT && hasConcurrentSibling(delivery.stream)) {
        models.removeIf(model -> model.source.index() == delivery.stream.sourceIndex);
        delivery.stream.sourceIndex = freeIndex;
        usedIndexes.set(freeIndex);
      }
    }
  }

  private void assignNewStreams(BitSet usedIndexes) {
    int[] lastSeconds = new int[MAX_SOURCE_COUNT];
    Arrays.fill(lastSeconds, Integer.MIN_VALUE);
    for (StreamModel stream : established) {
      lastSeconds[stream.sourceIndex] =
          Math.max(lastSeconds[stream.sourceIndex], stream.lastRecordSecond);
    }
    for (Delivery delivery : deliveries) {
      int index = delivery.stream.sourceIndex;
      if (delivery.stream.isEstablished()) {
        lastSeconds[index] = Math.max(lastSeconds[index], delivery.tally.getLastActiveSecond());
      }
    }
    for (Delivery delivery : deliveries) {
      if (!delivery.stream.isEstablished()) {
        int index = findEndedSource(delivery, usedIndexes, lastSeconds);
        delivery.stream.sourceIndex = index;
        lastSeconds[index] = StreamTally.WINDOW_SECONDS;
      }
    }
  }

  /** Prefers the source of the same domain, then the earliest end; the default is the first one. */
  private int findEndedSource(Delivery delivery, BitSet usedIndexes, int[] lastSeconds) {
    int firstSecond = Integer.numberOfTrailingZeros(delivery.tally.activeSeconds);
    BitSet ended = new BitSet();
    usedIndexes.stream().filter(index -> lastSeconds[index] <= firstSecond).forEach(ended::set);
    BitSet sameDomain = new BitSet();
    for (StreamModel stream : established) {
      if (stream.key.withSourcePort(0).equals(delivery.tally.key.withSourcePort(0))) {
        sameDomain.set(stream.sourceIndex);
      }
    }
    if (ended.intersects(sameDomain)) {
      ended.and(sameDomain);
    }
    return ended.stream()
        .reduce((first, second) -> lastSeconds[second] < lastSeconds[first] ? second : first)
        .orElse(Math.max(0, usedIndexes.nextSetBit(0)));
  }

  /** Returns whether another stream of the source had records between two windows of this one. */
  private boolean hasConcurrentSibling(StreamModel stream) {
    int windowStartSecond =
        stream.lastRecordSecond
            - Math.floorMod(stream.lastRecordSecond, StreamTally.WINDOW_SECONDS);
    return stream.isEstablished()
        && windowStartSecond >= -MAX_ALTERNATION_SECONDS
        && established.stream()
            .anyMatch(
                sibling ->
                    !sibling.key.equals(stream.key)
                        && sibling.sourceIndex == stream.sourceIndex
                        && sibling.lastRecordSecond >= windowStartSecond);
  }
}
