package io.waveline.detector.step;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.step.CoverageRecording.Result;
import io.waveline.detector.step.WireExporter.Format;
import io.waveline.flow.Datagram;
import io.waveline.flow.Wire;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.flow.decoding.MalformedDatagramException;
import io.waveline.window.StarFabric;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each window's status with the true coverage, for exporters that send in bursts. */
@Tag("integration")
class BurstCoverageTest {
  private static final int EXPORTER_COUNT = 16;
  private static final int WINDOW_COUNT = 16;
  private static final int WINDOW_MS = 5_000;
  private static final int DURATION_MS = WINDOW_COUNT * WINDOW_MS;
  private static final int FIRST_CHECKED_WINDOW = 2;
  private static final int SAMPLES_PER_DATAGRAM = 7;
  private static final int RECORDS_PER_DATAGRAM = 28;
  private static final long BOOT_MS = START_MS - 86_400_000;

  /** Makes a {@link WireExporter} take its samples from the queued ports. */
  @SuppressWarnings("serial")
  private static final class PortSelector extends Random {
    final Queue<Integer> ports = new ArrayDeque<>();

    PortSelector(long seed) {
      super(seed);
    }

    @Override
    public int nextInt(int portCount) {
      return ports.remove();
    }
  }

  private final DatagramDecoder decoder = new DatagramDecoder((_, _) -> {});
  final CoverageRecording recording = new CoverageRecording(WINDOW_COUNT);

  private int firstCheckedWindow = FIRST_CHECKED_WINDOW;
  private int lastCheckedWindow = WINDOW_COUNT - 1;

  /** A missed flush whose time is uncertain counts in each window that it may belong to. */
  private boolean mayChargeAdjacentWindows;

  /** The mean records in a flush. */
  private int flushSize = 500;

  /** The time from the first datagram of a flush to its last one. */
  private int flushDurationMs;

  /** The most records in the last datagram of a flush that loses a part. */
  private int maxLastSize = RECORDS_PER_DATAGRAM - 1;

  // Of the exporters with bursts, and of the paths that drop their full datagrams.
  private Format burstFormat = Format.SFLOW;
  private int sizeLossOnsetMs = 20_000;
  private double sizeLossRate = 1;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("waveline.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("waveline.seedCount", 4));
  }

  @ParameterizedTest
  @CsvSource({
    "IPFIX, 5000, 15000",
    "IPFIX, 5000, 25000",
    "IPFIX, 5000, 35000",
    "IPFIX, 2000, 15000",
    "IPFIX, 10000, 20000",
    "NETFLOW9, 5000, 15000"
  })
  void countsTheFlushesThatRacksMissInANewCluster(Format format, int intervalMs, int onsetMs)
      throws MalformedDatagramException {
    exportFlushes(format, intervalMs, 0, onsetMs, new Random(1));

    assertStatusIsRight();
  }

  /** The missed flushes leave a gap of under 16 messages, as random loss does. */
  @Test
  void windowAfterAnOutageOfSmallFlushesIsComplete() throws MalformedDatagramException {
    flushSize = 200;
    countsTheFlushesThatRacksMissInANewCluster(Format.IPFIX, 10_000, 20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "3000, 0, 0, 200, 20000, 100",
    "4000, 0, 0, 200, 50000, 100",
    "7000, 0, 0, 200, 50000, 100",
    "5000, 300, 0, 200, 50000, 100",
    "3000, 300, 0, 200, 20000, 100",
    "5000, 0, 800, 200, 20000, 111",
    "7000, 0, 0, 200, 80000, 100"
  })
  void statusIsRightWhenRacksMissFlushesOfAnyTimer(
      int intervalMs, int jitterMs, int durationMs, int recordCount, int onsetMs, long seed)
      throws MalformedDatagramException {
    flushSize = recordCount;
    flushDurationMs = durationMs;
    mayChargeAdjacentWindows = jitterMs > 0 || durationMs > 0;
    exportFlushes(
        Format.IPFIX, intervalMs, jitterMs, onsetMs, new Random(new Random(seed).nextLong()));

    assertStatusIsRight();
  }

