package io.waveline.benchmarks;

import io.waveline.benchmarks.ClusterMonitor.NodeUsage;
import io.waveline.benchmarks.Measurement.Fault;
import io.waveline.benchmarks.Measurement.PhaseUsage;
import io.waveline.benchmarks.Workload.Phase;
import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.relay.replay.Pace;
import io.waveline.runtime.Endpoint;
import io.waveline.server.http.ClusterStatus;
import io.waveline.simulator.Partition;
import io.waveline.simulator.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one part of a simulation to a cluster and measures it. */
public final class LoadRun {
  private static final long PROGRESS_INTERVAL_MS = 1_000;

  /**
   * How this process takes part.
   *
   * @param loadPartitionCount the number of generator and sender pairs; the same in all parts
   * @param wallStartMs when the simulation's start is due, or null for as soon as possible
   * @param relayPort the UDP port of a relay on loopback, or null to send to the cluster directly
   */
  public record Options(
      int partIndex,
      int partCount,
      int loadPartitionCount,
      double speed,
      @Nullable Long wallStartMs,
      long lookaheadBytes,
      @Nullable Integer relayPort) {
    public Options {
      if (partIndex < 0 || partIndex >= partCount) {
        throw new InvalidInputException(
            "--part must be from 0 to " + (partCount - 1) + ", got " + partIndex);
      }
      if (loadPartitionCount < 1 || !(speed >= 0) || Double.isInfinite(speed)) {
        throw new InvalidInputException(
            "expected --threads of at least 1 and a finite --speed of at least 0, got %d and %s"
                .formatted(loadPartitionCount, speed));
      }
      if (relayPort != null && (wallStartMs == null || speed != 1)) {
        throw new InvalidInputException("--relay-port needs --start-at and --speed 1");
      }
      if (relayPort != null && (relayPort < 1 || relayPort > 65535)) {
        throw new InvalidInputException("--relay-port must be from 1 to 65535, got " + relayPort);
      }
      if (partCount > 1 && wallStartMs == null) {
        throw new InvalidInputException("--parts needs --start-at, the same in every process");
      }
    }
  }

  private record Sample(
      long wallMs,
      double processCpuSeconds,
      double generatorCpuSeconds,
      long[] starvedNs,
      List<NodeUsage> nodes) {}

  private final Simulation simulation;
  private final Options options;
  private final ClusterClient client;
  private final List<Phase> phases;
  private final SenderRecorder recorder;
  private final List<LoadPartition> loadPartitions = new ArrayList<>();
  private final TaskGroup generators = new TaskGroup("bench-generator");
  private final TaskGroup senders = new TaskGroup("bench-sender");

  public LoadRun(Simulation simulation, Options options, ClusterClient client) {
    this.simulation = simulation;
    this.options = options;
    this.client = client;
    phases = Workload.listPhases(simulation);
    recorder = new SenderRecorder(phases);
  }

  /** Runs once; {@code onProgress} receives the fraction of the windows that is published. */
  public Measurement run(DoubleConsumer onProgress) throws IOException, InterruptedException {
    List<Endpoint> seeds = client.discoverSeeds().endpoints();
    ClusterStatus status = client.getJson("/api/v1/cluster", ClusterStatus.class);
    if (status.lastWindow() != null && status.lastWindow().endMs() > getStartMs()) {
      throw new InvalidInputException(
          "the cluster has published windows up to %d, after the run's start at %d; use a new cluster or --start-at"
              .formatted(status.lastWindow().endMs(), getStartMs()));
    }
    ClusterMonitor monitor =
        new ClusterMonitor(
            client,
            options.partIndex() > 0
                ? List.of()
                : status.nodes().stream().map(ClusterStatus.Node::httpUrl).toList());
    try {
      monitor.start();
      Schedule schedule = prepareLoadPartitions(seeds);
      Pace pace =
          new Pace(
              options.speed(),
              System.nanoTime() + 1_000_000 * (schedule.wallStartMs() - System.currentTimeMillis()),
              1000 * simulation.getStartMs());
      Integer relayPort = options.relayPort();
      for (LoadPartition loadPartition : loadPartitions) {
        senders.start(
            relayPort == null
                ? () -> loadPartition.send(pace)
                : () -> loadPartition.sendToRelay(pace, relayPort));
        if (relayPort == null) {
          senders.start(() -> loadPartition.sendLiveRoutes(pace));
        }
      }
      List<Sample> samples = new ArrayList<>(List.of(takeSample(monitor)));
      for (Phase phase : phases) {
        awaitPublication(phase.endMs(), onProgress);
        samples.add(takeSample(monitor));
      }
      senders.join();
      generators.join();
      return createMeasurement(
          schedule,
          samples,
          options.partIndex() == 0
              ? PublishedResults.read(client, monitor, getStartMs(), getEndMs())
              : PublishedResults.NONE);
    } finally {
      monitor.stop();
      generators.interrupt();
      loadPartitions.forEach(LoadPartition::close);
    }
  }

