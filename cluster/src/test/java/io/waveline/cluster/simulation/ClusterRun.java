package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One seed: a healthy start, a period of faults, healing, convergence and the final checks. */
final class ClusterRun {
  private static final long BACKLOG_MS = 40_000;

  /** So many windows that the first page of the history is sealed among the faults. */
  private static final long LONG_BACKLOG_MS = 930 * Windows.LENGTH_MS;

  /**
   * How much later everything happens in such a run, or with slow connections, so that the backlog
   * is published first.
   */
  private static final long LONG_BACKLOG_OFFSET_MS = 100_000;

  private static final long BACKUP_MS = 14_000;
  private static final long FAULTS_START_MS = 20_000;
  private static final long FAULTS_END_MS = 110_000;
  private static final long TRAFFIC_END_MS = 130_000;
  private static final long CONVERGENCE_TIMEOUT_MS = 120_000;
  private static final long NAMING_LIMIT_MS = 120_000;
  private static final long CHECK_PERIOD_MS = 1_000;
  private static final int VERIFIED_WINDOW_COUNT = 2;
  private static final long HANDSHAKE_MS = 5;

  /**
   * What to run; the seed determines everything else.
   *
   * @param analyzerCount 0 to draw it, from 3 to 25
   * @param faultKinds empty to draw them, or to have none if the load is not light
   * @param cutOffAtOnset whether the only fault cuts off the leader and the largest minority at the
   *     onset of the link fault
   * @param connectionDelayMs if not 0, the longest delay of a connection's first packet; handshakes
   *     then take time too
   * @param hasNamedFeed whether a third route feed has half of the switches of both regions
   */
  record Options(
      int analyzerCount,
      List<FaultKind> faultKinds,
      boolean cutOffAtOnset,
      long connectionDelayMs,
      LoadProfile load,
      boolean hasNamedFeed) {
    static final Options DEFAULT = new Options(0, List.of(), false, 0);

    Options(
        int analyzerCount,
        List<FaultKind> faultKinds,
        boolean cutOffAtOnset,
        long connectionDelayMs) {
      this(analyzerCount, faultKinds, cutOffAtOnset, connectionDelayMs, LoadProfile.LIGHT);
    }

    Options(
        int analyzerCount,
        List<FaultKind> faultKinds,
        boolean cutOffAtOnset,
        long connectionDelayMs,
        LoadProfile load) {
      this(analyzerCount, faultKinds, cutOffAtOnset, connectionDelayMs, load, false);
    }
  }

  /**
   * What a passing run did.
   *
   * @param timeToNameMs from onset to the alarm, or -1 if the conditions of P4 did not hold
   */
  record Result(
      long seed,
      int analyzerCount,
      Map<FaultKind, Integer> faultCounts,
      int windowCount,
      int comparedWindowCount,
      long shedMessageCount,
      long skippedWindowCount,
      long maxPublicationDelayMs,
      long timeToNameMs,
      TrafficProfile traffic,
      long traceHash) {}

  private final Options options;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final int analyzerCount;
  private final long offsetMs;
  private final boolean hasGap;
  private final SimulatedCluster cluster;
  private final FaultInjector injector;
  private final List<AnalyzerHost> outageHosts = new ArrayList<>();
  private final Map<FaultKind, Integer> faultCounts = new EnumMap<>(FaultKind.class);

