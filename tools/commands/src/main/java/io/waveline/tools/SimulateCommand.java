package io.waveline.tools;

import io.waveline.cli.ProgressDisplay;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.simulator.DatasetWriter;
import io.waveline.simulator.LiveSender;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.Truth;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "simulate", description = "Writes the dataset of a simulated fabric.")
final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "SCENARIO",
      description =
          "A YAML file, or tiny, demo, small, medium, wavecrest, wavecrest-bgp, redundant or random.")
  private String scenario;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--output", required = true, paramLabel = "DIR")
  private Path outputDirectory;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a scenario key, as in export.active_timeout_s=30.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Overrides duration_s.")
  private String durationS;

  @Option(
      names = "--record-rate",
      paramLabel = "N",
      description = "Records a second for each host, under flow sampling.")
  private String recordRate;

  @Option(
      names = "--send",
      paramLabel = "PORT",
      description =
          "Sends the datagrams in real time to this UDP port on 127.0.0.1, in place of writing captures.")
  private int collectorPort;

  @Option(
      names = "--start-in",
      paramLabel = "SECONDS",
      description =
          "With --send, the time from writing the inventory and routes to the first datagram. Default: ${DEFAULT-VALUE}.")
  private int startDelayS = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (threadCount < 1) {
      throw new InvalidInputException("--threads is " + threadCount + "; expected at least 1");
    }
    if (durationS != null) {
      overrides.put("duration_s", durationS);
    }
    if (recordRate != null) {
      overrides.put("export.records_per_host_second", recordRate);
    }
    if (collectorPort < 0 || collectorPort > 65_535) {
      throw new InvalidInputException("--send is " + collectorPort + "; expected a UDP port");
    }
    if (collectorPort > 0) {
      overrides.put("fabric.loopback_exporters", "true");
      overrides.put(
          "start_ms",
          String.valueOf(Windows.getEndMs(System.currentTimeMillis() + 1000L * startDelayS)));
    }
    Simulation simulation = new Simulation(ScenarioLoader.load(scenario, seed, overrides));
    Truth truth;
    try (ProgressDisplay progress = new ProgressDisplay("simulate")) {
      truth =
          collectorPort > 0
              ? sendLive(simulation, progress)
              : DatasetWriter.write(simulation, outputDirectory, threadCount, progress);
    }
    printSummary(simulation, truth);
    return 0;
  }

  private Truth sendLive(Simulation simulation, ProgressDisplay progress)
      throws IOException, InterruptedException {
    DatasetWriter.writeFabric(simulation, outputDirectory);
    Truth truth =
        LiveSender.sendAll(
            simulation,
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), collectorPort),
            progress);
    DatasetWriter.writeTruth(simulation, truth, outputDirectory);
    return truth;
  }

  private void printSummary(Simulation simulation, Truth truth) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%s: %,d hosts, %,d switches, %,d links, %,d records in %d s, sampled 1 in %d%n",
        outputDirectory,
        simulation.getNetwork().hostCount,
        simulation.getNetwork().getSwitches().size(),
        simulation.getNetwork().getLinkCount(),
        truth.recordCount(),
        simulation.getScenario().durationS(),
        simulation.getTraffic().getSampling().interval());
    for (Truth.Entry fault : truth.faults()) {
      output.printf(
          "fault: %s on %s link %s from %s, %d flows hurt%n",
          fault.kind(),
          fault.tier(),
          fault.link(),
          Instant.ofEpochMilli(fault.startMs()),
          fault.hurtFlows());
    }
  }
}
