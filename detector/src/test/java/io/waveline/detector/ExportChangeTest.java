package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportChangeTest {
  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @ValueSource(longs = {3, 1000})
  void raisesNoAlarmWhenASwitchBeginsToAddItsIdleTimeoutToEachRecord(long timeoutMs) {
    fabric.runWindows(12, HEALTHY);
    fabric.rackExport =
        (rack, record, writer) -> {
          record.startUs -= rack == 2 ? 1000 * timeoutMs : 0;
          writer.addRecord(record);
        };

    assertThat(fabric.runWindows(8, HEALTHY).listAlarmChanges()).isEmpty();
  }
}
