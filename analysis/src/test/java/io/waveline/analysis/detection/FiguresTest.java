package io.waveline.analysis.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.detection.attribution.causes.Figures;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void formatsValuesThatAreNotFinite() {
    assertThat(Figures.formatNumber(Double.NaN)).isEqualTo("NaN");
    assertThat(Figures.formatPercent(Double.MAX_VALUE)).isEqualTo("Infinity%");
  }
}
