package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.coverage.ExportGenerator.ExportStream;
import io.waveline.coverage.StreamTally.SequenceUnit;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window's status is right whenever its true coverage is over 2 points from 95%. */
@Tag("integration")
class CoverageStatusTest {
  @ParameterizedTest
  @CsvSource({"16, 0.1", "16, 0.5", "8, 0.1", "10, 0.2"})
  void countsALossThatBeginsInTheLastSecond(int lostCount, double fraction) {
    ExportGenerator generator = createFabric(16, 0, 300);
    generator.streams.subList(0, lostCount).forEach(stream -> stream.addLoss(39 + fraction, 42, 1));
    generator.assertStatusIsRight(60);
  }

  @Test
  void chargesAGapAcrossTheBoundaryToTheWindowThatLacksTheRecords() {
    ExportGenerator generator = createFabric(16, 0, 1000);
    for (ExportStream stream : generator.streams) {
      stream.addLoss(39.2, 40, 1);
      stream.addLoss(50, 50.6, 1);
    }
    generator.assertStatusIsRight(60);
  }

  @ParameterizedTest
  @CsvSource({"38, 38, 2", "38, 38, 5", "39, 39, 2", "38, 39, 4", "39, 39.3, 4"})
  void countsALossThatBeginsWithASurge(int surgeSecond, double lossSecond, int lostCount) {
    ExportGenerator generator = createFabric(16, 0, 200);
    generator.streams.forEach(stream -> stream.scaleRate(surgeSecond, 100, 10));
    generator.streams.subList(0, lostCount).forEach(stream -> stream.addLoss(lossSecond, 100, 1));
    generator.runUntil(60);
    assertErrorIsSmall(generator);
  }

  @ParameterizedTest
  @CsvSource({
    "40, 70, 70.6",
    "40, 70, 71",
    "40, 70, 72",
    "40, 70, 74",
    "40, 70, 74.5",
    "40, 72, 71",
    "70, 77, 70",
    "72, 77, 70",
    "72, 77, 71",
    "73, 77, 72",
    "65, 90, 70"
  })
  void countsTheEndOfAnOutageWhileOnlyOtherRacksSurge(
      int surgeSecond, int surgeEndSecond, double resumeSecond) {
    ExportGenerator generator = createFabric(32, 0, 100);
    generator.streams.subList(0, 20).forEach(stream -> stream.addLoss(59, resumeSecond, 1));
    generator
        .streams
        .subList(20, 32)
        .forEach(stream -> stream.scaleRate(surgeSecond, surgeEndSecond, 6));
    generator.assertStatusIsRight(90, second -> second >= 70);
  }

  @ParameterizedTest
  @CsvSource({"40, 70, 70", "40, 71, 72", "69, 72, 73", "70, 90, 74.9", "71, 90, 70", "72, 90, 73"})
  void countsTheEndOfAnOutageWhileAllRacksSurge(
      int surgeSecond, int surgeEndSecond, double resumeSecond) {
    ExportGenerator generator = createFabric(16, 0, 100);
    generator.streams.subList(0, 3).forEach(stream -> stream.addLoss(30, resumeSecond, 1));
    generator.streams.forEach(stream -> stream.scaleRate(surgeSecond, surgeEndSecond, 10));
    generator.assertStatusIsRight(90);
  }

  @ParameterizedTest
  @CsvSource({"16, 5, 46", "16, 5, 48", "16, 3, 50", "4, 5, 48"})
  void countsAnOutageAfterOneWindowOfHistory(int lostCount, int lossSecond, int resumeSecond) {
    ExportGenerator generator = createFabric(16, 0, 100);
    generator
        .streams
        .subList(0, lostCount)
        .forEach(stream -> stream.addLoss(lossSecond, resumeSecond, 1));
    generator.assertStatusIsRight(60, second -> second >= 5);
  }

  @ParameterizedTest
  @ValueSource(doubles = {70.6, 71, 72, 74, 74.5})
  void countsTheEndOfAnOutageWhileOnlyOtherRacksFallBelowTheirBase(double resumeSecond) {
    ExportGenerator generator = createFabric(32, 0, 100);
    generator.streams.subList(0, 20).forEach(stream -> stream.addLoss(59, resumeSecond, 1));
    generator.streams.subList(20, 32).forEach(stream -> stream.scaleRate(70, 90, 0.15));
    generator.assertStatusIsRight(90);
  }

