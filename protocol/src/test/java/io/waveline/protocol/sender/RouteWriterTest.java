package io.waveline.protocol.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.WriterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a takeover of a restored cluster withdraws the routes that the input omits. */
final class RouteWriterTest {
  private static final RouteBatch PLAIN_LINE =
      RouteBatch.of(
          List.of(new RouteUpdate(5_000, "t1", Prefix.parse("0.0.0.0/0"), new int[] {11})), 6_000);
  private static final WriterStatus RESTORED_STATUS = new WriterStatus(3, 0, 2_000);

  private RouteWriter writer = new RouteWriter("writer", RouteFeedOptions.DEFAULT);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runningWriterSweepsOnlyIfItHadNoPredecessor(boolean hasPredecessor) {
    createBatch(List.of(PLAIN_LINE));
    writer.recordStatus(
        hasPredecessor ? new WriterStatus(1, 9, 1_000) : new WriterStatus(0, 0, Long.MIN_VALUE), 0);
    assertThat(createBatch(List.of()).countRoutes()).isEqualTo(1);
    writer.recordAcknowledgement();

    assertThat(hasSweepAfterRestore()).isEqualTo(!hasPredecessor);
  }

  @Test
  void inputThatResumesAtAWatermarkSweepsNothing() {
    createBatch(List.of(RouteBatch.of(List.of(), 4_000), PLAIN_LINE));

    assertThat(hasSweepAfterRestore()).isFalse();
  }

  /** The input equals that of a feed whose plain table has one route. */
  @Test
  void inputThatResumesAtAChangeSweepsNothing() {
    createBatch(List.of(PLAIN_LINE));

    assertThat(hasSweepAfterRestore()).as("takeover has a sweep").isFalse();
  }

  /** The restored routes that the first run left unknown must not be swept by the second. */
  @Test
  void inputThatFollowsAnotherWriterSweepsNothing() {
    createBatch(List.of(PLAIN_LINE));
    writer.recordStatus(new WriterStatus(4, 9, 1_000), 0);

    assertThat(createBatch(List.of()).listMarks())
        .extracting(RouteUpdate::kind)
        .containsExactly(RouteUpdate.Kind.FIRST_ROUTES);
  }

  @Test
  void datasetReplacesTheRestoredTables() {
    writer =
        new RouteWriter(
            "replay", RouteFeedOptions.createForDataset(RouteFeedOptions.Timing.RECORDED));
    createBatch(List.of(PLAIN_LINE));

    assertThat(hasSweepAfterRestore()).isTrue();
  }

  private boolean hasSweepAfterRestore() {
    writer.recordStatus(RESTORED_STATUS, 1_000);
    RouteBatch takeover = createBatch(List.of());
    assertThat(takeover.countRoutes()).isEqualTo(1);
    return takeover.listMarks().stream().anyMatch(mark -> mark.kind() == RouteUpdate.Kind.SWEEP);
  }

  private RouteBatch createBatch(List<RouteBatch> input) {
    return writer.createRequest(input, /* hasInputEnded= */ false).batch().get();
  }
}