  /** Each flush lasts 1.5 s, so it can span two windows. */
  @Test
  void statusIsRightWhenRacksMissPacedFlushes() throws MalformedDatagramException {
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 0, 1_500, 200, 50_000, 100);
  }

  /** The first cycle of a new cluster has not shown the pause between these flushes. */
  @Test
  void windowsOfANewClusterAreCompleteWithPacedFlushes() throws MalformedDatagramException {
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 0, 1_500, 200, DURATION_MS, 100);
  }

  /** In window 6 and in window 13, a rack's flush is late for the first time. */
  @Test
  void firstLateFlushIsNoLossIfOtherTimersHaveJitter() throws MalformedDatagramException {
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 300, 0, 200, DURATION_MS, 104);
  }

  /** In window 3, a rack's second flush is late. */
  @Test
  void windowsOfANewClusterAreCompleteIfAFlushIsLate() throws MalformedDatagramException {
    // No later message shows that the flushes at the end of the recording are late too.
    lastCheckedWindow = WINDOW_COUNT - 2;
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 300, 0, 200, DURATION_MS, 101);
  }

  /** A rack's first missed flush passes for a late one. */
  @Test
  void countsAMissedFlushThatCouldBeLate() throws MalformedDatagramException {
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 300, 0, 200, 50_000, 916);
  }

  /** Each flush is up to 2 s late. The first three cycles show that jitter. */
  @ParameterizedTest
  @ValueSource(longs = {1, 4, 10, 12})
  void windowsAreCompleteIfTimersHaveTwoSecondsOfJitter(long seed)
      throws MalformedDatagramException {
    firstCheckedWindow = 6;
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 2_000, 0, 400, DURATION_MS, seed);
  }

  /** A flush that is due in a window's last 2 s passes for a late one. */
  @Test
  void countsAMissedFlushThatCouldBeTwoSecondsLate() throws MalformedDatagramException {
    firstCheckedWindow = 6;
    lastCheckedWindow = WINDOW_COUNT - 2;
    statusIsRightWhenRacksMissFlushesOfAnyTimer(10_000, 2_000, 0, 400, 50_000, 1);
  }

  /** The last rack's timer is delayed by 2 s once. The flushes of three others are due at 53 s. */
  @Test
  void countsMissedFlushesAfterOneOtherTimerWasTwoSecondsLate() throws MalformedDatagramException {
    Random random = new Random(1);
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(Format.IPFIX, index, 1, BOOT_MS, random);
      int phaseMs = index < 3 ? 3_300 : 500 * index;
      exportDatagram(exporter, index, phaseMs, 0, false);
      for (int timerMs = phaseMs; timerMs < DURATION_MS; timerMs += 10_000) {
        int offsetMs = timerMs + (index == EXPORTER_COUNT - 1 && timerMs > 30_000 ? 2_000 : 0);
        exportFlush(exporter, index, offsetMs, 200, index < 3 && offsetMs / 10_000 == 5);
      }
    }
    firstCheckedWindow = 9;

    assertStatusIsRight();
  }

  /** All racks flush for 0.5 s every 7 s. The flush at 49.7 to 50 s spans two windows. */
  @Test
  void windowsAreCompleteIfAllRacksFlushAcrossAWindowsEnd() throws MalformedDatagramException {
    Random random = new Random(1);
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(Format.IPFIX, index, 1, BOOT_MS, random);
      exportDatagram(exporter, index, 720, 0, false);
      for (int timerMs = 720; timerMs < DURATION_MS; timerMs += 7_000) {
        int offsetMs = timerMs + random.nextInt(350);
        for (int position = 0; position < 5; position++) {
          int recordCount = position < 4 ? RECORDS_PER_DATAGRAM : random.nextInt(1, 28);
          exportDatagram(exporter, index, offsetMs + 100 * position, recordCount, false);
        }
      }
    }
    firstCheckedWindow = 6;

    assertStatusIsRight();
  }

  /** Three racks lose the first, full datagram of every flush, and deliver the small second one. */
  @Test
  void countsTheLostStartOfSmallNetflow9Flushes() throws MalformedDatagramException {
    maxLastSize = 5;
    countsThePartThatEachFlushLoses(Format.NETFLOW9, 5_000, 2, 1, true, 3, 20_000, 1);
  }

  /** From 40 s on, two racks are cut off for eight seconds in ten. */
  @Test
  void countsRecurringCutsOfSourcesThatSkipOneSecondInEleven() throws MalformedDatagramException {
    Random random = new Random(1);
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(Format.IPFIX, index, 1, BOOT_MS, random);
      int phaseMs = random.nextInt(1_100);
      exportDatagram(exporter, index, phaseMs, 0, false);
      for (int offsetMs = phaseMs; offsetMs < DURATION_MS; offsetMs += 1_100) {
        boolean isLost = index < 2 && offsetMs >= 40_000 && offsetMs % 10_000 >= 2_000;
        exportFlush(exporter, index, offsetMs, random.nextInt(100, 120), isLost);
      }
    }

    assertStatusIsRight();
  }

  /** Three racks lose one half of every flush from {@code onsetMs} on. */
  @ParameterizedTest
  @CsvSource({
    "IPFIX, 5000, false, 0, 1",
    "IPFIX, 5000, false, 0, 4",
    "IPFIX, 5000, true, 0, 1",
    "NETFLOW9, 5000, false, 0, 1",
    "IPFIX, 10000, true, 20000, 1"
  })
  void countsTheHalfThatEachFlushLoses(
      Format format, int intervalMs, boolean losesStart, int onsetMs, long seed)
      throws MalformedDatagramException {
    countsThePartThatEachFlushLoses(format, intervalMs, 10, 5, losesStart, 3, onsetMs, seed);
  }

  /** {@code impairedCount} racks lose {@code lostCount} datagrams of every flush. */
  @ParameterizedTest
  @CsvSource({
    "IPFIX, 5000, 47, 28, true, 3, 20000, 1",
    "IPFIX, 5000, 47, 28, false, 3, 0, 2",
    "IPFIX, 10000, 40, 20, true, 16, 20000, 1",
    "NETFLOW9, 7000, 40, 32, true, 16, 30000, 3",
    "IPFIX, 7000, 10, 5, true, 5, 50000, 1",
    "IPFIX, 10100, 10, 8, true, 3, 30000, 3",
    "IPFIX, 7000, 10, 8, true, 3, 0, 5",
    "IPFIX, 3000, 10, 8, true, 3, 0, 1",
    "IPFIX, 10000, 10, 8, true, 2, 0, 700080",
    "IPFIX, 10000, 10, 5, false, 5, 20000, 900112"
  })
  void countsThePartThatEachFlushLoses(
      Format format,
      int intervalMs,
      int datagramCount,
      int lostCount,
      boolean losesStart,
      int impairedCount,
      int onsetMs,
      long seed)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(format, index, 1, BOOT_MS, random);
      int phaseMs = random.nextInt(intervalMs);
      exportDatagram(exporter, index, phaseMs, 0, false);
      for (int offsetMs = phaseMs; offsetMs < DURATION_MS; offsetMs += intervalMs) {
        for (int position = 0; position < datagramCount; position++) {
          boolean isLost =
              index < impairedCount
                  && offsetMs >= onsetMs
                  && (losesStart ? position < lostCount : position >= datagramCount - lostCount);
          exportDatagram(
              exporter,
              index,
              Math.min(DURATION_MS - 1, offsetMs + flushDurationMs * position / datagramCount),
              position < datagramCount - 1
                  ? RECORDS_PER_DATAGRAM
                  : random.nextInt(1, maxLastSize + 1),
              isLost);
        }
      }
    }

    assertStatusIsRight();
  }

  /** Each flush lasts 1.5 s, and the lost end of a rack's flush lies in the next window. */
  @Test
  void countsTheLostEndOfAFlushThatSpansTwoWindows() throws MalformedDatagramException {
    firstCheckedWindow = 6;
    flushDurationMs = 1_500;
    countsThePartThatEachFlushLoses(Format.IPFIX, 10_000, 40, 32, false, 3, 20_000, 3);
  }

  /**
   * Each flush has two parts that end with a partly filled datagram. Three racks lose the second.
   */
  @Test
  void countsTheLostEndOfAFlushAfterAPartlyFilledMessage() throws MalformedDatagramException {
    Random random = new Random(1);
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(Format.IPFIX, index, 1, BOOT_MS, random);
      exportDatagram(exporter, index, 0, 0, false);
      for (int offsetMs = 300 * index; offsetMs < DURATION_MS; offsetMs += WINDOW_MS) {
        exportFlush(exporter, index, offsetMs, 100, false);
        exportFlush(exporter, index, offsetMs, 150, index < 3 && offsetMs >= 40_000);
      }
    }

    assertStatusIsRight();
  }

  /** Such a flush resembles one that has lost its end. */
  @Test
  void countsTheLostStartAfterAFlushThatEndsWithAFullMessage() throws MalformedDatagramException {
    maxLastSize = RECORDS_PER_DATAGRAM;
    countsThePartThatEachFlushLoses(Format.IPFIX, 5_000, 40, 32, true, 2, 20_000, 4);
  }

  /** Each pause of a rack has a gap, so only the timers of its peers explain it. */
  @Test
  void windowsBetweenFlushesThatHaveAlwaysLostAHalfAreComplete() throws MalformedDatagramException {
    countsTheHalfThatEachFlushLoses(Format.IPFIX, 10_000, true, 0, 3);
  }

  /** No number shows the lost end of a flush before the next flush. */
  @Test
  void countsTheFirstFlushesThatLoseTheirEnd() throws MalformedDatagramException {
    countsTheHalfThatEachFlushLoses(Format.NETFLOW9, 5_000, false, 20_000, 2);
  }

  /** The first cycle of these timers does not predict the second. */
  @ParameterizedTest
  @CsvSource({"3000, 0", "4000, 0", "5000, 0", "5000, 300", "2000, 300"})
  void windowsOfANewClusterAreCompleteWithoutLoss(int intervalMs, int jitterMs)
      throws MalformedDatagramException {
    exportFlushes(Format.IPFIX, intervalMs, jitterMs, DURATION_MS, new Random(1));

    assertStatusIsRight();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 11, 12})
  void countsTheLostBurstsOfQuietPorts(long seed) throws MalformedDatagramException {
    exportPortBursts(4, 0, new Random(new Random(seed).nextLong()));

    assertStatusIsRight();
  }

  /** Neither the end of some bursts nor a later sample of their ports arrives in the window. */
  @Test
  void countsTheLostBurstsOfPortsThatDoNotRecurInTheWindow() throws MalformedDatagramException {
    countsTheLostBurstsOfQuietPorts(58);
  }

  @ParameterizedTest
  @CsvSource({
    "SFLOW, 4, 0, 1, 0, 109",
    "SFLOW, 6, 20000, 0.8, 0, 100",
    "NETFLOW9, 4, 20000, 1, 0, 100",
    "NETFLOW9, 16, 20000, 0.3, 0, 101",
    "NETFLOW9, 0, 0, 1, 0.025, 100"
  })
  void statusIsRightWhenPathsDropFullDatagrams(
      Format format, int impairedCount, int onsetMs, double rate, double randomLossRate, long seed)
      throws MalformedDatagramException {
    burstFormat = format;
    sizeLossOnsetMs = onsetMs;
    sizeLossRate = rate;
    exportPortBursts(impairedCount, randomLossRate, new Random(new Random(seed).nextLong()));

    assertStatusIsRight();
  }

  /** All paths drop 30% of the full datagrams, and the gaps understate their size by chance. */
  @Test
  void statusIsRightIfSomeFullNetflow9DatagramsAreLost() throws MalformedDatagramException {
    statusIsRightWhenPathsDropFullDatagrams(Format.NETFLOW9, 16, 20_000, 0.3, 0, 100);
  }

  /** Three switches send one record in a datagram and lose 90%. The others send about 20. */
  @ParameterizedTest
  @CsvSource({"NETFLOW9, 20000, 1", "NETFLOW9, 0, 1", "SFLOW, 20000, 1"})
  void heavyLossOfQuietSwitchesLeavesWindowsComplete(Format format, int onsetMs, long seed)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(format, index, 48, BOOT_MS, random);
      exportDatagram(exporter, index, 0, 0, false);
      for (int offsetMs = 0; offsetMs < DURATION_MS; offsetMs += 200) {
        boolean isLost = index < 3 && offsetMs >= onsetMs && random.nextDouble() < 0.9;
        exportDatagram(exporter, index, offsetMs, index < 3 ? 1 : random.nextInt(15, 26), isLost);
      }
    }

    assertStatusIsRight();
  }

  /** In the first window with loss, the ports of most lost bursts have not recurred. */
  @Test
  @ExpectedFailure(bug = "recount-6", message = "[2: 0.96")
  void countsLostBurstsBeforeAnyLossHasShownItsSize() throws MalformedDatagramException {
    statusIsRightWhenPathsDropFullDatagrams(Format.SFLOW, 4, 0, 1, 0, 120);
  }

  /** The numbers of NetFlow v9 fit the loss of as many small datagrams. */
  @Test
  void statusIsRightIfNoFullNetflow9DatagramHasEverArrived() throws MalformedDatagramException {
    statusIsRightWhenPathsDropFullDatagrams(Format.NETFLOW9, 4, 0, 1, 0, 100);
  }

  /**
   * Exporters send a datagram when it is full, and every {@code intervalMs}. Each second's rate has
   * one lognormal factor. {@code cutCount} of them are cut off in the last second of window 7.
   */
  @ParameterizedTest
  @CsvSource({
    "IPFIX, 50, 200, 0.3, 0, 0, 100",
    "IPFIX, 200, 200, 0.3, 0, 0, 104",
    "SFLOW, 50, 100, 0.3, 0, 0, 100",
    "SFLOW, 50, 100, 0.3, 0, 0, 104",
    "SFLOW, 120, 1000, 0.3, 0, 16, 103",
    "SFLOW, 50, 250, 0.3, 0.01, 12, 102",
    "IPFIX, 50, 1000, 0, 0, 8, 108"
  })
  void statusIsRightWhenTheTrafficOfAllSwitchesVaries(
      Format format,
      int rate,
      int intervalMs,
      double sigma,
      double lossRate,
      int cutCount,
      long seed)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    double[] factors = new double[DURATION_MS / 1000];
    Arrays.setAll(factors, _ -> Math.exp(sigma * random.nextGaussian()));
    int cutMs = random.nextInt(39_000, 39_700);
    int capacity = format.isSflow() ? SAMPLES_PER_DATAGRAM : RECORDS_PER_DATAGRAM;
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(format, index, 48, BOOT_MS, random);
      exportDatagram(exporter, index, 0, 0, false);
      int phaseMs = random.nextInt(intervalMs);
      for (int offsetMs = 0, count = 0; offsetMs < DURATION_MS; offsetMs++) {
        count += random.nextDouble() < rate * factors[offsetMs / 1000] / 1000 ? 1 : 0;
        if (count == capacity || (count > 0 && offsetMs % intervalMs == phaseMs)) {
          boolean isCut = index < cutCount && offsetMs >= cutMs && offsetMs < 50_000;
          exportDatagram(exporter, index, offsetMs, count, isCut || random.nextDouble() < lossRate);
          count = 0;
        }
      }
    }

    assertStatusIsRight();
  }

  /** Each switch flushes its records at each tick, and every datagram may be lost. */
  @ParameterizedTest
  @CsvSource({
    "IPFIX, 5000, 200, 0.01, 1",
    "NETFLOW9, 1000, 50, 0.02, 1",
    "SFLOW, 100, 50, 0.02, 1"
  })
  void statusIsRightUnderLightLoss(
      Format format, int intervalMs, int rate, double lossRate, long seed)
      throws MalformedDatagramException {
    Random random = new Random(new Random(seed).nextLong());
    int capacity = format.isSflow() ? SAMPLES_PER_DATAGRAM : RECORDS_PER_DATAGRAM;
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(format, index, 48, BOOT_MS, random);
      int phaseMs = random.nextInt(intervalMs);
      exportDatagram(exporter, index, phaseMs, 0, false);
      for (int offsetMs = phaseMs; offsetMs < DURATION_MS; offsetMs += intervalMs) {
        long count = random.doubles(intervalMs).filter(draw -> draw < rate / 1000.0).count();
        for (; count > 0; count -= capacity) {
          exportDatagram(
              exporter,
              index,
              offsetMs,
              (int) Math.min(count, capacity),
              random.nextDouble() < lossRate);
        }
      }
    }

    assertStatusIsRight();
  }

  /** With one tick a second, a switch's dip of the traffic delivers the same datagrams as a cut. */
  @Test
  @ExpectedFailure(bug = "final-4", message = "[13: 0.93")
  void windowsAreCompleteIfTheTrafficOfSlowTimersVaries() throws MalformedDatagramException {
    statusIsRightWhenTheTrafficOfAllSwitchesVaries(Format.IPFIX, 50, 1_000, 0.3, 0, 0, 100);
  }

  /** The cut ends with window 9, and window 10 lacks nothing. */
  @Test
  @ExpectedFailure(bug = "overstated-loss", message = "[10: 0.9")
  void windowAfterACutIsCompleteIfTheTrafficVaries() throws MalformedDatagramException {
    statusIsRightWhenTheTrafficOfAllSwitchesVaries(Format.SFLOW, 120, 1_000, 0.3, 0, 16, 706);
  }

  /** The cut in window 7 is found, but a later dip passes for another. */
  @Test
  @ExpectedFailure(bug = "final-4", message = "[14: 0.89")
  void statusIsRightWhenBusySwitchesAreCutDuringARise() throws MalformedDatagramException {
    statusIsRightWhenTheTrafficOfAllSwitchesVaries(Format.IPFIX, 300, 1_000, 0.3, 0, 12, 101);
  }

  /** The traffic rises by chance in the second in which the export is cut. */
  @Test
  @ExpectedFailure(bug = "last-second-cut", message = "7: 1.0, true 0.89")
  void statusIsRightWhenARiseHidesACutOfSlowTimers() throws MalformedDatagramException {
    statusIsRightWhenTheTrafficOfAllSwitchesVaries(Format.IPFIX, 50, 1_000, 0.3, 0, 16, 700_061);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void burstsOfQuietPortsDoNotInflateRandomLoss(long seed) throws MalformedDatagramException {
    exportPortBursts(0, 0.025, new Random(new Random(seed).nextLong()));

    assertStatusIsRight();
  }

  /** The agents drop four of five samples in a tenfold surge that ends 2 s before window 7. */
  @Test
  @ExpectedFailure(bug = "recount-7", message = "7: 0.9")
  void windowAfterARateLimitedSurgeIsComplete() throws MalformedDatagramException {
    Random random = new Random(1);
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(Format.SFLOW, index, 48, BOOT_MS, random);
      for (int offsetMs = 0; offsetMs < DURATION_MS; offsetMs += 50) {
        boolean isSurge = offsetMs >= 20_000 && offsetMs < 33_000;
        for (int remaining = isSurge ? 20 : 0; remaining > 0; remaining--) {
          exporter.dropSample();
          recording.addEmittedRecords(offsetMs, 1);
        }
        exportDatagram(exporter, index, offsetMs, isSurge ? 5 : random.nextInt(1, 5), false);
      }
    }

    assertStatusIsRight();
  }

  /** Three racks are cut off for 20 s from {@code onsetMs} on. */
  private void exportFlushes(
      Format format, int intervalMs, int jitterMs, int onsetMs, Random random)
      throws MalformedDatagramException {
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      WireExporter exporter = new WireExporter(format, index, 1, BOOT_MS, random);
      int phaseMs = random.nextInt(intervalMs);
      exportDatagram(exporter, index, phaseMs, 0, false);
      for (int timerMs = phaseMs; timerMs + jitterMs < DURATION_MS; timerMs += intervalMs) {
        int offsetMs = timerMs + random.nextInt(jitterMs + 1);
        boolean isLost = index < 3 && offsetMs >= onsetMs && offsetMs < onsetMs + 20_000;
        for (int count = flushSize + random.nextInt(-20, 20);
            count > 0;
            count -= RECORDS_PER_DATAGRAM) {
          int sendMs = offsetMs + Math.max(0, flushDurationMs * (flushSize - count) / flushSize);
          if (sendMs < DURATION_MS) {
            exportDatagram(exporter, index, sendMs, Math.min(count, RECORDS_PER_DATAGRAM), isLost);
          }
        }
      }
    }
  }

  /**
   * Each agent has 30 samples a second on 128 ports, and every 2 s up to 36 on one port. After 20
   * s, the first {@code impairedCount} agents lose their full datagrams.
   */
  private void exportPortBursts(int impairedCount, double randomLossRate, Random random)
      throws MalformedDatagramException {
    int portCount = 128;
    for (int index = 0; index < EXPORTER_COUNT; index++) {
      PortSelector selector = new PortSelector(random.nextLong());
      WireExporter exporter = new WireExporter(burstFormat, index, portCount, BOOT_MS, selector);
      if (!burstFormat.isSflow()) {
        exportDatagram(exporter, index, 0, 0, false);
      }
      for (int offsetMs = 0; offsetMs < DURATION_MS; offsetMs += 100) {
        random.ints(random.nextInt(3), 0, portCount).forEach(selector.ports::add);
        int burstPort = random.nextInt(portCount);
        for (int count = random.nextInt(20) == 0 ? random.nextInt(37) : 0; count > 0; count--) {
          selector.ports.add(burstPort);
        }
        random.ints(random.nextInt(1, 4), 0, portCount).forEach(selector.ports::add);
        while (!selector.ports.isEmpty()) {
          int size = Math.min(selector.ports.size(), SAMPLES_PER_DATAGRAM);
          boolean isLost =
              (index < impairedCount
                      && offsetMs >= sizeLossOnsetMs
                      && size == SAMPLES_PER_DATAGRAM
                      && (sizeLossRate == 1 || random.nextDouble() < sizeLossRate))
                  || random.nextDouble() < randomLossRate;
          exportDatagram(exporter, index, offsetMs, size, isLost);
          // Only an sFlow exporter takes the ports from the queue.
          IntStream.range(0, burstFormat.isSflow() ? 0 : size)
              .forEach(_ -> selector.ports.remove());
        }
      }
    }
  }

  private void exportFlush(
      WireExporter exporter, int index, int offsetMs, int recordCount, boolean isLost)
      throws MalformedDatagramException {
    for (int count = recordCount; count > 0; count -= RECORDS_PER_DATAGRAM) {
      exportDatagram(exporter, index, offsetMs, Math.min(count, RECORDS_PER_DATAGRAM), isLost);
    }
  }

  private void exportDatagram(
      WireExporter exporter, int index, int offsetMs, int recordCount, boolean isLost)
      throws MalformedDatagramException {
    long timeMs = START_MS + offsetMs;
    Datagram datagram =
        Wire.createDatagram(1000 * timeMs, exporter.encodeDatagram(timeMs, recordCount));
    datagram.setSource(StarFabric.getExporter(index), Wire.PORT);
    recording.addEmittedRecords(offsetMs, recordCount);
    if (!isLost) {
      recording.getMessages(offsetMs / WINDOW_MS).add(decoder.decode(datagram).toByteArray());
    }
  }

  private void assertStatusIsRight() {
    StarFabric fabric = new StarFabric(EXPORTER_COUNT);
    List<Result> results =
        recording.analyzeWindows(
            window -> fabric.createContext(window, fabric), firstCheckedWindow);
    assertThat(results)
        .filteredOn(result -> result.index() <= lastCheckedWindow)
        .filteredOn(
            result ->
                result.isWronglyComplete()
                    || (result.isWronglyIncomplete()
                        && !(mayChargeAdjacentWindows && isBesideLoss(result, results))))
        .isEmpty();
  }

  private static boolean isBesideLoss(Result result, List<Result> results) {
    return results.stream()
        .anyMatch(
            other -> Math.abs(other.index() - result.index()) == 1 && other.trueCoverage() < 0.97);
  }
}
