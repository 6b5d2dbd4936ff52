package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.protocol.client.MovedCluster;
import io.waveline.protocol.sender.OutcomeCounts;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("integration")
class DatagramForwarderTest {
  @Test
  void findsTheClusterAtItsNewAddress() throws Exception {
    try (MovedCluster cluster = new MovedCluster();
        DatagramForwarder forwarder =
            new DatagramForwarder(
                cluster.runtime,
                cluster.client,
                AdmissionSettings.DEFAULTS,
                ResumePoint.NONE,
                new OutcomeCounts())) {
      while (cluster.runtime.call(cluster.model::listHeartbeats).isEmpty()) {
        Thread.sleep(50);
      }

      assertThat(cluster.runtime.call(cluster.model::listHeartbeats))
          .allMatch(heartbeat -> heartbeat.senderId() == forwarder.getSenderId());
    }
  }

  @Test
  void keepsTheSwitchesOfAnotherHistory() throws Exception {
    Frame.Exporters listed = new Frame.Exporters(1, Map.of(ModelCluster.LISTED_AGENT, 0L));
    ResumePoint start =
        new ResumePoint(
            Map.of(),
            new byte[0],
            0,
            "",
            0,
            LaterTemplates.NONE,
            AcceptedExporters.NONE.applyHistory(7, 0).applyList(listed));
    try (MovedCluster cluster = new MovedCluster();
        DatagramForwarder forwarder =
            new DatagramForwarder(
                cluster.runtime,
                cluster.client,
                AdmissionSettings.DEFAULTS,
                start,
                new OutcomeCounts())) {
      while (cluster.runtime.call(cluster.model::listHeartbeats).isEmpty()) {
        Thread.sleep(50);
      }

      assertThat(
              forwarder
                  .getExporters()
                  .applyList(Frame.Exporters.NONE)
                  .getAcceptedFromMs(ModelCluster.LISTED_AGENT))
          .isZero();
    }
  }
}