  private ClusterRun(long seed, Options options, Consumer<String> traceSink) {
    this.options = options;
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    int drawnCount = random.nextInt(3) == 0 ? random.nextInt(3, 26) : random.nextInt(3, 8);
    analyzerCount = options.analyzerCount() > 0 ? options.analyzerCount() : drawnCount;
    boolean longBacklog =
        random.nextInt(100) == 0 && analyzerCount <= 25 && options.load() == LoadProfile.LIGHT;
    hasGap =
        random.nextInt(20) == 0
            && !longBacklog
            && !options.cutOffAtOnset()
            && options.load() == LoadProfile.LIGHT;
    offsetMs =
        longBacklog || hasGap || options.connectionDelayMs() > 0
            ? LONG_BACKLOG_OFFSET_MS
            : options.load().offsetMs;
    long startMs = Simulation.START_WALL_CLOCK_MS;
    long gapMs = hasGap ? Workload.GAP_MS : 0;
    Workload workload =
        new Workload(
            random,
            Math.max(12, analyzerCount > 25 ? analyzerCount : 0),
            startMs - (longBacklog ? LONG_BACKLOG_MS : BACKLOG_MS) - gapMs,
            gapMs,
            startMs + offsetMs + random.nextLong(35_000, 65_000),
            startMs + offsetMs + TRAFFIC_END_MS);
    cluster =
        new SimulatedCluster(
            simulation,
            workload,
            analyzerCount,
            options.hasNamedFeed(),
            /* usesReducers= */ seed % 5 != 0,
            traceSink);
    injector = new FaultInjector(cluster, random.nextInt(5) < 3);
    simulation.getNetwork().setLatencyMs(0.1, random.nextInt(4) == 0 && !longBacklog ? 40 : 2);
    if (options.connectionDelayMs() > 0) {
      simulation.getNetwork().setConnectionCost((double) options.connectionDelayMs(), HANDSHAKE_MS);
    }
    cluster.load = options.load();
    cluster.copiesAcrossZones = seed % 4 != 0;
    cluster.relays.getFirst().isLive =
        !longBacklog && options.load() != LoadProfile.OVERLOADED_REPLAY;
    cluster.availability.startMeasuringAt(startMs + offsetMs - options.load().offsetMs);
  }

  /** Throws if an invariant is violated or production code fails. */
  static Result runSeed(long seed, Options options, Consumer<String> traceSink) {
    ClusterRun run = new ClusterRun(seed, options, traceSink);
    SimulationLog.SINK.set(run.cluster::trace);
    try {
      return run.execute(seed);
    } finally {
      SimulationLog.SINK.remove();
    }
  }

  private Result execute(long seed) {
    cluster.trace(analyzerCount + " analyzers, " + cluster.relays.size() + " relays");
    cluster.analyzers.forEach(SimulatedHost::startProcess);
    cluster.getSenders().forEach(SimulatedHost::startProcess);
    if (hasGap) {
      runUntilTime(FAULTS_START_MS);
      injectRandomFaults(Workload.GAP_REPLAY_MS, 10_000);
    }
    if (options.load() != LoadProfile.LIGHT) {
      startLoadProfile();
    }
    runUntilTime(offsetMs + BACKUP_MS);
    injector.takeBackups();
    runUntilTime(offsetMs + FAULTS_START_MS);
    outageHosts.forEach(this::endOutage);
    TrafficProfile.Meter meter = new TrafficProfile.Meter(cluster);
    TrafficProfile traffic = null;
    if (options.cutOffAtOnset()) {
      runUntilTime(SimulatedCluster.toRunTimeMs(cluster.workload.faultStartMs));
      traffic = meter.finish();
      startFault(FaultKind.LARGEST_MINORITY_LOSS, FAULTS_END_MS);
    } else if (options.load() == LoadProfile.LIGHT || !options.faultKinds().isEmpty()) {
      injectRandomFaults(offsetMs + FAULTS_END_MS, Long.MAX_VALUE);
    }
    runUntilTime(offsetMs + FAULTS_END_MS);
    injector.endAllFaults();
    cluster.failingSteps.setWorkerCostMs(0);
    waitUntil(this::isConverged, "the nodes and senders did not finish");
    int comparedCount = OfflineComparison.compareWindows(cluster);
    cluster.maintenance.checkPublications();
    cluster.drains.checkGrants();
    compareHistory();
    verifyRandomWindows();
    checkHolders();
    new ArchiveCheck(cluster, condition -> waitUntil(condition, "an archive query did not finish"))
        .comparePages();
    return new Result(
        seed,
        analyzerCount,
        faultCounts,
        cluster.publications.windows.size(),
        comparedCount,
        cluster.analyzers.stream()
            .mapToLong(host -> host.getAnalyzer().getPipeline().getStatistics().shedMessageCount())
            .sum(),
        cluster.publications.windows.stream().filter(line -> line.skipped() != null).count(),
        cluster.availability.getMaxDelayMs(),
        checkTimeToName(),
        traffic,
        simulation.getTraceHash());
  }

