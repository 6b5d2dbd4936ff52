package io.waveline.tools;

import io.waveline.benchmarks.LoadRun;
import io.waveline.benchmarks.Measurement;
import io.waveline.benchmarks.Report;
import io.waveline.benchmarks.Workload;
import io.waveline.cli.ProgressDisplay;
import io.waveline.cli.TemporaryCluster;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.Scenario;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Loads a cluster with a simulated fabric, checks its results and prints its cost and latency.")
final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = "As for simulate.")
  private String scenarioName = "wavecrest";

  @Option(names = "--seed", paramLabel = "N")
  private long seed = 1;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Overrides a scenario key, such as duration_s or export.records_per_host_second.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--surge",
      arity = "3",
      paramLabel = "START_S DURATION_S FACTOR",
      hideParamSyntax = true,
      description = "Multiplies the record rate for a time.")
  private double @Nullable [] surge;

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Simulated seconds per second; 0 is unpaced.")
  private double speed = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generators, each with its own sender.")
  private int loadPartitionCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

  @Option(
      names = "--lookahead-mib",
      paramLabel = "N",
      description = "Memory for datagrams that are generated before they are due.")
  private long lookaheadMib = Math.min(1024, Runtime.getRuntime().maxMemory() / (4 << 20));

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The size of the temporary local cluster.")
  private int nodeCount = 3;

  @Option(
      names = "--retention-mib",
      paramLabel = "N",
      description = "Segments that each of its nodes keeps.")
  private long retentionMib = 2048;

  @Option(
      names = "--cluster",
      paramLabel = "DIR_OR_URL",
      description =
          "Uses a running cluster with the scenario's topology instead. It must not be in production.")
  private @Nullable String cluster;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Write credentials for that cluster.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_S",
      description =
          "When the run starts, rounded down to a window. It also becomes the scenario's start.")
  private @Nullable Long startAtS;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "The number of processes that share the exporters.")
  private int partCount = 1;

  @Option(names = "--part", paramLabel = "I", description = "Which of them this is, from 0.")
  private int partIndex;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Saves this process's measurement, for --merge.")
  private @Nullable Path outputFile;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Only prints the report of saved measurements.")
  private List<Path> mergedFiles = new ArrayList<>();

  @Option(
      names = "--relay-port",
      paramLabel = "PORT",
      description = "Sends the datagrams over UDP to a relay of that cluster on 127.0.0.1.")
  private @Nullable Integer relayPort;

  @Option(names = "--json", description = "Prints the report as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Measurement> parts = new ArrayList<>();
    for (Path file : mergedFiles) {
      parts.add(Measurement.read(file));
    }
    if (parts.isEmpty()) {
      parts.add(runLoad());
      if (outputFile != null) {
        parts.getFirst().write(outputFile);
      }
      if (partCount > 1) {
        spec.commandLine()
            .getOut()
            .println("Saved " + outputFile + "; combine all parts with --merge.");
        return ExitCode.OK;
      }
    }
    Report report = Report.create(parts);
    spec.commandLine()
        .getOut()
        .println(printsJson ? Json.MAPPER.writeValueAsString(report) : report.formatTable());
    return report.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Measurement runLoad() throws IOException, InterruptedException {
    if (partCount > 1 && (cluster == null || outputFile == null)) {
      throw new InvalidInputException("--parts needs --cluster and --output");
    }
    if (relayPort != null && cluster == null) {
      throw new InvalidInputException("--relay-port needs --cluster");
    }
    if (relayPort != null) {
      overrides.put("fabric.loopback_exporters", "true");
    }
    Long wallStartMs = startAtS == null ? null : Windows.getStartMs(1000 * startAtS);
    if (wallStartMs != null) {
      overrides.put("start_ms", wallStartMs.toString());
    }
    LoadRun.Options options =
        new LoadRun.Options(
            partIndex,
            partCount,
            loadPartitionCount,
            speed,
            wallStartMs,
            lookaheadMib << 20,
            relayPort);
    Scenario scenario = ScenarioLoader.load(scenarioName, seed, overrides);
    Simulation simulation =
        new Simulation(
            surge == null ? scenario : Workload.addSurge(scenario, surge[0], surge[1], surge[2]));
    if (cluster != null) {
      return measure(simulation, options, cluster);
    }
    try (TemporaryCluster local = new TemporaryCluster()) {
      Path inventory = Files.createDirectory(local.resolve("inventory"));
      simulation.createTopology().writeCsv(inventory);
      Path directory =
          local.start(nodeCount, inventory, "storage: {retention_mib: " + retentionMib + "}\n");
      return measure(simulation, options, directory.toString());
    }
  }

  private Measurement measure(Simulation simulation, LoadRun.Options options, String target)
      throws IOException, InterruptedException {
    try (ClusterClient client =
            ClusterClient.open(
                target, Credentials.loadOptional(credentialsDirectory, Permission.WRITE));
        ProgressDisplay progress = new ProgressDisplay("bench")) {
      return new LoadRun(simulation, options, client).run(progress);
    }
  }
}
