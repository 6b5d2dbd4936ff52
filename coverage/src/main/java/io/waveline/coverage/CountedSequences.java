package io.waveline.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The sequence numbers of the sFlow datagrams that the last two windows counted. They are all that
 * a checkpoint of analysis version 3 or earlier knows of these datagrams.
 */
public final class CountedSequences {
  private final SortedMap<StreamKey, List<SequenceRun>> runsByStream = new TreeMap<>();

  void addRuns(StreamKey key, List<SequenceRun> runs) {
    if (!runs.isEmpty()) {
      runsByStream.computeIfAbsent(key, _ -> new ArrayList<>()).addAll(runs);
    }
  }

  /** Passes each stream and each of its sequence numbers to {@code action}. */
  public void forEachSequence(BiConsumer<StreamKey, Long> action) {
    runsByStream.forEach(
        (key, runs) -> {
          for (SequenceRun run : runs) {
            for (int sequence = run.startSequence(); run.contains(sequence); sequence++) {
              action.accept(key, Integer.toUnsignedLong(sequence));
            }
          }
        });
  }
}
