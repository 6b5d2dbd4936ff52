package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.causes.NumberFormatter;
import org.junit.jupiter.api.Test;

class NumberFormatterTest {
  @Test
  void formatsValuesThatAreNotFinite() {
    assertThat(NumberFormatter.formatNumber(Double.NaN)).isEqualTo("NaN");
    assertThat(NumberFormatter.formatPercent(Double.MAX_VALUE)).isEqualTo("Infinity%");
  }
}
