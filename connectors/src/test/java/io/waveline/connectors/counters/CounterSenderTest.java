package io.waveline.connectors.counters;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.InterfaceCounters;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.protocol.client.MovedCluster;
import io.waveline.protocol.sender.OutcomeCounts;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("integration")
class CounterSenderTest {
  @Test
  void findsTheClusterAtItsNewAddress() throws Exception {
    try (MovedCluster cluster = new MovedCluster();
        CounterSender sender =
            new CounterSender(
                cluster.runtime,
                cluster.client,
                cluster.client.discoverSeeds().endpoints(),
                InstantSource.system(),
                new OutcomeCounts())) {
      InterfaceCounters port =
          new InterfaceCounters(1, 0, 0, InterfaceCounters.POLLED, 0, 0, 0, 0, 0, 0, 0, 0);

      sender.addSample(
          new CounterPoller.DeviceSample(
              ModelCluster.LISTED_EXPORTER, false, System.currentTimeMillis(), List.of(port)),
          Long.MAX_VALUE);

      while (cluster.runtime.call(() -> cluster.model.receivedBatchCount) == 0) {
        Thread.sleep(50);
      }
      assertThat(cluster.runtime.call(cluster.model::listHeartbeats)).isEmpty();
    }
  }
}
