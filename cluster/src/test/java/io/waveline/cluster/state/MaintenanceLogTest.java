package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.Maintenance;
import org.junit.jupiter.api.Test;

class MaintenanceLogTest {
  private static final Maintenance PERIOD =
      new Maintenance("M1", null, "t1", null, "reload", 100_000, 200_000);

  private final ClusterState state = new ClusterState();

  @Test
  void snapshotsAndBackupsHaveThePeriods() {
    state.apply(CommandCodec.decode(new Command.StartMaintenance(PERIOD).encode()));
    state.apply(CommandCodec.decode(new Command.EndMaintenance("M1", 150_001).encode()));
    ClusterState restored = new ClusterState();

    restored.apply(new Command.Restore(state.encodeSnapshot(), 1));

    assertThat(restored.getMaintenance().listPeriods())
        .containsExactly(PERIOD.withSpan(100_000, 155_000));
  }

  @Test
  void delayedRepeatOfTheStartDoesNotUndoAnEarlyEnd() {
    state.apply(new Command.StartMaintenance(PERIOD));
    state.apply(new Command.EndMaintenance("M1", 0));

    assertThat(state.apply(new Command.StartMaintenance(PERIOD))).isTrue();
    assertThat(state.getMaintenance().listPeriods(100_000)).isEmpty();
  }

  @Test
  void fencesTheAttemptOnlyForWindowsThatMayHaveAContext() {
    state.apply(new Command.AppendRoutesV1(99_999, new RoutePayload.Empty()));

    state.apply(new Command.StartMaintenance(PERIOD));
    assertThat(state.isAttemptFenced()).isFalse();

    state.apply(new Command.AppendRoutesV1(100_000, new RoutePayload.Empty()));
    state.apply(new Command.EndMaintenance("M1", 105_000));
    assertThat(state.isAttemptFenced()).isFalse();

    state.apply(new Command.EndMaintenance("M1", 100_000));
    assertThat(state.isAttemptFenced()).isTrue();
  }
}
