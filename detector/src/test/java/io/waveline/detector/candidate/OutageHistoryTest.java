package io.waveline.detector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageHistoryTest {
  private static final long START_MS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoSecondOutageWhileAClosedPortStallsFlows(boolean isPortClosed) {
    List<LinkFlow> flows =
        IntStream.range(0, 400)
            .mapToObj(
                index -> createFlow(index, index % 300 < 10 || (isPortClosed && index % 2 == 1)))
            .toList();
    OutageHistory history = new OutageHistory();

    history.addSample(flows.subList(0, 50));
    history.addQuietWindow();
    history.addSample(flows);

    assertThat(history.isRecurring(START_MS + 80_000)).isEqualTo(!isPortClosed);
  }

  @Test
  void countsNoSecondOutageAmongTheFlowsBeforeTheRecovery() {
    List<LinkFlow> flows =
        IntStream.range(0, 400).mapToObj(index -> createFlow(index, index % 300 < 10)).toList();
    OutageHistory history = new OutageHistory();

    history.addSample(flows.subList(0, 350));
    history.addQuietWindow();
    history.addSample(flows.subList(300, 400));

    assertThat(history.isRecurring(START_MS + 80_000)).isFalse();
  }

  private static LinkFlow createFlow(int index, boolean isUnanswered) {
    int traits =
        LinkFlow.NEW_CONNECTION | (isUnanswered ? LinkFlow.UNANSWERED : LinkFlow.SENT_BY_HOST);
    return new LinkFlow(
        START_MS + 200L * index, 1, 1, 1000, 2, 1000, 0, 0, traits, 443, index, 0, 0, 1, 0, 1);
  }
}
