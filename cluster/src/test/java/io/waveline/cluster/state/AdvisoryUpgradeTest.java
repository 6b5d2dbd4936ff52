package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.Evidence;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdvisoryUpgradeTest {
  private final ClusterState state = new ClusterState();

  /** A member of analysis version 15 halts at a log entry with an unknown reason. */
  @ParameterizedTest
  @CsvSource({"15, RELOCALIZED", "16, CONFIRMED"})
  void logsTheReasonConfirmedOnlyOnceEveryMemberDecodesIt(int logVersion, AdvisoryReason expected) {
    state.apply(new Command.Initialize(Fixtures.BLOB_HASH, AnalysisSettings.DEFAULT));
    state.apply(new Command.ActivateAnalysis(15));
    state.apply(new Command.StartAttempt(1, new byte[0]));
    state.apply(Fixtures.createCommit(1, 0));
    state.apply(new Command.ActivateAnalysis(16));
    state.apply(new Command.ActivateLog(logVersion));

    assertThat(state.getLogVersion()).isEqualTo(logVersion);
    assertThat(state.adaptAdvisoryChange(createSupersession(AdvisoryReason.CONFIRMED)))
        .isEqualTo(createSupersession(expected));
  }

  private static AdvisoryChange createSupersession(AdvisoryReason reason) {
    return AdvisoryChange.supersede(
        List.of("a"), AdvisoryCause.SUSPECTED_FAULT, reason, new Evidence(100, 20, 1.5));
  }
}
