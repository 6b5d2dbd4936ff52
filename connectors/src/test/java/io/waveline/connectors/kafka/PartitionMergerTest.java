package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.kafka.RandomBacklog.Fault;
import io.waveline.flow.Datagram;
import io.waveline.flow.LeaseToken;
import io.waveline.flow.admission.AdmissionSettings;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionMergerTest {
  private static final AdmissionSettings SETTINGS = new AdmissionSettings(3000, 5000, 3000);

  private record TopicRecord(Datagram datagram, long appendUs) {}

  private final PartitionMerger merger =
      new PartitionMerger(Map.of(0, 10L, 1, 20L), 0, SETTINGS, 1 << 20);

  @BeforeEach
  void confirmAllTimes() {
    List.of(0, 1).forEach(partition -> merger.setReadUntilUs(partition, 1_000));
  }

  @Test
  void waitsForALaggingPartitionWithoutALimit() {
    addRecord(0, 10, 100);
    addRecord(0, 11, 900);
    addRecord(1, 20, 101);
    merger.recordProbe(1, false, 0);
    merger.recordProbe(1, false, 600_000);

    assertThat(releaseTimes()).containsExactly(100L, 101L);
    assertThat(merger.getReleasedOffsets()).isEqualTo(Map.of(0, 11L, 1, 21L));
  }

  @Test
  void passesAPartitionOnlyAfterItHasBeenEmptyForTheWholeTimeout() {
    addRecord(0, 10, 100);
    merger.recordProbe(1, true, 0);
    merger.recordProbe(1, false, 2000);
    merger.recordProbe(1, true, 4000);
    merger.recordProbe(1, true, 6999);
    assertThat(releaseTimes()).isEmpty();

    merger.recordProbe(1, true, 7000);
    assertThat(releaseTimes()).containsExactly(100L);
  }

  @Test
  void waitsForAllPartitionsAgainAfterTheProducersHaveStalled() {
    for (long timeMs : List.of(0L, 3000L)) {
      merger.recordProbe(0, true, timeMs);
      merger.recordProbe(1, true, timeMs);
    }
    addRecord(0, 10, 100);
    addRecord(0, 11, 120);
    assertThat(releaseTimes()).isEmpty();

    addRecord(1, 20, 101);
    addRecord(1, 21, 120);
    assertThat(releaseTimes()).containsExactly(100L, 101L, 120L, 120L);
  }

  @Test
  void commitsPastARefusedRecordOnlyAfterTheDatagramsBeforeIt() {
    addRecord(0, 10, 100);
    merger.skipRecord(0, 11);
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 10L);

    addRecord(1, 20, 100);
    assertThat(releaseTimes()).hasSize(2);
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 12L);
  }

  @Test
  void doesNotWaitForAPartitionWithOnlyRefusedRecords() {
    addRecord(0, 10, 100);
    for (int second = 0; second <= 3; second++) {
      merger.skipRecord(1, 20 + second);
      assertThat(merger.takeSilentPartitions()).contains(1);
      merger.recordProbe(1, true, 1000L * second);
    }

    assertThat(releaseTimes()).containsExactly(100L);
  }

  /** The second inlet's clock is 5 s ahead, which is permitted. */
  @Test
  void givesADatagramNoLeaseTokenAfterItsAppendTime() {
    merger.setHistoryId(7);
    assertThat(merger.addRecord(0, 10, createDatagram(100, 0), 101_000_000)).isTrue();
    assertThat(merger.addRecord(0, 11, createDatagram(106, 0), 101_000_000)).isTrue();

    List<Long> tokens = new ArrayList<>();
    merger.flushDatagrams(datagram -> tokens.add(datagram.leaseToken));
    assertThat(tokens)
        .containsExactly(LeaseToken.encode(7, 100_000), LeaseToken.encode(7, 101_000));
  }

  @Test
  void punctualInletLosesNothingInARandomBacklog() {
    for (int seed = 0; seed < 300; seed++) {
      Set<Fault> faults = EnumSet.allOf(Fault.class);
      SplittableRandom random = new SplittableRandom(seed).split();
      faults.removeIf(_ -> random.nextBoolean());

      assertThat(new RandomBacklog(seed, faults).countLostDatagrams(0, 3_000))
          .as("lost datagrams with seed %d and %s", seed, faults)
          .isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-2_000, 2_000, 30_000})
  void losesNothingIfTheBrokersClockIsAheadOrSlightlyBehind(long brokerOffsetMs) {
    for (int seed = 0; seed < 20; seed++) {
      assertThat(
              new RandomBacklog(seed, Set.of(Fault.GAP, Fault.LAG))
                  .countLostDatagrams(brokerOffsetMs, 3_000))
          .as("lost datagrams with seed %d", seed)
          .isZero();
    }
  }

  @Test
  void stopsAndReportsWhileEveryRecordIsAheadOfTheBrokersClock() {
    for (int second = 0; second <= 30; second++) {
      assertThat(merger.findClockProblem()).isEmpty();
      assertThat(
              merger.addRecord(
                  0, 10 + second, createDatagram(130 + second, 0), 1_000_000L * (100 + second)))
          .isFalse();
    }

    assertThat(releaseTimes()).isEmpty();
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 10L);
    assertThat(merger.findClockProblem().orElseThrow()).contains("partition 0 is 30 s ahead");

    addRecord(0, 41, 161_000_000);
    assertThat(merger.findClockProblem()).isEmpty();
    assertThat(merger.getReleasedOffsets()).containsEntry(0, 41L);
  }

  /** The inlet writes the queue of 30 s to one partition after the other. */
  @Test
  void sortsTheQueueOfAnOutageOfTheBrokers() {
    List<Long> times = new ArrayList<>();
    for (int partition = 0; partition < 2; partition++) {
      for (int second = 100; second < 130; second++) {
        assertThat(merger.addRecord(partition, second, createDatagram(second, 0), 130_000_000))
            .isTrue();
        times.addAll(releaseTimes());
      }
    }

    assertThat(times).hasSize(60).isSorted();
  }

  /**
   * The inlet writes the queue of 60 s at {@code speedFactor} times its input rate, and its writes
   * to the second partition are 10 s of capture time behind. Every probe finds both at their end.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, 10})
  void sortsAQueueThatTakesLongerToWriteThanTheIdleTimeout(int speedFactor) {
    List<Long> times = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs * (speedFactor - 1) < 60_000; elapsedMs += 250) {
      for (int partition = 0; partition < 2; partition++) {
        int captureS = 100 - 10 * partition + speedFactor * elapsedMs / 1000;
        assertThat(
                merger.addRecord(
                    partition,
                    20 + elapsedMs,
                    createDatagram(captureS, 0),
                    160_000_000 + 1000L * elapsedMs))
            .isTrue();
      }
      probePartitions(elapsedMs);
      times.addAll(releaseTimes());
    }

    assertThat(times).isNotEmpty().isSorted();
  }

  /** The slow clock is 60 s behind, and capture times are rounded down to a second. */
  @Test
  void waitsOnlyOnceForASlowClockThatAdvances() {
    for (int elapsedMs = 750; elapsedMs < 20_000; elapsedMs += 250) {
      long appendUs = 160_000_000 + 1000L * elapsedMs;
      int appendS = (int) (appendUs / 1_000_000);
      assertThat(merger.addRecord(0, 20 + elapsedMs, createDatagram(appendS, 0), appendUs))
          .isTrue();
      assertThat(merger.addRecord(1, 20 + elapsedMs, createDatagram(appendS - 60, 0), appendUs))
          .isTrue();
      probePartitions(elapsedMs);
      releaseTimes();

      if (elapsedMs >= 4_000) {
        assertThat(merger.getReleasedUs()).isEqualTo(1_000_000L * appendS);
      }
    }
  }

  /** Nothing is released until the cluster has listed its exporters. */
  @Test
  void pausesTheSlowestPartitionWhileNothingIsReleased() {
    PartitionMerger backlog = new PartitionMerger(Map.of(0, 0L), 0, SETTINGS, 1_000);
    for (int second = 0; second < 1_000 && !backlog.isPaused(0); second++) {
      assertThat(backlog.addRecord(0, second, createDatagram(second, 1), 1_000_000L * second))
          .isTrue();
    }
    assertThat(backlog.isPaused(0)).isTrue();

    backlog.releaseDatagrams(_ -> {});
    assertThat(backlog.isPaused(0)).isFalse();
  }

  @Test
  void doesNotWaitForAPartitionWhoseOnlyInletHasASlowClock() {
    addRecord(0, 10, 700_000_000);
    for (int second = 0; second <= 3; second++) {
      assertThat(merger.addRecord(1, 20 + second, createDatagram(100, 0), 700_000_000)).isTrue();
      assertThat(merger.takeSilentPartitions()).contains(1);
      merger.setReadUntilUs(1, merger.getLatestTimeUs());
      merger.recordProbe(1, true, 1000L * second);
    }

    assertThat(releaseTimes()).endsWith(700_000_000L);
  }

  /** The backlog lasts 120 s, and the smaller buffer holds about 10 s of it. */
  @ParameterizedTest
  @CsvSource({
    "30, 0.01, 100000",
    "30, 0.5, 100000",
    "30, 0.9, 10000000",
    "8, 0.5, 100000",
    "-30, 0.5, 100000",
    "-30, 0.9, 100000",
    "-30, 0.5, 10000000",
    "0, 0.5, 100000",
    "0, 0.5, 8000"
  })
  void inletWithAWrongClockMakesNoOtherDatagramOfABacklogLate(
      int offsetS, double share, long bufferBytes) {
    checkBacklog(
        offsetS, share, bufferBytes, /* isContinued= */ true, /* hasExportTimes= */ false, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "-600, 0.5, false, false, 0", "-30, 0.5, false, false, 0", "30, 0.2, false, false, 0",
    "30, 0.5, true, false, 35", "-600, 0.9, false, true, 0", "30, 0.9, false, true, 0",
    "30, 0.9, true, true, 35", "7, 0.5, true, true, 0"
  })
  void wrongClockMakesNothingLateAtAFirstStartOrARisingRate(
      int offsetS, double share, boolean isContinued, boolean hasExportTimes, int quietS) {
    checkBacklog(offsetS, share, 100_000, isContinued, hasExportTimes, quietS);
  }

  /** The first {@code quietS} seconds have a tenth of the rate. */
  private static void checkBacklog(
      int offsetS,
      double share,
      long bufferBytes,
      boolean isContinued,
      boolean hasExportTimes,
      int quietS) {
    for (int seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
      Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
      for (int index = 0; index < 12_000; index += index < 100 * quietS ? 10 : 1) {
        boolean isWrong = random.nextDouble() < share;
        int timeS = 1_000 + index / 100;
        Datagram datagram =
            createDatagram(timeS + (isWrong ? offsetS : 0), hasExportTimes ? timeS : 0);
        topic.get(random.nextInt(2)).add(new TopicRecord(datagram, getAppendUs(index)));
        if (!isWrong) {
          expected.add(datagram);
        }
      }
      checkRelease(topic, expected, isContinued, bufferBytes, random, seed);
    }
  }

  /** The second inlet's delay grows by {@code growth} seconds a second, up to 30 s. */
  @ParameterizedTest
  @CsvSource({
    "0.5, 0.5, 1, true",
    "0.5, 0.5, 1, false",
    "0.5, 0.9, 1, true",
    "1, 0.4, 1, true",
    "0.5, 0.5, 0.1, false",
    "0.5, 0.5, 0, true",
    "0.3, 0.8, 0, true"
  })
  void inletThatFallsBehindMakesNoOtherDatagramOfABacklogLate(
      double growth, double share, double exportTimeShare, boolean isContinued) {
    for (int seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
      Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
      for (int index = 0; index < 12_000; index++) {
        boolean isDelayed = random.nextDouble() < share;
        int timeS =
            1_000 + (index - (isDelayed ? Math.min(3_000, (int) (growth * index)) : 0)) / 100;
        Datagram datagram =
            createDatagram(timeS, random.nextDouble() < exportTimeShare ? timeS : 0);
        topic.get(random.nextInt(2)).add(new TopicRecord(datagram, getAppendUs(index)));
        if (!isDelayed) {
          expected.add(datagram);
        }
      }
      checkRelease(topic, expected, isContinued, 40_000, random, seed);
    }
  }

  /** The second inlet falls behind by up to 30 s, and the first has no records for 4 s. */
  @Test
  void punctualInletWithAGapLosesNothingBesideALaggingInlet() {
    SplittableRandom random = new SplittableRandom(0);
    List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int index = 0; index < 12_000; index++) {
      boolean isDelayed = random.nextBoolean();
      int timeS = 1_000 + (index - (isDelayed ? Math.min(3_000, index / 2) : 0)) / 100;
      if (isDelayed || timeS < 1_014 || timeS >= 1_018) {
        Datagram datagram = createDatagram(timeS, timeS);
        topic.get(random.nextInt(2)).add(new TopicRecord(datagram, getAppendUs(index)));
        if (!isDelayed) {
          expected.add(datagram);
        }
      }
    }
    checkRelease(topic, expected, /* isContinued= */ true, 40_000, random, 0);
  }

  /** The inlet and its switches are 30 s ahead, and have 30% of the records. */
  @Test
  void inletWithTheFastClockOfItsSwitchesMakesNoOtherDatagramOfABacklogLate() {
    SplittableRandom random = new SplittableRandom(0);
    List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int index = 0; index < 12_000; index++) {
      boolean isFast = random.nextDouble() < 0.3;
      int timeS = 1_000 + index / 100 + (isFast ? 30 : 0);
      Datagram datagram = createDatagram(timeS, timeS);
      topic.get(random.nextInt(2)).add(new TopicRecord(datagram, getAppendUs(index)));
      if (!isFast) {
        expected.add(datagram);
      }
    }
    checkRelease(topic, expected, /* isContinued= */ true, 40_000, random, 0);
  }

  /** Of the records, 30% are 30 s ahead with their switches, and 30% fall behind by up to 30 s. */
  @Test
  void fastInletBesideALaggingInletMakesNoOtherDatagramOfABacklogLate() {
    SplittableRandom random = new SplittableRandom(0);
    List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int index = 0; index < 12_000; index++) {
      int decile = random.nextInt(10);
      int offsetS = decile < 3 ? 30 : decile < 6 ? -Math.min(30, index / 200) : 0;
      int timeS = 1_000 + index / 100 + offsetS;
      Datagram datagram = createDatagram(timeS, timeS);
      topic.get(random.nextInt(2)).add(new TopicRecord(datagram, getAppendUs(index)));
      if (decile >= 6) {
        expected.add(datagram);
      }
    }
    checkRelease(topic, expected, /* isContinued= */ true, 40_000, random, 0);
  }

  /**
   * The sFlow inlet is 30 s ahead, and has 30% of the records. Both inlets queue the seconds 10 to
   * 39, and the other one writes its queue first.
   */
  @Test
  void fastSflowInletMakesNoOtherDatagramOfABacklogLateAfterAWriteStall() {
    SplittableRandom random = new SplittableRandom(0);
    List<ArrayDeque<TopicRecord>> topic = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    Set<Datagram> expected = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Datagram> fastQueue = new ArrayList<>();
    for (int index = 0; index < 12_000; index++) {
      int timeS = 1_000 + index / 100;
      long appendUs = getAppendUs(timeS < 1_010 ? index : Math.max(index, 4_000));
      if (random.nextDouble() < 0.3) {
        fastQueue.add(createDatagram(timeS + 30, 0));
      } else {
        Datagram datagram = createDatagram(timeS, timeS);
        topic.get(random.nextInt(2)).add(new TopicRecord(datagram, appendUs));
        expected.add(datagram);
      }
      if (timeS < 1_010 || timeS >= 1_040) {
        fastQueue.forEach(
            datagram -> topic.get(random.nextInt(2)).add(new TopicRecord(datagram, appendUs)));
        fastQueue.clear();
      }
    }
    checkRelease(topic, expected, /* isContinued= */ true, 40_000, random, 0);
  }

  @Test
  void punctualInletLosesNothingAfterARandomGapBesideALaggingInlet() {
    for (int seed = 0; seed < 20; seed++) {
      RandomBacklog backlog =
          new RandomBacklog(seed, Set.of(RandomBacklog.Fault.GAP, RandomBacklog.Fault.LAG));

      assertThat(backlog.countLostDatagrams(0, 3_000))
          .as("lost datagrams with seed %d", seed)
          .isZero();
    }
  }

  /** Does what {@link PartitionProber} does if both partitions are read to their end. */
  private void probePartitions(long nowMs) {
    List.of(0, 1).forEach(partition -> merger.setReadUntilUs(partition, merger.getLatestTimeUs()));
    merger.takeSilentPartitions().forEach(partition -> merger.recordProbe(partition, true, nowMs));
  }

  private static long getAppendUs(int index) {
    return 1_000_000_000 + 10_000L * index;
  }

  /** {@code exportTimeS} is 0 for a format without an export time. */
  private static Datagram createDatagram(int captureTimeS, int exportTimeS) {
    Datagram datagram = new Datagram();
    ByteBuffer payload = ByteBuffer.allocate(100);
    if (exportTimeS != 0) {
      payload.putShort((short) 10).putShort((short) 100).putInt(exportTimeS);
    }
    datagram.setPayload(payload.array(), 0, 100);
    datagram.captureTimeUs = 1_000_000L * captureTimeS;
    return datagram;
  }

  private static void checkRelease(
      List<ArrayDeque<TopicRecord>> topic,
      Set<Datagram> expected,
      boolean isContinued,
      long bufferBytes,
      SplittableRandom random,
      int seed) {
    PartitionMerger backlog =
        new PartitionMerger(
            Map.of(0, 0L, 1, 0L), isContinued ? 1_000_000_000 : 0, SETTINGS, bufferBytes);
    long[] latestUs = {0};
    for (long offset = 0; !expected.isEmpty(); offset++) {
      assertThat(offset).as("reads with seed %d", seed).isLessThan(100_000);
      int partition = random.nextInt(2);
      if (topic.get(partition).isEmpty()) {
        backlog.setReadUntilUs(partition, backlog.getLatestTimeUs());
        backlog.recordProbe(partition, true, offset);
      } else if (!backlog.isPaused(partition)) {
        TopicRecord record = topic.get(partition).remove();
        var _ = backlog.addRecord(partition, offset, record.datagram(), record.appendUs());
      }
      backlog.releaseDatagrams(
          datagram -> {
            latestUs[0] = Math.max(latestUs[0], datagram.captureTimeUs);
            if (expected.remove(datagram)) {
              assertThat(latestUs[0] - datagram.captureTimeUs).isLessThanOrEqualTo(3_000_000);
            }
          });
    }
  }

  private void addRecord(int partition, long offset, long timeUs) {
    Datagram datagram = new Datagram();
    datagram.captureTimeUs = timeUs;
    assertThat(merger.addRecord(partition, offset, datagram, timeUs)).isTrue();
  }

  private List<Long> releaseTimes() {
    List<Long> times = new ArrayList<>();
    merger.releaseDatagrams(datagram -> times.add(datagram.captureTimeUs));
    return times;
  }
}