  private void startLoadProfile() {
    runUntilTime(FAULTS_START_MS);
    cluster.failingSteps.setWorkerCostMs(options.load().windowCostMs);
    if (options.load().hasOutage()) {
      outageHosts.addAll(cluster.analyzers.subList(0, analyzerCount / 2 + 1));
      for (AnalyzerHost host : outageHosts) {
        host.changeImpairmentCount(1);
        host.machine.kill();
      }
    }
  }

  private void endOutage(AnalyzerHost host) {
    host.changeImpairmentCount(-1);
    host.startProcess();
  }

  private void injectRandomFaults(long endMs, long maxDurationMs) {
    List<FaultKind> kinds = new ArrayList<>(options.faultKinds());
    if (kinds.isEmpty()) {
      Collections.addAll(kinds, FaultKind.values());
      kinds.remove(FaultKind.INPUT_CHANGES);
      Collections.shuffle(kinds, random);
      int[] kindCounts = {1, 2, 3, 5, 8, kinds.size()};
      kinds = kinds.subList(0, kindCounts[random.nextInt(kindCounts.length)]);
    }
    long meanGapMs = random.nextLong(3_000, 20_000);
    for (long timeMs = drawFaultTimeMs(meanGapMs / 2);
        timeMs < endMs;
        timeMs = drawFaultTimeMs(meanGapMs)) {
      runUntilTime(timeMs);
      long durationMs = (long) (200 * Math.pow(450, Math.sqrt(random.nextDouble())));
      startFault(kinds.get(random.nextInt(kinds.size())), Math.min(durationMs, maxDurationMs));
    }
  }

  /** Half of the faults start while a window is between its freezing and its acknowledgement. */
  private long drawFaultTimeMs(long meanGapMs) {
    long timeMs = simulation.getNowMs() + (long) ((double) meanGapMs * random.nextExponential());
    if (random.nextBoolean()) {
      long freezeMs = Windows.getEndMs(timeMs - RelayHost.LATENESS_MS) + RelayHost.LATENESS_MS;
      return freezeMs + random.nextLong(random.nextInt(4) == 0 ? 600 : 80);
    }
    return timeMs;
  }

  private void startFault(FaultKind kind, long durationMs) {
    if (injector.startFault(kind, durationMs)) {
      faultCounts.merge(kind, 1, Integer::sum);
    }
  }

  private void runUntilTime(long timeMs) {
    while (simulation.getNowMs() < timeMs) {
      simulation.runFor(Math.min(CHECK_PERIOD_MS, timeMs - simulation.getNowMs()));
      cluster.availability.update();
      cluster.analyzers.forEach(this::checkMemory);
    }
  }

  /** The oldest window may take half of the buffer in addition to a full one. */
  private void checkMemory(AnalyzerHost host) {
    long bufferedBytes = host.getAnalyzer().getPipeline().getStatistics().bufferedBytes();
    Invariant.MEMORY_IS_BOUNDED.require(
        bufferedBytes <= 2 * cluster.maxBufferedBytes,
        "%s buffers %d bytes; its limit is %d",
        host,
        bufferedBytes,
        cluster.maxBufferedBytes);
  }

