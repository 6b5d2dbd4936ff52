package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.RelayPairRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/simulate-cluster}. */
@Command(
    name = "simulate-cluster",
    mixinStandardHelpOptions = true,
    description = "Runs the whole cluster under seeded faults and checks its promises.")
public final class SimulateClusterCommand implements Callable<Integer> {
  @Parameters(index = "0", description = "The first seed. Alone, it is replayed with a trace.")
  private long firstSeed;

  @Parameters(index = "1", arity = "0..1", description = "The last seed.")
  private Long lastSeed;

  @Option(names = "--nodes", description = "Analyzers, at least 3. Default: 3 to 25, by seed.")
  private int analyzerCount;

  @Option(names = "--faults", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> faultKinds = List.of();

  @Option(
      names = "--cut-off-at-onset",
      description = "Only cut off the leader and the largest minority, when the link fails.")
  private boolean cutOffAtOnset;

  @Option(
      names = "--named-feed",
      description = "Give half of the switches of both regions to a third route feed.")
  private boolean hasNamedFeed;

  @Option(
      names = "--connection-delay-ms",
      description = "Delay each connection by up to this much, and let its handshake take 5 ms.")
  private long connectionDelayMs;

  @Option(
      names = "--load",
      description = "One of ${COMPLETION-CANDIDATES}. All but LIGHT have only the given faults.")
  private LoadProfile load = LoadProfile.LIGHT;

  @Option(
      names = "--relay-pair",
      description =
          "Instead, send sFlow and IPFIX through two relays, with an idle gap and a restore.")
  private boolean isRelayPair;

  @Option(names = "--threads", description = "Seeds to run at once. Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failures. Default: 20.")
  private int maxFailureCount = 20;

  @Option(
      names = "--leases",
      description = "With --relay-pair: many sFlow agents, and a clock offset.")
  private boolean usesLeases;

  private final List<ClusterRun.Result> results = Collections.synchronizedList(new ArrayList<>());
  private final List<RelayPairRun.Result> pairResults =
      Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger failureCount = new AtomicInteger();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateClusterCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClusterRun.Options options =
        new ClusterRun.Options(
            analyzerCount, faultKinds, cutOffAtOnset, connectionDelayMs, load, hasNamedFeed);
    if (lastSeed == null) {
      System.out.println(
          isRelayPair
              ? runPairSeed(firstSeed)
              : ClusterRun.runSeed(firstSeed, options, System.out::println));
      return 0;
    }
    long startNs = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (long seed = firstSeed; seed <= lastSeed; seed++) {
        long nextSeed = seed;
        executor.execute(() -> runSeed(nextSeed, options));
      }
    }
    printSummary((System.nanoTime() - startNs) / 1e9);
    return failureCount.get() == 0 ? 0 : 1;
  }

  private RelayPairRun.Result runPairSeed(long seed) throws IOException {
    return usesLeases ? RelayPairRun.runLeaseSeed(seed) : RelayPairRun.runSeed(seed);
  }

  private void runSeed(long seed, ClusterRun.Options options) {
    if (failureCount.get() >= maxFailureCount) {
      return;
    }
    try {
      if (isRelayPair) {
        pairResults.add(runPairSeed(seed));
      } else {
        results.add(ClusterRun.runSeed(seed, options, _ -> {}));
      }
    } catch (IOException | RuntimeException | AssertionError failure) {
      failureCount.incrementAndGet();
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      System.out.printf(
          "seed %d FAILED %s%n",
          seed, cause instanceof Invariant.Violation ? cause.getMessage() : cause);
    }
  }

  private void printSummary(double seconds) {
    System.out.printf(
        "%d passed, %d failed in %.0f s%n",
        results.size() + pairResults.size(), failureCount.get(), seconds);
    if (isRelayPair) {
      return;
    }
    Map<FaultKind, Integer> faultCounts = new EnumMap<>(FaultKind.class);
    results.forEach(
        result ->
            result
                .faultCounts()
                .forEach((kind, count) -> faultCounts.merge(kind, count, Integer::sum)));
    System.out.println("faults: " + faultCounts);
    System.out.printf(
        "windows: %d published, %d compared with the offline analysis%n",
        results.stream().mapToLong(ClusterRun.Result::windowCount).sum(),
        results.stream().mapToLong(ClusterRun.Result::comparedWindowCount).sum());
    System.out.println(
        "runs that shed messages: "
            + results.stream().filter(result -> result.shedMessageCount() > 0).count());
    printDistribution("analyzers", ClusterRun.Result::analyzerCount);
    printDistribution("skipped windows", ClusterRun.Result::skippedWindowCount);
    printDistribution("longest publication delay, ms", ClusterRun.Result::maxPublicationDelayMs);
    printDistribution("time to name, ms", ClusterRun.Result::timeToNameMs);
    System.out.println(
        "seeds with the longest delays: "
            + results.stream()
                .sorted(
                    Comparator.comparingLong(ClusterRun.Result::maxPublicationDelayMs).reversed())
                .limit(8)
                .map(result -> result.seed() + " (" + result.maxPublicationDelayMs() + " ms)")
                .toList());
  }

  private void printDistribution(String name, ToLongFunction<ClusterRun.Result> measure) {
    long[] values =
        results.stream().mapToLong(measure).filter(value -> value >= 0).sorted().toArray();
    if (values.length > 0) {
      System.out.printf(
          "%s: median %d, p99 %d, maximum %d (%d runs)%n",
          name,
          values[values.length / 2],
          values[values.length * 99 / 100],
          values[values.length - 1],
          values.length);
    }
  }
}
