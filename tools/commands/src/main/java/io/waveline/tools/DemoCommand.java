package io.waveline.tools;

import io.waveline.cli.TemporaryCluster;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.relay.replay.Replay;
import io.waveline.simulator.DatasetWriter;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.Truth;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Streams a simulated fabric with an incast and a link fault into three local nodes, and prints what they publish.")
final class DemoCommand implements Callable<Integer> {
  private static final int CLUSTER_SIZE = 3;
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  @Spec private CommandSpec spec;

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Simulated seconds per second; 0 is unpaced. Default: ${DEFAULT-VALUE}.")
  private double speed = 2;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path dataset = cluster.resolve("dataset");
      Replay replay = new Replay(dataset, speed, null);
      Simulation simulation = new Simulation(ScenarioLoader.load("demo", seed, Map.of()));
      Truth truth =
          DatasetWriter.write(
              simulation, dataset, Runtime.getRuntime().availableProcessors(), _ -> {});
      output.printf(
          "Simulated %,d hosts and %,d links: %,d flow records in %d s.%n",
          simulation.getNetwork().hostCount,
          simulation.getNetwork().getLinkCount(),
          truth.recordCount(),
          simulation.getScenario().durationS());
      output.printf("Starting %d nodes...%n", CLUSTER_SIZE);
      try (ClusterClient client =
          ClusterClient.open(cluster.start(CLUSTER_SIZE, dataset).toString(), null)) {
        output.printf("Streaming. The console is at %s%n", client.getBaseUrls().getFirst());
        DemoNarrator narrator = new DemoNarrator(output, client, truth, simulation.getStartMs());
        FutureTask<?> streaming = new FutureTask<>(() -> replay.run(client, _ -> {}));
        Thread.ofPlatform().daemon().start(streaming);
        while (!streaming.isDone()) {
          narrator.printNewResults();
          Thread.sleep(POLL_PERIOD);
        }
        streaming.get();
        narrator.printNewResults();
        return narrator.printOutcome() ? 0 : 1;
      }
    }
  }
}