  private Schedule prepareLoadPartitions(List<Endpoint> seeds)
      throws IOException, InterruptedException {
    int loadPartitionCount = options.loadPartitionCount();
    for (int index = 0; index < loadPartitionCount; index++) {
      LoadPartition loadPartition =
          new LoadPartition(
              simulation,
              new Partition(
                  options.partIndex() * loadPartitionCount + index,
                  options.partCount() * loadPartitionCount),
              seeds,
              client.getCredentials(),
              options.lookaheadBytes() / loadPartitionCount,
              Runtime.getRuntime().maxMemory() / 3 / loadPartitionCount,
              recorder);
      loadPartitions.add(loadPartition);
      generators.start(loadPartition.getSource()::generate);
    }
    for (LoadPartition loadPartition : loadPartitions) {
      loadPartition.connect();
    }
    Long wallStartMs = options.wallStartMs();
    if (wallStartMs == null) {
      for (LoadPartition loadPartition : loadPartitions) {
        loadPartition.getSource().awaitPrefill();
      }
      wallStartMs = System.currentTimeMillis();
    }
    Thread.sleep(Math.max(0, wallStartMs - System.currentTimeMillis()));
    Schedule schedule = new Schedule(options.speed(), simulation.getStartMs(), wallStartMs);
    recorder.setSchedule(schedule);
    return schedule;
  }

  private void awaitPublication(long endMs, DoubleConsumer onProgress)
      throws IOException, InterruptedException {
    while (true) {
      long committedMs = recorder.awaitCommit(endMs, PROGRESS_INTERVAL_MS);
      generators.throwIfFailed();
      senders.throwIfFailed();
      if (committedMs >= endMs || senders.isDone()) {
        return;
      }
      onProgress.accept(
          (double) (Math.max(getStartMs(), committedMs) - getStartMs())
              / (getEndMs() - getStartMs()));
    }
  }

  private Sample takeSample(ClusterMonitor monitor) {
    long wallMs = System.currentTimeMillis();
    double processCpuSeconds = TaskGroup.getProcessCpuSeconds();
    double generatorCpuSeconds = generators.getCpuSeconds();
    monitor.scrapeNodes();
    long[] starvedNs =
        loadPartitions.stream()
            .mapToLong(loadPartition -> loadPartition.getSource().getStarvedNs())
            .toArray();
    return new Sample(
        wallMs, processCpuSeconds, generatorCpuSeconds, starvedNs, monitor.takeUsage());
  }

  private Measurement createMeasurement(
      Schedule schedule, List<Sample> samples, PublishedResults results) {
    long[] deliveredCounts =
        IntStream.range(0, loadPartitions.getFirst().getDeliveredCounts().length)
            .mapToLong(
                window ->
                    loadPartitions.stream()
                        .mapToLong(loadPartition -> loadPartition.getDeliveredCounts()[window])
                        .sum())
            .toArray();

    return new Measurement(
        Measurement.VERSION,
        options.partIndex(),
        options.partCount(),
        schedule,
        deliveredCounts,
        recorder.getCounts().getSnapshot(),
        IntStream.range(0, phases.size())
            .mapToObj(index -> createUsage(index, samples.get(index), samples.get(index + 1)))
            .toList(),
        simulation.getFaults().stream()
            .filter(fault -> fault.getStartMs() < simulation.getEndMs())
            .map(
                fault ->
                    new Fault(
                        fault.getLinkId(),
                        fault.getStartMs(),
                        fault.getEndMs(),
                        simulation.listUnreportedMemberIds(fault.link())))
            .toList(),
        results.windows(),
        results.alarms(),
        results.advisories(),
        results.timings());
  }

  private PhaseUsage createUsage(int phaseIndex, Sample before, Sample after) {
    double generatorCpuSeconds = after.generatorCpuSeconds() - before.generatorCpuSeconds();
    return new PhaseUsage(
        phases.get(phaseIndex),
        (after.wallMs() - before.wallMs()) / 1e3,
        after.processCpuSeconds() - before.processCpuSeconds() - generatorCpuSeconds,
        generatorCpuSeconds,
        IntStream.range(0, loadPartitions.size())
                .mapToLong(
                    loadPartition ->
                        after.starvedNs()[loadPartition] - before.starvedNs()[loadPartition])
                .max()
                .orElse(0)
            / 1e9,
        recorder.getMaxSendDelayMs(phaseIndex),
        recorder.getMaxGeneratorLagMs(phaseIndex),
        recorder.encodeAckLatencies(phaseIndex),
        after.nodes());
  }

  private long getStartMs() {
    return phases.getFirst().startMs();
  }

  private long getEndMs() {
    return phases.getLast().endMs();
  }
}
