package io.waveline.detector.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.window.verdict.DetectableLosses;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkRotationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4096, 4097, 49_153, 312_192})
  void noStepExceedsTheStatedAgeAcrossCheckpoints(int linkCount) {
    LinkRotation rotation = new LinkRotation(linkCount);
    long[] derivedMs = new long[linkCount];
    Arrays.fill(derivedMs, Integer.MIN_VALUE);
    for (int window = 0; window < 30; window++) {
      long startMs = window * (long) Windows.LENGTH_MS;
      rotation.advanceRange(
          linkCount,
          link -> {
            derivedMs[link] = startMs;
            return link % (DetectableLosses.NO_STEP + 1);
          });
      BinaryWriter writer = new BinaryWriter();
      rotation.writeTo(writer);
      rotation = LinkRotation.readFrom(new BinaryReader(writer.toByteArray()));

      assertThat(startMs - Arrays.stream(derivedMs).min().orElseThrow())
          .isLessThanOrEqualTo(DetectableLosses.getMaxStepAgeMs(linkCount));
    }
    assertThat(IntStream.range(0, linkCount).map(rotation::getStep).toArray())
        .isEqualTo(
            IntStream.range(0, linkCount)
                .map(link -> link % (DetectableLosses.NO_STEP + 1))
                .toArray());
  }

  @Test
  void aDueLinkIsNoLongerSteady() {
    LinkRotation rotation = new LinkRotation(10_000);
    rotation.advanceRange(10_000, _ -> 3);
    IntStream.range(0, 10_000).forEach(link -> rotation.setSteady(link, true));
    rotation.advanceRange(10_000, _ -> 5);

    assertThat(IntStream.of(4095, 4096, 8191, 8192).mapToObj(rotation::isSteady))
        .containsExactly(true, false, false, true);
    assertThat(IntStream.of(4095, 4096, 8191, 8192).map(rotation::getStep))
        .containsExactly(3, 5, 5, 3);
  }
}
