package io.waveline.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalysisSettingsTest {
  @ParameterizedTest
  @CsvSource({"0, 2, 1, 2", "1, 3, 1, 1", "2, 3, 2, 2"})
  void encodesAndSelectsTheModelLag(
      int setting, byte formatVersion, int smallWindowLag, int largeWindowLag) {
    AnalysisSettings settings = AnalysisSettings.withDefaults(null, null, null, null, setting);
    BinaryWriter writer = new BinaryWriter();
    settings.writeTo(writer);
    assertThat(writer.toByteArray()).startsWith(formatVersion);
    assertThat(AnalysisSettings.readFrom(new BinaryReader(writer.toByteArray())))
        .isEqualTo(settings);
    assertThat(settings.selectModelLag(1_000_000, 312_000)).isEqualTo(smallWindowLag);
    assertThat(settings.selectModelLag(20_000_000, 1_000)).isEqualTo(largeWindowLag);
    assertThat(settings.selectModelLag(1_000_000, 624_000)).isEqualTo(largeWindowLag);
  }
}
