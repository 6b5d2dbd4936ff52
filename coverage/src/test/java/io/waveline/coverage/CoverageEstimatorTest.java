package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.coverage.ClosingHeaders.Header;
import io.waveline.coverage.StreamTally.SequenceUnit;
import io.waveline.window.StarFabric;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("integration")
class CoverageEstimatorTest {
  private static final int EXPORTER_COUNT = 400;
  private static final int WINDOW_COUNT = 32;
  private static final int RECORDS_PER_MESSAGE = 20;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);

  /** A value for each exporter and second. */
  interface Schedule {
    double get(int exporter, int second);
  }

  static Stream<Named<Schedule>> listMessageRates() {
    return Stream.of(
        Named.of("dense and skewed", (exporter, _) -> exporter % 50 == 7 ? 100 : 8),
        Named.of("one message a second", (_, _) -> 1),
        Named.of("sparse", (_, _) -> 0.7),
        Named.of("synchronized 5 s flush", (_, second) -> second % 5 == 0 ? 30 : 0),
        Named.of(
            "staggered 10 s flush", (exporter, second) -> (second + exporter) % 10 == 0 ? 30 : 0),
        Named.of("tenfold surge", (_, second) -> second >= 110 && second < 130 ? 30 : 3));
  }

  @ParameterizedTest
  @MethodSource("listMessageRates")
  void reportsNoLossWhenThereIsNone(Schedule messageRate) {
    assertThat(measureError(messageRate, (_, _) -> 0, SequenceUnit.RECORDS, 0)).isLessThan(0.01);
  }

  @ParameterizedTest
  @MethodSource("listMessageRates")
  void tracksDatagramLoss(Schedule messageRate) {
    Schedule loss = (_, second) -> second >= 102 && second < 141 ? 0.1 : 0;
    assertThat(measureError(messageRate, loss, SequenceUnit.RECORDS, 0)).isLessThan(0.02);
    assertThat(measureError(messageRate, loss, SequenceUnit.DATAGRAMS, 0)).isLessThan(0.02);
  }

  @ParameterizedTest
  @MethodSource("listMessageRates")
  void tracksSilentExporters(Schedule messageRate) {
    Schedule loss = (exporter, second) -> exporter < 48 && second >= 102 && second < 143 ? 1 : 0;
    assertThat(measureError(messageRate, loss, SequenceUnit.RECORDS, 0)).isLessThan(0.02);
  }

  @Test
  void tracksQuietSilentExportersThroughAnIncastThatAddsTheSameToEach() {
    Schedule messageRate =
        (exporter, second) -> (exporter < 200 ? 2 : 20) + (second >= 110 && second < 135 ? 20 : 0);
    Schedule loss = (exporter, second) -> exporter < 60 && second >= 100 ? 1 : 0;
    assertThat(measureError(messageRate, loss, SequenceUnit.RECORDS, 0)).isLessThan(0.01);
  }

  @Test
  void tracksSilentExportersUnderHeavyDatagramLoss() {
    Schedule loss = (exporter, second) -> second < 100 ? 0 : exporter < 160 ? 1 : 0.3;
    assertThat(measureError((_, _) -> 3, loss, SequenceUnit.RECORDS, 0)).isLessThan(0.02);
  }

  @Test
  void reportsZeroWhenAllExportersAreSilent() {
    assertThat(
            measureError(
                (_, _) -> 5,
                (_, second) -> second >= 100 && second < 130 ? 1 : 0,
                SequenceUnit.RECORDS,
                0))
        .isLessThan(0.01);
  }

  @Test
  void detectsSilenceRightAfterMessagesShrink() {
    CoverageEstimator estimator = new CoverageEstimator();
    for (int window = 0; window < 6; window++) {
      int records = window == 2 || window == 3 ? 80 : 8;
      List<StreamTally> tallies = new ArrayList<>();
      for (int exporter = window < 4 ? 0 : 5; exporter < 12; exporter++) {
        StreamTally tally = createTally(exporter, SequenceUnit.DATAGRAMS);
        for (int second = 0; second < 5; second++) {
          tally.addMessage(5 * window + second, 1, second, records, 0);
        }
        tally.finish();
        tallies.add(tally);
      }
      assertThat(
              estimator
                  .advance(
                      FABRIC.createContext(window),
                      tallies,
                      ClosingHeaders.NONE,
                      new RemoteRecords())
                  .isComplete())
          .isEqualTo(window < 4);
    }
  }

  @Test
  void doesNotCountDelayedSflowDatagramAsLoss() {
    CoverageEstimator estimator = new CoverageEstimator();
    for (int window = 0; window < 3; window++) {
      StreamTally tally = createTally(0, SequenceUnit.UNTIMED_DATAGRAMS);
      if (window == 1) {
        tally.addMessage(450, 1, 0, 5, 0);
      }
      for (int sequence = 500 * window; sequence < 500 * window + 500; sequence++) {
        if (sequence != 450) {
          tally.addMessage(sequence, 1, sequence / 100 % 5, 5, 0);
        }
      }
      tally.finish();
      assertThat(
              estimator
                  .advance(
                      FABRIC.createContext(window),
                      List.of(tally),
                      ClosingHeaders.NONE,
                      new RemoteRecords())
                  .coverage())
          .isGreaterThan(0.99);
    }
  }

  @Test
  void countsSilenceUntilARebootedExporterReturns() {
    CoverageEstimator estimator = new CoverageEstimator();
    double coverage = 0;
    for (int window = 0; window < 12; window++) {
      StreamTally tally = createTally(0, SequenceUnit.RECORDS);
      for (int second = 5 * window; second < 5 * window + 5; second++) {
        if (second < 40 || second >= 58) {
          tally.addMessage(20 * (second % 58), 20, second % 5, 20, 0);
        }
      }
      tally.finish();
      coverage =
          estimator
              .advance(
                  FABRIC.createContext(window),
                  tally.messageCount == 0 ? List.of() : List.of(tally),
                  ClosingHeaders.NONE,
                  new RemoteRecords())
              .coverage();
    }
    assertThat(coverage).isBetween(0.38, 0.42);
  }

  @Test
  void doesNotCountSequenceWrapAsLoss() {
    assertThat(measureError((_, _) -> 5, (_, _) -> 0, SequenceUnit.RECORDS, -10_000)).isZero();
  }

  @Test
  void doesNotCountRebootAsLoss() {
    for (int sequenceBeforeReboot : new int[] {3_000, 1_000_000_000, -1_000_000_000}) {
      CoverageEstimator estimator = new CoverageEstimator();
      StreamTally before = createTally(0, SequenceUnit.RECORDS);
      StreamTally after = createTally(0, SequenceUnit.RECORDS);
      for (int second = 0; second < 5; second++) {
        before.addMessage(sequenceBeforeReboot + 20 * second, 20, second, 20, 0);
        after.addMessage(20 * second, 20, second, 20, 0);
      }
      before.finish();
      after.finish();
      estimator.advance(
          FABRIC.createContext(0), List.of(before), ClosingHeaders.NONE, new RemoteRecords());
      assertThat(
              estimator
                  .advance(
                      FABRIC.createContext(1),
                      List.of(after),
                      ClosingHeaders.NONE,
                      new RemoteRecords())
                  .coverage())
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 200", "NaN, 100", "Infinity, 100"})
  void keepsTheFiniteVolumesOfTheFirstActivityLayout(float volume, long expectedMissingCount) {
    Checkpoint checkpoint = new Checkpoint(0);
    checkpoint.writeSection(
        new Section("exporter_activity", 1),
        writer -> {
          writer.writeVarLong(2);
          for (int exporter = 0; exporter < 2; exporter++) {
            StreamKey.writeAddress(StarFabric.getExporter(exporter), writer);
            writer.writeVarLong(0).writeByte(255).writeByte(15);
            writer.writeFloat(exporter == 0 ? 20 : volume).writeFloat(exporter == 0 ? 20 : volume);
            writer.writeFloat(1).writeFloat(1).writeVarLong(60);
          }
        });
    WindowCoverage coverage =
        CoverageEstimator.readFrom(checkpoint)
            .advance(FABRIC.createContext(0), List.of(), ClosingHeaders.NONE, new RemoteRecords());
    assertThat(coverage.report().missingRecordCount()).isEqualTo(expectedMissingCount);
  }

  /** Returns the largest difference between estimated and true coverage in any window. */
  private static double measureError(
      Schedule messageRate, Schedule lossProbability, SequenceUnit unit, int firstSequence) {
    SplittableRandom random = new SplittableRandom(1);
    int increment = unit == SequenceUnit.RECORDS ? RECORDS_PER_MESSAGE : 1;
    int[] emittedCounts = new int[EXPORTER_COUNT];
    List<List<StreamTally>> talliesByWindow = new ArrayList<>();
    List<Header> headers = new ArrayList<>();
    long[] emittedRecordCounts = new long[WINDOW_COUNT];
    for (int window = 0; window < WINDOW_COUNT; window++) {
      List<StreamTally> tallies = new ArrayList<>();
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        StreamTally tally = createTally(exporter, unit);
        for (int second = 5 * window; second < 5 * window + 5; second++) {
          for (int count = (int) (messageRate.get(exporter, second) + random.nextDouble());
              count > 0;
              count--) {
            int sequence = firstSequence + increment * emittedCounts[exporter]++;
            emittedRecordCounts[window] += RECORDS_PER_MESSAGE;
            if (random.nextDouble() >= lossProbability.get(exporter, second)) {
              tally.addMessage(sequence, increment, second % 5, RECORDS_PER_MESSAGE, 0);
              headers.add(new Header(tally.key, 0, second, sequence, RECORDS_PER_MESSAGE));
            }
          }
        }
        tally.finish();
        if (tally.messageCount > 0) {
          tallies.add(tally);
        }
      }
      talliesByWindow.add(tallies);
    }
    CoverageEstimator estimator = new CoverageEstimator();
    double maxError = 0;
    for (int window = 0; window < WINDOW_COUNT; window++) {
      int horizonMs = Math.min(estimator.getHorizonMs(), 5_000 * (WINDOW_COUNT - 1 - window));
      WindowCoverage coverage =
          estimator.advance(
              FABRIC.createContext(window),
              talliesByWindow.get(window),
              ExportGenerator.selectHeaders(headers.stream(), 5 * window, horizonMs),
              new RemoteRecords());
      maxError =
          Math.max(
              maxError,
              Math.abs(
                  coverage.coverage()
                      - (double) coverage.recordCount() / emittedRecordCounts[window]));
      Checkpoint checkpoint = new Checkpoint(0);
      estimator.writeTo(checkpoint);
      estimator = CoverageEstimator.readFrom(Checkpoint.decode(checkpoint.encode()));
    }
    return maxError;
  }

  private static StreamTally createTally(int exporter, SequenceUnit unit) {
    return new StreamTally(new StreamKey(StarFabric.getExporter(exporter), 1, 0, 0), unit);
  }
}
