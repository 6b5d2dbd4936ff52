package io.waveline.cluster.pipeline.localizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.SkippedWindows;
import io.waveline.protocol.SkippedSpan;
import io.waveline.window.verdict.SkipReason;
import org.junit.jupiter.api.Test;

class SkipReasonTest {
  @Test
  void takesNoSlowStartForOverload() {
    SkipPolicy policy = new SkipPolicy();
    for (long serviceTimeMs : new long[] {12_000, 10_000, 8_000, 6_000, 3_000, 3_000, 3_000}) {
      policy.addServiceTime(serviceTimeMs);
      policy.recordCommit();
    }

    assertThat(policy.countWindowsToSkip(120)).isPositive();
    assertThat(
            new SkippedWindows.Decision(new SkippedSpan(0, 5_000), policy.estimateServiceTimeMs())
                .getReason())
        .as("reason after a slow start")
        .isEqualTo(SkipReason.BACKLOG);
  }
}
