package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.window.AnalysisSettings;
import org.junit.jupiter.api.Test;

class RevisionTest {
  @Test
  void refusesDelayedChangeAndAcceptsRepeatedOne() {
    ClusterState state = new ClusterState();
    state.apply(new Command.Initialize(new ContentHash(0, 1), AnalysisSettings.DEFAULT));
    Command delayed = createChange(state, 2);
    assertThat(state.apply(delayed)).isTrue();
    assertThat(state.apply(delayed)).isTrue();
    assertThat(state.apply(createChange(state, 3))).isTrue();

    ClusterState restarted = new ClusterState();
    restarted.restoreSnapshot(state.encodeSnapshot());
    assertThat(restarted.apply(delayed)).isFalse();
    assertThat(restarted.getTopologyHash(Long.MAX_VALUE)).isEqualTo(new ContentHash(0, 3));
  }

  @Test
  void refusesDelayedChangeAfterALaterRequestForThePresentValue() {
    ClusterState state = new ClusterState();
    state.apply(new Command.Initialize(new ContentHash(0, 1), AnalysisSettings.DEFAULT));
    Command delayed = createChange(state, 2);

    assertThat(state.apply(createChange(state, 1))).isTrue();

    assertThat(state.apply(delayed)).isFalse();
  }

  private static Command createChange(ClusterState state, long topologyNumber) {
    Command change =
        new Command.SetTopology(new ContentHash(0, topologyNumber), Command.NEXT_WINDOW);
    return CommandCodec.decode(new Command.ChangeAtRevision(state.getRevision(), change).encode());
  }
}
