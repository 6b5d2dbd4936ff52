package io.waveline.flow.decoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SetNumberingTest {
  enum Unit {
    SETS,
    DATAGRAMS,
    EARLIER_RECORDS,
    OWN_RECORDS
  }

  @ParameterizedTest
  @EnumSource
  void keepsItsDecisionThroughLoss(Unit unit) {
    SplittableRandom random = new SplittableRandom(1);
    for (int maxRecordCount : new int[] {2, 4, 25}) {
      for (double lossRate : new double[] {0, 0.01, 0.1}) {
        SetNumbering numbering = new SetNumbering();
        int step = 0;
        for (int index = 0; index < 5_000; index++) {
          int setCount = random.nextInt(1, 3);
          int recordCount = random.nextInt(setCount, maxRecordCount + 1);
          step += unit == Unit.OWN_RECORDS ? recordCount : 0;
          if (random.nextDouble() >= lossRate) {
            numbering.recordMessage(step, setCount, recordCount);
            step = 0;
          }
          step +=
              switch (unit) {
                case SETS -> setCount;
                case DATAGRAMS -> 1;
                case EARLIER_RECORDS -> recordCount;
                case OWN_RECORDS -> 0;
              };
          if (unit != Unit.SETS || index >= 300) {
            assertThat(numbering.getIncrement(2))
                .as("message %d, up to %d records, loss rate %s", index, maxRecordCount, lossRate)
                .isEqualTo(unit == Unit.SETS ? 2 : 1);
          }
        }
      }
    }
  }
}