  private void waitUntil(BooleanSupplier condition, String failure) {
    long deadlineMs = simulation.getNowMs() + CONVERGENCE_TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      if (simulation.getNowMs() >= deadlineMs) {
        Invariant.CONVERGES_AFTER_HEALING.require(
            false,
            "%s; unready or behind: %s; unfinished: %s; unresolved windows: %s",
            failure,
            cluster.analyzers.stream().filter(host -> !hasAllResults(host)).toList(),
            cluster.getSenders().stream().filter(host -> !host.isFinished()).toList(),
            cluster.ledger.listUnresolvedWindows());
      }
      runUntilTime(simulation.getNowMs() + 100);
    }
  }

  private boolean isConverged() {
    return !cluster.membershipChanging
        && cluster.getSenders().stream().allMatch(SenderHost::isFinished)
        && cluster.analyzers.stream().allMatch(this::hasAllResults);
  }

  private boolean hasAllResults(AnalyzerHost host) {
    return host.isReady()
        && host.getAnalyzer().getBlobs().isComplete()
        && host.getAnalyzer().getState().getNextWindowStartMs() == cluster.workload.endMs
        && host.getAnalyzer().getState().getLastAlarmOffset() == cluster.publications.alarms.size();
  }

  /** Reads all windows as a query does, which includes the pages that are blobs. */
  private void compareHistory() {
    AnalyzerHost host = cluster.analyzers.get(random.nextInt(cluster.analyzers.size()));
    List<List<WindowLine>> answers = new ArrayList<>();
    host.getAnalyzer()
        .getHistory()
        .loadWindowLines(
            0,
            10_000,
            windows ->
                answers.add(
                    windows.orElse(List.of()).stream()
                        .map(line -> Json.MAPPER.readValue(line.json(), WindowLine.class))
                        .toList()));
    waitUntil(() -> !answers.isEmpty(), "a query did not finish");
    Invariant.P2_NODES_AGREE.require(
        answers.getFirst().equals(cluster.publications.windows),
        "the history of %s differs from what was published",
        host);
  }

  private void verifyRandomWindows() {
    List<WindowLine> windows = cluster.publications.windows;
    List<Verification> verifications = new ArrayList<>();
    for (int count = 1; count <= VERIFIED_WINDOW_COUNT; count++) {
      AnalyzerHost host = cluster.analyzers.get(random.nextInt(cluster.analyzers.size()));
      long startMs =
          windows.reversed().get(random.nextInt(Math.min(windows.size(), 100))).startMs();
      host.getAnalyzer().getPipeline().verifyWindow(startMs, verifications::add);
      int expectedCount = count;
      waitUntil(() -> verifications.size() == expectedCount, "a verification did not finish");
      Verification.Status status = verifications.getLast().status();
      boolean hasSameVersion =
          host.analysisVersion == host.getAnalyzer().getState().getAnalysisVersion(startMs);
      boolean exceedsMemory =
          cluster.mayExceedBuffer(startMs)
              && String.valueOf(verifications.getLast().reason())
                  .contains("this node has memory for");
      Invariant.P2_RECOMPUTED_FROM_SEGMENTS.require(
          status == (hasSameVersion ? Verification.Status.MATCH : Verification.Status.OTHER_VERSION)
              || (status != Verification.Status.MISMATCH
                  && (cluster.storageDamaged || exceedsMemory)),
          "%s reports %s",
          host,
          verifications.getLast());
    }
  }

  private void checkHolders() {
    // After a change of the members, one zone may be a majority.
    if (cluster.analyzers.size() == analyzerCount && cluster.getUnusedId() == analyzerCount) {
      // Fragments need six members of a zone besides a localizer without shards.
      boolean hasLargeZones =
          analyzerCount / AnalyzerHost.ZONE_COUNT >= (cluster.erasureCoding ? 7 : 3);
      long healthyWindowMs = Simulation.START_WALL_CLOCK_MS + Windows.LENGTH_MS;
      HolderCheck check =
          new HolderCheck(
              cluster,
              startMs ->
                  !cluster.copiesAcrossZones
                      && hasLargeZones
                      && offsetMs == 0
                      && startMs == healthyWindowMs);
      waitUntil(check::isFinished, "a manifest could not be read");
    }
  }

  private long checkTimeToName() {
    long onsetMs = cluster.workload.faultStartMs;
    if (options.load() == LoadProfile.OVERLOADED_REPLAY
        || !cluster.availability.wasUninterruptedSince(
            options.load().hasOutage() ? onsetMs : cluster.workload.startMs)
        || cluster.publications.windows.stream()
            .anyMatch(
                line ->
                    (line.failure() != null
                            || cluster.maintenance.isUplinkInMaintenance(
                                cluster.workload.faultyLink, line.startMs()))
                        && line.endMs() > onsetMs
                        && line.startMs() < cluster.publications.getFirstAlarmMs())) {
      return -1;
    }
    long timeToNameMs = cluster.publications.getFirstAlarmMs() - onsetMs;
    Invariant.P4_FAULT_IS_NAMED.require(
        timeToNameMs <= NAMING_LIMIT_MS,
        "%s failed at %d ms and was not named within %d ms",
        cluster.workload.faultyLink,
        SimulatedCluster.toRunTimeMs(onsetMs),
        NAMING_LIMIT_MS);
    return timeToNameMs;
  }
}
