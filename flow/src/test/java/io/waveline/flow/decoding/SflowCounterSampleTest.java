package io.waveline.flow.decoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SflowCounterSampleTest {
  private static final int GENERIC_LENGTH = 88;
  private static final int ETHERNET_LENGTH = 52;

  @ParameterizedTest
  @CsvSource({"100, 2000000, 100", "5000, 2000000, 5000", "0, 70, 70", "-1, 70, 70"})
  void symbolErrorsDoNotHideFrameErrors(int frameErrors, int symbolErrors, int expectedErrors) {
    byte[] data =
        ByteBuffer.allocate(GENERIC_LENGTH + ETHERNET_LENGTH)
            .putInt(GENERIC_LENGTH + 4, frameErrors)
            .putInt(GENERIC_LENGTH + 48, symbolErrors)
            .array();
    SflowCounterSample sample = new SflowCounterSample(data, 1);
    sample.addStructure(1, 0, GENERIC_LENGTH);
    sample.addStructure(2, GENERIC_LENGTH, ETHERNET_LENGTH);
    assertThat(sample.toCounters().orElseThrow().inputErrors()).isEqualTo(expectedErrors);
  }
}
