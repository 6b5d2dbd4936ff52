package io.waveline.cluster.pipeline.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.runtime.simulation.Simulation;
import org.junit.jupiter.api.Test;

class StepDeadlineTest {
  private final Simulation simulation = new Simulation(1);
  private final StepDeadline deadline =
      new StepDeadline(simulation.getMachine("node").start().loop());

  @Test
  void haltsOnlyWhenOneWorkItemExceedsTheTimeout() {
    runWork(StepDeadline.TIMEOUT_MS - 10_000);
    runWork(StepDeadline.TIMEOUT_MS - 10_000);

    assertThatThrownBy(() -> runWork(2 * StepDeadline.TIMEOUT_MS))
        .hasStackTraceContaining("has not returned");
  }

  private void runWork(long durationMs) {
    deadline.runWork(
        () -> {
          simulation.runFor(durationMs);
          return true;
        });
  }
}