  @Test
  void countsAPartialOutageAfterOneWindowOfSingleMessages() {
    ExportGenerator generator = createFabric(16, 0, 10);
    generator.streams.subList(0, 4).forEach(stream -> stream.addLoss(5, 1e9, 1));
    generator.assertStatusIsRight(60);
  }

  @Test
  void countsLostRacksWhileOnlyOtherRacksFallBelowTheirBase() {
    ExportGenerator generator = createFabric(32, 0, 100);
    generator.streams.subList(0, 1).forEach(stream -> stream.addLoss(59, 1e9, 1));
    generator.streams.subList(1, 32).forEach(stream -> stream.scaleRate(70, 90, 0.15));
    generator.assertStatusIsRight(90);
  }

  @Test
  void countsALostRackWhileOnlyOtherRacksStayBelowTheirBase() {
    ExportGenerator generator = createFabric(50, 0, 100);
    generator.streams.getFirst().addLoss(59, 1e9, 1);
    generator.streams.subList(1, 50).forEach(stream -> stream.scaleRate(70, 900, 0.15));
    generator.assertStatusIsRight(1_000);
  }

  @ParameterizedTest
  @CsvSource({"16, 100", "4, 100", "16, 10", "4, 10"})
  void countsAnOutageThatBeginsInTheFirstCycle(int lostCount, int recordRate) {
    for (int startSecond = 0; startSecond < 5; startSecond++) {
      for (int historySeconds = 3; historySeconds < 12; historySeconds++) {
        ExportGenerator generator = createFabric(16, 0, recordRate);
        for (int index = 0; index < 16; index++) {
          generator.streams.get(index).scaleRate(0, startSecond, 0);
          generator
              .streams
              .get(index)
              .addLoss(startSecond + historySeconds, 1e9, index < lostCount ? 1 : 0);
        }
        generator.assertStatusIsRight(40);
      }
    }
  }

  /** A cluster that skips a part of its backlog has such windows without any message. */
  @ParameterizedTest
  @CsvSource({"4, 1", "13, 1", "720, 1", "4, 0.2", "13, 0.2", "13, 5"})
  void publishesTheFirstWholeWindowAfterEmptyOnesAsComplete(int emptyCount, double rateFactor) {
    ExportGenerator generator = createFabric(16, 0, 100);
    int resumeSecond = 60 + 5 * emptyCount;
    for (ExportStream stream : generator.streams) {
      stream.addLoss(60, resumeSecond, 1);
      stream.scaleRate(70, Integer.MAX_VALUE, rateFactor);
    }
    generator.assertStatusIsRight(resumeSecond + 20);
  }

  /** An overloaded relay drops the datagrams of all exporters together, in bursts. */
  @ParameterizedTest
  @CsvSource({"42.3, 44.65", "43.6, 44.7", "39.95, 44.6"})
  void chargesTheLastBurstOfAnOverloadToItsOwnWindow(double firstBurst, double lastBurst) {
    ExportGenerator generator = createFabric(16, 0, 500);
    for (ExportStream stream : generator.streams) {
      stream.scaleRate(30, 45, 20);
      stream.addLoss(firstBurst, firstBurst + 0.1, 1);
      stream.addLoss(lastBurst, 45, 1);
    }
    generator.runUntil(60);
    assertErrorIsSmall(generator);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void errsLowOnlyUntilTheNextTemplateAfterRacksSendForOneWindow(int burstSecond) {
    ExportGenerator generator = createFabricWithBurst(burstSecond);
    generator.assertStatusIsRight(
        220, second -> second <= burstSecond || second >= burstSecond + 65);
    assertThat(generator.results).allMatch(result -> result.coverage() > 0.85);
  }

  /** Until the next template, racks that have become idle deliver the same messages. */
  @ParameterizedTest
  @CsvSource({"0, 3", "0, 5", "20, 1", "20, 2", "20, 5", "23, 4"})
  void countsTheLossOfNewRacksWhoseFlowsNoOtherSwitchReports(int startSecond, int historySeconds) {
    ExportGenerator generator = createFabric(32, 0, 100);
    generator.maxPeerCount = 16;
    for (ExportStream stream : generator.streams.subList(28, 32)) {
      stream.scaleRate(0, startSecond, 0);
      stream.addLoss(startSecond + historySeconds, 1e9, 1);
    }
    generator.assertStatusIsRight(120);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "5, 1", "2, 0", "2, 1", "10, 1"})
  void expectsTheFlushesOfNewRacksAtTheIntervalOfTheOthers(int intervalSeconds, int lossRate) {
    for (int startSecond = 40; startSecond < 45; startSecond++) {
      int firstSecond = startSecond;
      ExportGenerator generator =
          createFabricWithNewRacks(intervalSeconds, Math.min(5, intervalSeconds), startSecond);
      generator
          .streams
          .subList(24, 32)
          .forEach(stream -> stream.addLoss(firstSecond + 1, 1e9, lossRate));
      generator.assertStatusIsRight(90);
    }
  }

