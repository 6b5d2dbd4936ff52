package io.waveline.cluster.pipeline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AnswerCacheTest {
  private static final Optional<byte[]> ANSWER = Optional.of(new byte[] {7});

  private final AnswerCache cache = new AnswerCache();
  private final List<Consumer<Optional<byte[]>>> executions = new ArrayList<>();

  @Test
  void answersCopiesWithOneExecution() {
    sendRequest(1, 1);
    List<Optional<byte[]>> earlyCopy = sendRequest(1, 1);
    executions.getFirst().accept(ANSWER);
    sendRequest(1, 2, 1L);

    assertThat(earlyCopy).containsExactly(ANSWER);
    assertThat(sendRequest(1, 1)).containsExactly(ANSWER);
    assertThat(executions).hasSize(2);
  }

  @Test
  void refusesRequestsThatWereConfirmedOrOvertakenOrBelongToAnEarlierAttempt() {
    sendRequest(2, 1);
    executions.getFirst().accept(ANSWER);
    sendRequest(2, 3);

    assertThat(List.of(sendRequest(2, 1), sendRequest(2, 2), sendRequest(1, 9)))
        .containsOnly(List.of(Optional.empty()));
    assertThat(executions).hasSize(2);
    sendRequest(3, 1);
    assertThat(executions).hasSize(3);
  }

  @Test
  void answersOnEveryConnectionThatCarriedTheRequest() {
    List<List<Optional<byte[]>>> answers = List.of(sendRequest(1, 1), sendRequest(1, 1));
    executions.getFirst().accept(ANSWER);

    assertThat(answers).containsOnly(List.of(ANSWER));
  }

  @Test
  void detectsARequestThatHasOvertakenAnOpenOne() {
    sendRequest(1, 5);

    assertThat(cache.lacksPredecessor(1, 9, List.of(5L, 9L))).isFalse();
    assertThat(cache.lacksPredecessor(1, 9, List.of(5L, 7L, 9L))).isTrue();
    assertThat(cache.lacksPredecessor(2, 2, List.of(1L, 2L))).isTrue();
  }

  private List<Optional<byte[]>> sendRequest(long attempt, long sequence, Long... openSequences) {
    List<Optional<byte[]>> answers = new ArrayList<>();
    cache.acceptRequest(attempt, sequence, List.of(openSequences), answers::add, executions::add);
    return answers;
  }
}
