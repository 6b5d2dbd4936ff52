package io.waveline.protocol.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame;
import io.waveline.runtime.Endpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterBindingTest {
  @ParameterizedTest
  @ValueSource(longs = {-70_000, 70_000})
  void oneWrongClockOfThreeDoesNotSetTheClustersTime(long offsetMs) {
    ClusterBinding binding = new ClusterBinding();
    binding.bindHistory("cluster", 1);
    for (int node = 0; node < 3; node++) {
      binding.acceptIdentity(
          new Endpoint("node" + node, 1),
          new Frame.Identity(1, 100_000 + (node == 0 ? offsetMs : 0), true, "cluster"),
          0);
    }

    assertThat(binding.getClusterTimeMs(500)).isEqualTo(100_500);
  }
}