  /**
   * Beside continuous racks, which need no horizon, racks that are cut off after a flush deliver
   * the same messages.
   */
  @ParameterizedTest
  @CsvSource({"1, 5", "1, 10"})
  void errsLowOnlyUntilTheSecondFlushOfNewRacks(int otherIntervalSeconds, int intervalSeconds) {
    ExportGenerator generator = createFabricWithNewRacks(otherIntervalSeconds, intervalSeconds, 41);
    generator.assertStatusIsRight(90, second -> second < 40 || second >= 40 + intervalSeconds);
    assertThat(generator.results.subList(8, 10)).anyMatch(result -> result.coverage() < 0.95);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void takesNoFirstPauseOfNewRacksForLossBesideOtherTimers(int otherIntervalSeconds) {
    createFabricWithNewRacks(otherIntervalSeconds, 10, 41).assertStatusIsRight(90);
  }

  @Test
  void countsTheLossOfRacksThatFlushOnlyOnceInTheFirstCycle() {
    ExportGenerator generator = createFabric(16, 0, 0);
    generator.streams.forEach(stream -> stream.recordRate = second -> second % 5 == 0 ? 500 : 0);
    generator.streams.subList(0, 4).forEach(stream -> stream.addLoss(1, 1e9, 1));
    generator.assertStatusIsRight(10);
  }

  /** Each second has one to three messages, and ends with a partly filled one. */
  @ParameterizedTest
  @ValueSource(doubles = {1.5, 2})
  void takesNoEndOfASmallSurgeInTheLastSecondForLoss(double factor) {
    ExportGenerator generator = createFabric(64, 0, 22);
    generator.streams.forEach(stream -> stream.scaleRate(48, 59, factor));
    generator.assertStatusIsRight(70);
  }

  /** A quarter of the racks are cut off after the cluster's first second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void countsTheLossOfRacksThatFlushOnlyOnceInTheFirstWindow(int intervalSeconds) {
    ExportGenerator generator = createFabric(16, 0, 0);
    generator.streams.forEach(
        stream -> stream.recordRate = second -> second % intervalSeconds == 0 ? 500 : 0);
    generator.streams.subList(0, 4).forEach(stream -> stream.addLoss(1, 1e9, 1));
    generator.assertStatusIsRight(10);
  }

  /** The last 8 of 32 racks have their first flush in {@code startSecond}. */
  private static ExportGenerator createFabricWithNewRacks(
      int otherIntervalSeconds, int intervalSeconds, int startSecond) {
    ExportGenerator generator = createFabric(32, 0, 0);
    generator.maxPeerCount = 8;
    for (int index = 0; index < 32; index++) {
      int interval = index < 24 ? otherIntervalSeconds : intervalSeconds;
      int firstSecond = index < 24 ? index % interval : startSecond;
      generator.streams.get(index).recordRate =
          second ->
              second >= firstSecond && (second - firstSecond) % interval == 0 ? 100 * interval : 0;
    }
    return generator;
  }

  /** Under packet sampling, one transfer can have most of a small fabric's records. */
  @ParameterizedTest
  @CsvSource({"0.5, 90", "0.5, 92", "0.5, 94", "1, 91", "1, 93", "3, 90", "3, 92"})
  void expectsNoRecordsOfATransferOnceItsSwitchHasShownItsEnd(double recordRate, int endSecond) {
    createFabricWithTransfer(recordRate, endSecond)
        .assertStatusIsRight(200, second -> second >= 95);
  }

  @Test
  void takesTheEndOfATransferInTheLastSecondForACutInThatWindowOnly() {
    ExportGenerator cut = createFabricWithTransfer(3, 200);
    cut.streams.subList(0, 4).forEach(stream -> stream.addLoss(94.2, 1e9, 1));
    cut.assertStatusIsRight(100);

    // The same messages, but the next sequence numbers show that no others were sent.
    ExportGenerator ended = createFabricWithTransfer(3, 95);
    ended
        .streams
        .subList(0, 4)
        .forEach(stream -> stream.isPaused = time -> time >= 94.2 && time < 95);
    ended.assertStatusIsRight(200, second -> second != 90);
    assertThat(ended.results.get(18).trueCoverage()).isEqualTo(1);
    assertThat(ended.results.get(18).coverage())
        .isEqualTo(cut.results.get(18).coverage())
        .isLessThan(0.95);
  }

  private static ExportGenerator createFabricWithTransfer(double recordRate, int endSecond) {
    ExportGenerator generator = createFabric(80, 0, recordRate);
    generator.streams.forEach(stream -> stream.unit = SequenceUnit.UNTIMED_DATAGRAMS);
    generator
        .streams
        .subList(0, 4)
        .forEach(stream -> stream.scaleRate(60, endSecond, 1000 / recordRate));
    return generator;
  }

  @Test
  void takesTemplatesAsProofOfIdlenessAfterOneWindowOfRecords() {
    createFabricWithBurst(20).assertStatusIsRight(220, second -> second >= 90);
  }

  /** Four of 32 racks send records only in the window at {@code burstSecond}. Nothing is lost. */
  private static ExportGenerator createFabricWithBurst(int burstSecond) {
    ExportGenerator generator = createFabric(32, 0, 100);
    generator.maxPeerCount = 16;
    for (ExportStream stream : generator.streams.subList(28, 32)) {
      stream.scaleRate(0, burstSecond, 0);
      stream.scaleRate(burstSecond + 5, Integer.MAX_VALUE, 0);
    }
    return generator;
  }

  @Test
  void learnsThePausesOfFlushesThatFillAlternateWindows() {
    ExportGenerator generator = createFabric(16, 0, 0);
    for (int exporter = 0; exporter < 16; exporter++) {
      int parity = exporter % 2;
      generator.streams.get(exporter).recordRate = second -> second / 5 % 2 == parity ? 100 : 0;
    }
    generator.assertStatusIsRight(200, second -> second >= 15);
  }

  @Test
  void learnsThatAPacedFlushEndsInTheLastSecond() {
    ExportGenerator generator = createFabric(16, 0, 0);
    generator.streams.forEach(stream -> stream.recordRate = second -> second % 10 == 4 ? 60 : 300);
    generator.assertStatusIsRight(900, second -> second >= 30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsTheLossOfOneOfTwoStreams(boolean isSameDomain) {
    ExportGenerator generator = createFabric(12, 0, 30);
    for (int exporter = 0; exporter < 12; exporter++) {
      generator.addStream(exporter, isSameDomain ? 0 : 1, _ -> 30).addLoss(152, 1303, 1);
    }
    generator.assertStatusIsRight(1400);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void doesNotCountStreamsThatARebootReplaced(int domainCount) {
    ExportGenerator generator = new ExportGenerator(1, 12, 0);
    for (int index = 0; index < 12 * domainCount; index++) {
      int exporter = index % 12;
      ExportStream stream = generator.addStream(exporter, index / 12, _ -> 30);
      stream.rebootSecond = 100 + exporter;
      stream.addLoss(200, 250, index < 12 ? 1 : 0);
    }
    generator.assertStatusIsRight(300);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.002})
  void countsAnOutageWhileThePeersAreIdle(double idleFactor) {
    ExportGenerator generator = createFabric(40, 60, 20);
    generator.streams.subList(40, 60).forEach(stream -> stream.addLoss(600, 800, 1));
    generator.streams.subList(60, 100).forEach(stream -> stream.scaleRate(100, 800, idleFactor));
    generator.assertStatusIsRight(800, second -> second >= 160);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "30, 1", "380, 1", "30, 300"})
  void keepsASilentVolumeThroughItsPeersIdlePeriod(int idleMinutes, int rampSeconds) {
    ExportGenerator generator = createFabric(40, 4, 20);
    int returnSecond = 180 + 60 * idleMinutes;
    for (ExportStream stream : generator.streams.subList(40, 44)) {
      stream.recordRate =
          second ->
              second < 180
                  ? 20
                  : 20 * Math.clamp((second - returnSecond + 1.0) / rampSeconds, 0.0, 1.0);
    }
    generator.streams.get(43).addLoss(120, 1e9, 1);
    generator.streams.subList(0, 22).forEach(stream -> stream.addLoss(returnSecond + 600, 1e9, 1));
    generator.assertStatusIsRight(returnSecond + 660, second -> second >= 240);
  }

  @Test
  void survivesAFailoverToIdleSwitches() {
    ExportGenerator generator = createFabric(6, 6, 20);
    generator.streams.forEach(stream -> stream.refreshSeconds = 5);
    generator.streams.subList(6, 9).forEach(stream -> stream.addLoss(1900, 1960, 1));
    generator.streams.subList(9, 12).forEach(stream -> stream.scaleRate(100, 1910, 0));
    generator.assertStatusIsRight(2200, second -> second >= 105);
  }

  @ParameterizedTest
  @CsvSource({"4, 30", "10, 1.5"})
  void keepsASilentVolumeForHours(int silentCount, double silentRate) {
    ExportGenerator generator = createFabric(100, 0, 10);
    for (ExportStream stream : generator.streams.subList(0, silentCount)) {
      stream.recordRate = _ -> silentRate;
      stream.addLoss(200, 1e9, 1);
    }
    generator.assertStatusIsRight(3 * 3600);
    assertErrorIsSmall(generator);
  }

  @ParameterizedTest
  @EnumSource
  void takesConsecutiveNumbersAsProofOfAnIdleExporter(SequenceUnit unit) {
    ExportGenerator generator = createFabric(40, 0, 20);
    for (ExportStream stream : generator.streams) {
      stream.unit = unit;
      stream.refreshSeconds = 10;
    }
    for (ExportStream stream : generator.streams.subList(0, 8)) {
      stream.scaleRate(120, 1320, 0);
      stream.addLoss(1400, 1500, 1);
    }
    generator.assertStatusIsRight(1550, second -> second >= 130);
  }

  @Test
  void expectsRecordsFromASpineOnlyWhileItIsRouted() {
    ExportGenerator generator = createFabric(8, 0, 20);
    generator.addRoute(-300, true);
    generator.addRoute(100, false);
    generator.addRoute(300, true);
    ExportStream spine = generator.addStream(8, 0, _ -> 100);
    spine.refreshSeconds = Integer.MAX_VALUE;
    spine.scaleRate(100, 300, 0);
    spine.addLoss(400, 450, 1);
    generator.assertStatusIsRight(500);
  }

  @Test
  void countsAnExportThatStaysOffAfterADrain() {
    ExportGenerator generator = createFabric(8, 0, 20);
    generator.addRoute(-300, true);
    generator.addRoute(100, false);
    generator.addRoute(300, true);
    ExportStream spine = generator.addStream(8, 0, _ -> 100);
    spine.scaleRate(100, 300, 0);
    spine.addLoss(130, 1e9, 1);
    generator.assertStatusIsRight(500, second -> second >= 305);
  }

  @Test
  void countsAnExportThatWasLostWhileIdleOnceTwoTemplatesAreOverdue() {
    ExportGenerator generator = createFabric(40, 0, 20);
    for (ExportStream stream : generator.streams.subList(0, 10)) {
      stream.scaleRate(100, 300, 0);
      stream.addLoss(230, 1e9, 1);
    }
    generator.assertStatusIsRight(500, second -> second >= 365);
  }

  @Test
  void countsAnExportThatWasLostWhileIdleAsSoonAsTheTrafficReturns() {
    ExportGenerator generator = createFabric(40, 0, 20);
    for (ExportStream stream : generator.streams.subList(0, 10)) {
      stream.scaleRate(100, 300, 0);
      stream.addLoss(230, 1e9, 1);
    }
    generator.assertStatusIsRight(500, second -> second >= 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void doesNotCountTrafficThatMovesToAnotherStream(int movedCount) {
    ExportGenerator generator = createFabric(12, 0, 60);
    for (int exporter = 0; exporter < movedCount; exporter++) {
      generator.streams.get(exporter).scaleRate(200, 500, 2);
      ExportStream second = generator.addStream(exporter, 1, _ -> 60);
      second.scaleRate(200, 500, 0);
      second.refreshSeconds = Integer.MAX_VALUE;
    }
    generator.assertStatusIsRight(600, second -> second != 200);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01})
  void learnsAPacedFlushWithEmptyWindowsBetween(double lossProbability) {
    ExportGenerator generator = createFabric(40, 0, 0);
    for (ExportStream stream : generator.streams) {
      stream.recordRate = second -> 100 * Math.clamp(4.3 - second % 10, 0.0, 1.0);
      stream.addLoss(0, 1e9, lossProbability);
    }
    generator.assertStatusIsRight(900, second -> second >= 30 && second % 10 == 0);
  }

  @Test
  void takesNoProofOfIdlenessFromATransientStream() {
    ExportGenerator generator = createFabric(12, 0, 60);
    for (int exporter = 0; exporter < 4; exporter++) {
      generator.streams.get(exporter).addLoss(200, 1e9, 1);
      generator.addStream(exporter, 1, second -> second == 20 ? 10 : 0);
    }
    generator.assertStatusIsRight(400);
  }

  @Test
  void countsAStreamThatIsLostWhileTheTrafficDoubles() {
    ExportGenerator generator = createFabric(12, 0, 60);
    for (int exporter = 0; exporter < 4; exporter++) {
      generator.addStream(exporter, 1, _ -> 60).addLoss(200, 1e9, 1);
    }
    generator.streams.forEach(stream -> stream.scaleRate(200, 220, 1.8));
    generator.assertStatusIsRight(300);
  }

  @Test
  void doesNotCountRepeatedFailovers() {
    ExportGenerator generator = createFabric(12, 0, 0);
    for (int exporter = 0; exporter < 12; exporter++) {
      generator.streams.get(exporter).recordRate = second -> second / 40 % 2 == 0 ? 60 : 0;
      generator.addStream(exporter, 1, second -> second / 40 % 2 == 0 ? 0 : 60);
    }
    generator.assertStatusIsRight(400, second -> second % 40 != 0);
  }

  /** The slow timers of the first racks give the others a horizon too. */
  @ParameterizedTest
  @EnumSource
  void countsRacksWhoseRecordsAreAllLostBesideSlowTimers(SequenceUnit unit) {
    ExportGenerator generator = createFabric(16, 0, 100);
    for (int index = 0; index < 16; index++) {
      ExportStream stream = generator.streams.get(index);
      stream.unit = unit;
      stream.refreshSeconds = 10;
      if (index < 8) {
        stream.recordRate = second -> second % 10 == 0 ? 1_000 : 0;
      } else if (index < 12) {
        // Only templates are sent at whole seconds.
        stream.lossProbability = time -> time == Math.floor(time) ? 0 : 1;
      }
    }
    generator.assertStatusIsRight(100, second -> second >= 20);
  }

  @Test
  void countsTheSilenceOfASwitchThatWasNeverRouted() {
    ExportGenerator generator = createFabric(8, 0, 20);
    generator.addStream(8, 0, _ -> 100).addLoss(100, 150, 1);
    generator.assertStatusIsRight(200);
  }

  @Test
  void countsALossThatBeginsWithinAFlushInTheLastSecond() {
    ExportGenerator generator = createFabric(16, 0, 0);
    for (ExportStream stream : generator.streams) {
      stream.recordRate = second -> second % 5 == 4 ? 1500 : 0;
      stream.addLoss(99.5, 102, 1);
    }
    generator.assertStatusIsRight(100);
  }

  @Test
  void doesNotCountIdleRacksBeforeTheirNextTemplate() {
    ExportGenerator generator = createFabric(40, 0, 20);
    generator.streams.subList(0, 8).forEach(stream -> stream.scaleRate(120, 300, 0));
    generator.assertStatusIsRight(300);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.03, 0.1})
  void countsTheLossOfARegionWhoseTrafficIsLocal(double globalShare) {
    ExportGenerator generator = createFabric(36, 4, 20);
    generator.globalShare = globalShare;
    generator.streams.subList(36, 40).forEach(stream -> stream.addLoss(100, 1e9, 1));
    generator.assertStatusIsRight(1800);
  }

  @Test
  void doesNotCountIdleRacksThatSendNoTemplates() {
    ExportGenerator generator = createFabric(40, 0, 20);
    for (ExportStream stream : generator.streams.subList(0, 10)) {
      stream.refreshSeconds = Integer.MAX_VALUE;
      stream.scaleRate(120, 1500, 0);
    }
    generator.assertStatusIsRight(1600);
  }

  @ParameterizedTest
  @ValueSource(ints = {190, 195, 200, 205})
  void doesNotCountAFailoverAtTheStartOfASurge(int surgeSecond) {
    ExportGenerator generator = createFabric(12, 0, 60);
    for (int exporter = 0; exporter < 4; exporter++) {
      generator.streams.get(exporter).scaleRate(200, 500, 2);
      ExportStream second = generator.addStream(exporter, 1, time -> time < 200 ? 60 : 0);
      second.refreshSeconds = Integer.MAX_VALUE;
    }
    generator.streams.forEach(stream -> stream.scaleRate(surgeSecond, 260, 10));
    generator.assertStatusIsRight(400, second -> second != 200);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 10})
  void doesNotCountASmallerFlushInTheLastSecond(double factor) {
    ExportGenerator generator = createFabric(16, 0, 0);
    for (ExportStream stream : generator.streams) {
      stream.recordRate = second -> second % 5 == 4 ? 1500 : 0;
      stream.scaleRate(100, 200, factor);
    }
    generator.assertStatusIsRight(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 16})
  void doesNotCountAFallOfTheTrafficInTheLastSecond(int fallingCount) {
    ExportGenerator generator = createFabric(16, 0, 300);
    for (ExportStream stream : generator.streams.subList(0, fallingCount)) {
      stream.scaleRate(80, 99, 4);
      stream.scaleRate(80, 120, 3);
    }
    generator.assertStatusIsRight(130);
  }

  @Test
  void countsLostRacksWhileAnIncastFillsTheSample() {
    ExportGenerator generator = createFabric(40, 0, 20);
    generator.streams.subList(30, 40).forEach(stream -> stream.addLoss(100, 1e9, 1));
    generator.runUntil(120);
    generator.maxPeerCount = 2;
    generator.assertStatusIsRight(200);
  }

  @Test
  void countsTheIncastOfALostRack() {
    ExportGenerator generator = createFabric(40, 0, 20);
    generator.streams.forEach(stream -> stream.scaleRate(120, 200, 2));
    generator.streams.getFirst().scaleRate(120, 200, 20);
    generator.streams.getFirst().addLoss(100, 1e9, 1);
    generator.runUntil(120);
    generator.maxPeerCount = 2;
    generator.assertStatusIsRight(200);
  }

  @Test
  void doesNotCountTheIncastOfALostRackAfterItsEnd() {
    ExportGenerator generator = createFabric(40, 0, 20);
    generator.streams.forEach(stream -> stream.scaleRate(100, 150, 2));
    generator.streams.getFirst().scaleRate(100, 150, 20);
    generator.streams.getFirst().addLoss(130, 1e9, 1);
    generator.runUntil(100);
    generator.maxPeerCount = 2;
    generator.runUntil(150);
    generator.maxPeerCount = Integer.MAX_VALUE;
    generator.assertStatusIsRight(400);
  }

  @Test
  void countsALostRackThatSendsAnIncastLikeItsPeers() {
    ExportGenerator generator = createFabric(12, 0, 60);
    generator.streams.forEach(stream -> stream.scaleRate(120, 200, 5));
    generator.streams.getLast().addLoss(100, 1e9, 1);
    generator.runUntil(120);
    generator.maxPeerCount = 2;
    generator.assertStatusIsRight(200);
  }

  @Test
  void doesNotCountTheIncastOfALostRackOnceIncastsHaveRaisedNoRecordsOfTheirTargets() {
    ExportGenerator generator = createFabric(40, 0, 20);
    generator.streams.getFirst().addLoss(160, 1e9, 1);
    generator.runUntil(120);
    generator.maxPeerCount = 2;
    generator.assertStatusIsRight(200);
  }

  /** Lost racks that also send the incast give the same input, with a true coverage of 91%. */
  @Test
  void assumesThatLostRacksSendTheIncastOfTheirPeers() {
    ExportGenerator generator = createFabric(32, 0, 20);
    generator.streams.subList(0, 29).forEach(stream -> stream.scaleRate(120, 200, 6));
    generator.streams.subList(29, 32).forEach(stream -> stream.addLoss(100, 1e9, 1));
    generator.runUntil(120);
    generator.maxPeerCount = 2;
    generator.runUntil(200);

    assertThat(generator.results.subList(24, 40))
        .allMatch(result -> result.trueCoverage() > 0.97 && result.coverage() < 0.95);
  }

  @Test
  void countsALostRackAfterAnIncastThatOnlyItsPeersSent() {
    ExportGenerator generator = new ExportGenerator(1, 12, 0);
    for (int exporter = 0; exporter < 11; exporter++) {
      int rate = 30 + 5 * exporter;
      generator.addStream(exporter, 0, second -> rate + (second >= 100 && second < 150 ? 250 : 0));
    }
    generator.addStream(11, 0, _ -> 100).addLoss(140, 1e9, 1);
    generator.assertStatusIsRight(250, second -> second >= 150);
  }

  @Test
  void countsLostRacksAfterTheirFlowsToOtherRacksEnd() {
    ExportGenerator generator = createFabric(30, 10, 20);
    generator.streams.subList(30, 40).forEach(stream -> stream.addLoss(100, 1e9, 1));
    generator.runUntil(160);
    generator.globalShare = 0;
    generator.assertStatusIsRight(300);
  }

  @Test
  void doesNotCountAFailoverWhileTheTrafficOfAnotherRegionDoubles() {
    ExportGenerator generator = createFabric(24, 16, 60);
    generator.streams.subList(0, 34).forEach(stream -> stream.scaleRate(200, 500, 2));
    for (int exporter = 24; exporter < 34; exporter++) {
      generator.addStream(exporter, 1, time -> time < 200 ? 60 : 0).refreshSeconds =
          Integer.MAX_VALUE;
    }
    generator.assertStatusIsRight(300, second -> second != 200);
  }

  /** Each five minutes have one change of the traffic, and then one loss. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void holdsForHoursOfRandomEvents(long seed) {
    ExportGenerator generator = new ExportGenerator(seed, 60, 20);
    for (int exporter = 0; exporter < 80; exporter++) {
      for (int domain = generator.random.nextInt(3); domain >= 0; domain--) {
        double rate = 60 * Math.exp(0.7 * generator.random.nextGaussian());
        generator.addStream(exporter, domain, second -> rate * (1 + 0.5 * Math.sin(second / 900.0)))
                .unit =
            List.of(SequenceUnit.values()).get(exporter % 3);
      }
    }
    for (int second = 300; second < 7200; second += 300) {
      addTrafficChange(generator, second);
      addLoss(generator, second + 100 + generator.random.nextDouble(60));
      generator.runUntil(second + 300);
    }
    generator.assertStatusIsRight(7200);
  }

  private static void addTrafficChange(ExportGenerator generator, int periodSecond) {
    int from = periodSecond + generator.random.nextInt(100);
    int to = from + generator.random.nextInt(20, 190);
    switch (generator.random.nextInt(3)) {
      case 0 -> generator.streams.forEach(stream -> stream.scaleRate(from, to, 10));
      case 1 -> selectStreams(generator, 3).forEach(stream -> stream.scaleRate(from, to + 1200, 0));
      default -> selectStreams(generator, 30).forEach(stream -> stream.rebootSecond = from);
    }
  }

  private static void addLoss(ExportGenerator generator, double from) {
    double to = from + generator.random.nextDouble(1, 120);
    double probability = generator.random.nextBoolean() ? 1 : generator.random.nextDouble(0.4);
    selectStreams(generator, generator.streams.size())
        .forEach(stream -> stream.addLoss(from, to, probability));
  }

  private static List<ExportStream> selectStreams(ExportGenerator generator, int maxCount) {
    int count = 1 + generator.random.nextInt(maxCount);
    int firstIndex = generator.random.nextInt(generator.streams.size() - count + 1);
    return generator.streams.subList(firstIndex, firstIndex + count);
  }

  private static ExportGenerator createFabric(int eastCount, int westCount, double recordRate) {
    ExportGenerator generator = new ExportGenerator(1, eastCount, westCount);
    for (int exporter = 0; exporter < eastCount + westCount; exporter++) {
      generator.addStream(exporter, 0, _ -> recordRate);
    }
    return generator;
  }

  private static void assertErrorIsSmall(ExportGenerator generator) {
    for (ExportGenerator.Result result : generator.results) {
      assertThat(result.coverage()).as("%s", result).isCloseTo(result.trueCoverage(), within(0.02));
    }
  }
}
