package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.StreamTally.SequenceUnit;
import io.waveline.window.StarFabric;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import io.waveline.window.verdict.InputProblem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coverage with nonstandard sequence numbers, changing ports and retired switches. */
@Tag("integration")
class SequenceVariantsTest {
  private static final int EXPORTER_COUNT = 200;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);

  private final TreeMap<StreamKey, StreamTally> tallies = new TreeMap<>();
  private CoverageEstimator estimator = new CoverageEstimator();
  private int windowIndex;

  @ParameterizedTest
  @CsvSource({
    "RECORDS, MESSAGES, 0", "RECORDS, MESSAGES, 0.2",
    "RECORDS, INCLUDED_RECORDS, 0", "RECORDS, INCLUDED_RECORDS, 0.2",
    "DATAGRAMS, EARLIER_RECORDS, 0", "DATAGRAMS, EARLIER_RECORDS, 0.2"
  })
  void learnsTheSequenceRule(SequenceUnit unit, SequenceRule rule, double lossRate) {
    assertCoverageIsTrue(unit, rule, lossRate, _ -> 0);
  }

  static Stream<Named<IntUnaryOperator>> listProxyPorts() {
    return Stream.of(
        Named.of("occasional change", index -> index / 23),
        Named.of("occasional return", index -> index / 23 % 2),
        Named.of("alternating", index -> index % 2),
        Named.of("new for each datagram", index -> 7919 * index % 65_536));
  }

  @ParameterizedTest
  @MethodSource("listProxyPorts")
  void followsAStreamOverItsSourcePorts(IntUnaryOperator getPort) {
    assertCoverageIsTrue(SequenceUnit.DATAGRAMS, SequenceRule.MESSAGES, 0, getPort);
    estimator = new CoverageEstimator();
    assertCoverageIsTrue(SequenceUnit.DATAGRAMS, SequenceRule.MESSAGES, 0.1, getPort);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 12, 1_000_000})
  void keepsTheNumbersOfTwoProcessesApart(int sequenceOffset) {
    for (int second = 0; second < 30; second++) {
      for (int port = 0; port < 2; port++) {
        getTally(0, port, SequenceUnit.DATAGRAMS)
            .addMessage(second + port * sequenceOffset, 1, second % 5, 20, 0);
      }
      if (second % 5 == 4) {
        assertThat(advanceWindow(FABRIC).coverage()).isEqualTo(1);
      }
    }
  }

  @Test
  void reportsAConstantNumberAndDoesNotTakeItForADuplicate() {
    for (int second = 0; second < 5; second++) {
      getTally(0, 0, SequenceUnit.UNTIMED_DATAGRAMS).addMessage(0, 1, second, 4, 0);
    }
    assertThat(advanceWindow(FABRIC).report().inputProblems())
        .containsExactly(
            new InputProblem(
                InputProblem.Kind.SEQUENCE_NUMBERS, 1, List.of(new InputProblem.Subject("s0", 0))));
    List<Long> sequences = new ArrayList<>();
    estimator.getCountedSequences().forEachSequence((_, sequence) -> sequences.add(sequence));
    assertThat(sequences).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listProxyPorts")
  void followsAConstantNumberOverItsSourcePorts(IntUnaryOperator getPort) {
    for (int second = 0; second < 30; second++) {
      getTally(0, getPort.applyAsInt(second), SequenceUnit.DATAGRAMS)
          .addMessage(0, 1, second % 5, 20, 0);
      if (second % 5 == 4) {
        WindowCoverage coverage = advanceWindow(FABRIC);
        assertThat(coverage.coverage()).isEqualTo(1);
        assertThat(coverage.report().inputProblems())
            .extracting(InputProblem::kind)
            .containsExactly(InputProblem.Kind.SEQUENCE_NUMBERS);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0.2", "2, 0.7", "100, 0"})
  void estimatesTheLossBehindAConstantNumberFromTheVolume(int constantCount, double lossRate) {
    SplittableRandom random = new SplittableRandom(1);
    double lostCount = 0;
    double estimatedCount = 0;
    while (windowIndex < 20) {
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        boolean isConstant = exporter < constantCount;
        for (int index = 0; index < 15; index++) {
          int size = random.nextInt(15, 25);
          if (isConstant && windowIndex >= 12 && random.nextDouble() < lossRate) {
            lostCount += size;
          } else {
            getTally(exporter, 0, SequenceUnit.DATAGRAMS)
                .addMessage(isConstant ? 0 : 15 * windowIndex + index, 1, index / 3, size, 0);
          }
        }
      }
      estimatedCount += (double) advanceWindow(FABRIC).report().missingRecordCount();
    }
    assertThat(estimatedCount).isCloseTo(lostCount, within(0.2 * lostCount));
  }

  @Test
  void doesNotTakeOneQuietWindowOfOneExporterForLoss() {
    while (windowIndex < 10) {
      addRegularMessages(1, SequenceUnit.DATAGRAMS);
      for (int second = 0; second < 5; second++) {
        getTally(0, 0, SequenceUnit.DATAGRAMS)
            .addMessage(0, 1, second, windowIndex < 8 ? 500 : 100, 0);
      }
      assertThat(advanceWindow(FABRIC).isComplete()).isEqualTo(windowIndex < 10);
    }
  }

  @Test
  void assumesThatAConstantNumberHidesTheLossOfTheOthers() {
    SplittableRandom random = new SplittableRandom(1);
    while (windowIndex < 6) {
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        for (int index = 0; index < 15; index++) {
          if (random.nextDouble() >= 0.2) {
            getTally(exporter, 0, SequenceUnit.DATAGRAMS)
                .addMessage(exporter % 2 * (15 * windowIndex + index), 1, index / 3, 20, 0);
          }
        }
      }
      WindowCoverage coverage = advanceWindow(FABRIC);
      if (windowIndex > 2) {
        assertThat(coverage.coverage())
            .isCloseTo((double) coverage.recordCount() / (EXPORTER_COUNT * 300), within(0.02));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 0.5", "1400, 1", "16777216, 1"})
  void reportsNumbersThatFollowNoRule(int step, double expectedCoverage) {
    WindowCoverage coverage = null;
    while (windowIndex < 3) {
      for (int index = 0; index < 40; index++) {
        getTally(0, 0, SequenceUnit.DATAGRAMS)
            .addMessage(step * (40 * windowIndex + index), 1, index / 8, 20, 0);
      }
      coverage = advanceWindow(FABRIC);
    }
    assertThat(coverage.coverage()).isCloseTo(expectedCoverage, within(0.02));
    assertThat(coverage.report().inputProblems())
        .extracting(InputProblem::kind)
        .containsExactly(InputProblem.Kind.IRREGULAR_SEQUENCE_NUMBERS);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 0.9", "false, 1", "false, 0.9"})
  void measuresDomainsWithSharedOrSeparateCounters(boolean isShared, double expectedCoverage) {
    while (windowIndex < 4) {
      for (int index = 0; index < 30; index++) {
        int sequence = 30 * windowIndex + index;
        if (expectedCoverage == 1 || index % 10 != 4) {
          tallies
              .computeIfAbsent(
                  new StreamKey(StarFabric.getExporter(0), 1, index % 3, 0),
                  key -> new StreamTally(key, SequenceUnit.DATAGRAMS))
              .addMessage(isShared ? sequence : sequence / 3, 1, index / 6, 20, 0);
        }
      }
      assertThat(advanceWindow(FABRIC).coverage()).isCloseTo(expectedCoverage, within(0.01));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MESSAGES, 1, 4",
    "INCLUDED_RECORDS, 1, 4",
    "MESSAGES, 3, 1",
    "INCLUDED_RECORDS, 3, 1"
  })
  void followsANonstandardCounterOverPortsAndDomains(
      SequenceRule rule, int domainCount, int portCount) {
    SplittableRandom random = new SplittableRandom(1);
    for (int sequence = 0; windowIndex < 30; ) {
      for (int index = 0; index < 50; index++) {
        int size = random.nextInt(1, 7);
        sequence += rule == SequenceRule.MESSAGES ? 1 : size;
        getIpfixTally(random.nextInt(domainCount), random.nextInt(portCount))
            .addMessage(sequence, size, index / 10, size, 0);
      }
      assertThat(advanceWindow(FABRIC).coverage()).isEqualTo(1);
    }
  }

  /** The first datagram of each second has a template set before its data set. */
  @ParameterizedTest
  @CsvSource({"-1, 1", "2, 0.8"})
  void followsNumbersThatCountSets(int lostSecond, double expectedCoverage) {
    for (int sequence = 0; windowIndex < 30; ) {
      for (int index = 0; index < 20; index++) {
        int setCount = index % 4 == 0 ? 2 : 1;
        if (index / 4 != lostSecond) {
          getTally(0, 0, SequenceUnit.DATAGRAMS).addMessage(sequence, setCount, index / 4, 20, 0);
        }
        sequence += setCount;
      }
      assertThat(advanceWindow(FABRIC).coverage())
          .isCloseTo(expectedCoverage, within(lostSecond < 0 ? 0 : 0.02));
    }
  }

  /** Each further template has {@code share} of the messages of the one before. */
  @ParameterizedTest
  @CsvSource({
    "2, 1, 1, 0",
    "2, 0.9, 4, 0",
    "2, 0.3, 1, 0",
    "2, 0.05, 4, 0",
    "3, 0.5, 2, 0",
    "4, 1, 1, 0",
    "2, 0.3, 4, 0.1",
    "4, 1, 4, 0",
    "4, 1, 4, 0.1",
    "2, 1, 4, 0.2",
    "4, 1, 20, 0.2",
    "12, 1, 12, 0",
    "24, 1, 12, 0"
  })
  void followsOneCounterForEachTemplate(
      int templateCount, double share, int messagesPerSecond, double lossRate) {
    for (ExportGenerator.Result result :
        runTemplateCounters(templateCount, share, messagesPerSecond, lossRate)) {
      assertThat(result.coverage()).as("%s", result).isCloseTo(result.trueCoverage(), within(0.02));
    }
  }

  /** From window 20 on, each flush loses the first 30 of the 50 messages of both its counters. */
  @Test
  void countsTheLostStartOfFlushesWithACounterForEachTemplate() {
    while (windowIndex < 30) {
      int firstPosition = windowIndex < 20 ? 0 : 30;
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        StreamTally tally = getTally(exporter, 0, SequenceUnit.DATAGRAMS);
        for (int template = 0; template < 2; template++) {
          for (int position = firstPosition; position < 50; position++) {
            int sequence = 100_000 * template + 50 * windowIndex + position;
            tally.addMessage(sequence, 1, 2, 20, 0);
            tally.addToCounter(256 + template, sequence, 1, 2);
          }
        }
      }

      assertThat(advanceWindow(FABRIC).coverage())
          .as("window %d", windowIndex - 1)
          .isCloseTo(1 - firstPosition / 50.0, within(0.05));
    }
  }

  private List<ExportGenerator.Result> runTemplateCounters(
      int templateCount, double share, int messagesPerSecond, double lossRate) {
    List<ExportGenerator.Result> results = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    int[][] sequences = new int[EXPORTER_COUNT][templateCount];
    while (windowIndex < 60) {
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        List<int[]> sequencesAndSeconds = new ArrayList<>();
        for (int index = 0; index < 5 * messagesPerSecond; index++) {
          int template = random.nextInt(templateCount);
          while (random.nextDouble() > Math.pow(share, template)) {
            template = random.nextInt(templateCount);
          }
          int sequence = sequences[exporter][template]++;
          if (windowIndex < 20 || random.nextDouble() >= lossRate) {
            sequencesAndSeconds.add(new int[] {sequence, index / messagesPerSecond, template});
          }
        }
        sequencesAndSeconds.sort(Arrays::compare);
        for (int[] message : sequencesAndSeconds) {
          StreamTally tally = getTally(exporter, 0, SequenceUnit.DATAGRAMS);
          tally.addMessage(message[0], 1, message[1], 20, 0);
          tally.addToCounter(256 + message[2], message[0], 1, message[1]);
        }
      }
      WindowCoverage coverage = advanceWindow(FABRIC);
      double trueCoverage = coverage.recordCount() / (100.0 * messagesPerSecond * EXPORTER_COUNT);
      results.add(
          new ExportGenerator.Result(5 * results.size(), trueCoverage, coverage.coverage()));
    }
    return results;
  }

  /** Much of the loss then follows a counter's last message, and its expected size is uncertain. */
  @Test
  void followsSeveralCountersOfAboutOneMessageInAWindow() {
    DoubleSummaryStatistics errors =
        runTemplateCounters(4, 1, 1, 0.1).stream()
            .skip(20)
            .mapToDouble(result -> result.coverage() - result.trueCoverage())
            .summaryStatistics();

    assertThat(errors.getMax()).isLessThan(0.02);
    assertThat(errors.getMin()).isGreaterThan(-0.03);
    assertThat(errors.getAverage()).isBetween(-0.01, 0.0);
  }

  @Test
  void followsManyCounters() {
    followsOneCounterForEachTemplate(48, 1, 12, 0);
  }

  @Test
  void doesNotCountTheResetOfASharedCounterAsLoss() {
    while (windowIndex < 5) {
      // Messages are added in sequence order, so those after the reset at index 75 come first.
      for (int position = 0; position < 30; position++) {
        int index = 30 * windowIndex + (windowIndex == 2 ? (position + 15) % 30 : position);
        getIpfixTally(index % 3, 0)
            .addMessage(20 * (index < 75 ? index : index - 75), 20, index % 30 / 6, 20, 0);
      }
      assertThat(advanceWindow(FABRIC).coverage()).isEqualTo(1);
    }
  }

  @Test
  void followsASharedCounterWhoseDomainsSendInDifferentWindows() {
    while (windowIndex < 12) {
      for (int index = 0; index < 10; index++) {
        getIpfixTally(windowIndex % 2, 0).addMessage(20 * (10 * windowIndex + index), 20, 2, 20, 0);
      }
      assertThat(advanceWindow(FABRIC).coverage()).isEqualTo(1);
    }
  }

  @Test
  void countsDroppedSamplesInFull() {
    addRegularMessages(0, SequenceUnit.UNTIMED_DATAGRAMS);
    getTally(0, 0, SequenceUnit.UNTIMED_DATAGRAMS).addDroppedSamples(9900);
    WindowCoverage coverage = advanceWindow(FABRIC);
    assertThat(coverage.report().missingRecordCount()).isEqualTo(9900);
    assertThat(coverage.missingRecordsByDevice()).contains(9900);
    assertThat(coverage.report().inputProblems().getFirst().subjects())
        .containsExactly(new InputProblem.Subject("s0", 0.99));
  }

  @Test
  void doesNotTakeCounterSamplesForFlowExport() {
    WindowCoverage coverage = null;
    while (windowIndex < 10) {
      addRegularMessages(windowIndex < 8 ? 0 : 40, SequenceUnit.DATAGRAMS);
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        getTally(exporter, 0, SequenceUnit.UNTIMED_DATAGRAMS)
            .addMessage(3 * windowIndex, 1, 4, 0, 0);
      }
      coverage = advanceWindow(FABRIC);
      assertThat(coverage.coverage()).isCloseTo(windowIndex <= 8 ? 1 : 0.8, within(0.001));
    }
    assertThat(coverage.report().silentCount()).isEqualTo(40);
  }

  @Test
  void expectsNoRecordsFromSwitchesWithoutASamplingMode() {
    while (windowIndex < 8) {
      addRegularMessages(windowIndex < 6 ? 0 : 40, SequenceUnit.DATAGRAMS);
      assertThat(advanceWindow(FABRIC).isComplete()).isEqualTo(windowIndex <= 6);
    }
    addRegularMessages(40, SequenceUnit.DATAGRAMS);
    assertThat(advanceWindow(new StarFabric(EXPORTER_COUNT, 40)).coverage()).isEqualTo(1);
  }

  @Test
  void continuesTheSequenceOfTheFirstStreamLayout() {
    StreamTally tally = getTally(0, 0, SequenceUnit.RECORDS);
    Checkpoint checkpoint = new Checkpoint(0);
    checkpoint.writeSection(
        new Section("streams", 1),
        writer -> {
          tally.key.writeTo(writer.writeVarLong(1));
          writer
              .writeInt(1000)
              .writeSignedVarLong(4)
              .writeFloat(20)
              .writeVarLong(0)
              .writeVarLong(0);
        });
    estimator = CoverageEstimator.readFrom(checkpoint);
    tally.addMessage(1040, 20, 2, 20, 0);
    assertThat(advanceWindow(FABRIC).report().missingRecordCount()).isEqualTo(40);
  }

  private void addRegularMessages(int firstExporter, SequenceUnit unit) {
    for (int exporter = firstExporter; exporter < EXPORTER_COUNT; exporter++) {
      for (int second = 0; second < 5; second++) {
        getTally(exporter, 0, unit).addMessage(5 * windowIndex + second, 1, second, 20, 0);
      }
    }
  }

  private void assertCoverageIsTrue(
      SequenceUnit unit, SequenceRule rule, double lossRate, IntUnaryOperator getPort) {
    SplittableRandom random = new SplittableRandom(1);
    int[] recordTotals = new int[EXPORTER_COUNT];
    for (int window = 0; window < 8; window++) {
      double emittedCount = 0;
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        for (int index = 15 * window; index < 15 * window + 15; index++) {
          int size = 1 + random.nextInt(30);
          int sequence =
              rule == SequenceRule.MESSAGES
                  ? index
                  : recordTotals[exporter] + (rule == SequenceRule.INCLUDED_RECORDS ? size : 0);
          recordTotals[exporter] += size;
          emittedCount += size;
          // Nothing can show a loss before a stream's first message.
          if (window == 0 || random.nextDouble() >= lossRate) {
            getTally(exporter, getPort.applyAsInt(index), unit)
                .addMessage(
                    sequence, unit == SequenceUnit.RECORDS ? size : 1, index / 3 % 5, size, 0);
          }
        }
      }
      WindowCoverage coverage = advanceWindow(FABRIC);
      // A lost message of unstated size counts as 85% of the largest, which is about 25 records.
      double lostCount = emittedCount - coverage.recordCount();
      double maxLostCount = lostCount * (rule == SequenceRule.MESSAGES ? 25 / 15.5 : 1);
      double tolerance = lossRate == 0 ? 0 : 0.02;
      assertThat(coverage.coverage())
          .isBetween(
              coverage.recordCount() / (coverage.recordCount() + maxLostCount) - tolerance,
              coverage.recordCount() / emittedCount + tolerance);
    }
  }

  private StreamTally getIpfixTally(int domain, int port) {
    return tallies.computeIfAbsent(
        new StreamKey(StarFabric.getExporter(0), 1, domain, port),
        key -> new StreamTally(key, SequenceUnit.RECORDS));
  }

  private StreamTally getTally(int exporter, int port, SequenceUnit unit) {
    int protocol = unit == SequenceUnit.UNTIMED_DATAGRAMS ? 4 : 1;
    return tallies.computeIfAbsent(
        new StreamKey(StarFabric.getExporter(exporter), protocol, 0, port),
        key -> new StreamTally(key, unit));
  }

  /** Passes the tallies and the estimator through their encodings. */
  private WindowCoverage advanceWindow(StarFabric fabric) {
    StreamTally.finishAll(List.copyOf(tallies.values()));
    byte[] summary =
        new BinaryWriter().writeList(tallies.values(), StreamTally::writeTo).toByteArray();
    tallies.clear();
    WindowCoverage coverage =
        estimator.advance(
            fabric.createContext(windowIndex++),
            new BinaryReader(summary).readList(StreamTally::readFrom),
            ClosingHeaders.NONE,
            new RemoteRecords());
    Checkpoint checkpoint = new Checkpoint(0);
    estimator.writeTo(checkpoint);
    estimator = CoverageEstimator.readFrom(Checkpoint.decode(checkpoint.encode()));
    return coverage;
  }
}
