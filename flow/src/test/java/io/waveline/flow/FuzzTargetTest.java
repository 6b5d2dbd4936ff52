package io.waveline.flow;

import io.waveline.common.testing.FuzzInputs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the fuzz targets on their seeds and on seeded mutations of them. */
class FuzzTargetTest {
  @ParameterizedTest
  @EnumSource
  void mutatedInputIsParsedOrRefused(FuzzTarget target) {
    FuzzInputs.assertMutationsAreParsed(target.createSeeds().toList(), target::parse);
  }
}
