package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.Command;
import io.waveline.runtime.simulation.FailingDisk;
import io.waveline.storage.segment.Retention;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A single analyzer has no peer that could hide what it loses. */
@Tag("integration")
class DiskErrorTest {
  private static final int WINDOW_COUNT = 5;
  private static final int RETAINED_WINDOW_COUNT = 3;

  @Test
  void oneFailedOperationOfAStartACompactionOrRetentionLosesNothing() {
    List<String> operations = runWithFailure(-1);
    assertThat(operations)
        .contains("exists control/log", "writeAtomically control/log", "getFreeBytes null")
        .anyMatch(operation -> operation.matches("delete segments/\\d+.seg"));

    for (int index = 0; index < operations.size(); index++) {
      // Later repetitions of an operation take the same path through the code.
      String operation = operations.get(index);
      if (operations.subList(0, index).stream().filter(operation::equals).count() < 2) {
        runWithFailure(index);
      }
    }
  }

  /** Returns the operations after the restart, of which the one at {@code failedIndex} fails. */
  private static List<String> runWithFailure(int failedIndex) {
    PipelineCluster cluster =
        new PipelineCluster(1, 64 << 20, new Retention(5_000 * RETAINED_WINDOW_COUNT, 64 << 20, 0));
    TestSender sender = cluster.startSender("sender", 0, 2);
    // The restart makes several files expire, and a new file reuses only one of them.
    for (int window = 0; window < 3; window++) {
      sender.sendWindows(window, window + 1);
      cluster.waitUntil(sender::isResolved);
      if (window == 0) {
        restartNode(cluster);
      }
    }

    List<String> operations = new ArrayList<>();
    cluster.diskWrapper =
        disk ->
            FailingDisk.wrapDisk(
                disk,
                operation -> {
                  operations.add(operation.replaceAll("[0-9a-f]{32}|(?<=synced-).*", ""));
                  return operations.size() == failedIndex + 1;
                });
    try {
      restartNode(cluster);
    } catch (UncheckedIOException refusedStart) {
      restartNode(cluster);
    }
    // These entries make the control log take a snapshot.
    for (int offset = 1; offset <= 210; offset++) {
      cluster
          .getAnalyzer(0)
          .getStateLog()
          .propose(new Command.SetDeliveryCursor("receiver", offset), _ -> {});
      cluster.simulation.runFor(30);
    }
    sender.sendWindows(3, WINDOW_COUNT);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(5_000);
    long cursor = cluster.getAnalyzer(0).getState().getDeliveryCursor("receiver");
    cluster.diskWrapper = UnaryOperator.identity();
    cluster.getMachine(0).cutPower();
    restartNode(cluster);

    String failure = failedIndex < 0 ? "no failure" : operations.get(failedIndex);
    assertThat(cluster.getAnalyzer(0).getState().getDeliveryCursor("receiver"))
        .as(failure)
        .isEqualTo(cursor);
    assertThat(sender.ackedBatches).as(failure).hasSizeGreaterThanOrEqualTo(WINDOW_COUNT);
    cluster.assertOfflineDigests(0, WINDOW_COUNT);
    for (int window = WINDOW_COUNT - RETAINED_WINDOW_COUNT; window < WINDOW_COUNT; window++) {
      assertThat(cluster.verifyWindow(0, window).status())
          .as("window %d after operation %d, %s", window, failedIndex, failure)
          .isEqualTo(Verification.Status.MATCH);
    }
    return operations;
  }

  private static void restartNode(PipelineCluster cluster) {
    cluster.getMachine(0).kill();
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).isReady());
  }
}
