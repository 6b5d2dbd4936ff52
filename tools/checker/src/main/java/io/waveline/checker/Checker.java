package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waveline.checker.FaultInjector.Fault;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check-cluster} command. */
@Command(
    name = "check-cluster",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    description = "Checks a cluster's guarantees from outside. Exit status 1 means a violation.")
public final class Checker {
  private Checker() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(executeCommand(arguments));
  }

  /** Returns the exit status: 0 success, 1 a violation, 2 bad usage or a run that did not start. */
  public static int executeCommand(String... arguments) {
    return new CommandLine(new Checker())
        .registerConverter(InetSocketAddress.class, Checker::parseAddress)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              commandLine.getErr().println("check-cluster: " + exception);
              return 2;
            })
        .execute(arguments);
  }

  @Command(
      name = "topology",
      description = "Writes the devices.csv and links.csv that 'run' needs.")
  void writeTopology(
      @Mixin WorkloadOptions options,
      @Option(names = "--output", required = true, paramLabel = "DIR") Path directory)
      throws IOException {
    options.createFabric().writeTopology(directory);
  }

  @Command(
      name = "export",
      description = "Sends a region's IPFIX datagrams to relays on this machine.")
  void exportFlows(
      @Mixin WorkloadOptions options,
      @Option(names = "--region", defaultValue = "0", paramLabel = "INDEX") int region,
      @Option(
              names = "--relays",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT",
              description = "Loopback addresses; each gets every datagram.")
          List<InetSocketAddress> relays)
      throws IOException, InterruptedException {
    try (UdpExporter exporter = new UdpExporter(options.createSharedWorkload(), region, relays)) {
      exporter.exportFlows(System.out);
    }
  }

  @Command(
      name = "routes",
      description = "Prints a region's live route feed, as input for 'waveline routes send'.")
  void printRoutes(
      @Mixin WorkloadOptions options,
      @Option(names = "--region", defaultValue = "0", paramLabel = "INDEX") int region)
      throws IOException, InterruptedException {
    RouteFeed.printRoutes(options.createSharedWorkload(), region, System.out);
  }

  @Command(
      name = "run",
      description = "Checks a new, ready cluster while faults are injected from outside.")
  int checkRunningCluster(
      @Mixin RunOptions options,
      @Option(
              names = "--nodes",
              required = true,
              split = ",",
              paramLabel = "URL",
              description = "The HTTP URLs of all members.")
          List<String> nodes,
      @Option(names = "--credentials", paramLabel = "DIR", description = "The 'write' credentials.")
          @Nullable Path credentialsDirectory,
      @Mixin DeploymentOptions deployment)
      throws IOException, InterruptedException, GeneralSecurityException {
    Credentials credentials =
        credentialsDirectory == null ? null : Credentials.load(credentialsDirectory);
    try (PrintWriter log = openLog(options);
        CheckRun run = new CheckRun(options, nodes, credentials, deployment, createEventLog(log))) {
      return run.checkCluster();
    }
  }

  @Command(
      name = "local",
      description = "Starts a cluster on loopback, injects faults and checks it.")
  int checkLocalCluster(
      @Mixin RunOptions options,
      @Option(
              names = "--node-count",
              defaultValue = "5",
              paramLabel = "N",
              description = "At least 3.")
          int nodeCount,
      @Option(
              names = "--base-port",
              defaultValue = "7400",
              paramLabel = "P",
              description = "Node i uses P+3i to P+3i+2.")
          int basePort,
      @Option(
              names = "--max-outage-seconds",
              defaultValue = "20",
              paramLabel = "S",
              description = "The longest fault.")
          int maxOutageSeconds,
      @Option(
              names = "--faults",
              split = ",",
              paramLabel = "FAULT",
              description = "By default all of: ${COMPLETION-CANDIDATES}.")
          @Nullable List<Fault> faults)
      throws IOException, InterruptedException {
    if (options.wavelineCommand.isEmpty() || nodeCount < 3) {
      throw new IllegalArgumentException(
          "'local' needs --waveline and a --node-count of 3 or more");
    }
    WavelineCommand waveline = new WavelineCommand(options.wavelineCommand);
    Path directory = options.outputDirectory.resolve("cluster");
    try (LocalCluster cluster =
            new LocalCluster(
                waveline, options.workload.createFabric(), directory, nodeCount, basePort);
        PrintWriter log = openLog(options);
        CheckRun run =
            new CheckRun(
                options, cluster.urls, null, new DeploymentOptions(), createEventLog(log))) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      FaultInjector injector =
          new FaultInjector(cluster, run.history, options.workload.seed, maxOutageSeconds);
      run.startTask(
          "fault injection",
          () -> injector.injectFaults(faults == null ? List.of(Fault.values()) : faults));
      return run.checkCluster();
    }
  }

  @Command(
      name = "relay-pair",
      description =
          "Starts three nodes and two relays on loopback, and compares acknowledged with counted records.")
  int checkRelayPair(
      @Mixin RunOptions options,
      @Option(
              names = "--base-port",
              defaultValue = "7400",
              paramLabel = "P",
              description = "The processes use P to P+10.")
          int basePort)
      throws IOException, InterruptedException {
    if (options.wavelineCommand.isEmpty() || options.workload.regionCount != 1) {
      throw new IllegalArgumentException("'relay-pair' needs --waveline and one region");
    }
    WavelineCommand waveline = new WavelineCommand(options.wavelineCommand);
    Path directory = options.outputDirectory;
    try (LocalCluster cluster =
            new LocalCluster(
                waveline,
                options.workload.createFabric(),
                directory.resolve("cluster"),
                3,
                basePort);
        LocalRelay first =
            new LocalRelay(waveline, cluster.urls, directory.resolve("relay-0"), basePort + 9);
        LocalRelay second =
            new LocalRelay(waveline, cluster.urls, directory.resolve("relay-1"), basePort + 10);
        PrintWriter log = openLog(options);
        RelayPairCheck check =
            new RelayPairCheck(options, cluster, List.of(first, second), createEventLog(log))) {
      return check.checkCluster();
    }
  }

  private static InetSocketAddress parseAddress(String text) {
    URI uri = URI.create("//" + text);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new CommandLine.TypeConversionException("expected HOST:PORT, not '" + text + "'");
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  private static PrintWriter openLog(RunOptions options) throws IOException {
    Path directory = Files.createDirectories(options.outputDirectory);
    return new PrintWriter(Files.newBufferedWriter(directory.resolve("events.log")));
  }

  private static EventLog createEventLog(PrintWriter log) {
    return new EventLog(new PrintWriter(System.out, true, UTF_8), log);
  }
}
