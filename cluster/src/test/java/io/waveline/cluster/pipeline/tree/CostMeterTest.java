package io.waveline.cluster.pipeline.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.runtime.EventLoop;
import io.waveline.runtime.simulation.Simulation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CostMeterTest {
  @Test
  void ignoresIdleTimeAndTasksThatWaitForAThread() {
    Simulation simulation = new Simulation(1);
    EventLoop loop = simulation.getMachine("owner").start().loop();
    CostMeter meter = new CostMeter(loop);
    int taskCount = 4 * loop.getComputeThreadCount();
    simulation.runFor(500);
    IntStream.range(0, taskCount).forEach(_ -> meter.startTask());
    simulation.runFor(100);
    IntStream.range(0, taskCount).forEach(_ -> meter.finishTask(1_000));
    simulation.runFor(500);
    assertThat(meter.takeEstimateMs(2_000)).isEqualTo(50);
    assertThat(meter.takeEstimateMs(2_000)).isZero();
  }

  @Test
  void distinguishesWorkOfLessThanAMillisecondFromUnknownWork() {
    CostMeter meter = new CostMeter(new Simulation(1).getMachine("owner").start().loop());
    meter.startTask();
    meter.finishTask(1_000);

    assertThat(meter.takeEstimateMs(1_000)).isOne();
  }
}
