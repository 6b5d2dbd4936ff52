package io.waveline.cluster.pipeline.tree;

import io.waveline.detector.step.WindowWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A {@link WindowWorker} that keeps its answers, so that a new attempt does not count again. */
final class ResumableWorker {
  @SuppressWarnings("ArrayRecordComponent")
  private record Exchange(byte[] query, byte[] answer) {}

  private final WindowWorker worker;
  private final List<Exchange> exchanges = new ArrayList<>();

  /** What the first answer leaves out. */
  private Optional<byte[]> partialSummary = Optional.empty();

  /** The attempt whose localizer has {@link #partialSummary}. */
  private long partialAttempt;

  private long queriedAttempt;
  private int nextRound;

  ResumableWorker(WindowWorker worker) {
    this.worker = worker;
  }

  WindowWorker getWorker() {
    return worker;
  }

  /** Requires that there was no query in any attempt. */
  List<byte[]> takePartialSummary(long attempt) {
    partialSummary = partialSummary.or(worker::takePartialSummary);
    partialAttempt = attempt;
    return partialSummary.stream().toList();
  }

  /** Returns the summaries whose sum answers the next query of {@code attempt}. */
  List<byte[]> answerQuery(long attempt, byte[] query) {
    int round = attempt == queriedAttempt ? nextRound : 0;
    queriedAttempt = attempt;
    nextRound = round + 1;
    if (round < exchanges.size() && !Arrays.equals(exchanges.get(round).query, query)) {
      // Other owners have more messages now. The worker can only start again from its first round.
      partialSummary = Optional.empty();
      exchanges.subList(round, exchanges.size()).clear();
      exchanges.replaceAll(earlier -> new Exchange(earlier.query, worker.answer(earlier.query)));
    }
    if (round == exchanges.size()) {
      exchanges.add(new Exchange(query, worker.answer(query)));
    }
    return Stream.concat(
            Stream.of(exchanges.get(round).answer),
            partialSummary.filter(_ -> round == 0 && partialAttempt != attempt).stream())
        .toList();
  }
}
