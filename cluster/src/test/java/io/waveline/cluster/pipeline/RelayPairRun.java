package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;

import io.waveline.cluster.pipeline.DecodingRelay.Answer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.consensus.Member;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.MessageId;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.simulation.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed of sFlow and IPFIX through a pair of relays, with faults, an idle period and a restore.
 * Each window must count exactly the records that were first acknowledged in it.
 */
public final class RelayPairRun {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final int EXPORTER_COUNT = 8;
  private static final int IDLE_AGENT_COUNT = 4_100;
  private static final int MAX_FAULT_SECONDS = 40;
  private static final int IDLE_SECONDS = 180;
  private static final int HASH_EXPIRY_SECONDS = 660;
  private static final long MAX_CLOCK_OFFSET_MS = 30_000;
  private static final long CONVERGENCE_TIMEOUT_MS = 120_000;

  /**
   * How often a passing run reached the cases that it is meant to test.
   *
   * @param expiredCount the {@code expired} outcomes that the random faults caused
   * @param expiredCopyCount those of counted datagrams that a relay read only after their hashes
   *     had expired, which {@link #runLeaseSeed} causes with any seed
   */
  public record Result(
      long gapWindowCount,
      long delayedCopyCount,
      long undecodedCopyCount,
      long lateCount,
      long expiredCount,
      long expiredCopyCount) {}

  private final PipelineCluster cluster;
  private final RandomGenerator random;
  private final List<DecodingRelay> relays = new ArrayList<>();
  private final List<ExportEncoder> exporters = new ArrayList<>();
  private boolean isIdle;
  private int sflowDatagramsPerSecond = 1;

  private RelayPairRun(long seed) {
    cluster =
        new PipelineCluster(
            new Simulation(seed), NODE_IDS.size(), 3, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(getWindowStartMs(10_000));
    random = cluster.simulation.getRandom();
    List<Endpoint> seeds =
        cluster.getAnalyzer(0).getControlLog().getMembers().stream()
            .map(Member::ingestAddress)
            .toList();
    for (int index = 0; index < 2; index++) {
      relays.add(new DecodingRelay(cluster.simulation.getMachine("relay" + index).start(), seeds));
    }
    for (int rack = 0; rack < EXPORTER_COUNT; rack++) {
      ExportFormat format =
          ExportFormat.of(rack % 2 == 0 ? ExportProtocol.SFLOW5 : ExportProtocol.IPFIX);
      exporters.add(
          ExportEncoder.create(
              format, TestFabric.getExporter(rack), 1, 0, this::replicateDatagram));
      exporters.getLast().addTemplates(1_000 * getTimeMs());
    }
  }

  /** Throws if a window's count differs from the acknowledgements, or the run does not converge. */
  public static Result runSeed(long seed) throws IOException {
    return new RelayPairRun(seed).execute();
  }

  /**
   * Like {@link #runSeed}, but with so many sFlow agents that each retains the fewest hashes, so
   * that leases decide. One relay's clock may be ahead.
   */
  public static Result runLeaseSeed(long seed) throws IOException {
    RelayPairRun run = new RelayPairRun(seed);
    run.sflowDatagramsPerSecond = 8;
    run.relays.getLast().clockOffsetMs =
        run.random.nextBoolean() ? run.random.nextLong(MAX_CLOCK_OFFSET_MS) : 0;
    for (int subAgent = 2; subAgent < IDLE_AGENT_COUNT; subAgent++) {
      // Version 5, no agent address, sequence number and uptime 1, and no samples.
      byte[] payload =
          ByteBuffer.allocate(24).putInt(5).putInt(0).putInt(subAgent).putInt(1).putInt(1).array();
      run.relays
          .getFirst()
          .socket
          .add(
              new Datagram()
                  .setSource(TestFabric.getExporter(subAgent % TestFabric.RACK_COUNT), 1)
                  .setPayload(payload, 0, payload.length));
    }
    Result result = run.execute();
    run.delayCopiesUntilNextBoot();
    run.compareWindows(run.awaitOutcomes());
    Map<MessageId, Answer> counted = run.findCountedCopies();
    return new Result(
        result.gapWindowCount(),
        result.delayedCopyCount(),
        result.undecodedCopyCount(),
        result.lateCount(),
        result.expiredCount(),
        run.listAnswers()
            .filter(answer -> answer.outcome() == Outcome.EXPIRED)
            .filter(
                answer ->
                    answer.windowStartMs()
                            - counted.getOrDefault(answer.id(), answer).windowStartMs()
                        > 1_000L * HASH_EXPIRY_SECONDS - MAX_CLOCK_OFFSET_MS)
            .count());
  }

  private Result execute() throws IOException {
    awaitOutcomes();
    injectFaults(5);
    runIdlePeriod();
    injectFaults(3);
    restoreFromBackup();
    injectFaults(3);
    compareWindows(awaitOutcomes());
    Map<MessageId, Answer> counted = findCountedCopies();
    return new Result(
        IntStream.range(0, 1_000)
            .filter(window -> getState().isInGap(getWindowStartMs(window)))
            .count(),
        listAnswers()
            .filter(
                answer ->
                    answer.windowStartMs()
                        > counted.getOrDefault(answer.id(), answer).windowStartMs())
            .count(),
        listAnswers().filter(answer -> answer.recordCount() == 0).count(),
        listAnswers().filter(answer -> answer.outcome() == Outcome.LATE).count(),
        listAnswers().filter(answer -> answer.outcome() == Outcome.EXPIRED).count(),
        0);
  }

  /** Each round overlaps a random subset of the faults. */
  private void injectFaults(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      int seconds = random.nextInt(1, MAX_FAULT_SECONDS);
      if (random.nextBoolean()) {
        relays.get(random.nextInt(2)).pausedUntilMs =
            getTimeMs() + 1_000L * random.nextInt(seconds);
      }
      if (random.nextBoolean()) {
        relays.get(random.nextInt(2)).discardTemplates();
      }
      if (random.nextBoolean()) {
        isolateRandomRelay();
      }
      if (random.nextBoolean()) {
        rebootExporter(exporters.get(random.nextInt(EXPORTER_COUNT)));
      }
      if (random.nextInt(3) == 0) {
        cluster.getMachine(random.nextInt(NODE_IDS.size())).cutPower();
      }
      runTraffic(seconds);
      endFaults();
      runTraffic(random.nextInt(10));
    }
  }

