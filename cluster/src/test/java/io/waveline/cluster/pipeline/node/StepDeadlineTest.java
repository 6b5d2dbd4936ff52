package io.waveline.cluster.pipeline.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.cluster.state.ClusterState;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.simulation.Simulation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;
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

  @Test
  void nextProcessReportsTheStepAsFailed() throws IOException {
    Environment environment = simulation.getMachine("owner").start();
    // Offloaded work runs inside the call, so that it can advance the simulation.
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) ->
                    method.getName().equals("offload")
                        ? ((Supplier<?>) arguments[0]).get()
                        : method.invoke(environment.loop(), arguments));

    new StepExecutor(
            new Environment(loop, environment.network(), environment.disk()), new ClusterState())
        .offload(
            7,
            5_000,
            () -> assertThatThrownBy(() -> simulation.runFor(2 * StepDeadline.TIMEOUT_MS)),
            _ -> {});

    assertThat(new StepExecutor(environment, new ClusterState()).listFailures())
        .singleElement()
        .matches(failure -> failure.attempt() == 7 && failure.windowStartMs() == 5_000);
  }

  private void runWork(long durationMs) {
    deadline.runWork(
        () -> {
          simulation.runFor(durationMs);
          return true;
        },
        () -> {});
  }
}
