package io.waveline.cluster.pipeline.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes each request of this node's parent once and in order, even if the parent repeats it on
 * other connections. An answer is kept until a later request shows that the parent has it.
 */
final class AnswerCache {
  private static final class Entry {
    final List<Consumer<Optional<byte[]>>> responders = new ArrayList<>();
    byte @Nullable [] answer;

    Entry(Consumer<Optional<byte[]>> responder) {
      responders.add(responder);
    }
  }

  private final Map<Long, Entry> entriesBySequence = new HashMap<>();
  private long attempt;
  private long lastSequence;

  /**
   * Returns whether the request has overtaken one of {@code openSequences}, which must run first.
   */
  boolean lacksPredecessor(long requestAttempt, long sequence, List<Long> openSequences) {
    long receivedSequence = requestAttempt > attempt ? 0 : lastSequence;
    return openSequences.stream().anyMatch(open -> open > receivedSequence && open < sequence);
  }

  /**
   * Calls {@code executor} unless the request is a copy.
   *
   * @param openSequences the requests whose answers the parent lacked when it sent this one
   */
  void acceptRequest(
      long requestAttempt,
      long sequence,
      List<Long> openSequences,
      Consumer<Optional<byte[]>> responder,
      Consumer<Consumer<Optional<byte[]>>> executor) {
    if (requestAttempt > attempt) {
      attempt = requestAttempt;
      lastSequence = 0;
      entriesBySequence.clear();
    }
    Entry known = entriesBySequence.get(sequence);
    if (requestAttempt < attempt || (known == null && sequence <= lastSequence)) {
      responder.accept(Optional.empty());
    } else if (known == null) {
      lastSequence = sequence;
      entriesBySequence.keySet().retainAll(openSequences);
      Entry entry = new Entry(responder);
      entriesBySequence.put(sequence, entry);
      executor.accept(
          answer -> {
            answer.ifPresentOrElse(
                bytes -> entry.answer = bytes, () -> entriesBySequence.remove(sequence, entry));
            entry.responders.forEach(waiting -> waiting.accept(answer));
            entry.responders.clear();
          });
    } else if (known.answer == null) {
      known.responders.add(responder);
    } else {
      responder.accept(Optional.of(known.answer));
    }
  }
}