  /** A pause makes the idle windows one gap, in which an isolated relay alone has traffic. */
  private void runIdlePeriod() {
    isIdle = true;
    runTraffic(IDLE_SECONDS / 2);
    DecodingRelay partner = relays.get(1 - isolateRandomRelay());
    partner.pausedUntilMs = Long.MAX_VALUE;
    runTraffic(random.nextInt(IDLE_SECONDS / 4));
    exportRecords();
    partner.socket.clear();
    runTraffic(IDLE_SECONDS / 2);
    partner.pausedUntilMs = 0;
    isIdle = false;
    runTraffic(random.nextInt(MAX_FAULT_SECONDS));
    endFaults();
  }

  /**
   * A paused relay reads one second's datagrams when their rebooted agents have the same numbers
   * and uptimes again. Their hashes have expired, so only the token shows that they are copies.
   */
  private void delayCopiesUntilNextBoot() {
    DecodingRelay relay = relays.getFirst();
    int uptimeSeconds = random.nextInt(10, MAX_FAULT_SECONDS);
    exporters.forEach(this::rebootExporter);
    runTraffic(uptimeSeconds);
    relay.pausedUntilMs = Long.MAX_VALUE;
    runTraffic(1);
    int socketCapacity = relay.socket.size();
    runTraffic(10);
    isIdle = true;
    // A clock that is ahead would close the windows of the copies, which would be late.
    relays.getLast().clockOffsetMs = 0;
    runTraffic(HASH_EXPIRY_SECONDS);
    isIdle = false;
    runTraffic(10);
    exporters.forEach(this::rebootExporter);
    runTraffic(uptimeSeconds);
    relay.socket.subList(socketCapacity, relay.socket.size()).clear();
    relay.pausedUntilMs = 0;
    runTraffic(1);
  }

  private void rebootExporter(ExportEncoder exporter) {
    exporter.setSequence(1);
    exporter.setBootTimeMs(getTimeMs());
  }

