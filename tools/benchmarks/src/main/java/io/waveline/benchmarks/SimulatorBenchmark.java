package io.waveline.benchmarks;

import io.waveline.flow.DatagramSource;
import io.waveline.simulator.Partition;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;

/**
 * Measures the records per CPU-second at which one thread generates and encodes one partition of a
 * scenario. Arguments: SCENARIO PARTITION_COUNT. The first of the printed rounds includes warm-up.
 */
public final class SimulatorBenchmark {
  private static final int ROUND_COUNT = 5;
  private static final long ROUND_RECORD_COUNT = 5_000_000;

  private SimulatorBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Simulation simulation =
        new Simulation(ScenarioLoader.load(arguments[0], 1, Map.of("duration_s", "86400")));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] recordCount = {0};
    Partition partition = new Partition(0, Integer.parseInt(arguments[1]));
    try (DatagramSource source =
        simulation.openSource(
            partition,
            simulation.getStartMs(),
            simulation.getEndMs(),
            (_, _, _, _, _) -> recordCount[0]++)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        long startNs = threads.getCurrentThreadCpuTime();
        recordCount[0] = 0;
        while (recordCount[0] < ROUND_RECORD_COUNT && source.readNext() != null) {
          // The observer counts the records.
        }
        double cpuNs = (double) (threads.getCurrentThreadCpuTime() - startNs);
        System.out.printf("%.2f M records per CPU-second%n", recordCount[0] * 1e3 / cpuNs);
      }
    }
  }
}
