package io.waveline.detector.scoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ScoringTest {
  private static final long GROUP = GroupKey.encodeService(443, 0, 0, 0) | 17;
  private static final int MEDIAN = 1600;
  private static final int DEVIATION = 64;

  @Property(seed = "1", tries = 200)
  void fastLogMatchesStrictMath(@ForAll @IntRange(min = -40_000, max = 40_000) int exponentMillis) {
    double value = StrictMath.exp(exponentMillis / 1000.0);
    assertThat(FastLog.log(value)).isCloseTo(StrictMath.log(value), within(1e-7));
  }

  @Example
  void levelsOfAUnimodalGroupBeginAtItsQuantiles() {
    LevelSteps entry = learnModel().createThresholds().findEntry(GROUP);
    double[] normalQuantiles = {1.150, 1.863, 2.418, 2.886, 3.487};
    for (int index = 0; index < normalQuantiles.length; index++) {
      double quantile = MEDIAN - DEVIATION * normalQuantiles[index];
      assertThat(entry.findLevel((int) (quantile + 0.15 * DEVIATION))).isEqualTo(index);
      assertThat(entry.findLevel((int) (quantile - 0.15 * DEVIATION))).isEqualTo(index + 1);
    }
    assertThat(entry.findLevel(0)).isEqualTo(Severity.TAIL_LEVEL_COUNT);
  }

  @Example
  void gapAboveAModeOfPacedFlowsIsSevereAndTheModeIsNormal() {
    PeerModel model = learnModel();
    model.learnWindow(drawHistograms(50_000, MEDIAN - 10 * DEVIATION), 0.8f);
    LevelSteps entry = model.createThresholds().findEntry(GROUP);
    assertThat(Severity.getBand(entry.findLevel(MEDIAN - 5 * DEVIATION)))
        .isEqualTo(Severity.SEVERE);
    assertThat(entry.findLevel(MEDIAN - 10 * DEVIATION)).isZero();
  }

  @Example
  void thresholdsFollowASlowdownOfTheWholeGroupButNotASpeedUp() {
    PeerModel model = learnModel();
    assertThat(measureShift(model, MEDIAN - 128)).isCloseTo(-128, within(12));
    assertThat(measureShift(model, MEDIAN + 128)).isZero();
  }

  @Example
  void aShiftBeyondThatOfTheLearnedRecordsDoesNotMoveTheMedian() {
    PeerModel model = learnModel();
    for (int window = 0; window < 20; window++) {
      model.measureShifts(drawHistograms(2000, MEDIAN - 128));
      model.learnWindow(drawHistograms(2000, MEDIAN - 64), 0.5f);
    }
    assertThat(model.createThresholds().findEntry(GROUP).median()).isCloseTo(MEDIAN, within(16));
  }

  @Example
  void servicePortsAreTheFrequentOnesInAnyRange() {
    int[] countsByPort = new int[1 << 16];
    new Random(1).ints(20_000, 1, 1 << 16).forEach(port -> countsByPort[port]++);
    countsByPort[60_001] += 15_000;
    countsByPort[22] += 100;
    ServicePorts ports = new ServicePorts();
    ports.learnWindow(countsByPort, 20_000);
    assertThat(ports.selectPorts()).containsExactly(60_001, 22);
  }

  private static int measureShift(PeerModel model, int median) {
    model.measureShifts(drawHistograms(2000, median));
    return model.createThresholds().findEntry(GROUP).shift();
  }

  private static PeerModel learnModel() {
    PeerModel model = new PeerModel();
    model.learnWindow(drawHistograms(200_000, MEDIAN), 0);
    return model;
  }

  private static GroupHistograms drawHistograms(int recordCount, int median) {
    Random random = new Random(recordCount);
    int[] counts = new int[LogThroughput.BIN_COUNT];
    for (int index = 0; index < recordCount; index++) {
      counts[LogThroughput.getBin((int) random.nextGaussian(median, DEVIATION))]++;
    }
    GroupHistograms histograms = new GroupHistograms();
    histograms.addCounts(GROUP, counts, 0);
    return histograms;
  }
}