  private void restoreFromBackup() throws IOException {
    awaitOutcomes();
    long backupEndMs = getState().getNextWindowStartMs();
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, archive);
    injectFaults(1);
    compareWindows(awaitOutcomes());
    // This relay still has messages of windows that only the lost history committed.
    isolateRandomRelay();
    runTraffic(random.nextInt(MAX_FAULT_SECONDS));
    long lostHistoryId = relays.getFirst().sender.getHistoryId();
    for (int id : NODE_IDS) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    runTraffic(random.nextInt(MAX_FAULT_SECONDS));
    endFaults();
    awaitOutcomes();
    relays.forEach(
        relay ->
            relay.answers.removeIf(
                answer ->
                    answer.historyId() == lostHistoryId && answer.windowStartMs() >= backupEndMs));
  }

  private int isolateRandomRelay() {
    int index = random.nextInt(2);
    cluster.simulation.getNetwork().isolate(List.of("relay" + index));
    return index;
  }

  private void endFaults() {
    cluster.simulation.getNetwork().heal();
    NODE_IDS.stream().filter(id -> !cluster.getMachine(id).isRunning()).forEach(cluster::startNode);
  }

  /** Returns the end of the present window, once all nodes and relays are past it. */
  private long awaitOutcomes() {
    long endMs = Windows.getEndMs(getTimeMs());
    while (relays.stream().anyMatch(relay -> relay.sender.getResolvedMs() < endMs)
        || NODE_IDS.stream()
            .anyMatch(id -> cluster.getAnalyzer(id).getState().getNextWindowStartMs() < endMs)) {
      if (getTimeMs() > endMs + CONVERGENCE_TIMEOUT_MS) {
        throw new AssertionError("CONVERGES_AFTER_HEALING: no outcome before " + endMs + " ms");
      }
      runTraffic(1);
    }
    return endMs;
  }

  private void runTraffic(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.simulation.runFor(1_000);
      if (!isIdle) {
        exportRecords();
      }
      relays.forEach(relay -> relay.readSocket(getTimeMs()));
    }
  }

  private void exportRecords() {
    for (int rack = 0; rack < EXPORTER_COUNT; rack++) {
      FlowRecord record =
          new FlowRecord().setAddresses(TestFabric.getHost(rack), TestFabric.getHost(rack + 1));
      record.protocol = 6;
      record.packets = 1;
      record.octets = 1_400;
      record.startUs = 1_000 * getTimeMs();
      record.endUs = record.startUs;
      if (random.nextInt(20) == 0) {
        exporters.get(rack).addTemplates(record.endUs);
      }
      for (int index = 0; index < (rack % 2 == 0 ? sflowDatagramsPerSecond : 1); index++) {
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
          record.sourcePort = random.nextInt(30_000, 60_000);
          exporters.get(rack).addRecord(record, record.endUs);
        }
        exporters.get(rack).flush(record.endUs);
      }
    }
  }

  private void replicateDatagram(Datagram datagram) {
    for (DecodingRelay relay : relays) {
      if (random.nextInt(20) > 0) {
        relay.socket.add(datagram.copy());
      }
    }
  }

  /**
   * Returns the earliest acknowledged copy of each message; of several, that with the most records.
   */
  private Map<MessageId, Answer> findCountedCopies() {
    Comparator<Answer> order =
        Comparator.comparingLong(Answer::windowStartMs)
            .thenComparingInt(answer -> -answer.recordCount());
    return listAnswers()
        .filter(answer -> answer.outcome() == Outcome.ACKED)
        .collect(Collectors.toMap(Answer::id, answer -> answer, BinaryOperator.minBy(order)));
  }

  private void compareWindows(long endMs) {
    Map<Long, Long> acknowledgedCounts = new HashMap<>();
    findCountedCopies()
        .values()
        .forEach(
            answer ->
                acknowledgedCounts.merge(
                    answer.windowStartMs(), (long) answer.recordCount(), Long::sum));
    for (long startMs = getWindowStartMs(0); startMs < endMs; startMs += Windows.LENGTH_MS) {
      long recordCount =
          startMs < getState().getFirstWindowStartMs()
              ? 0
              : getState().getRecentWindow(startMs).line().recordCount();
      long acknowledgedCount = acknowledgedCounts.getOrDefault(startMs, 0L);
      if (recordCount != acknowledgedCount) {
        throw new AssertionError(
            "P1_COUNTED_EXACTLY_ONCE: window %d counts %d records, but %d were acknowledged"
                .formatted(startMs - getWindowStartMs(0), recordCount, acknowledgedCount));
      }
    }
  }

  private Stream<Answer> listAnswers() {
    return relays.stream().flatMap(relay -> relay.answers.stream());
  }

  private ClusterState getState() {
    return cluster.getAnalyzer(cluster.getLeaderId()).getState();
  }

  private long getTimeMs() {
    return Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs();
  }
}
