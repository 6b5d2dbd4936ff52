package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.relay.RelayStatus;
import io.waveline.runtime.Endpoint;
import io.waveline.server.http.MetricsServer;
import io.waveline.server.metrics.RelayMetrics;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsServerTest {
  @Test
  void servesTheRelaysCounters(@TempDir Path directory) throws Exception {
    Endpoint address = new Endpoint("127.0.0.1", TestCluster.findFreePorts(1).getFirst());
    OutcomeCounts counts = new OutcomeCounts();
    counts.add(OutcomeCounts.ACKED, 5, 100);
    RelayStatus status =
        new RelayStatus(7, 0L, counts.getSnapshot(), 0, 0, 0, 0, null, 0, null, null, List.of());
    try (var _ =
            new MetricsServer(
                address,
                metrics -> RelayMetrics.collectStandalone(metrics, status, directory),
                Optional::empty);
        ClusterClient client = ClusterClient.open("http://" + address, null)) {
      assertThat(new String(client.get("/metrics"), StandardCharsets.UTF_8))
          .contains(
              "waveline_relay_datagrams_total 7",
              "waveline_relay_messages_total{status=\"late\"} 0",
              "waveline_relay_messages_total{status=\"acked\"} 5");
    }
  }
}
