package io.waveline.coverage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoverageAfterSkipTest {
  @ParameterizedTest
  @ValueSource(ints = {325, 340, 358})
  void runsAreCompleteWhenASurgeEndsInASkippedSpan(int surgeEndSecond) {
    ExportGenerator generator = new ExportGenerator(1, 40, 20);
    for (int exporter = 0; exporter < 60; exporter++) {
      ExportGenerator.ExportStream stream = generator.addStream(exporter, 0, _ -> 200);
      stream.scaleRate(100, surgeEndSecond, 10);
      for (int second = 140; second < 360; second += 60) {
        stream.addLoss(second, second + 40, 1);
      }
    }

    generator.assertStatusIsRight(400, _ -> true);
  }
}
