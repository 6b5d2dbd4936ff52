package io.waveline.protocol.sender;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessageWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchBuilderTest {
  private final List<MessageBatch> batches = new ArrayList<>();
  private final BatchBuilder builder = new BatchBuilder(null, batches::add);

  @Test
  void flushesAllOpenWindowsOnceForEachSecondOfTheWatermark() {
    addMessage(103_000);
    builder.flushBefore(100_200);
    addMessage(104_000);
    builder.flushBefore(100_999);
    addMessage(104_000);
    addMessage(105_000);
    builder.flushBefore(101_000);
    addMessage(105_000);
    builder.flushBefore(101_000);
    assertThat(batches)
        .extracting(MessageBatch::windowStartMs, MessageBatch::messageCount)
        .containsExactly(tuple(100_000L, 1), tuple(100_000L, 2), tuple(105_000L, 1));
  }

  private void addMessage(long exportTimeMs) {
    builder.add(new FlowMessageWriter().start(IpAddress.ofIpv4(1), 0, 0, exportTimeMs).finish());
  }
}
