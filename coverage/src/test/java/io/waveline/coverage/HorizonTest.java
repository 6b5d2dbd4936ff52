package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders.Header;
import io.waveline.coverage.StreamTally.SequenceUnit;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.window.StarFabric;
import io.waveline.window.verdict.InputProblem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HorizonTest {
  private static final int EXPORTER_COUNT = 100;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);

  private final CoverageEstimator estimator = new CoverageEstimator();
  private final int[] sequences = new int[EXPORTER_COUNT];
  private int windowIndex;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 5000", "5, 5000", "6, 10000", "10, 10000", "12, 15000"})
  void followsTheTimersInBothDirections(int timerSeconds, int expectedHorizonMs) {
    runWindows(6, _ -> timerSeconds);
    assertThat(estimator.getHorizonMs()).isEqualTo(expectedHorizonMs);

    runWindows(14, _ -> 1);
    assertThat(estimator.getHorizonMs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "10, 10000"})
  void isNotExtendedByAFewSlowExporters(int slowCount, int expectedHorizonMs) {
    runWindows(10, exporter -> exporter < slowCount ? 10 : 1);

    assertThat(estimator.getHorizonMs()).isEqualTo(expectedHorizonMs);
  }

  @Test
  void namesAnExporterWhosePausesExceedEveryHorizon() {
    IntUnaryOperator getTimerSeconds = exporter -> exporter == 0 ? 30 : 10;
    runWindows(13, getTimerSeconds);

    for (int count = 0; count < 12; count++) {
      assertThat(runWindows(1, getTimerSeconds).report().inputProblems())
          .containsExactly(
              new InputProblem(
                  InputProblem.Kind.LONG_PAUSES, 1, List.of(new InputProblem.Subject("s0", 30))));
    }
    assertThat(estimator.getHorizonMs()).isEqualTo(10_000);
    assertThat(runWindows(3, _ -> 1).report().inputProblems()).isEmpty();
  }

  @Test
  void selectsTheFirstHeaderOfEachStreamInAnyOrder() {
    List<FlowMessage> messages = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      // Three messages a second. The second exporter begins after the horizon.
      int exporter = index % 40 < 35 ? 0 : 1;
      long timeMs = StarFabric.START_MS + index % 40 / 3 * 1_000L;
      messages.add(
          new FlowMessageWriter()
              .start(StarFabric.getExporter(exporter), 0, index % 40, timeMs)
              .finish());
    }
    for (int seed = 0; seed < 10; seed++) {
      Collections.shuffle(messages, new Random(seed));
      ClosingHeaders.Collector collector = new ClosingHeaders.Collector(StarFabric.START_MS, 5_000);
      messages.forEach(collector::addMessage);
      byte[] encoded = collector.build().writeTo(new BinaryWriter()).toByteArray();

      assertThat(ClosingHeaders.readFrom(new BinaryReader(encoded)).headers())
          .extracting(Header::sequence)
          .containsExactly(15);
    }
  }

  /** Each exporter sends two messages at each tick of its timer, and 20 records a second. */
  private WindowCoverage runWindows(int windowCount, IntUnaryOperator getTimerSeconds) {
    List<StreamTally> tallies = new ArrayList<>();
    for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
      StreamTally tally =
          new StreamTally(
              new StreamKey(StarFabric.getExporter(exporter), 1, 0, 0), SequenceUnit.RECORDS);
      int timerSeconds = getTimerSeconds.applyAsInt(exporter);
      for (int index = 0; index < 10; index++) {
        if ((5 * windowIndex + index / 2 + exporter) % timerSeconds == 0) {
          tally.addMessage(sequences[exporter], 10 * timerSeconds, index / 2, 10 * timerSeconds, 0);
          sequences[exporter] += 10 * timerSeconds;
        }
      }
      tally.finish();
      if (tally.messageCount > 0) {
        tallies.add(tally);
      }
    }
    WindowCoverage coverage =
        estimator.advance(
            FABRIC.createContext(windowIndex++), tallies, ClosingHeaders.NONE, new RemoteRecords());
    return windowCount == 1 ? coverage : runWindows(windowCount - 1, getTimerSeconds);
  }
}
