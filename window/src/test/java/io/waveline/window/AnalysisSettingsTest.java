package io.waveline.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.window.verdict.Signature;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnalysisSettingsTest {
  @Test
  void encodesPromotedSignaturesInOneOrder() {
    AnalysisSettings settings =
        parseSettings("promoted_signatures: [host_loss, core_loss, host_loss]");
    BinaryWriter writer = new BinaryWriter();
    settings.writeTo(writer);

    assertThat(settings.promotedSignatures())
        .containsExactly(Signature.CORE_LOSS, Signature.HOST_LOSS);
    assertThat(AnalysisSettings.readFrom(new BinaryReader(writer.toByteArray())))
        .isEqualTo(settings);
    assertThat(Json.MAPPER.writeValueAsString(settings))
        .contains("\"promoted_signatures\":[\"core_loss\",\"host_loss\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[host_los]", "[null]", "[3]"})
  void refusesAnUnknownSignature(String signatures) {
    assertThatThrownBy(() -> parseSettings("promoted_signatures: " + signatures))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("promoted_signatures");
  }

  private static AnalysisSettings parseSettings(String text) {
    return Yaml.parse("settings", text.getBytes(UTF_8), AnalysisSettings.class);
  }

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
