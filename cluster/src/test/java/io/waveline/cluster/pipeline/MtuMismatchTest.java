package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.protocol.Frame.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class MtuMismatchTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void treatsANodeWhoseLargePacketsAreDroppedAsDown(int faultyId) {
    assertOneShortPause(faultyId, 1_400);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void treatsANodeWhoseLargestJumboFramesAreDroppedAsDown(int faultyId) {
    assertOneShortPause(faultyId, 4_000);
  }

  @Test
  void pausesOnceForUnderTwentySecondsWhileTheLeadersJumboFramesAreDropped() {
    for (int phaseMs = 0; phaseMs < 8_000; phaseMs += 1_000) {
      PipelineCluster cluster = new PipelineCluster(3);
      TestSender sender = cluster.startSender();
      cluster.simulation.runFor(phaseMs);
      sender.sendWindows(0, 1);
      cluster.waitUntil(sender::isResolved);
      long publicationMs = cluster.simulation.getNowMs();
      cluster.simulation.runFor(Windows.LENGTH_MS);

      cluster
          .simulation
          .getNetwork()
          .limitFrameSize(PipelineCluster.getHost(cluster.getLeaderId()), 2_200);
      long exportTimeMs = PipelineCluster.getWindowStartMs(2) - 1_000;
      IntStream.range(0, TestFabric.RACK_COUNT)
          .forEach(rack -> sender.addMessage(TestFabric.createMessage(rack, 4, exportTimeMs, 20)));
      sender.advanceWatermark(2);
      cluster.waitUntil(sender::isResolved);

      assertThat(cluster.simulation.getNowMs() - publicationMs)
          .as("time between publications, phase %d ms", phaseMs)
          .isLessThan(20_000);
      for (int window = 2; window < 16; window++) {
        cluster.simulation.runFor(Windows.LENGTH_MS);
        sender.sendWindows(window, window + 1);
        assertThat(cluster.simulation.runUntil(sender::isResolved, Windows.LENGTH_MS))
            .as("publication of window %d without a pause, phase %d ms", window, phaseMs)
            .isTrue();
      }
      assertThat(sender.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    }
  }

  private static void assertOneShortPause(int faultyId, int maxFrameBytes) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);

    cluster
        .simulation
        .getNetwork()
        .limitFrameSize(PipelineCluster.getHost(faultyId), maxFrameBytes);

    List<Long> pausesMs = new ArrayList<>();
    for (int window = 1; window < 30; window++) {
      long startMs = cluster.simulation.getNowMs();
      sender.sendWindows(window, window + 1);
      cluster.simulation.runUntil(sender::isResolved, 120_000);
      long delayMs = cluster.simulation.getNowMs() - startMs;
      if (delayMs > Windows.LENGTH_MS) {
        pausesMs.add(delayMs);
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }
    assertThat(pausesMs)
        .as("pauses of publication")
        .hasSizeLessThan(2)
        .allMatch(pauseMs -> pauseMs < 20_000);
  }
}
